#include "monitor/upgrade/release_tracker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

/// A gateway that has not polled for this long is down.
constexpr Duration kGatewayTimeout = std::chrono::seconds(5);

std::string format_processes(const google::protobuf::RepeatedPtrField<std::string>& names) {
  constexpr int kMaxListedCount = 10;
  const int listed_count = std::min(names.size(), kMaxListedCount);
  return fmt::format(
      "{}{}", fmt::join(names.begin(), names.begin() + listed_count, ", "),
      listed_count < names.size() ? fmt::format(" and {} more", names.size() - listed_count) : "");
}

}  // namespace

ReleaseTracker::ReleaseTracker(const ClusterState& state, const ServerTracker& servers,
                               const MonitorOptions& options)
    : state_(state),
      servers_(servers),
      delay_(options.finalization_delay),
      finalization_time_(servers.get_running_time() + delay_) {
  for (const std::string& address : options.monitor_addresses) {
    if (address != options.address) {
      monitors_.try_emplace(address);
    }
  }
}

void ReleaseTracker::record_monitor(const std::string& address,
                                    std::optional<ClusterVersion> version) {
  Process& monitor = monitors_[address];
  monitor = {version ? version : monitor.version, version.has_value()};
}

void ReleaseTracker::record_holder(const proto::RenewLeasesRequest& request,
                                   ClusterVersion version) {
  if (version >= kMinFinalizedClientVersion && unsupported_renewal_times_.empty()) {
    return;
  }
  for (const proto::Attachment& attachment : request.attachments()) {
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), attachment.volume_id());
    if (volume == nullptr || volume->generation() != attachment.generation()) {
      continue;
    }
    if (version < kMinFinalizedClientVersion) {
      unsupported_renewal_times_[attachment.volume_id()] = servers_.get_running_time();
    } else {
      unsupported_renewal_times_.erase(attachment.volume_id());
    }
  }
}

absl::btree_set<std::string> ReleaseTracker::list_unsupported_holders() const {
  absl::btree_set<std::string> names;
  const Duration min_time = servers_.get_running_time() - kGatewayTimeout;
  for (const auto& [volume_id, renewal_time] : unsupported_renewal_times_) {
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), volume_id);
    if (renewal_time <= min_time || volume == nullptr || volume->holder().empty()) {
      continue;
    }
    // An upgraded gateway polls before it renews.
    const GatewayPoll* poll = find_value(gateways_, volume->holder());
    if (poll == nullptr || poll->version < kMinFinalizedClientVersion ||
        poll->running_time < renewal_time) {
      names.insert(volume->holder());
    }
  }
  for (const auto& [volume_id, lookup_time] : unsupported_reader_times_) {
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), volume_id);
    if (lookup_time > min_time && volume != nullptr) {
      names.insert(fmt::format("of a snapshot of {}", volume->name()));
    }
  }
  for (const auto& [name, poll] : gateways_) {
    if (poll.version < kMinFinalizedClientVersion && poll.running_time > min_time &&
        state_.get_catalog_totals().gateway_volume_counts.contains(name)) {
      names.insert(name);
    }
  }
  return names;
}

Result<void> ReleaseTracker::check_holders_supported(std::string_view operation) const {
  const absl::btree_set<std::string> names = list_unsupported_holders();
  if (names.empty()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} would stop the volumes of holders that run release 0.2.0 ({}); upgrade "
                    "them first",
                    operation, format_processes({names.begin(), names.end()}));
}

template <typename Visitor>
void ReleaseTracker::visit_processes(Visitor visit) const {
  for (const auto& [address, monitor] : monitors_) {
    visit("monitor", address, monitor);
  }
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    const ClusterVersion* version = find_value(server_versions_, server_id);
    const Process server =
        version == nullptr ? Process() : Process{*version, servers_.is_up(server_id)};
    if (server.is_up || !state_.get_servers().at(server_id).is_replaced()) {
      visit("server", server_id, server);
    }
  }
  const auto& volume_counts = state_.get_catalog_totals().gateway_volume_counts;
  for (const auto& [name, poll] : gateways_) {
    const bool is_up = servers_.get_running_time() - poll.running_time < kGatewayTimeout;
    if (is_up || volume_counts.contains(name)) {
      visit("gateway", name, Process{poll.version, is_up});
    }
  }
  for (const auto& [name, volume_count] : volume_counts) {
    if (!gateways_.contains(name)) {
      visit("gateway", name, Process());
    }
  }
  for (const std::string& name : list_unsupported_holders()) {
    const GatewayPoll* poll = find_value(gateways_, name);
    if (poll == nullptr || poll->version >= kMinFinalizedClientVersion) {
      visit("holder", name, Process{kMinPeerVersion, true});
    }
  }
}

bool ReleaseTracker::is_every_process_upgraded() const {
  bool is_upgraded = true;
  visit_processes([&](const char* /*role*/, const auto& /*id*/, const Process& process) {
    is_upgraded &= process.version == kCurrentVersion;
  });
  return is_upgraded;
}

bool ReleaseTracker::advance_delay() {
  if (state_.get_version() == kCurrentVersion) {
    return false;
  }
  const Duration now = servers_.get_running_time();
  if (!is_every_process_upgraded()) {
    finalization_time_ = now + delay_;
  }
  return now >= finalization_time_ && check_request({}).has_value();
}

proto::UpgradeStatus ReleaseTracker::build_status() const {
  proto::UpgradeStatus status;
  status.set_cluster_version(encode_version(state_.get_version()));
  status.set_is_finalized(state_.get_version() == kCurrentVersion);
  if (status.is_finalized()) {
    return status;
  }
  visit_processes([&](const char* role, const auto& id, const Process& process) {
    if (!process.is_up) {
      status.add_down_processes(fmt::format("{} {}", role, id));
    } else if (process.version != kCurrentVersion) {
      status.add_outdated_processes(fmt::format("{} {}", role, id));
    }
  });
  if (is_every_process_upgraded()) {
    const Duration remaining = std::max(finalization_time_ - servers_.get_running_time(), {});
    status.set_remaining_seconds(std::chrono::ceil<std::chrono::seconds>(remaining).count());
  }
  return status;
}

Result<void> ReleaseTracker::check_request(const proto::FinalizeUpgradeRequest& request) const {
  const proto::UpgradeStatus status = build_status();
  const bool has_only_outdated_gateways =
      std::ranges::all_of(status.outdated_processes(), [](const std::string& name) {
        return name.starts_with("gateway ") || name.starts_with("holder ");
      });
  if (Result<void> supported = check_holders_supported("finalizing");
      !supported && has_only_outdated_gateways) {
    return supported;
  }
  if (!status.outdated_processes().empty() &&
      !(has_only_outdated_gateways && request.ignores_down_processes()) &&
      !is_mutated("upgrade_finalize_mixed_cluster")) {
    return make_error(ErrorCode::kFailedPrecondition, "the previous release still runs on {}; {}",
                      format_processes(status.outdated_processes()),
                      has_only_outdated_gateways ? "upgrade the gateways first, or pass --force"
                                                 : "upgrade every monitor and server first");
  }
  if (!status.down_processes().empty() && !request.ignores_down_processes()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the release of processes that are down is unknown ({}); start them, or pass "
                      "--force and upgrade them before they return",
                      format_processes(status.down_processes()));
  }
  std::size_t server_count = 0;
  std::size_t up_count = 0;
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    if (!state_.get_servers().at(server_id).is_replaced()) {
      ++server_count;
      up_count += servers_.is_up(server_id) ? 1 : 0;
    }
  }
  if (server_count > 0 && 2 * up_count <= server_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "finalizing needs a majority of the servers, and {} of {} are up", up_count,
                      server_count);
  }
  return {};
}

}  // namespace kobalt
