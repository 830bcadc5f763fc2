#pragma once

#include "protocol/messages/admin.pb.h"
#include "protocol/messages/archive.pb.h"
#include "protocol/messages/membership.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

// The methods of the leading monitor. The other monitors fail them with kNotLeader.

inline constexpr Method<proto::GetRegistrationRequest, proto::Registration> kGetRegistration{100};
inline constexpr Method<proto::RegisterServerRequest, proto::RegisterServerReply> kRegisterServer{
    101};
inline constexpr Method<proto::HeartbeatRequest, proto::HeartbeatReply> kHeartbeat{102};
inline constexpr Method<proto::StopServerRequest, proto::Empty> kStopServer{103};
inline constexpr Method<proto::OfferArchiveRequest, proto::OfferArchiveReply> kOfferArchive{104};
/// Returns an id that no server has used. A repeated request skips one.
inline constexpr Method<proto::Empty, proto::ReserveServerIdReply> kReserveServerId{105};

inline constexpr Method<proto::GetMapRequest, proto::GetMapReply> kGetMonitorMap{110};
/// Answered from memory: the lower value of a deposed leader can only cause a refusal.
inline constexpr Method<proto::Empty, proto::StateSequence> kGetSequence{111};

inline constexpr Method<proto::CreateVolumeRequest, proto::VolumeInfo> kCreateVolume{120};
inline constexpr Method<proto::GetVolumeRequest, proto::VolumeInfo> kGetVolume{121};
inline constexpr Method<proto::ListVolumesRequest, proto::ListVolumesReply> kListVolumes{122};
inline constexpr Method<proto::DeleteVolumeRequest, proto::Empty> kDeleteVolume{123};
inline constexpr Method<proto::AttachVolumeRequest, proto::AttachVolumeReply> kAttachVolume{124};
inline constexpr Method<proto::DetachVolumeRequest, proto::Empty> kDetachVolume{125};
inline constexpr Method<proto::RenewLeasesRequest, proto::RenewLeasesReply> kRenewLeases{126};
/// Needs no commit quorum.
inline constexpr Method<proto::SnapshotWaitReport, proto::Empty> kReportSnapshotWait{149};

/// Makes the client the standby of the volume, or its holder if it has none. It attaches nothing.
inline constexpr Method<proto::SharingRequest, proto::VolumeInfo> kJoinVolume{127};
inline constexpr Method<proto::SharingRequest, proto::VolumeInfo> kLeaveVolume{128};
/// A long poll: replies when the volume differs from the request, and at least 4 times a second.
inline constexpr Method<proto::VolumeInfo, proto::WatchVolumeReply> kWatchVolume{129};

/// The snapshot is ready at once if the volume is clean, and otherwise when a holder has frozen it.
/// Per volume.
inline constexpr int kMaxSnapshotCount = 255;
inline constexpr std::string_view kCloneSnapshotPrefix = "kobalt-clone";
inline std::string format_clone_snapshot_name(std::uint64_t request_token) {
  return fmt::format("{}-{:016x}", kCloneSnapshotPrefix, request_token);
}
inline constexpr Method<proto::SnapshotRequest, proto::VolumeInfo> kCreateSnapshot{160};
inline constexpr Method<proto::SnapshotRequest, proto::VolumeInfo> kDeleteSnapshot{161};
inline constexpr Method<proto::SnapshotRequest, proto::VolumeInfo> kRollBackVolume{162};
/// Given a VOLUME, it takes the snapshot format_clone_snapshot_name(token), clones it and
/// hides it. While that snapshot is pending, the reply describes VOLUME and has its `snapshot_id`,
/// and the sender repeats the request with the same token.
inline constexpr Method<proto::SnapshotRequest, proto::VolumeInfo> kCloneSnapshot{163};
inline constexpr Method<proto::GetVolumeRequest, proto::SnapshotList> kListSnapshots{164};
/// Asks the present and future holders to copy the origins' blocks.
/// The request's `name` is the clone's. Release 0.1.0 sends and reads no other field.
inline constexpr Method<proto::SnapshotRequest, proto::VolumeInfo> kFlattenVolume{165};
inline constexpr Method<proto::ChangeSettingsRequest, proto::VolumeInfo> kChangeSettings{166};

inline constexpr Method<proto::GetStatusRequest, proto::ClusterStatus> kGetStatus{140};
inline constexpr Method<proto::Empty, proto::ListServersReply> kListServers{141};
inline constexpr Method<proto::GetOverviewRequest, proto::ClusterOverview> kGetOverview{152};
inline constexpr Method<proto::SetMembershipRequest, proto::Empty> kSetMembership{142};
inline constexpr Method<proto::SetMaintenanceRequest, proto::Empty> kSetMaintenance{143};
inline constexpr Method<proto::CheckStopRequest, proto::CheckStopReply> kCheckStop{144};
inline constexpr Method<proto::AcceptLossRequest, proto::AcceptLossReply> kAcceptLoss{145};
inline constexpr Method<proto::AbandonedCopiesRequest, proto::AbandonedCopiesReply>
    kListAbandonedCopies{155};
inline constexpr Method<proto::AbandonedCopiesRequest, proto::Empty> kDeleteAbandonedCopies{156};
inline constexpr Method<proto::RecoverClusterRequest, proto::RecoverClusterReply> kRecoverCluster{
    159};

/// Makes every server merge all of its partitions. The cluster is verified to be healthy once
/// kGetStatus with this round returns HEALTH_OK and no unchecked server.
inline constexpr Method<proto::Empty, proto::Round> kStartCheck{146};
inline constexpr Method<proto::Empty, proto::Round> kStartScrub{147};
inline constexpr Method<proto::Round, proto::ScrubStatus> kGetScrubStatus{148};

}  // namespace kobalt
