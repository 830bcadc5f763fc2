#pragma once

#include "storage/operations/chunk_sweep.h"

namespace kobalt::storage {

/// Moves overlay entries into index pages, which it writes to free space like data. It flushes a
/// chunk with many entries at once, and otherwise visits the chunks in turn while the overlay is
/// large, so that each has collected as many entries as possible.
class IndexFlusher {
 public:
  IndexFlusher(StoreContext& context, OperationScheduler& scheduler);

  /// Call this after a mutation has added entries to the layer.
  void note_added_entries(const ChunkKey& key, LayerId layer_id);
  /// Starts the flushes that are due and have room. Returns true if it should be called again.
  bool start_flushes();
  /// While false, only slots that already have a page are written.
  [[nodiscard]] bool can_add_pages() const;

  /// Replaces the pages of `slots` and of the slots that have overlay entries. The layer has no
  /// unresolved entry. Returns false, with no effect, if the view is incomplete or space is
  /// lacking.
  bool flush_layer(ChunkView& view, const Layer& layer, SlotMask slots = {});

 private:
  /// Returns whether visiting further chunks could make a large overlay smaller.
  [[nodiscard]] bool is_sweep_useful() const;
  [[nodiscard]] SlotMask select_slots(const Layer& layer) const;
  /// Flushes the layer with the most entries.
  void flush_chunk(ChunkView& view);
  /// Lets `page`, which the open commit writes, inherit the memory that `old_page` has.
  void replace_in_caches(const SlotId& slot_id, BlockReference old_page, const Page& page,
                         std::span<const IndexEntry> changes);

  StoreContext& context_;
  OperationScheduler& scheduler_;
  ChunkSweep sweep_;
  /// The chunks that the sweep has visited without a flush since can_add_pages last held.
  std::uint64_t unflushed_chunk_count_ = 0;
};

}  // namespace kobalt::storage
