#pragma once

#include <absl/container/btree_set.h>

#include "storage/operation_scheduler.h"

namespace kobalt::storage {

/// Moves overlay entries into index pages, which it writes to free space like data. It flushes a
/// chunk with many entries at once, and otherwise visits the chunks in turn while the overlay is
/// large, so that each has collected as many entries as possible.
class IndexFlusher {
 public:
  IndexFlusher(StoreContext& context, OperationScheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  /// Call this after a mutation has added entries to the layer.
  void note_added_entries(const ChunkKey& key, LayerId layer_id);
  /// Starts the flushes that are due and have room. Returns true if it should be called again.
  bool start_flushes();
  /// While false, only slots that already have a page are written.
  [[nodiscard]] bool can_add_pages() const;

 private:
  /// Returns whether visiting further chunks could make a large overlay smaller.
  [[nodiscard]] bool is_sweep_useful() const;
  [[nodiscard]] ChunkKey select_next_chunk();
  /// Returns the layer with the most entries that can be flushed, or null.
  [[nodiscard]] const Layer* select_layer(const Chunk* chunk) const;
  [[nodiscard]] SlotMask select_slots(const Layer& layer) const;
  void flush_chunk(ChunkView& view);

  StoreContext& context_;
  OperationScheduler& scheduler_;
  absl::btree_set<ChunkKey> urgent_chunks_;
  ChunkKey last_swept_key_;
  /// The chunks that the sweep has visited without a flush since can_add_pages last held.
  std::uint64_t unflushed_chunk_count_ = 0;
  std::uint32_t running_flush_count_ = 0;
};

}  // namespace kobalt::storage
