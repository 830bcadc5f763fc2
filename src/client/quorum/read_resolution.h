#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/chunk_fragment.h"
#include "client/quorum/replica_set.h"

namespace kobalt {

[[nodiscard]] bool has_same_versions(const ChunkFragment& left, const ChunkFragment& right);

enum class ReadContent : std::uint8_t { kData, kVersionsOnly };

/// Rule R7: returns, for each block of `range`, the content with the highest effective version in
/// `replies`, whose extents lie within `range`. The result has no seal and no checksums. For kData
/// it is nullopt if no reply carries the data of such a block; older data is never substituted.
[[nodiscard]] std::optional<ChunkFragment> resolve_read(
    std::span<const ChunkFragment* const> replies, BlockRange range, ReadContent content);

/// Rule R6: returns whether no merge and no lost member can change the result of `replies`, which
/// has one of each member, by index. For each block, a quorum must have the result and outrank the
/// rest.
[[nodiscard]] bool is_result_final(std::span<const ChunkFragment* const> replies, BlockRange range,
                                   const ReplicaSet& replica_set);

/// Returns the bytes of `range`, with zeros for the blocks that are not kData.
[[nodiscard]] Buffer expand_fragment(ChunkFragment fragment, BlockRange range);

/// Writes what expand_fragment returns to `output`.
void copy_fragment(const ChunkFragment& fragment, BlockRange range, std::span<std::byte> output);

}  // namespace kobalt
