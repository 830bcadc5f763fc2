#include "gateway/host/nbd_socket_server.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

constexpr Duration kSilenceCheckInterval = std::chrono::seconds(1);
constexpr Duration kProbeInterval = std::chrono::milliseconds(5);
constexpr std::uint32_t kMaxSilenceMilliseconds = 30'000;

tcp_info read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return info;
}

/// TCP_USER_TIMEOUT would also end a live client whose receive window stays closed. Its kernel
/// answers each window probe, but the probes can be minutes apart, and one may be in flight.
bool has_client_vanished(const nbd::Connection& connection) {
  if (!connection.is_tcp() || connection.has_disconnected()) {
    return false;
  }
  const tcp_info info =
      read_tcp_info(static_cast<const SocketStream&>(connection.get_stream()).get_descriptor());
  return (info.tcpi_retransmits > 0 || info.tcpi_probes > 1) &&
         info.tcpi_last_ack_recv >= kMaxSilenceMilliseconds;
}

nbd::OutputProgress read_output_progress(const SocketStream& stream) {
  const int socket = stream.get_descriptor();
  // Repeats until no acknowledgement has arrived between the calls.
  while (true) {
    const std::uint64_t acknowledged_bytes = read_tcp_info(socket).tcpi_bytes_acked;
    int unacknowledged_bytes = 0;
    ::ioctl(socket, SIOCOUTQ, &unacknowledged_bytes);
    if (const tcp_info info = read_tcp_info(socket); info.tcpi_bytes_acked == acknowledged_bytes) {
      return {acknowledged_bytes + unacknowledged_bytes - info.tcpi_notsent_bytes,
              acknowledged_bytes, info.tcpi_notsent_bytes > 0 || stream.get_queued_bytes() > 0};
    }
  }
}

/// Returns an empty query for a client on a Unix socket, whose close is visible at once.
nbd::OutputQuery make_output_query(const SocketStream& stream, const proto::ClientId& client) {
  if (client.has_process()) {
    return {};
  }
  return [&stream] { return read_output_progress(stream); };
}

std::string read_arrived_bytes(const Stream& stream) {
  const int socket = static_cast<const SocketStream&>(stream).get_descriptor();
  int unread_bytes = 0;
  ::ioctl(socket, SIOCINQ, &unread_bytes);
  std::string bytes(unread_bytes, '\0');
  std::size_t read_bytes = 0;
  // One call returns the bytes of only one sender.
  while (read_bytes < bytes.size()) {
    const ssize_t size_bytes =
        ::recv(socket, &bytes[read_bytes], bytes.size() - read_bytes, MSG_DONTWAIT);
    if (size_bytes <= 0) {
      break;
    }
    read_bytes += size_bytes;
  }
  bytes.resize(read_bytes);
  return bytes;
}

/// For a stream that has closed, returns another socket whose peer has closed.
FileDescriptor duplicate_socket(const SocketStream& stream) {
  if (stream.get_descriptor() >= 0) {
    return FileDescriptor(::dup(stream.get_descriptor()));
  }
  std::array<int, 2> ends{-1, -1};
  ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data());
  const FileDescriptor peer(ends[1]);
  return FileDescriptor(ends[0]);
}

}  // namespace

NbdSocketServer::NbdSocketServer(LinuxEventLoop& loop, ServerResources& resources,
                                 libvirt::VirshPool& virsh_pool, Buffer receive_buffer,
                                 proto::LocalExport state, Volume& volume, ClientGate& gate)
    : loop_(loop),
      handoff_(resources.handoff),
      keeper_(resources.keeper),
      receive_buffer_(std::move(receive_buffer)),
      state_(std::move(state)),
      server_(loop, volume, gate, state_.name(), resources.request_memory),
      listeners_(loop, resources.socket_group,
                 [this](FileDescriptor socket, const proto::ClientId& client) {
                   auto stream = make_stream(std::move(socket), client);
                   auto query = make_output_query(*stream, client);
                   server_.accept_connection(std::move(stream), client, std::move(query));
                   schedule_silence_check();
                   if (guest_watcher_) {
                     guest_watcher_->handle_connection(client);
                   }
                 }),
      silence_timer_(loop),
      probe_timer_(loop) {
  if (resources.watches_guests) {
    guest_watcher_.emplace(loop, virsh_pool, state_, server_, volume, gate,
                           [this] { keep_listener(); });
  }
  state_.clear_clients();
  std::vector<nbd::SavedConnection> saved_connections;
  for (SuspendedConnection& connection : handoff_.take_connections(state_)) {
    if (connection.session.is_listener()) {
      inherited_listener_ = std::move(connection.socket);
      continue;
    }
    auto stream = make_stream(std::move(connection.socket), connection.session.client());
    auto query = make_output_query(*stream, connection.session.client());
    saved_connections.push_back(
        {std::move(stream), std::move(connection.session), std::move(query)});
  }
  server_.resume_connections(std::move(saved_connections));
  schedule_silence_check();
}

NbdSocketServer::~NbdSocketServer() {
  close_listeners();
  if (!is_suspended_) {
    return;
  }
  for (const nbd::Connection& connection : server_.get_connections()) {
    const auto& stream = static_cast<const SocketStream&>(connection.get_stream());
    FileDescriptor socket = duplicate_socket(stream);
    if (std::optional<proto::NbdSession> session = connection.save_session();
        session && socket.is_open()) {
      *session->mutable_export_state() = state_;
      session->set_output(stream.copy_queued_bytes());
      handoff_.add_connection({std::move(socket), std::move(*session)});
    }
  }
}

Result<void> NbdSocketServer::listen_on_socket(const std::string& path) {
  return listeners_.listen_on_socket(path, std::move(inherited_listener_));
}

Result<void> NbdSocketServer::listen_on_tcp(const std::string& address,
                                            std::vector<std::string> export_names) {
  server_.set_tcp_names(std::move(export_names));
  return listeners_.listen_on_tcp(address);
}

void NbdSocketServer::stop_serving() {
  close_listeners();
  server_.close_connections(read_arrived_bytes);
}

void NbdSocketServer::wait_for_final_writes(Task completion) {
  server_.wait_for_final_writes(std::move(completion));
}

void NbdSocketServer::suspend_serving() {
  is_suspended_ = true;
  close_listeners();
  server_.suspend_connections();
}

void NbdSocketServer::keep_listener() {
  SuspendedConnection listener{
      listeners_.duplicate_socket(get_export_socket_path(state_.access_token(), state_.record()))};
  *listener.session.mutable_export_state() = state_;
  listener.session.set_is_listener(true);
  keeper_.add_connection(listener);
  kept_listener_removal_ = std::move(listener.copy_removal_task);
}

void NbdSocketServer::close_listeners() {
  guest_watcher_.reset();
  if (kept_listener_removal_) {
    std::exchange(kept_listener_removal_, nullptr)();
  }
  listeners_.close_listeners();
}

void NbdSocketServer::schedule_silence_check() {
  if (!probe_timer_.is_pending()) {
    probe_timer_.start({}, [this] { probe_clients(); });
  }
  if (!silence_timer_.is_pending() && !server_.get_connections().empty()) {
    silence_timer_.start(kSilenceCheckInterval, [this] {
      server_.remove_connections_if(has_client_vanished);
      schedule_silence_check();
    });
  }
}

void NbdSocketServer::probe_clients() {
  if (server_.probe_after_migration()) {
    probe_timer_.start(kProbeInterval, [this] { probe_clients(); });
  }
}

std::unique_ptr<SocketStream> NbdSocketServer::make_stream(FileDescriptor socket,
                                                           const proto::ClientId& client) {
  auto stream = std::make_unique<SocketStream>(loop_, receive_buffer_);
  stream->keep_input_after_send_failure();
  stream->set_receive_limit(
      [this, &limited = *stream] { return server_.get_receive_limit(limited); });
  stream->adopt_socket(std::move(socket));
  if (client.process().pid() != 0) {
    stream->watch_senders([this, &watched = *stream] { server_.mark_passed_on(watched); });
  }
  return stream;
}

}  // namespace kobalt
