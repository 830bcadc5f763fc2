#pragma once

#include "protocol/messages/repair_methods.h"
#include "protocol/messages/retained_repair.pb.h"

namespace kobalt {

/// Like kFetchBlocks, for consecutive blocks of a partition that the destination has left.
inline constexpr Method<proto::FetchBlocksRequest, ChunkFragment> kFetchRetainedBlocks{27};

/// The leader answers each heartbeat that reports damage with the copies of the server's partitions
/// that running servers retain, including the abandoned ones.
inline constexpr Method<proto::RetainedSourceList, proto::Empty> kOfferRetainedSources{28};

}  // namespace kobalt
