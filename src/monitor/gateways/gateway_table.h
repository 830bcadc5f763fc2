#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "monitor/servers/server_tracker.h"
#include "protocol/messages/gateway.pb.h"

namespace kobalt {

/// When the leader last heard from each gateway. Gateways that share a name are told apart by their
/// locks. Nothing is stored, so a new leader needs a lease's time before it calls one silent.
class GatewayTable {
 public:
  enum class Liveness : std::uint8_t { kRunning, kSilent, kUnknown };

  /// Times are the running time of `clock`, so a pause of the leader is not a gateway's silence.
  GatewayTable(const ServerTracker& clock, Duration lease_duration);

  /// Fails if the table is full. An empty `version` keeps the known one.
  Result<void> record_contact(const proto::GatewayIdentity& gateway, const std::string& version);

  /// Notes the role of a gateway whose contact was just recorded.
  void record_role(const std::string& name, bool is_restricted) {
    entries_.at(name).is_restricted = is_restricted;
  }
  /// Returns whether the gateway last reported with the role kGateway, or nothing if it has not
  /// reported to this leader.
  [[nodiscard]] std::optional<bool> is_restricted(const std::string& name) const {
    return entries_.contains(name) ? entries_.at(name).is_restricted : std::nullopt;
  }

  /// Returns whether to log GatewayReport.crash_id of a gateway whose contact was just recorded. A
  /// repetition is not logged, and a gateway that keeps crashing only once a minute.
  bool record_crash(const std::string& name, std::uint64_t crash_id);

  /// Notes the failed exports of a gateway whose contact was just recorded.
  void record_failed_exports(const proto::GatewayReport& report);
  /// Returns the name of each running gateway that reports failed exports, with their description.
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> list_export_failures() const;

  [[nodiscard]] Liveness get_liveness(const proto::GatewayIdentity& gateway) const;
  /// Returns the number of running gateways with this name.
  [[nodiscard]] std::size_t count_running(const std::string& name) const;
  /// Returns whether every running gateway has had the time to report to this leader.
  [[nodiscard]] bool is_complete() const;
  /// Returns whether a gateway that was last heard from at `time` counts as running.
  [[nodiscard]] bool is_recent(Duration time) const;
  /// Returns one entry per name, without `volume_count`.
  [[nodiscard]] std::vector<proto::GatewayInfo> list_gateways() const;

 private:
  struct Entry {
    std::string version;
    std::optional<bool> is_restricted;
    std::uint64_t crash_id = 0;
    Duration next_crash_log_time{};
    /// By lock id.
    absl::btree_map<std::uint64_t, Duration> contact_times;
  };

  const ServerTracker& clock_;
  Duration silence_timeout_;
  absl::btree_map<std::string, Entry> entries_;
  /// By the gateway's name.
  absl::btree_map<std::string, std::string> export_failures_;
};

}  // namespace kobalt
