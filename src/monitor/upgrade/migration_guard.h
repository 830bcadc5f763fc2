#pragma once

#include <list>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "monitor/log/key_value_store.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// Detects a rolling upgrade of a cluster of version 1, which only a stopped cluster can leave.
class MigrationGuard {
 public:
  /// `refusal_handler` runs if etcd holds that version while a monitor of an earlier release
  /// answers. `store` outlives this object.
  MigrationGuard(RpcContext context, KeyValueStore& store,
                 std::vector<std::string> monitor_addresses, Task refusal_handler);

 private:
  void read_head();
  void probe_monitors();

  RpcContext context_;
  KeyValueStore& store_;
  std::vector<std::string> monitor_addresses_;
  Task refusal_handler_;
  std::list<RpcChannel> channels_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
