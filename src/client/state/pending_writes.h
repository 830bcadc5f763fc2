#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <span>

#include "base/chunk_fragment.h"

namespace kobalt {

/// The writes that have no quorum yet, by chunk. Each is a fragment with one extent, which its
/// WriteMachine owns. A write is *held* until it has a version, and *unacknowledged* from then on.
class PendingWrites {
 public:
  void add_write(ChunkIndex chunk_index, const ChunkFragment& write) {
    writes_[chunk_index].push_back(&write);
  }
  void remove_write(ChunkIndex chunk_index, const ChunkFragment& write);

  [[nodiscard]] bool is_empty() const { return writes_.empty(); }
  [[nodiscard]] bool has_unacknowledged_write(ChunkIndex chunk_index) const;
  [[nodiscard]] bool has_unacknowledged_write_before(ChunkIndex chunk_index, Version version) const;
  [[nodiscard]] bool has_overlapping_write(ChunkIndex chunk_index, BlockRange range) const;
  /// Returns whether a block of `fragment` has the version of an unacknowledged write.
  [[nodiscard]] bool has_unacknowledged_version(ChunkIndex chunk_index,
                                                const ChunkFragment& fragment) const;
  [[nodiscard]] bool has_unacknowledged_write_below(LayerId layer_id) const;

 private:
  [[nodiscard]] std::span<const ChunkFragment* const> get_writes(ChunkIndex chunk_index) const;

  absl::flat_hash_map<ChunkIndex, absl::InlinedVector<const ChunkFragment*, 2>> writes_;
};

}  // namespace kobalt
