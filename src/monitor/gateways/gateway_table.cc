#include "monitor/gateways/gateway_table.h"

#include <algorithm>
#include <utility>

#include "base/label.h"
#include "base/map_lookup.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxNameCount = 100'000;
constexpr std::size_t kMaxVersionBytes = 32;
constexpr Duration kMinCrashLogInterval = std::chrono::minutes(1);

}  // namespace

GatewayTable::GatewayTable(const ServerTracker& clock, Duration lease_duration)
    : clock_(clock), silence_timeout_(lease_duration + lease_duration / 4) {}

Result<void> GatewayTable::record_contact(const proto::GatewayIdentity& gateway,
                                          const std::string& version) {
  if (entries_.size() == kMaxNameCount && !entries_.contains(gateway.name())) {
    return make_error(ErrorCode::kOverloaded, "the leader has reached the limit of {} gateways",
                      kMaxNameCount);
  }
  Entry& entry = entries_[gateway.name()];
  absl::erase_if(entry.contact_times,
                 [&](const auto& contact) { return !is_recent(contact.second); });
  entry.contact_times[gateway.lock_id()] = clock_.get_running_time();
  if (!version.empty()) {
    entry.version = version.substr(0, kMaxVersionBytes);
  }
  return {};
}

bool GatewayTable::record_crash(const std::string& name, std::uint64_t crash_id) {
  Entry& entry = entries_.at(name);
  if (crash_id == 0 || std::exchange(entry.crash_id, crash_id) == crash_id ||
      clock_.get_running_time() < entry.next_crash_log_time) {
    return false;
  }
  entry.next_crash_log_time = clock_.get_running_time() + kMinCrashLogInterval;
  return true;
}

void GatewayTable::record_failed_exports(const proto::GatewayReport& report) {
  if (report.failed_export_count() == 0) {
    export_failures_.erase(report.gateway().name());
    return;
  }
  const std::string& error = report.export_error();
  export_failures_[report.gateway().name()] =
      fmt::format("cannot serve {} volume(s) or snapshot(s): {}", report.failed_export_count(),
                  is_valid_label(error) ? error : "see its log");
}

std::vector<std::pair<std::string, std::string>> GatewayTable::list_export_failures() const {
  std::vector<std::pair<std::string, std::string>> failures;
  for (const auto& [name, description] : export_failures_) {
    if (count_running(name) > 0) {
      failures.emplace_back(name, description);
    }
  }
  return failures;
}

GatewayTable::Liveness GatewayTable::get_liveness(const proto::GatewayIdentity& gateway) const {
  const Entry* entry = find_value(entries_, gateway.name());
  const Duration* time =
      entry == nullptr ? nullptr : find_value(entry->contact_times, gateway.lock_id());
  if (time != nullptr && is_recent(*time)) {
    return Liveness::kRunning;
  }
  return is_complete() ? Liveness::kSilent : Liveness::kUnknown;
}

std::size_t GatewayTable::count_running(const std::string& name) const {
  const Entry* entry = find_value(entries_, name);
  return entry == nullptr
             ? 0
             : std::count_if(entry->contact_times.begin(), entry->contact_times.end(),
                             [&](const auto& contact) { return is_recent(contact.second); });
}

bool GatewayTable::is_complete() const {
  return !is_recent(Duration::zero()) || is_mutated("gateway_new_leader_assumes_silence");
}

std::vector<proto::GatewayInfo> GatewayTable::list_gateways() const {
  std::vector<proto::GatewayInfo> gateways;
  for (const auto& [name, entry] : entries_) {
    const std::size_t running_count = count_running(name);
    proto::GatewayInfo& gateway = gateways.emplace_back();
    gateway.set_name(name);
    gateway.set_version(entry.version);
    gateway.set_is_up(running_count > 0);
    gateway.set_is_duplicated(running_count > 1);
  }
  return gateways;
}

bool GatewayTable::is_recent(Duration time) const {
  return clock_.get_running_time() < time + silence_timeout_;
}

}  // namespace kobalt
