#include "gateway/host/connection_handoff.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <utility>

#include "base/byte_codec.h"
#include "gateway/exports/client_ledger.h"
#include "gateway/nbd/nbd_request.h"
#include "io/descriptor_passing.h"
#include "io/socket_address.h"
#include "io/socket_stream.h"

namespace kobalt {
namespace {

constexpr int kPollIntervalMilliseconds = 100;
constexpr int kMaxPollCount = 300;
constexpr timeval kTransferTimeout{.tv_sec = 10};

/// Returns a blocking socket on which `attach`, which is bind or connect, has succeeded.
Result<FileDescriptor> open_socket(const std::string& path, decltype(::connect)& attach) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const Result<SocketAddress> address =
      resolve_address(std::string(kUnixAddressPrefix) + path, NameLookup::kForbidden);
  if (!address || attach(socket.get_number(), address->get_pointer(), address->size_bytes) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot open " + path);
  }
  return socket;
}

void close_other_descriptors(std::vector<int> kept) {
  std::ranges::sort(kept);
  unsigned first = 0;
  for (const unsigned number : kept) {
    if (first < number) {
      ::close_range(first, number - 1, 0);
    }
    first = number + 1;
  }
  ::close_range(first, ~0U, 0);
}

/// Returns whether the client has closed the connection, and no NBD request precedes a disconnect.
bool has_ended(const SuspendedConnection& connection) {
  const int socket = connection.socket.get_number();
  if (connection.session.is_listener() || !has_peer_closed(socket)) {
    return false;
  }
  int unread_bytes = 0;
  ::ioctl(socket, FIONREAD, &unread_bytes);
  const proto::NbdSession& session = connection.session;
  return session.export_state().record().protocol() != proto::PROTOCOL_NBD ||
         (session.output().empty() &&
          session.input().size() + unread_bytes <= nbd::kRequestHeaderBytes);
}

/// Returns whether the only request of an NBD client is its disconnect.
bool has_only_disconnect(const SuspendedConnection& connection) {
  const proto::NbdSession& session = connection.session;
  if (session.export_state().record().protocol() != proto::PROTOCOL_NBD || session.is_listener() ||
      !session.output().empty() || session.reply_prefix_bytes() > 0 ||
      session.input().size() > nbd::kRequestHeaderBytes) {
    return false;
  }
  std::array<char, nbd::kRequestHeaderBytes> unread{};
  const ssize_t unread_bytes =
      ::recv(connection.socket.get_number(), unread.data(), unread.size(), MSG_PEEK | MSG_DONTWAIT);
  const std::string input =
      session.input() + std::string(unread.data(), std::max<ssize_t>(unread_bytes, 0));
  return input.size() == nbd::kRequestHeaderBytes &&
         nbd::decode_request(to_byte_span(input))
             .map([](const auto& request) { return request.command == nbd::Command::kDisconnect; })
             .value_or(false);
}

std::vector<int> list_descriptors(const SuspendedConnection& connection) {
  std::vector numbers{connection.socket.get_number()};
  if (connection.back_end_channel.is_open()) {
    numbers.push_back(connection.back_end_channel.get_number());
  }
  return numbers;
}

}  // namespace

void SuspendedConnection::remove_kept_copy() {
  if (copy_removal_task) {
    std::exchange(copy_removal_task, nullptr)();
  }
}

Result<void> send_connection(int socket, const SuspendedConnection& connection) {
  std::string message;
  StringWriter(message).write_fixed(static_cast<std::uint32_t>(connection.session.ByteSizeLong()));
  connection.session.AppendToString(&message);
  return send_with_descriptors(socket, to_byte_span(message), list_descriptors(connection));
}

std::optional<SuspendedConnection> receive_connection(int socket) {
  std::vector<FileDescriptor> descriptors;
  const auto receive_all = [&](auto span) {
    return receive_with_descriptors(socket, std::as_writable_bytes(span), descriptors) ==
           span.size_bytes();
  };
  std::uint32_t size_bytes = 0;
  if (!receive_all(std::span(&size_bytes, 1))) {
    return std::nullopt;
  }
  std::string encoded(size_bytes, '\0');
  proto::NbdSession session;
  if (!receive_all(std::span(encoded)) || descriptors.empty() ||
      !session.ParseFromString(encoded)) {
    return std::nullopt;
  }
  descriptors.resize(2);
  return SuspendedConnection{std::move(descriptors[0]), std::move(session),
                             std::move(descriptors[1])};
}

Result<FileDescriptor> listen_for_successor(const std::string& path) {
  ::unlink(path.c_str());
  Result<FileDescriptor> listener = open_socket(path, ::bind);
  if (listener && ::listen(listener->get_number(), 1) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot listen on " + path);
  }
  return listener;
}

void ConnectionHandoff::add_connection(SuspendedConnection connection) {
  const std::scoped_lock lock(mutex_);
  connections_.push_back(std::move(connection));
}

Result<void> ConnectionHandoff::leave_connections(const std::string& control_path) {
  // The successor must not receive a connection from both children.
  std::ranges::for_each(connections_, &SuspendedConnection::remove_kept_copy);
  std::erase_if(connections_, has_ended);
  if (connections_.empty()) {
    return {};
  }
  const Result<FileDescriptor> listener = listen_for_successor(path_);
  std::array<int, 2> pipe_ends{-1, -1};
  if (!listener || ::pipe(pipe_ends.data()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot listen on " + path_);
  }
  const FileDescriptor readiness(pipe_ends[0]);
  std::vector<int> kept{listener->get_number(), pipe_ends[1]};
  for (const SuspendedConnection& connection : connections_) {
    std::ranges::copy(list_descriptors(connection), std::back_inserter(kept));
  }
  const pid_t pid = ::fork();
  if (pid == 0) {
    close_other_descriptors(std::move(kept));
    ::close(pipe_ends[1]);
    serve_successor(listener->get_number(), control_path);
    ::_exit(EXIT_SUCCESS);
  }
  // The successor needs the directory's lock, so the child must have closed its copy.
  ::close(pipe_ends[1]);
  if (char byte = 0; pid < 0 || ::read(readiness.get_number(), &byte, 1) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot start a process");
  }
  spdlog::info("pid={} holds connection_count={} for the next gateway", pid, connections_.size());
  return {};
}

void ConnectionHandoff::serve_successor(int listener, const std::string& control_path) const {
  if (!connections_.empty() && wait_for_successor(listener, control_path)) {
    send_connections(listener);
  }
}

bool ConnectionHandoff::wait_for_successor(int listener, const std::string& control_path) const {
  // The successor records these disconnects, so that the volume can keep its address.
  bool has_disconnect = false;
  for (int count = 0; count < kMaxPollCount; ++count) {
    pollfd request{.fd = listener, .events = POLLIN};
    if (::poll(&request, 1, kPollIntervalMilliseconds) > 0) {
      return true;
    }
    for (const SuspendedConnection& connection : connections_) {
      // The client waits for the end of the stream.
      if (has_only_disconnect(connection)) {
        has_disconnect |= !has_ended(connection);
        ::shutdown(connection.socket.get_number(), SHUT_WR);
      }
    }
    if (::access(control_path.c_str(), F_OK) == 0 || ::access(path_.c_str(), F_OK) != 0 ||
        (!has_disconnect && std::ranges::all_of(connections_, has_ended))) {
      break;
    }
  }
  return false;
}

void ConnectionHandoff::send_connections(int listener) const {
  const FileDescriptor successor(::accept(listener, nullptr, nullptr));
  ::unlink(path_.c_str());
  ::setsockopt(successor.get_number(), SOL_SOCKET, SO_SNDTIMEO, &kTransferTimeout,
               sizeof(kTransferTimeout));
  for (const SuspendedConnection& connection : connections_) {
    if (!send_connection(successor.get_number(), connection)) {
      return;
    }
  }
}

std::string ConnectionHandoff::get_keeper_path() const {
  return std::filesystem::path(path_).replace_filename("keeper.sock");
}

void ConnectionHandoff::collect_connections(absl::FunctionRef<void(SuspendedConnection&)> visitor) {
  collect_from_socket(path_);
  collect_from_socket(get_keeper_path());
  const std::scoped_lock lock(mutex_);
  std::ranges::for_each(connections_, visitor);
}

void ConnectionHandoff::collect_from_socket(const std::string& path) {
  const Result<FileDescriptor> socket = open_socket(path, ::connect);
  if (!socket) {
    return;
  }
  ::setsockopt(socket->get_number(), SOL_SOCKET, SO_RCVTIMEO, &kTransferTimeout,
               sizeof(kTransferTimeout));
  // A signal handler on this thread would interrupt the transfer.
  sigset_t all_signals{};
  sigset_t previous_mask{};
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask);
  while (std::optional<SuspendedConnection> connection = receive_connection(socket->get_number())) {
    add_connection(std::move(*connection));
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

std::vector<SuspendedConnection> ConnectionHandoff::take_connections(
    const proto::LocalExport& state) {
  const std::scoped_lock lock(mutex_);
  // The order of closed NBD connections is that of their writes.
  std::vector<SuspendedConnection> result;
  for (SuspendedConnection& connection : std::exchange(connections_, {})) {
    const proto::LocalExport& previous = connection.session.export_state();
    const bool is_entitled = get_export_key(previous) == get_export_key(state) &&
                             is_same_session(previous, state) &&
                             previous.record().protocol() == state.record().protocol();
    // The listener of another session would keep this one from binding its path.
    if (is_entitled || !connection.session.is_listener() ||
        get_export_key(previous) != get_export_key(state)) {
      (is_entitled ? result : connections_).push_back(std::move(connection));
    }
  }
  std::ranges::for_each(result, &SuspendedConnection::remove_kept_copy);
  return result;
}

void ConnectionHandoff::close_connections() {
  const std::scoped_lock lock(mutex_);
  std::ranges::for_each(connections_, &SuspendedConnection::remove_kept_copy);
  connections_.clear();
}

}  // namespace kobalt
