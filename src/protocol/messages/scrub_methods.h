#pragma once

#include "protocol/messages/common.pb.h"
#include "protocol/messages/message.h"
#include "protocol/messages/scrub.pb.h"

namespace kobalt {

// The methods of a server with which an operator resolves a BlockFinding.

inline constexpr int kMaxQuarantinedBlocksPerReply = 256;

/// Returns a page of the blocks that a scrub has replaced on this server.
inline constexpr Method<proto::ReadQuarantineRequest, proto::ReadQuarantineReply> kReadQuarantine{
    37};
/// Deletes the blocks of at most one page.
inline constexpr Method<proto::ClearQuarantineRequest, proto::Empty> kClearQuarantine{38};

/// Lets the server restore the chunk's present lost slots from whatever the other members have,
/// and give up its undecided writes. Acknowledged writes may be lost. Has no effect on a range that
/// the server does not report.
inline constexpr Method<proto::AcceptLostSlotsRequest, proto::Empty> kAcceptLostSlots{39};

inline constexpr std::uint16_t kAbandonedBlocksPerRequest = 256;

/// Both read the copy of a partition that the server has left. They fail with kFailedPrecondition
/// if it may be on a disk that is not open.
inline constexpr Method<proto::ListAbandonedChunksRequest, proto::ListAbandonedChunksReply>
    kListAbandonedChunks{65};
inline constexpr Method<proto::ReadAbandonedBlocksRequest, proto::ReadAbandonedBlocksReply>
    kReadAbandonedBlocks{66};

}  // namespace kobalt
