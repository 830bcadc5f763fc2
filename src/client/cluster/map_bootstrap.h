#pragma once

#include <deque>

#include "client/cluster/server_pool.h"
#include "protocol/messages/checkpoint.pb.h"

namespace kobalt {

/// Obtains a client's first map from servers whose addresses an earlier process has saved. It
/// refuses a map of another founding, or from before a recovery that that process has seen.
class MapBootstrap {
 public:
  /// `saved` has an address. `servers` outlives this object.
  MapBootstrap(const RpcContext& context, ServerPool& servers, proto::ServerAddresses saved);

  /// Returns whether a server has supplied the map, with a cluster version in which attachments may
  /// be continued. Otherwise asks another one at a bounded rate, without waiting for earlier
  /// replies.
  [[nodiscard]] bool poll_map();

 private:
  void send_request();
  bool accept_reply(const proto::GetMapReply& reply);

  RpcContext context_;
  ServerPool& servers_;
  proto::ServerAddresses saved_;
  std::size_t request_count_ = 0;
  TimePoint next_request_time_ = TimePoint::min();
  bool is_complete_ = false;
  std::deque<RpcChannel> channels_;
};

}  // namespace kobalt
