#include "gateway/vhost_user/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "io/descriptor_passing.h"

namespace kobalt::vhost_user {

Server::Server(LinuxEventLoop& loop, Volume& volume, ClientGate& gate, DiskIdentity identity,
               MemoryPool& request_memory)
    : loop_(loop),
      volume_(volume),
      gate_(gate),
      identity_(std::move(identity)),
      executor_(loop, volume, request_memory) {
  volume_.set_resize_handler([this] {
    for (Connection& connection : connections_) {
      connection.get_session().schedule_size_report();
    }
  });
}

void Server::accept_connection(FileDescriptor socket, const proto::ClientId& client,
                               FileDescriptor back_end_channel) {
  // The new connection may use the same queues as a closed one.
  remove_connections_if(std::mem_fn(&Connection::is_peer_closed));
  if (connections_.size() == kMaxConnectionCount) {
    spdlog::warn("volume {}: refusing a vhost-user connection beyond the limit of {}",
                 identity_.name, kMaxConnectionCount);
    return;
  }
  if (gate_.admit_client(client)) {
    add_connection({.socket = std::move(socket),
                    .back_end_channel = std::move(back_end_channel),
                    .client = client,
                    .is_silent = true});
  }
}

void Server::resume_connection(IdleConnection connection) {
  if (!connection.pending_reply.empty() &&
      !send_with_descriptors(connection.socket.get_number(), to_byte_span(connection.pending_reply),
                             {})) {
    return;
  }
  add_connection(std::move(connection));
}

bool Server::has_silent_connection(std::uint32_t pid) const {
  return std::ranges::any_of(connections_, [pid](const Connection& connection) {
    return connection.is_silent() && connection.get_client().process().pid() == pid;
  });
}

void Server::close_connections() {
  remove_connections_if(std::mem_fn(&Connection::is_peer_closed));
  connections_.clear();
}

void Server::remove_connections_if(absl::FunctionRef<bool(const Connection&)> predicate) {
  connections_.remove_if([&](const Connection& connection) {
    const bool is_removed = predicate(connection);
    if (is_removed && !connection.is_passed_on() && !has_outlived_process(connection)) {
      gate_.record_close(connection.get_client());
    }
    return is_removed;
  });
}

bool Server::has_outlived_process(const Connection& connection) const {
  // In this order, because a process closes its own sockets before it has exited.
  return gate_.has_exited(connection.get_client()) && !connection.is_peer_closed();
}

bool Server::admit_guest(const proto::ClientId& client) {
  // The gate cannot distinguish the processes of another pid namespace.
  for (Connection& other : connections_) {
    if (other.get_session().has_guest() && !other.is_peer_closed() &&
        (client.process().pid() == 0 || other.get_client().process().pid() == 0)) {
      spdlog::warn("volume {}: refusing a client: another connection already runs a guest",
                   identity_.name);
      return false;
    }
  }
  return gate_.admit_guest(client);
}

void Server::add_connection(IdleConnection idle) {
  connections_.emplace_back(
      loop_, executor_, identity_, idle.client, idle_handler_, [this](const Connection& closed) {
        remove_connections_if([&](const Connection& other) { return &other == &closed; });
      });
  connections_.back().get_session().set_guest_handler([this, &connection = connections_.back()] {
    if (has_outlived_process(connection)) {
      connection.mark_passed_on();
    }
    return volume_.is_read_only() || admit_guest(connection.get_client());
  });
  connections_.back().get_session().set_back_end_channel(std::move(idle.back_end_channel));
  if (!connections_.back().adopt_socket(std::move(idle.socket), idle.is_silent)) {
    connections_.pop_back();
  }
}

}  // namespace kobalt::vhost_user
