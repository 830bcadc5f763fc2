#pragma once

#include "protocol/messages/archive.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/server.pb.h"

namespace kobalt {

// The control methods of a server. block_messages.h has the data path.

inline constexpr int kMaxDigestsPerRequest = 4096;

/// Returns what the caller lacks of the server's map.
inline constexpr Method<proto::GetMapRequest, proto::GetMapReply> kGetServerMap{10};

/// Rules R6 and R8. The server must be a member for every chunk.
inline constexpr Method<proto::GetChunkDigestsRequest, proto::GetChunkDigestsReply>
    kGetChunkDigests{11};

/// Rule R6: merges the chunk from each source, at guest priority, and returns the resulting digest.
/// Fails with kUnavailable if a source is unreachable, and kCorrupted if a needed block is unknown
/// on every member.
inline constexpr Method<proto::MergeChunkRequest, proto::ChunkDigest> kMergeChunk{12};

/// Rule R6. Fails with kConflict if the chunk's digest is not the expected one.
inline constexpr Method<proto::SealChunkRequest, proto::DiskPosition> kSealChunk{13};

/// Rule R10: a client's first request on each connection to a server that acknowledged it before.
inline constexpr Method<proto::ReportDiskPositionsRequest, proto::Empty> kReportDiskPositions{14};

/// Rule R11: makes the server merge the partitions from their other members soon.
inline constexpr Method<proto::HintRepairRequest, proto::Empty> kHintRepair{15};

/// Fails with kFenced if the server knows that the volume was deleted or has a later exclusive
/// generation. Unlike the fence of a handover, that is permanent.
inline constexpr Method<proto::CheckFenceRequest, proto::Empty> kCheckFence{16};

/// From a monitor. The server applies the generations at once. It installs the map on
/// kActivateEpoch, or on the first request that carries the staged epoch.
inline constexpr Method<proto::StageUpdateRequest, proto::StageUpdateReply> kStageUpdate{20};
inline constexpr Method<proto::ActivateEpochRequest, proto::Empty> kActivateEpoch{21};

inline constexpr std::uint64_t kArchivePieceBytes = 1 << 20;

}  // namespace kobalt
