#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/chunk_fragment.h"
#include "base/layers.h"
#include "base/result.h"
#include "base/types.h"
#include "protocol/messages/message.h"

namespace kobalt {

// The data path. The metadata of each message is a little-endian header, followed by the
// extents and checksums of a ChunkFragment, whose blocks are the message's data.
//
// Errors of every method: kStaleSenderEpoch, kStaleServerEpoch, kFenced, kRecovering, kUnavailable
// (the server is not serving), kOverloaded, kIoError, and kInvalidArgument (not a member).

/// Merges the request's fragment, whose seal is unset and whose extents are kData or kZero. The
/// reply's fragment is empty. Also fails with kNoSpace, or kCorrupted for a checksum mismatch.
inline constexpr MethodId kWriteBlocks = 1;
/// Returns the seal and the blocks of the request's range.
inline constexpr MethodId kReadBlocks = 2;
/// Like kReadBlocks, with kOmittedData in place of kData.
inline constexpr MethodId kReadVersions = 3;

struct BlockRequestHeader {
  Epoch epoch = 0;
  ChunkKey key;
  /// 0 in a read of a snapshot, which no attachment fences.
  Generation generation = 0;
  /// The destination, which protects against a reused address.
  ServerId server_id = 0;
  /// The blocks to read. In a write it is empty, unless the write discards part of that block.
  BlockRange range;
  /// The layers to read, in at most LayerSet::kMaxRangeCount ranges. Unused in a write.
  LayerSet layers{0};
  /// The founding of the cluster that issued the attachment, because epochs recur in a second one.
  /// It follows the fragment, and is sent only once the upgrade is finalized.
  std::optional<std::uint64_t> founding_id;
};

/// How far one disk's log had durably advanced when a server replied (rule R10).
struct DiskPosition {
  Incarnation incarnation = 0;
  std::uint16_t disk_index = 0;
  LogPosition log_position = 0;
};

struct BlockRequest {
  BlockRequestHeader header;
  ChunkFragment fragment;
};

struct BlockReply {
  DiskPosition position;
  ChunkFragment fragment;
  /// The server's monotonic clock.
  std::optional<TimePoint> server_clock;
};

using EncodedMetadata = absl::InlinedVector<std::byte, 128>;

// The encoders return the message's metadata; its data is `fragment.data`. The decoders accept
// arbitrary bytes and validate the fragment's structure, but not its checksums.

EncodedMetadata encode_block_request(const BlockRequestHeader& header,
                                     const ChunkFragment& fragment);
Result<BlockRequest> decode_block_request(Message message);
/// Returns the size of a request's `range` without decoding the rest, and at most a chunk.
std::uint32_t peek_block_count(ByteSpan metadata);

EncodedMetadata encode_block_reply(const DiskPosition& position, const ChunkFragment& fragment,
                                   std::optional<TimePoint> server_clock = std::nullopt);
Result<BlockReply> decode_block_reply(Message message);

/// A fragment without a header, for repair transfers.
EncodedMetadata encode_fragment(const ChunkFragment& fragment);
Result<ChunkFragment> decode_fragment(Message message);

/// One or more fragments without data.
std::vector<std::byte> encode_layers(std::span<const ChunkFragment> layers);
Result<std::vector<ChunkFragment>> decode_layers(const Message& message);

}  // namespace kobalt
