#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "gateway/host/connection_handoff.h"

namespace kobalt {

/// Keeps copies of idle connections and of listeners in a child process, which passes them to the
/// next gateway if this one crashes. The child starts with the first connection. Thread-safe.
class ConnectionKeeper {
 public:
  /// The first argument of the child, whose second one is the path for run_child.
  static constexpr const char* kChildOption = "--keep-connections";

  /// The successor collects the connections at `path`, a socket path in a private directory.
  explicit ConnectionKeeper(std::string path) : path_(std::move(path)) {}

  /// Keeps a copy until SuspendedConnection::remove_kept_copy. A child that has exited or stalled
  /// is replaced. If that fails, which is logged, the next addition tries again.
  void add_connection(SuspendedConnection& connection);

  /// Follows the gateway's messages until it exits, and then waits for its successor.
  static void run_child(const std::string& path);

 private:
  void remove_connection(std::uint64_t connection_id);
  /// Starts a child and sends it all connections, unless one is running or there are none.
  void ensure_child();
  Result<void> start_child();
  void kill_child(const Error& cause);

  std::string path_;
  std::mutex mutex_;
  /// Open while the child runs.
  FileDescriptor channel_;
  pid_t child_pid_ = 0;
  /// Duplicates of what the child holds, by connection id.
  std::map<std::uint64_t, SuspendedConnection> connections_;
  std::uint64_t last_connection_id_ = 0;
};

}  // namespace kobalt
