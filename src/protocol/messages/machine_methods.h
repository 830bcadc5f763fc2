#pragma once

#include <chrono>
#include <string_view>

#include "base/monitor_set.h"
#include "protocol/messages/common.pb.h"
#include "protocol/messages/machine.pb.h"
#include "protocol/messages/message.h"

namespace kobalt {

// Served by the leading monitor, from its memory.

inline constexpr Duration kMachineReportInterval = std::chrono::seconds(3);
/// Starts the name in a command's report. A command that falls silent has ended, and is forgotten.
inline constexpr std::string_view kCommandNamePrefix = "kobalt command ";

inline constexpr Method<proto::MachineReport, proto::MachineInstructions> kReportMachine{114};
inline constexpr Method<proto::Empty, proto::MachineList> kListMachines{115};
inline constexpr Method<proto::StageCredentialsRequest, proto::Empty> kStageCredentials{116};

// Served by every monitor.

inline constexpr Method<proto::Empty, proto::MonitorDescription> kDescribeMonitor{117};
/// Replies when the set is on the monitor's disk. Fails with kConflict if the monitor has another
/// one of this revision or a later one. A monitor that is not in the set then exits.
inline constexpr Method<proto::MonitorSet, proto::Empty> kStoreMonitorSet{118};
/// Succeeds if etcd has no such member.
inline constexpr Method<proto::RemoveEtcdMemberRequest, proto::Empty> kRemoveEtcdMember{119};

inline proto::MonitorSet encode_monitor_set(const MonitorSet& monitors) {
  proto::MonitorSet encoded;
  encoded.set_revision(monitors.revision);
  encoded.mutable_addresses()->Add(monitors.addresses.begin(), monitors.addresses.end());
  encoded.mutable_etcd_endpoints()->Add(monitors.etcd_endpoints.begin(),
                                        monitors.etcd_endpoints.end());
  return encoded;
}

/// Returns revision 0, which replaces no other set, if `encoded` is incomplete.
inline MonitorSet decode_monitor_set(const proto::MonitorSet& encoded) {
  const bool is_valid =
      !encoded.addresses().empty() && encoded.addresses_size() == encoded.etcd_endpoints_size();
  return {is_valid ? encoded.revision() : 0,
          {encoded.addresses().begin(), encoded.addresses().end()},
          {encoded.etcd_endpoints().begin(), encoded.etcd_endpoints().end()}};
}

}  // namespace kobalt
