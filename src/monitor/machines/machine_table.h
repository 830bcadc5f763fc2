#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <tuple>

#include "base/types.h"
#include "protocol/caller.h"
#include "protocol/messages/machine.pb.h"

namespace kobalt {

/// What the processes of the cluster have reported to one leader about their keys, and the
/// credentials that wait for them. Free of I/O.
class MachineTable {
 public:
  /// A process that has not reported for this long counts as down.
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(8);
  static constexpr Duration kStagingTimeout = std::chrono::minutes(1);
  /// Beyond this, the processes that are down are forgotten, and further ones are not listed.
  static constexpr std::size_t kMaxMachineCount = 1 << 16;

  explicit MachineTable(TimePoint now) : start_time_(now) {}

  /// The result lacks `monitors`.
  proto::MachineInstructions handle_report(const Caller& caller, proto::MachineReport report,
                                           TimePoint now);
  void stage_credentials(const proto::StageCredentialsRequest& request, TimePoint now);

  [[nodiscard]] proto::MachineList list_machines(TimePoint now) const;

 private:
  struct Entry {
    proto::MachineInfo info;
    TimePoint report_time;
  };

  void record_report(const Caller& caller, proto::MachineReport report, TimePoint now);

  TimePoint start_time_;
  /// By role, name and host.
  std::map<std::tuple<PeerRole, std::string, std::string>, Entry> entries_;
  /// By role and credential id.
  std::map<std::pair<std::uint32_t, std::uint64_t>, proto::StagedCredential> staged_;
  TimePoint staging_time_;
  std::uint32_t min_key_version_ = 0;
};

}  // namespace kobalt
