#include "monitor/machines/machine_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/map_lookup.h"
#include "protocol/gateway_id.h"
#include "protocol/messages/machine_methods.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxReportBytes = 4096;

proto::MachineInfo make_info(const Caller& caller, proto::MachineReport report) {
  proto::MachineInfo info;
  *info.mutable_report() = std::move(report);
  info.set_role(static_cast<std::uint32_t>(caller.role));
  info.set_credential_id(caller.credential_id);
  info.set_is_up(true);
  return info;
}

}  // namespace

proto::MachineInstructions MachineTable::handle_report(const Caller& caller,
                                                       proto::MachineReport report, TimePoint now) {
  if (now - staging_time_ > kStagingTimeout) {
    staged_.clear();
  }
  // A retirement thus outlasts this leader, and reaches machines that were down.
  if (caller.role == PeerRole::kMonitor) {
    min_key_version_ = std::max(min_key_version_, report.oldest_key_version());
  }
  proto::MachineInstructions instructions;
  instructions.set_min_key_version(min_key_version_);
  const proto::StagedCredential* staged =
      find_value(staged_, std::pair{static_cast<std::uint32_t>(caller.role), caller.credential_id});
  if (staged != nullptr && staged->newest_key_version() > report.newest_key_version()) {
    *instructions.mutable_credential_files() = staged->files();
  }
  record_report(caller, std::move(report), now);
  return instructions;
}

void MachineTable::record_report(const Caller& caller, proto::MachineReport report, TimePoint now) {
  if (entries_.size() >= kMaxMachineCount) {
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.report_time > kSilenceTimeout;
    });
  }
  report.clear_monitors();
  std::tuple key{caller.role, report.name(), report.host()};
  if (caller.role == PeerRole::kGateway) {
    // The report is untrusted, so it must neither replace another entry nor add several.
    key = {caller.role, std::to_string(get_gateway_id(caller.credential_id)), ""};
  }
  if (report.ByteSizeLong() <= kMaxReportBytes &&
      (entries_.size() < kMaxMachineCount || entries_.contains(key))) {
    entries_[key] = {make_info(caller, std::move(report)), now};
  }
}

void MachineTable::stage_credentials(const proto::StageCredentialsRequest& request, TimePoint now) {
  staged_.clear();
  for (const proto::StagedCredential& credential : request.credentials()) {
    staged_[{credential.role(), credential.credential_id()}] = credential;
  }
  staging_time_ = now;
  min_key_version_ = std::max(min_key_version_, request.min_key_version());
}

proto::MachineList MachineTable::list_machines(TimePoint now) const {
  proto::MachineList list;
  list.set_is_complete(now - start_time_ > kSilenceTimeout);
  for (const auto& [key, entry] : entries_) {
    const bool is_up = now - entry.report_time <= kSilenceTimeout;
    if (is_up || !entry.info.report().name().starts_with(kCommandNamePrefix)) {
      proto::MachineInfo& info = *list.add_machines() = entry.info;
      info.set_is_up(is_up);
    }
  }
  return list;
}

}  // namespace kobalt
