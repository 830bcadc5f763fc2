#include "protocol/access_policy.h"

#include <array>
#include <cstdint>
#include <initializer_list>

#include "protocol/block_messages.h"
#include "protocol/gateway_methods.h"
#include "protocol/monitor_methods.h"
#include "protocol/repair_methods.h"
#include "protocol/server_methods.h"

namespace kobalt {
namespace {

constexpr MethodId kFirstMonitorMethodId = 100;
constexpr MethodId kFirstGatewayMethodId = 200;
constexpr MethodId kMethodIdLimit = 300;

using RoleSet = std::uint8_t;

constexpr RoleSet make_role_set(PeerRole role) { return 1U << static_cast<unsigned>(role); }

constexpr RoleSet kAdmins = make_role_set(PeerRole::kAdmin);
constexpr RoleSet kServers = make_role_set(PeerRole::kServer);
constexpr RoleSet kMonitors = make_role_set(PeerRole::kMonitor);
/// An admin may do whatever a client may.
constexpr RoleSet kClients = make_role_set(PeerRole::kClient) | kAdmins;
constexpr RoleSet kAllRoles = kClients | kServers | kMonitors;

struct AccessRule {
  MethodId method_id;
  RoleSet callers;
};

/// Nobody may call a method that is missing here.
constexpr std::initializer_list<AccessRule> kAccessRules{
    // Served by servers.
    {kWriteBlocks, kClients},
    {kReadBlocks, kClients},
    {kReadVersions, kClients},
    {kGetServerMap.id, kAllRoles},
    {kGetChunkDigests.id, kClients},
    {kMergeChunk.id, kClients},
    {kSealChunk.id, kClients},
    {kReportDiskPositions.id, kClients},
    {kHintRepair.id, kClients | kServers},
    {kStageUpdate.id, kMonitors},
    {kActivateEpoch.id, kMonitors},
    {kAppendArchive.id, kMonitors},
    {kGetServerUpdate.id, kServers},
    {kGetPartitionDigests.id, kServers},
    {kComparePartition.id, kServers},
    {kCompareChunk.id, kServers},
    {kFetchBlocks.id, kServers},

    // Served by monitors.
    {kGetRegistration.id, kServers | kAdmins},
    {kRegisterServer.id, kServers},
    {kHeartbeat.id, kServers},
    {kStopServer.id, kServers},
    {kOfferArchive.id, kServers},
    {kReserveServerId.id, kServers},
    {kGetMonitorMap.id, kAllRoles},
    {kGetSequence.id, kClients},
    {kCreateVolume.id, kAdmins},
    {kGetVolume.id, kClients},
    {kListVolumes.id, kClients},
    {kDeleteVolume.id, kAdmins},
    {kAttachVolume.id, kClients},
    {kDetachVolume.id, kClients},
    {kRenewLeases.id, kClients},
    {kJoinVolume.id, kClients},
    {kLeaveVolume.id, kClients},
    {kWatchVolume.id, kClients},
    {kCreateSnapshot.id, kAdmins},
    {kDeleteSnapshot.id, kAdmins},
    {kRollBackVolume.id, kAdmins},
    {kCloneSnapshot.id, kAdmins},
    {kListSnapshots.id, kClients},
    {kFlattenVolume.id, kAdmins},
    {kChangeSettings.id, kAdmins},
    {kGetStatus.id, kAllRoles},
    {kListServers.id, kAllRoles},
    {kGetOverview.id, kAdmins | kMonitors},
    {kSetMembership.id, kAdmins},
    {kSetMaintenance.id, kAdmins},
    {kCheckStop.id, kAdmins | kServers},
    {kAcceptLoss.id, kAdmins},
    {kRecoverCluster.id, kAdmins},
    {kStartCheck.id, kAdmins},
    {kStartScrub.id, kAdmins},
    {kGetScrubStatus.id, kAdmins},

    // Served by gateways.
    {kAttachExport.id, kClients},
    {kDetachExport.id, kClients},
    {kListExports.id, kClients},
};

constexpr auto kCallersByMethodId = [] {
  std::array<RoleSet, kMethodIdLimit> callers{};
  for (const AccessRule& rule : kAccessRules) {
    callers.at(rule.method_id) = rule.callers;
  }
  return callers;
}();

}  // namespace

Result<void> check_method_access(MethodId method_id, PeerRole role) {
  const RoleSet callers = method_id < kMethodIdLimit ? kCallersByMethodId[method_id] : 0;
  if ((callers & make_role_set(role)) != 0) {
    return {};
  }
  if (callers == 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "permission denied: method_id={} is not in the access policy", method_id);
  }
  return make_error(
      ErrorCode::kPermissionDenied, "permission denied: the role {} may not call method_id={}{}",
      get_role_name(role), method_id, (callers & kAdmins) != 0 ? "; use an admin credential" : "");
}

PeerRole get_serving_role(MethodId method_id) {
  if (method_id < kFirstMonitorMethodId) {
    return PeerRole::kServer;
  }
  return method_id < kFirstGatewayMethodId ? PeerRole::kMonitor : PeerRole::kClient;
}

}  // namespace kobalt
