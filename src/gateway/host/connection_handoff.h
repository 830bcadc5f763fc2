#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "gateway/nbd/nbd_session.pb.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// A connection that no server is reading. For vhost-user, `session` has only the export, output
/// and client.
struct SuspendedConnection {
  FileDescriptor socket;
  proto::NbdSession session;
  /// Only for vhost-user, and even then it may be closed.
  FileDescriptor back_end_channel;
  /// Set while the ConnectionKeeper has a copy.
  Task copy_removal_task;

  /// Must precede any read from the connection, any write to it, and its close.
  void remove_kept_copy();
};

/// Both block, and use a Unix stream socket.
Result<void> send_connection(int socket, const SuspendedConnection& connection);
std::optional<SuspendedConnection> receive_connection(int socket);
/// Replaces any socket at `path`.
Result<FileDescriptor> listen_for_successor(const std::string& path);

/// Carries connections from a stopping gateway to its successor, so that clients see only a
/// delay. The successor starts after the gateway has exited; meanwhile a child process holds the
/// sockets. Thread-safe.
class ConnectionHandoff {
 public:
  /// `path` is a socket path in a private directory.
  explicit ConnectionHandoff(std::string path) : path_(std::move(path)) {}

  void add_connection(SuspendedConnection connection);
  /// Forks the child if there are connections. It exits when they are collected or all ended,
  /// after 30 s, or when `control_path` appears, which shows a successor that collects nothing.
  /// Requires that no other thread of the process is working.
  Result<void> leave_connections(const std::string& control_path);

  /// Does the work of that child in this process. `listener` is at this object's path.
  void serve_successor(int listener, const std::string& control_path) const;

  /// Receives the predecessor's connections, if there are any, also from the child of its
  /// ConnectionKeeper, and then passes each to `visitor`. Blocks.
  void collect_connections(absl::FunctionRef<void(SuspendedConnection&)> visitor);
  [[nodiscard]] std::string get_keeper_path() const;
  /// Removes and returns the connections that are entitled to this export. They have no kept copy.
  std::vector<SuspendedConnection> take_connections(const proto::LocalExport& state);
  void close_connections();

 private:
  void collect_from_socket(const std::string& path);
  [[nodiscard]] bool wait_for_successor(int listener, const std::string& control_path) const;
  void send_connections(int listener) const;

  std::string path_;
  std::mutex mutex_;
  std::vector<SuspendedConnection> connections_;
};

}  // namespace kobalt
