#include "gateway/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace kobalt::nbd {
namespace {

constexpr Duration kMinProcessCheckDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxProcessCheckDelay = std::chrono::seconds(5);

}  // namespace

Server::Server(EventLoop& loop, Volume& volume, ClientGate& gate, std::string volume_name,
               MemoryPool& request_memory, MemoryPool& connection_memory)
    : loop_(loop),
      volume_(volume),
      gate_(gate),
      volume_name_(std::move(volume_name)),
      executor_(loop, volume, request_memory),
      connection_memory_(loop, connection_memory),
      process_check_timer_(loop) {}

void Server::accept_connection(std::unique_ptr<Stream> stream, const proto::ClientId& client,
                               OutputQuery query_output) {
  // The socket of a closed connection may still hold unread writes, which must not start after the
  // writes of its replacement. A TCP client counts as one only once it has sent the export's name.
  remove_connections_if([&](const Connection& other) {
    return ((other.is_tcp() && client.has_process()) || !other.is_admitted()) &&
           other.get_stream().is_peer_closed();
  });
  // These are read to their end, which may be NBD_CMD_DISC.
  for (Connection& other : connections_) {
    if (!other.is_tcp()) {
      other.abandon_if_closed();
    }
  }
  if (Connection* connection = add_connection(std::move(stream), client, std::move(query_output))) {
    connection->start_handshake();
  }
}

void Server::resume_connection(std::unique_ptr<Stream> stream, const proto::NbdSession& session,
                               OutputQuery query_output) {
  if (stream->is_peer_closed()) {
    return;
  }
  if (Connection* connection =
          add_connection(std::move(stream), session.client(), std::move(query_output))) {
    schedule_process_check(kMinProcessCheckDelay);
    connection->resume_session(session);
  }
}

void Server::close_connections() {
  remove_connections_if(
      [](const Connection& connection) { return connection.get_stream().is_peer_closed(); });
  const std::size_t connection_count = connections_.size();
  connections_.clear();
  connection_memory_.release_bytes(connection_count * kReceiveBufferBytes);
}

void Server::suspend_connections() {
  executor_.retain_failures();
  for (Connection& connection : connections_) {
    connection.suspend_session();
  }
}

Connection* Server::add_connection(std::unique_ptr<Stream> stream, const proto::ClientId& client,
                                   OutputQuery query_output) {
  // NBD states the size only in the handshake, so a client sees a resize when it connects again.
  ExportDescription description{volume_name_, volume_.get_size_bytes(), volume_.is_read_only()};
  if (!client.has_process()) {
    description.tcp_names = tcp_names_;
    limit_tcp_handshakes();
  }
  if (connections_.size() >= kMaxConnectionCount ||
      !connection_memory_.try_charge(kReceiveBufferBytes)) {
    spdlog::warn("volume {}: refusing an NBD connection at connection_count={}", volume_name_,
                 connections_.size());
    return nullptr;
  }
  ConnectionOwner& owner = *this;
  return &connections_.emplace_back(loop_, std::move(stream), client, std::move(query_output),
                                    std::move(description), executor_, owner);
}

void Server::remove_connections_if(absl::FunctionRef<bool(const Connection&)> predicate) {
  const std::size_t removed_count = connections_.remove_if([&](const Connection& connection) {
    const bool is_removed = predicate(connection);
    if (is_removed && connection.belongs_to_process()) {
      gate_.record_close(connection.get_client());
    }
    return is_removed;
  });
  connection_memory_.release_bytes(removed_count * kReceiveBufferBytes);
}

void Server::schedule_process_check(Duration delay) {
  process_check_timer_.start(delay, [this, delay] {
    for (Connection& connection : connections_) {
      // In this order, because a process closes its own sockets before it has exited.
      if (connection.belongs_to_process() && gate_.has_exited(connection.get_client()) &&
          !connection.get_stream().is_peer_closed()) {
        connection.mark_process_exited();
      }
    }
    if (std::ranges::any_of(connections_, &Connection::belongs_to_process)) {
      schedule_process_check(std::min(2 * delay, kMaxProcessCheckDelay));
    }
  });
}

bool Server::admit_connection(const Connection& connection) {
  const auto is_tcp_predecessor = [&](const Connection& other) {
    return connection.is_tcp() && other.is_tcp() && other.is_admitted();
  };
  remove_connections_if([&](const Connection& other) {
    return is_tcp_predecessor(other) && other.get_stream().is_peer_closed();
  });
  if (std::ranges::any_of(connections_, is_tcp_predecessor)) {
    spdlog::warn("volume {}: refusing an NBD connection: another TCP connection is open",
                 volume_name_);
    return false;
  }
  schedule_process_check(kMinProcessCheckDelay);
  return gate_.admit_client(connection.get_client());
}

void Server::release_connection(const Connection& connection) {
  gate_.release_client(connection.get_client());
}

void Server::abandon_closed_connections(const Connection& connection) {
  if (connections_.size() == 1) {
    return;
  }
  // Any other connection gets here itself before it starts a request. One over TCP may be only
  // half-closed, so it continues until another connection starts a request.
  for (Connection& other : connections_) {
    if (&other == &connection ? !other.is_tcp() : other.is_tcp() || other.has_pending_requests()) {
      other.abandon_if_closed();
    }
  }
}

bool Server::mark_overlapped_writes(ByteRange range) {
  bool has_marked = false;
  for (Connection& connection : connections_) {
    has_marked |= connection.mark_overlapped_writes(range);
  }
  return has_marked;
}

bool Server::has_repeated_requests() const {
  return std::ranges::any_of(connections_, &Connection::has_repeated_requests);
}

bool Server::has_draining_connection() const {
  return std::ranges::any_of(connections_, &Connection::is_draining_input);
}

void Server::remove_connection(const Connection& connection) {
  remove_connections_if([&](const Connection& other) { return &other == &connection; });
}

void Server::limit_tcp_handshakes() {
  const auto is_tcp_handshake = [](const Connection& connection) {
    return connection.is_tcp() && !connection.is_admitted();
  };
  if (std::ranges::count_if(connections_, is_tcp_handshake) >= kMaxTcpHandshakeCount) {
    remove_connection(*std::ranges::find_if(connections_, is_tcp_handshake));
  }
}

}  // namespace kobalt::nbd
