#pragma once

#include <deque>
#include <string>
#include <vector>

#include "client/cluster/server_pool.h"

namespace kobalt {

/// Obtains a client's first map from servers whose addresses an earlier process has saved.
class MapBootstrap {
 public:
  /// `addresses` is not empty. `servers` outlives this object.
  MapBootstrap(const RpcContext& context, ServerPool& servers, std::vector<std::string> addresses);

  /// Returns whether a server has supplied the map, with a cluster version in which attachments may
  /// be continued. Otherwise asks another one at a bounded rate, without waiting for earlier
  /// replies.
  [[nodiscard]] bool poll_map();

 private:
  void send_request();
  bool accept_reply(const proto::GetMapReply& reply);

  RpcContext context_;
  ServerPool& servers_;
  std::vector<std::string> addresses_;
  std::size_t request_count_ = 0;
  TimePoint next_request_time_ = TimePoint::min();
  bool is_complete_ = false;
  std::deque<RpcChannel> channels_;
};

}  // namespace kobalt
