#include "gateway/host/connection_keeper.h"

#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <map>

#include "io/descriptor_passing.h"

namespace kobalt {
namespace {

constexpr int kChannelDescriptor = STDIN_FILENO;
constexpr int kListenerDescriptor = STDOUT_FILENO;
constexpr timeval kSendTimeout{.tv_sec = 1};

/// An addition is followed by its connection.
struct MessageHeader {
  std::uint64_t connection_id = 0;
  std::uint64_t is_addition = 0;
};

Result<void> send_header(int socket, const MessageHeader& header) {
  return send_with_descriptors(socket, std::as_bytes(std::span(&header, 1)), {});
}

Result<void> send_addition(int socket, std::uint64_t connection_id,
                           const SuspendedConnection& connection) {
  return send_header(socket, {connection_id, 1}).and_then([&] {
    return send_connection(socket, connection);
  });
}

Result<pid_t> spawn_child(int channel, int listener, std::string path) {
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, channel, kChannelDescriptor);
  ::posix_spawn_file_actions_adddup2(&actions, listener, kListenerDescriptor);
  // The successor needs the directory's lock, and a reader of the log may wait for its end.
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  std::string name = "kobalt-connection-keeper";
  std::string option = ConnectionKeeper::kChildOption;
  const std::array<char*, 4> arguments{name.data(), option.data(), path.data(), nullptr};
  pid_t pid = 0;
  const int error_number =
      ::posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot start a process", error_number);
  }
  return pid;
}

}  // namespace

void ConnectionKeeper::add_connection(SuspendedConnection& connection) {
  SuspendedConnection copy{FileDescriptor(::dup(connection.socket.get_number())),
                           connection.session,
                           FileDescriptor(::dup(connection.back_end_channel.get_number()))};
  if (!copy.socket.is_open()) {
    spdlog::warn("a socket may not survive a crash: cannot duplicate it");
    return;
  }
  const std::scoped_lock lock(mutex_);
  const std::uint64_t connection_id = ++last_connection_id_;
  if (channel_.is_open()) {
    if (const Result<void> sent = send_addition(channel_.get_number(), connection_id, copy);
        !sent) {
      kill_child(sent.error());
    }
  }
  connections_.emplace(connection_id, std::move(copy));
  connection.copy_removal_task = [this, connection_id] { remove_connection(connection_id); };
  ensure_child();
}

void ConnectionKeeper::remove_connection(std::uint64_t connection_id) {
  const std::scoped_lock lock(mutex_);
  connections_.erase(connection_id);
  if (!channel_.is_open()) {
    return;
  }
  if (const Result<void> sent = send_header(channel_.get_number(), {connection_id, 0}); !sent) {
    kill_child(sent.error());
    ensure_child();
  }
}

void ConnectionKeeper::ensure_child() {
  if (channel_.is_open() || connections_.empty()) {
    return;
  }
  Result<void> sent = start_child();
  for (auto entry = connections_.begin(); sent && entry != connections_.end(); ++entry) {
    sent = send_addition(channel_.get_number(), entry->first, entry->second);
  }
  if (!sent) {
    kill_child(sent.error());
  }
}

Result<void> ConnectionKeeper::start_child() {
  const Result<FileDescriptor> listener = listen_for_successor(path_);
  if (!listener) {
    return forward_error(listener);
  }
  std::array<int, 2> ends{-1, -1};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot create a socket pair");
  }
  FileDescriptor channel(ends[0]);
  const FileDescriptor child_end(ends[1]);
  ::setsockopt(channel.get_number(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof(kSendTimeout));
  return spawn_child(child_end.get_number(), listener->get_number(), path_).map([&](pid_t pid) {
    child_pid_ = pid;
    channel_ = std::move(channel);
  });
}

// A child that has missed a removal would pass on a connection that is in use.
void ConnectionKeeper::kill_child(const Error& cause) {
  spdlog::warn("idle vhost-user connections and NBD listeners may not survive a crash: {}",
               cause.message);
  if (channel_.is_open()) {
    ::kill(child_pid_, SIGKILL);
    ::waitpid(child_pid_, nullptr, 0);
    channel_ = {};
  }
}

void ConnectionKeeper::run_child(const std::string& path) {
  std::map<std::uint64_t, SuspendedConnection> connections;
  MessageHeader header;
  while (::recv(kChannelDescriptor, &header, sizeof(header), MSG_WAITALL) == sizeof(header)) {
    if (header.is_addition == 0) {
      connections.erase(header.connection_id);
    } else if (auto connection = receive_connection(kChannelDescriptor)) {
      connections.emplace(header.connection_id, std::move(*connection));
    } else {
      break;
    }
  }
  // After any failure but the gateway's exit, further removals would be missed.
  if (char byte = 0; ::recv(kChannelDescriptor, &byte, 1, MSG_DONTWAIT) != 0) {
    return;
  }
  ConnectionHandoff handoff(path);
  for (auto& [connection_id, connection] : connections) {
    handoff.add_connection(std::move(connection));
  }
  handoff.serve_successor(kListenerDescriptor, "");
}

}  // namespace kobalt
