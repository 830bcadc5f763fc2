#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "metrics/http_server.h"
#include "protocol/messages/admin.pb.h"
#include "protocol/messages/dashboard.pb.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// The status page and the cluster-wide metrics of one monitor. It polls the leader as any client
/// would, so it works on every monitor and its history outlasts a failover. The documents are
/// rendered once per poll, off the event loop, so a request costs only a copy.
class Dashboard {
 public:
  static constexpr Duration kPollInterval = std::chrono::seconds(2);
  static constexpr Duration kHistoryDuration = std::chrono::minutes(15);

  Dashboard(const RpcContext& context, const std::vector<std::string>& monitor_addresses);

  /// The dashboard outlives `server`.
  void add_routes(HttpServer& server);

  /// Returns the Prometheus text format. It lacks the cluster's families while no leader answers.
  [[nodiscard]] std::string format_metrics(bool is_leader) const;

 private:
  class Renderer;

  struct Documents {
    std::string page_data = R"({"error":"the monitor is starting","history":[]})";
    std::string cluster_metrics;
  };

  void poll_leader();
  void poll_tokens();
  [[nodiscard]] bool accepts_token(std::string_view token) const;
  void render_documents(Result<proto::ClusterOverview> overview);

  EventLoop& loop_;
  MonitorChannel monitors_;
  /// Used by one background task at a time.
  std::shared_ptr<Renderer> renderer_;
  Documents documents_;
  bool are_monitors_stale_ = false;
  /// The last that the leader sent. Until it has, no token is valid.
  std::optional<proto::TokenList> tokens_;
  Timer timer_;
  Timer token_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
