#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "base/chunk_fragment.h"
#include "protocol/messages/scrub.pb.h"

namespace kobalt {

/// Bounds a heartbeat. The omitted findings appear as the first ones are resolved.
inline constexpr std::size_t kMaxReportedFindings = 32;

using BlockFindings = std::vector<proto::BlockFinding>;
using VolumeBlockCounts = absl::btree_map<VolumeId, std::uint64_t>;

inline std::uint64_t get_volume_offset(const ChunkKey& key, std::uint32_t block_index) {
  return (std::uint64_t{key.chunk_index} * kBlocksPerChunk + block_index) * kBlockBytes;
}

/// Extends the last finding if `range` continues it, or else appends one unless the list is full.
inline void add_finding(BlockFindings& findings, proto::BlockFinding::Kind kind,
                        const ChunkKey& key, BlockRange range) {
  const std::uint64_t offset_bytes = get_volume_offset(key, range.first_block);
  const std::uint64_t size_bytes = std::uint64_t{range.block_count} * kBlockBytes;
  proto::BlockFinding* last = findings.empty() ? nullptr : &findings.back();
  if (last != nullptr && last->kind() == kind && last->volume_id() == key.volume_id &&
      last->offset_bytes() + last->size_bytes() == offset_bytes) {
    last->set_size_bytes(last->size_bytes() + size_bytes);
  } else if (findings.size() < kMaxReportedFindings) {
    proto::BlockFinding& finding = findings.emplace_back();
    finding.set_kind(kind);
    finding.set_volume_id(key.volume_id);
    finding.set_offset_bytes(offset_bytes);
    finding.set_size_bytes(size_bytes);
  }
}

}  // namespace kobalt
