#pragma once

#include <sys/types.h>

#include <cstdint>
#include <mutex>
#include <string>

#include "gateway/host/connection_handoff.h"

namespace kobalt {

/// Keeps copies of idle connections in a child process, which passes them to the next gateway
/// if this one crashes. The child starts with the first connection. Thread-safe.
class ConnectionKeeper {
 public:
  /// The first argument of the child, whose second one is the path for run_child.
  static constexpr const char* kChildOption = "--keep-connections";

  /// The successor collects the connections at `path`, a socket path in a private directory.
  explicit ConnectionKeeper(std::string path) : path_(std::move(path)) {}

  /// Returns the id for remove_connection. After a failure, which it logs, the child has no
  /// connection.
  std::uint64_t add_connection(const SuspendedConnection& connection);
  /// Must precede any read from the connection, and its close.
  void remove_connection(std::uint64_t connection_id);

  /// Follows the gateway's messages until it exits, and then waits for its successor.
  static void run_child(const std::string& path);

 private:
  Result<void> start_child();
  void kill_child(const Error& cause);

  std::string path_;
  std::mutex mutex_;
  /// Open while the child runs.
  FileDescriptor channel_;
  pid_t child_pid_ = 0;
  std::uint64_t last_connection_id_ = 0;
};

}  // namespace kobalt
