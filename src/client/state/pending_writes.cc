#include "client/state/pending_writes.h"

#include <algorithm>

#include "base/byte_range.h"
#include "base/mutation.h"
#include "base/omitted_versions.h"

namespace kobalt {
namespace {

bool is_unacknowledged(const ChunkFragment* write) {
  return write->extents.front().version != Version();
}

}  // namespace

void PendingWrites::remove_write(ChunkIndex chunk_index, const ChunkFragment& write) {
  const auto chunk = writes_.find(chunk_index);
  KOBALT_CHECK(chunk != writes_.end());
  auto* const position = std::ranges::find(chunk->second, &write);
  KOBALT_CHECK(position != chunk->second.end());
  if (chunk->second.size() == 1) {
    writes_.erase(chunk);
  } else {
    chunk->second.erase(position);
  }
}

std::span<const ChunkFragment* const> PendingWrites::get_writes(ChunkIndex chunk_index) const {
  const auto chunk = writes_.find(chunk_index);
  if (chunk == writes_.end()) {
    return {};
  }
  return chunk->second;
}

bool PendingWrites::has_unacknowledged_write(ChunkIndex chunk_index) const {
  return std::ranges::any_of(get_writes(chunk_index), is_unacknowledged);
}

bool PendingWrites::has_unacknowledged_write_before(ChunkIndex chunk_index, Version version) const {
  return std::ranges::any_of(get_writes(chunk_index), [version](const ChunkFragment* write) {
    return is_unacknowledged(write) && write->extents.front().version < version;
  });
}

bool PendingWrites::has_overlapping_write(ChunkIndex chunk_index, BlockRange range) const {
  return std::ranges::any_of(get_writes(chunk_index), [range](const ChunkFragment* write) {
    return has_overlap(write->extents.front().range, range);
  });
}

bool PendingWrites::has_unacknowledged_version(ChunkIndex chunk_index,
                                               const ChunkFragment& fragment) const {
  return std::ranges::any_of(get_writes(chunk_index), [&](const ChunkFragment* write) {
    const BlockExtent& written = write->extents.front();
    const auto may_be_written = [&](const BlockExtent& extent) {
      return extent.version == kOmittedVersion
                 ? written.version <= fragment.seal && has_overlap(written.range, extent.range) &&
                       !is_mutated("r8_omit_version_of_pending_write")
                 : extent.version == written.version;
    };
    return is_unacknowledged(write) && std::ranges::any_of(fragment.extents, may_be_written);
  });
}

bool PendingWrites::has_unacknowledged_write_below(LayerId layer_id) const {
  return std::ranges::any_of(writes_, [layer_id](const auto& chunk) {
    return std::ranges::any_of(chunk.second, [layer_id](const ChunkFragment* write) {
      return is_unacknowledged(write) && write->layer_id < layer_id;
    });
  });
}

}  // namespace kobalt
