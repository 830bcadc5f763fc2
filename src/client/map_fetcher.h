#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/result.h"
#include "base/types.h"
#include "protocol/common.pb.h"

namespace kobalt {

class ServerConnection;
class ServerPool;

/// Decides when a Client fetches the map, and from where (rule R2).
class MapFetcher {
 public:
  explicit MapFetcher(ServerPool& pool) : pool_(pool) {}

  /// Fetches the map from a server that refused `request_epoch`, unless a recent fetch is pending.
  /// Operations repeat refused requests, so a silent source is soon replaced by another refuser.
  void handle_refusal(ServerConnection& server, Epoch request_epoch);

  /// Looks for a newer map, at a bounded rate. For servers that fail without refusing the epoch.
  void poll_map();

  [[nodiscard]] proto::GetMapRequest build_request() const;
  void handle_map_reply(const Result<proto::GetMapReply>& reply);

 private:
  void fetch_from_server(ServerConnection& server);
  void fetch_from_monitor();

  ServerPool& pool_;
  absl::flat_hash_set<ServerId> pending_sources_;
  /// Until this time the last fetch from a refusing server suppresses others.
  TimePoint exclusive_until_;
  TimePoint next_poll_time_;
  /// Polls since a server last answered a fetch.
  std::uint32_t unanswered_poll_count_ = 0;
  bool is_monitor_fetch_pending_ = false;
};

}  // namespace kobalt
