#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "io/loop_pool.h"
#include "protocol/rpc/remote_connection_set.h"
#include "security/cluster_runtime.h"

namespace kobalt {

/// The remote loops of a server process: one per thread for accepted connections, and one per disk.
/// See docs/internals/server-threads.md. It is used on the main loop, and destroyed after the pool
/// has run.
class ServerLoops {
 public:
  /// Further disks share these loops, each of which has an io_uring instance.
  static constexpr std::size_t kMaxDiskLoopCount = 32;

  /// The references outlive this object.
  ServerLoops(LoopPool& pool, ClusterRuntime& runtime);

  /// Returns `count` loops with contexts like `main_context`. They follow the runtime's credential.
  Result<std::vector<const ConnectionLoop*>> add_connection_loops(std::size_t count,
                                                                  const RpcContext& main_context);

  /// Returns the same loop for every call with `path`.
  Result<PooledLoop*> get_disk_loop(const std::string& path);
  /// Returns the event loop of that, or the main loop if it has not been called with `path`.
  [[nodiscard]] LinuxEventLoop& get_device_loop(const std::string& path) const;

 private:
  struct ConnectionRuntime {
    ConnectionRuntime(PooledLoop& loop, const ClusterRuntime& runtime,
                      const RpcContext& main_context, std::size_t loop_count);

    SocketNetwork sockets;
    std::unique_ptr<CredentialAuthenticator> authenticator;
    ConnectionLoop connection_loop;
  };

  LoopPool& pool_;
  ClusterRuntime& runtime_;
  std::deque<ConnectionRuntime> connection_runtimes_;
  std::vector<PooledLoop*> disk_loops_;
  std::map<std::string, PooledLoop*> loops_by_path_;
};

}  // namespace kobalt
