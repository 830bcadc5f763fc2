#include "dashboard/dashboard.h"

#include <deque>

#include "dashboard/cluster_metrics.h"
#include "dashboard/lookup_routes.h"
#include "dashboard/page_assets.h"
#include "dashboard/status_json.h"
#include "metrics/metrics_writer.h"
#include "protocol/messages/dashboard_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "security/http_token.h"

namespace kobalt {
namespace {

/// Covers a monitor failover.
constexpr Duration kPollTimeout = std::chrono::seconds(5);
constexpr std::uint32_t kListedVolumeCount = 5;

std::string get_content_type(std::string_view file_name) {
  if (file_name.ends_with(".html")) {
    return "text/html; charset=utf-8";
  }
  if (file_name.ends_with(".svg")) {
    return "image/svg+xml";
  }
  return file_name.ends_with(".css") ? "text/css; charset=utf-8" : "text/javascript; charset=utf-8";
}

std::int64_t convert_to_milliseconds(TimePoint time) {
  return (time - TimePoint()) / std::chrono::milliseconds(1);
}

Json build_history_sample(const proto::ClusterOverview& overview, TimePoint time) {
  const proto::ClusterStatus& status = overview.status();
  const proto::ClusterActivity& activity = overview.activity();
  return {{"time_milliseconds", convert_to_milliseconds(time)},
          {"read_iops", std::llround(activity.rates().read_iops())},
          {"write_iops", std::llround(activity.rates().write_iops())},
          {"read_p99_nanoseconds", activity.read_latency().p99_nanoseconds()},
          {"write_p99_nanoseconds", activity.write_latency().p99_nanoseconds()},
          {"used_bytes", status.used_bytes()},
          {"capacity_bytes", status.capacity_bytes()},
          {"degraded_partitions", status.partitions().degraded() + status.partitions().stalled()},
          {"remaining_partitions", status.rebuild().remaining_partitions()}};
}

Json list_backup_policies(const proto::ClusterStatus& status) {
  Json policies = Json::array();
  for (const proto::BackupPolicyStatus& policy : status.backup_policies()) {
    policies.push_back({{"name", policy.name()},
                        {"volume_count", policy.volume_count()},
                        {"overdue_volume_count", policy.overdue_volume_count()},
                        {"max_age_seconds", policy.max_age_seconds()}});
  }
  return policies;
}

}  // namespace

class Dashboard::Renderer {
 public:
  Documents render_documents(const Result<proto::ClusterOverview>& overview, TimePoint now) {
    Documents documents;
    Json data{{"time_milliseconds", convert_to_milliseconds(now)}};
    if (overview) {
      // A new leader has not heard from every server and client yet.
      if (overview->activity().has_read_latency()) {
        history_.emplace_back(now, build_history_sample(*overview, now));
      }
      documents.cluster_metrics = format_cluster_metrics(*overview);
      data["status"] = convert_to_json(overview->status());
      data["stalled_volume_count"] = overview->status().stalled_volume_count();
      data["backup_policies"] = list_backup_policies(overview->status());
      data["activity"] = convert_to_json(overview->activity());
      Json& servers = data["servers"] = Json::array();
      for (const proto::ServerStatus& server : overview->servers()) {
        servers.push_back(convert_to_json(server));
      }
    } else {
      data["error"] = overview.error().message;
    }
    std::erase_if(history_,
                  [now](const auto& entry) { return now - entry.first > kHistoryDuration; });
    Json& history = data["history"] = Json::array();
    for (const auto& [time, sample] : history_) {
      history.push_back(sample);
    }
    documents.page_data = data.dump(-1, ' ', false, Json::error_handler_t::replace);
    return documents;
  }

 private:
  std::deque<std::pair<TimePoint, Json>> history_;
};

Dashboard::Dashboard(const RpcContext& context, const std::vector<std::string>& monitor_addresses)
    : loop_(context.loop),
      monitors_(context, monitor_addresses),
      renderer_(std::make_shared<Renderer>()),
      timer_(context.loop),
      token_timer_(context.loop) {
  token_timer_.start({}, [this] { poll_tokens(); });
  timer_.start({}, [this] { poll_leader(); });
}

void Dashboard::add_routes(HttpServer& server) {
  for (const auto& [file_name, content] : list_page_assets()) {
    server.add_route(fmt::format("/{}", file_name == "index.html" ? "" : file_name),
                     get_content_type(file_name),
                     [body = content](HttpServer::BodyCallback callback) { callback(body); });
  }
  server.add_route("/status.json", "application/json",
                   [this](HttpServer::BodyCallback callback) { callback(documents_.page_data); });
  add_lookup_routes(server, monitors_, kPollTimeout);
  server.restrict_access([this](std::string_view path, std::string_view token) {
    return path == "/metrics" || accepts_token(token);
  });
}

void Dashboard::poll_tokens() {
  monitors_.call_method(kListTokens, {}, kPollTimeout, [this](Result<proto::TokenList> tokens) {
    if (tokens || tokens.error().code == ErrorCode::kUnsupported) {
      tokens_ = std::move(tokens).value_or(proto::TokenList());
    }
    token_timer_.start(kPollInterval, [this] { poll_tokens(); });
  });
}

bool Dashboard::accepts_token(std::string_view token) const {
  return tokens_ && (!tokens_->are_required() ||
                     std::ranges::count(tokens_->tokens(), compute_token_digest(token),
                                        &proto::TokenRecord::digest) > 0);
}

std::string Dashboard::format_metrics(bool is_leader) const {
  MetricsWriter writer;
  writer.add_gauge("kobalt_monitor_leader", "1 while this monitor leads, and etcd is current.",
                   is_leader && !are_monitors_stale_ ? 1 : 0);
  return writer.get_text() + documents_.cluster_metrics;
}

void Dashboard::poll_leader() {
  proto::GetOverviewRequest request;
  request.set_volume_limit(kListedVolumeCount);
  monitors_.call_method(kGetOverview, request, kPollTimeout,
                        std::bind_front(&Dashboard::render_documents, this));
}

void Dashboard::render_documents(Result<proto::ClusterOverview> overview) {
  are_monitors_stale_ = get_error_code(overview) == ErrorCode::kStaleMonitors;
  auto documents = std::make_shared<Documents>();
  loop_.run_in_background(
      [renderer = renderer_, documents, overview = std::move(overview), now = loop_.get_time()] {
        *documents = renderer->render_documents(overview, now);
      },
      lifetime_.guard([this, documents] {
        documents_ = std::move(*documents);
        timer_.start(kPollInterval, [this] { poll_leader(); });
      }));
}

}  // namespace kobalt
