#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "admin/health.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/session_action.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kRefreshInterval = std::chrono::seconds(2);
constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";

struct TopOptions {
  std::uint32_t row_limit = 8;
  std::string order = "iops";
  bool is_once = false;
};

std::string format_latency(std::uint64_t nanoseconds) {
  return nanoseconds == 0 ? "" : format_duration(Duration(nanoseconds));
}

std::string format_iops(double iops) { return fmt::format("{:.0f}", iops); }

std::string format_bandwidth(double bytes_per_second) {
  return format_size(std::llround(bytes_per_second)) + "/s";
}

std::string format_summary(const proto::ClusterOverview& overview) {
  const proto::ClusterStatus& status = overview.status();
  const proto::ClusterActivity& activity = overview.activity();
  const auto make_row = [](const char* name, double iops, double bytes_per_second,
                           const proto::LatencySummary& latency) {
    return TableRow{name,
                    format_iops(iops),
                    format_bandwidth(bytes_per_second),
                    format_latency(latency.p50_nanoseconds()),
                    format_latency(latency.p99_nanoseconds()),
                    format_latency(latency.max_nanoseconds())};
  };
  const proto::IoRates& rates = activity.rates();
  return fmt::format("Health {}; {} of {} servers up{}\n\n", get_health_name(status.health()),
                     status.up_server_count(), status.server_count(),
                     status.has_rebuild() ? "; " + describe_rebuild(status.rebuild()) : "") +
         format_table({{"GUESTS", "IOPS", "BANDWIDTH", "P50", "P99", "MAX"},
                       make_row("read", rates.read_iops(), rates.read_bytes_per_second(),
                                activity.read_latency()),
                       make_row("write", rates.write_iops(), rates.written_bytes_per_second(),
                                activity.write_latency())});
}

std::string format_volumes(const proto::ClusterActivity& activity) {
  std::vector<TableRow> rows{
      {"VOLUME", "HOLDER", "READS/S", "WRITES/S", "READ", "WRITTEN", "MEAN", "IN LIMIT"}};
  for (const proto::VolumeActivity& volume : activity.volumes()) {
    const proto::IoRates& rates = volume.rates();
    rows.push_back({volume.name(), volume.holder(), format_iops(rates.read_iops()),
                    format_iops(rates.write_iops()),
                    format_bandwidth(rates.read_bytes_per_second()),
                    format_bandwidth(rates.written_bytes_per_second()),
                    format_latency(volume.mean_latency_nanoseconds()),
                    format_latency(volume.mean_limit_delay_nanoseconds())});
  }
  return format_table(rows);
}

std::string format_servers(const proto::ClusterOverview& overview) {
  std::vector<TableRow> rows{{"SERVER", "HOST", "RACK", "IOPS", "P50", "P99", "MAX", "ROUND TRIP"}};
  for (const proto::ServerActivity& server : overview.activity().servers()) {
    const auto status =
        std::ranges::find(overview.servers(), server.server_id(), &proto::ServerStatus::server_id);
    if (status != overview.servers().end()) {
      rows.push_back({std::to_string(server.server_id()), status->host(), status->rack(),
                      format_iops(server.iops()),
                      format_latency(server.latency().p50_nanoseconds()),
                      format_latency(server.latency().p99_nanoseconds()),
                      format_latency(server.latency().max_nanoseconds()),
                      format_latency(server.mean_round_trip_nanoseconds())});
    }
  }
  return format_table(rows);
}

std::string format_overview(const proto::ClusterOverview& overview) {
  return fmt::format("{}\n{}\n{}", format_summary(overview), format_volumes(overview.activity()),
                     format_servers(overview));
}

Result<proto::ClusterOverview> fetch_overview(Session& session, const TopOptions& options) {
  proto::GetOverviewRequest request;
  request.set_volume_limit(options.row_limit);
  request.set_volume_order(options.order == "iops" ? proto::ORDER_BY_IOPS
                                                   : proto::ORDER_BY_BANDWIDTH);
  Result<proto::ClusterOverview> overview = session.call_monitor(kGetOverview, request);
  if (overview) {
    auto& servers = *overview->mutable_activity()->mutable_servers();
    const int row_count = std::min(servers.size(), static_cast<int>(options.row_limit));
    servers.DeleteSubrange(row_count, servers.size() - row_count);
  }
  return overview;
}

/// Ends only with a signal or an error that a repetition cannot fix.
Result<void> refresh_screen(Session& session, const TopOptions& options) {
  while (true) {
    const Result<proto::ClusterOverview> overview = fetch_overview(session, options);
    if (!overview && !is_transient_error(overview.error())) {
      return forward_error(overview);
    }
    fmt::print(
        "{}{}", kClearScreen,
        overview ? format_overview(*overview) : escape_text(overview.error().message) + '\n');
    std::ignore = std::fflush(stdout);
    std::this_thread::sleep_for(kRefreshInterval);
    session.get_loop().update_time();
  }
}

Result<void> show_top(Session& session, const GlobalOptions& global, const TopOptions& options) {
  if (!global.is_json && !options.is_once && ::isatty(STDOUT_FILENO) != 0) {
    return refresh_screen(session, options);
  }
  return fetch_overview(session, options).map([&](const proto::ClusterOverview& overview) {
    global.is_json ? print_json(convert_to_json(overview.activity()))
                   : fmt::print("{}", format_overview(overview));
  });
}

}  // namespace

void add_top_command(const CommandGroup& root) {
  auto options = std::make_shared<TopOptions>();
  CLI::App& parser = root.add_command(
      {"top", "Show the busiest volumes and the slowest servers; refreshes on a terminal",
       "kobalt top --sort bandwidth --limit 20"},
      make_session_action(show_top, options));
  add_count_option(parser, "--limit", options->row_limit, {1, 1000}, "The rows of each table");
  parser.add_option("--sort", options->order, "The order of the volumes")
      ->check(CLI::IsMember({"iops", "bandwidth"}))
      ->capture_default_str();
  parser.add_flag("--once", options->is_once, "Print once, also on a terminal");
}

}  // namespace kobalt
