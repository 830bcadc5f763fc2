#include "monitor/status/expiry_checks.h"

#include <algorithm>

#include "monitor/status/findings.h"

namespace kobalt {
namespace {

/// Bounds the rate of rounds, each of which involves every server.
constexpr Duration kScanInterval = std::chrono::seconds(4);

}  // namespace

void ExpiryChecks::advance_time(TimePoint now, absl::FunctionRef<std::uint64_t()> start_check) {
  if (now - scan_time_ < kScanInterval) {
    return;
  }
  if (count_unchecked_servers(round_) == 0) {
    round_ = 0;
  }
  overdue_round_ = round_;
  if (leases_.has_expiry_between(scan_time_, now)) {
    round_ = start_check();
  }
  scan_time_ = now;
}

void ExpiryChecks::add_to_status(proto::ClusterStatus& status) const {
  if (const std::size_t server_count = count_unchecked_servers(overdue_round_); server_count > 0) {
    add_finding(make_cluster_finding(
                    "unchecked_writes",
                    fmt::format("{} servers may still lack the last writes of a lost client",
                                server_count)),
                status);
  }
}

std::size_t ExpiryChecks::count_unchecked_servers(std::uint64_t round) const {
  return std::ranges::count_if(state_.get_map().servers, [&](const auto& server) {
    return tracker_.is_up(server.first) && state_.get_partition_count(server.first) > 0 &&
           tracker_.get_view(server.first).heartbeat.completed_check_round() < round;
  });
}

}  // namespace kobalt
