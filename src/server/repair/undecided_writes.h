#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/block_table.h"
#include "base/chunk_fragment.h"
#include "base/layers.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// One block of a write that a single member has, and only as unknown.
struct DamagedWrite {
  BlockIndex block_index = 0;
  LayerId layer_id = 0;
  Version version;

  friend auto operator<=>(const DamagedWrite&, const DamagedWrite&) = default;
};

/// The damaged writes of other members that this server may have acknowledged and then lost. It
/// keeps its older blocks, and their chunk does not vote, until evidence, a newer write or an
/// operator decides (rule R10). Free of I/O. After a restart, the merges find the writes again.
class UndecidedWrites {
 public:
  /// A holder's report or another member's copy decides most writes within this time.
  static constexpr Duration kReportDelay = std::chrono::seconds(3);

  /// Replaces the undecided writes of the chunk at `source_id`.
  void record_writes(const ChunkKey& key, ServerId source_id,
                     const std::vector<DamagedWrite>& writes, TimePoint now);
  /// Forgets the chunk's writes at every server outside `member_ids`.
  void retain_sources(const ChunkKey& key, const MemberList& member_ids);

  [[nodiscard]] bool contains(const ChunkKey& key) const { return chunks_.contains(key); }
  [[nodiscard]] std::vector<ChunkKey> list_chunks() const;
  /// Returns the members that have the writes of a chunk of list_chunks.
  [[nodiscard]] MemberList list_sources(const ChunkKey& key) const;
  /// Returns the chunk's blocks that have waited for kReportDelay.
  [[nodiscard]] std::vector<BlockRange> list_ranges(const ChunkKey& key, TimePoint now) const;

 private:
  /// The time from which each is reported.
  using Writes = absl::btree_map<DamagedWrite, TimePoint>;

  void check_invariants(const ChunkKey& key) const;

  /// No inner map is empty.
  absl::btree_map<ChunkKey, absl::btree_map<ServerId, Writes>> chunks_;
};

}  // namespace kobalt
