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
  /// Gives up the writes that list_ranges reports at `now`. Returns whether there was one.
  bool accept_loss(const ChunkKey& key, TimePoint now);

  [[nodiscard]] bool is_given_up(const ChunkKey& key, ServerId source_id,
                                 const DamagedWrite& write) const;
  [[nodiscard]] bool contains(const ChunkKey& key) const { return chunks_.contains(key); }
  [[nodiscard]] std::vector<ChunkKey> list_chunks() const;
  /// Returns the chunk's blocks that have waited for kReportDelay and are not given up.
  [[nodiscard]] std::vector<BlockRange> list_ranges(const ChunkKey& key, TimePoint now) const;

 private:
  struct Decision {
    TimePoint report_time;
    bool is_given_up = false;
  };
  using Writes = absl::btree_map<DamagedWrite, Decision>;

  void check_invariants(const ChunkKey& key) const;

  /// No inner map is empty.
  absl::btree_map<ChunkKey, absl::btree_map<ServerId, Writes>> chunks_;
};

}  // namespace kobalt
