#pragma once

#include <map>
#include <string>

#include "monitor/servers/server_tracker.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// Tells the servers that have damaged blocks which retained copies may have them intact.
class RetainedSourceSender {
 public:
  /// The references outlive the sender.
  RetainedSourceSender(const RpcContext& context, const ClusterState& state,
                       const ServerTracker& tracker)
      : context_(context), state_(state), tracker_(tracker) {}

  /// Called after the tracker has recorded a heartbeat of the server.
  void offer_sources(ServerId server_id);

 private:
  RpcContext context_;
  const ClusterState& state_;
  const ServerTracker& tracker_;
  /// By address. An idle channel closes its connection.
  std::map<std::string, RpcChannel> channels_;
};

}  // namespace kobalt
