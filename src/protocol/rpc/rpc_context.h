#pragma once

#include <cstdint>
#include <memory>

#include "base/types.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "protocol/rpc/authenticator.h"
#include "protocol/versions.h"

namespace kobalt {

class MemoryBudget;
struct MonitorSet;

/// What a process needs to take part in one cluster's protocol. The references outlive its users.
struct RpcContext {
  EventLoop& loop;
  Network& network;
  /// The handshake refuses a peer of another cluster.
  ClusterId cluster_id;
  /// Programs get theirs from ClusterRuntime. Simulations have none, and then trust every peer.
  Authenticator* authenticator = nullptr;
  /// The highest version that the process negotiates and stores. Only the simulator and tests
  /// set it, to run clusters of mixed releases.
  ClusterVersion version = kCurrentVersion;
  /// Random, and equal in all threads of a process, whose connections a listener then counts as one
  /// peer. With 0 it counts each connection as a peer.
  std::uint64_t process_id = 0;
  /// Limits the requests of all RpcServers with this context together. Null for no such limit.
  std::shared_ptr<MemoryBudget> memory_budget;
  /// Above revision 0, it overrides the addresses of every MonitorChannel. May be null.
  const MonitorSet* monitors = nullptr;
};

}  // namespace kobalt
