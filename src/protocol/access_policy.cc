#include "protocol/access_policy.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>

#include "protocol/messages/access_methods.h"
#include "protocol/messages/audit_log_methods.h"
#include "protocol/messages/backup_methods.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/chunk_listing_methods.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/content_id_methods.h"
#include "protocol/messages/dashboard_methods.h"
#include "protocol/messages/deletion_log_methods.h"
#include "protocol/messages/disk_key_methods.h"
#include "protocol/messages/disk_methods.h"
#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/import_methods.h"
#include "protocol/messages/limit_methods.h"
#include "protocol/messages/machine_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/probe_methods.h"
#include "protocol/messages/rename_methods.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/messages/retained_repair_methods.h"
#include "protocol/messages/scrub_methods.h"
#include "protocol/messages/server_methods.h"
#include "protocol/messages/snapshot_group_methods.h"
#include "protocol/messages/space_usage_methods.h"
#include "protocol/messages/trash_methods.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {
namespace {

constexpr MethodId kFirstMonitorMethodId = 100;
constexpr MethodId kFirstGatewayMethodId = 200;
constexpr MethodId kMethodIdLimit = 300;

using RoleSet = std::uint8_t;

constexpr RoleSet make_role_set(PeerRole role) { return 1U << static_cast<unsigned>(role); }

constexpr RoleSet kAdmins = make_role_set(PeerRole::kAdmin) | make_role_set(PeerRole::kApi);
constexpr RoleSet kServers = make_role_set(PeerRole::kServer);
constexpr RoleSet kMonitors = make_role_set(PeerRole::kMonitor);
/// An admin may do whatever a client may.
constexpr RoleSet kClients = make_role_set(PeerRole::kClient) | kAdmins;
constexpr RoleSet kTrustedRoles = kClients | kServers | kMonitors;
/// Monitors confine a gateway through GatewayAuthorizer, and servers through its grants.
constexpr RoleSet kGateways = make_role_set(PeerRole::kGateway) | kClients;
constexpr RoleSet kAllRoles = kTrustedRoles | kGateways;

struct AccessRule {
  MethodId method_id;
  RoleSet callers;
};

/// Nobody may call a method that is missing here.
constexpr std::initializer_list<AccessRule> kAccessRules{
    // Served by every listener.
    {kNegotiate.id, kAllRoles},

    // Served by servers.
    {kWriteBlocks, kGateways},
    {kReadBlocks, kGateways},
    {kReadVersions, kGateways},
    {kRelayWrite, kGateways},
    {kAwaitWrite, kGateways},
    {kDeliverWriteData, kServers},
    {kGetServerMap.id, kAllRoles},
    {kAwaitEpoch.id, kGateways},
    {kGetChunkDigests.id, kGateways},
    {kMergeChunk.id, kGateways},
    {kSealChunk.id, kGateways},
    {kReportDiskPositions.id, kGateways},
    {kHintRepair.id, kGateways | kServers},
    {kCheckFence.id, kGateways},
    {kAddDisk.id, kAdmins},
    {kEchoServer.id, kServers | kGateways},
    {kStageUpdate.id, kMonitors},
    {kActivateEpoch.id, kMonitors},
    {kMeasureVolumes.id, kMonitors},
    {kMeasureExclusiveData.id, kMonitors},
    {kReadDeletionLog.id, kMonitors},
    {kOfferRetainedSources.id, kMonitors},
    {kFetchRetainedBlocks.id, kServers},
    {kGetServerUpdate.id, kServers},
    {kGetPartitionDigests.id, kServers},
    {kComparePartition.id, kServers},
    {kCompareChunk.id, kServers},
    {kFetchBlocks.id, kServers},
    {kInspectChunk.id, kServers},
    {kHashBlocks.id, kServers},
    {kReadQuarantine.id, kAdmins},
    {kClearQuarantine.id, kAdmins},
    {kListAbandonedChunks.id, kAdmins},
    {kReadAbandonedBlocks.id, kAdmins},
    {kAcceptLostSlots.id, kAdmins},
    {kListChunks.id, kGateways},
    {kSealChunks.id, kGateways},

    // Served by monitors.
    {kGetRegistration.id, kServers | kAdmins},
    {kRegisterServer.id, kServers},
    {kHeartbeat.id, kServers},
    {kStopServer.id, kServers},
    {kOfferArchive.id, kServers},
    {kPollCommits.id, kServers},
    {kReportLinks.id, kServers | kGateways},
    {kEchoMonitor.id, kServers | kGateways},
    {kSearchVolumes.id, kAdmins | kMonitors},
    {kCreateToken.id, kAdmins},
    {kRevokeToken.id, kAdmins},
    {kListTokens.id, kAdmins | kMonitors},
    {kDescribeApi.id, kAdmins},
    {kPermitAttach.id, kAdmins},
    {kEndSnapshotAccess.id, kGateways},
    {kFindCommand.id, kAdmins},
    {kRecordCommand.id, kAdmins},
    {kConfirmFence.id, kAdmins},
    {kRevokeGateway.id, kAdmins},
    {kOverrideQuorum.id, kAdmins},
    {kFoundCluster.id, kAdmins},
    {kAcceptVolumes.id, kAdmins},
    {kReserveServerId.id, kServers},
    {kGetMonitorMap.id, kAllRoles},
    {kGetSequence.id, kGateways},
    {kGetUpgradeStatus.id, kAllRoles},
    {kFinalizeUpgrade.id, kAdmins},
    {kReportMachine.id, kAllRoles},
    {kListMachines.id, kAdmins},
    {kStageCredentials.id, kAdmins},
    {kDescribeMonitor.id, kAllRoles},
    {kStoreMonitorSet.id, kAdmins},
    {kRemoveEtcdMember.id, kAdmins},
    {kCreateVolume.id, kAdmins},
    {kGetVolume.id, kGateways | kMonitors},
    {kListVolumes.id, kGateways | kMonitors},
    {kDeleteVolume.id, kAdmins},
    {kAttachVolume.id, kGateways},
    {kDetachVolume.id, kGateways},
    {kRenewLeases.id, kGateways},
    {kJoinVolume.id, kGateways},
    {kLeaveVolume.id, kGateways},
    {kWatchVolume.id, kGateways},
    {kOpenExport.id, kGateways},
    {kCloseExport.id, kGateways},
    {kOpenSnapshotExport.id, kGateways},
    {kCloseSnapshotExport.id, kGateways},
    {kListAttachments.id, kGateways},
    {kReportSnapshotWait.id, kGateways},
    {kReleaseVolume.id, kClients},
    {kReleaseEndedHolder.id, kClients},
    {kPollGateway.id, kGateways},
    {kCallGateway.id, kAdmins},
    {kLogGatewayCommand.id, kClients},
    {kListGateways.id, kTrustedRoles},
    {kRenameVolume.id, kAdmins},
    {kTrashVolume.id, kAdmins},
    {kRestoreVolume.id, kAdmins},
    {kPurgeVolume.id, kAdmins},
    {kListTrash.id, kAdmins},
    {kReadAuditLog.id, kAdmins},
    {kLogCommand.id, kClients},
    {kChangeBackups.id, kAdmins},
    {kQueryBackups.id, kAdmins},
    {kCreateSnapshotGroup.id, kAdmins},
    {kAwaitSnapshotGroup.id, kGateways},
    {kCreateSnapshot.id, kAdmins},
    {kDeleteSnapshot.id, kAdmins},
    {kRollBackVolume.id, kAdmins},
    {kCloneSnapshot.id, kAdmins},
    {kBeginImport.id, kAdmins},
    {kCommitImport.id, kAdmins},
    {kCacheContentId.id, kClients},
    {kListSnapshots.id, kGateways},
    {kFlattenVolume.id, kAdmins},
    {kChangeSettings.id, kAdmins},
    {kGetDefaultLimits.id, kAdmins},
    {kChangeDefaultLimits.id, kAdmins},
    {kGetStatus.id, kTrustedRoles},
    {kListServers.id, kTrustedRoles},
    {kGetOverview.id, kAdmins | kMonitors},
    {kSetMembership.id, kAdmins},
    {kSetMaintenance.id, kAdmins},
    {kCheckStop.id, kAdmins | kServers},
    {kAcceptLoss.id, kAdmins},
    {kListAbandonedCopies.id, kAdmins},
    {kDeleteAbandonedCopies.id, kAdmins},
    {kListDisks.id, kAdmins | kServers},
    {kSetDiskGoal.id, kAdmins},
    {kSetDiskEncryption.id, kAdmins},
    {kListDiskKeys.id, kAdmins | kServers},
    {kForgetKeyCopies.id, kAdmins},
    {kRecoverCluster.id, kAdmins},
    {kStartCheck.id, kAdmins},
    {kStartScrub.id, kAdmins},
    {kGetScrubStatus.id, kAdmins},

    // Served by gateways.
    {kAttachExport.id, kGateways},
    {kDetachExport.id, kGateways},
    {kListExports.id, kGateways},
};

constexpr auto kCallersByMethodId = [] {
  std::array<RoleSet, kMethodIdLimit> callers{};
  for (const AccessRule& rule : kAccessRules) {
    callers.at(rule.method_id) = rule.callers;
  }
  return callers;
}();

struct MethodRange {
  MethodId first_id;
  MethodId last_id;
};

constexpr std::initializer_list<MethodRange> kMethodsOfVersion2{
    {1, 4},     {10, 16},   {20, 22},   {30, 40},   {45, 45},   {50, 52},   {55, 56},   {72, 73},
    {100, 105}, {110, 136}, {140, 148}, {152, 153}, {159, 166}, {170, 187}, {190, 191}, {193, 202}};
constexpr std::initializer_list<MethodRange> kMethodsOfVersion3{
    {1, 4},   {10, 16}, {20, 22},   {30, 40},   {45, 45},   {50, 52},   {55, 56},
    {65, 66}, {72, 73}, {100, 105}, {110, 166}, {168, 191}, {193, 202}, {236, 236}};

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

bool is_reserved_for_monitors(MethodId method_id) {
  return method_id < kMethodIdLimit && kCallersByMethodId[method_id] == kMonitors;
}

ClusterVersion get_required_version(MethodId method_id) {
  const auto contains_method = [&](MethodRange range) {
    return range.first_id <= method_id && method_id <= range.last_id;
  };
  if (std::ranges::any_of(kMethodsOfVersion2, contains_method)) {
    return ClusterVersion::kVersion2;
  }
  return std::ranges::any_of(kMethodsOfVersion3, contains_method) ? ClusterVersion::kVersion3
                                                                  : kCurrentVersion;
}

PeerRole get_serving_role(MethodId method_id) {
  // Servers serve kAwaitEpoch, although its id is in the gateways' range.
  if (method_id < kFirstMonitorMethodId || method_id == kAwaitEpoch.id) {
    return PeerRole::kServer;
  }
  return method_id < kFirstGatewayMethodId ? PeerRole::kMonitor : PeerRole::kClient;
}

}  // namespace kobalt
