#include "gateway/nbd/nbd_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

namespace kobalt::nbd {
namespace {

constexpr Duration kMinProcessCheckDelay = std::chrono::milliseconds(10);
constexpr Duration kMaxProcessCheckDelay = std::chrono::seconds(5);
/// Beyond this total, a connection receives only kMinReceiveBytes more than it can parse at once.
constexpr std::size_t kMaxBacklogBytes = 8 * kReceiveBufferBytes;
constexpr std::size_t kMinReceiveBytes = 4 * kKiB;

}  // namespace

Server::Server(EventLoop& loop, Volume& volume, ClientGate& gate, std::string volume_name,
               MemoryPool& request_memory)
    : loop_(loop),
      volume_(volume),
      gate_(gate),
      volume_name_(std::move(volume_name)),
      executor_(loop, volume, request_memory),
      process_check_timer_(loop),
      completion_timer_(loop) {}

void Server::accept_connection(std::unique_ptr<Stream> stream, const proto::ClientId& client,
                               OutputQuery query_output) {
  remove_connections_if([&](const Connection& other) {
    return !other.is_admitted() && other.get_stream().is_peer_closed();
  });
  // The socket of a closed connection may still hold unread writes, which must not start after the
  // writes of its replacement.
  poll_all_connections();
  if (Connection* connection = add_connection(std::move(stream), client, std::move(query_output))) {
    connection->start_handshake();
  }
}

void Server::resume_connections(std::vector<SavedConnection> connections) {
  // A connection is restored, and its close is recorded, after those that ended earlier.
  std::multimap<int, SavedConnection*> by_end;
  for (SavedConnection& saved : connections) {
    const bool has_disconnected =
        find_final_writes(to_byte_span(saved.session.input())).has_value();
    by_end.emplace(saved.session.has_peer_closed() ? 0 : 2 - int{has_disconnected}, &saved);
  }
  for (const auto& [rank, saved] : by_end) {
    restore_connection(std::move(*saved), nullptr);
  }
  resume_inputs();
}

void Server::resume_connection(std::unique_ptr<Stream> stream, const proto::NbdSession& session,
                               WriteLog* write_log) {
  restore_connection({std::move(stream), session}, write_log);
  resume_inputs();
}

void Server::restore_connection(SavedConnection saved, WriteLog* write_log) {
  if (Connection* connection = add_connection(std::move(saved.stream), saved.session.client(),
                                              std::move(saved.query_output))) {
    schedule_process_check(kMinProcessCheckDelay);
    connection->restore_session(saved.session, write_log);
  }
}

void Server::resume_inputs() {
  // Each call may reorder the list, but destroys no other connection than its own.
  std::ranges::for_each(list_connections(), &Connection::resume_input);
}

std::vector<Connection*> Server::list_connections() {
  std::vector<Connection*> connections;
  for (Connection& connection : connections_) {
    connections.push_back(&connection);
  }
  return connections;
}

void Server::mark_passed_on(const Stream& stream) {
  for (Connection& connection : connections_) {
    if (&connection.get_stream() == &stream) {
      connection.mark_passed_on();
    }
  }
}

std::size_t Server::get_receive_limit(const Stream& stream) const {
  std::size_t backlog_bytes = 0;
  std::size_t missing_bytes = 0;
  for (const Connection& connection : connections_) {
    backlog_bytes += connection.get_backlog_bytes();
    if (&connection.get_stream() == &stream) {
      missing_bytes = connection.get_missing_bytes();
    }
  }
  return backlog_bytes < kMaxBacklogBytes ? std::numeric_limits<std::size_t>::max()
                                          : missing_bytes + kMinReceiveBytes;
}

void Server::close_connections(absl::FunctionRef<std::string(const Stream&)> read_input) {
  poll_all_connections();
  // A client may be waiting for the gateway's close, with an NBD_CMD_DISC that is not parsed yet.
  for (Connection* connection : list_connections()) {
    if (connection->is_admitted() && !connection->has_peer_closed() &&
        !connection->has_disconnected()) {
      connection->accept_final_input(to_byte_span(read_input(connection->get_stream())));
    }
  }
  for (Connection& connection : connections_) {
    connection.mark_awaited();
    if (connection.has_peer_closed() || connection.has_disconnected()) {
      report_end(connection);
    } else {
      // The client has not ended it.
      connection.claim_end_report();
    }
  }
  remove_connections_if([](const Connection& connection) {
    return !connection.has_peer_closed() && !connection.has_disconnected();
  });
}

void Server::wait_for_final_writes(Task completion) {
  if (connections_.empty()) {
    completion();
  } else {
    completions_.push_back(std::move(completion));
  }
}

void Server::schedule_completions() {
  if (connections_.empty() && !completions_.empty()) {
    completion_timer_.start({}, [this] {
      for (Task& completion : std::exchange(completions_, {})) {
        completion();
      }
    });
  }
}

void Server::report_end(Connection& connection) {
  if (!connection.claim_end_report()) {
    return;
  }
  if (connection.has_disconnected()) {
    gate_.release_client(connection.get_client());
  } else if (connection.belongs_to_process()) {
    gate_.record_close(connection.get_client());
  }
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
  if (connections_.size() >= kMaxConnectionCount) {
    spdlog::warn("volume {}: refusing an NBD connection at connection_count={}", volume_name_,
                 connections_.size());
    return nullptr;
  }
  ConnectionOwner& owner = *this;
  return &connections_.emplace_back(loop_, std::move(stream), client, std::move(query_output),
                                    std::move(description), executor_, owner);
}

void Server::remove_connections_if(absl::FunctionRef<bool(const Connection&)> predicate) {
  for (auto next = connections_.begin(); next != connections_.end();) {
    if (const auto connection = next++; predicate(*connection)) {
      report_end(*connection);
      connections_.erase(connection);
    }
  }
  schedule_completions();
}

void Server::schedule_process_check(Duration delay) {
  process_check_timer_.start(delay, [this, delay] {
    for (Connection& connection : connections_) {
      connection.update_open_generation();
      // In this order, because a process closes its own sockets before it has exited.
      if (connection.belongs_to_process() && gate_.has_exited(connection.get_client()) &&
          !connection.get_stream().is_peer_closed()) {
        connection.mark_passed_on();
      }
    }
    if (std::ranges::any_of(connections_, &Connection::belongs_to_process)) {
      schedule_process_check(std::min(2 * delay, kMaxProcessCheckDelay));
    }
  });
}

bool Server::admit_connection(const Connection& connection) {
  const auto is_tcp_predecessor = [&](const Connection& other) {
    return connection.is_tcp() && other.is_tcp() && other.is_admitted() && !other.has_peer_closed();
  };
  poll_all_connections();
  if (std::ranges::any_of(connections_, is_tcp_predecessor)) {
    spdlog::warn("volume {}: refusing an NBD connection: another TCP connection is open",
                 volume_name_);
    return false;
  }
  schedule_process_check(kMinProcessCheckDelay);
  return gate_.admit_client(connection.get_client());
}

void Server::poll_peer_closes() {
  if (connections_.size() > 1) {
    poll_all_connections();
  }
}

void Server::poll_all_connections() {
  // A poll can move its connection to the end.
  auto next = connections_.begin();
  for (std::size_t remaining_count = connections_.size(); remaining_count > 0; --remaining_count) {
    (next++)->poll_peer_close();
  }
}

void Server::record_peer_close(const Connection& connection) {
  const auto position = std::ranges::find_if(
      connections_, [&](const Connection& other) { return &other == &connection; });
  connections_.splice(connections_.end(), connections_, position);
}

bool Server::must_wait_for_predecessor(const Connection& connection, ByteRange range,
                                       std::uint64_t& input_ticket) {
  for (Connection& other : connections_) {
    if (&other == &connection && connection.has_peer_closed()) {
      break;
    }
    if (&other == &connection || !other.has_final_write(range)) {
      continue;
    }
    input_ticket = input_ticket == 0 ? ++last_ticket_ : input_ticket;
    // A request that preceded a TCP client's close need not follow its writes, which may never end.
    if (!other.has_outlived_ticket(input_ticket, last_ticket_)) {
      other.mark_awaited();
      return true;
    }
  }
  return false;
}

bool Server::probe_after_migration() {
  bool is_pending = false;
  for (Connection& connection : connections_) {
    is_pending |= connection.probe_after_migration();
  }
  return is_pending;
}

void Server::record_unix_request(const GuestRequest& request) {
  for (Connection& connection : connections_) {
    connection.record_unix_request(request);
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
