#pragma once

#include "storage/commit/capacity_policy.h"
#include "storage/commit/commit_pipeline.h"
#include "storage/commit/store_state.h"
#include "storage/device/damage_tracker.h"
#include "storage/index/address_hints.h"
#include "storage/index/block_cache.h"
#include "storage/index/chunk_view.h"
#include "storage/index/layer_change.h"
#include "storage/index/read_index.h"
#include "storage/index/scatter_counter.h"
#include "storage/space/space_reclaimer.h"

namespace kobalt::storage {

/// The parts of an open store that its operations share, and the changes that must update several
/// of them together. A change takes effect in memory at once and joins the open commit.
struct StoreContext {
  StoreContext(EventLoop& event_loop, DeviceAccess& device_access, StoreState& store_state,
               const StoreOptions& options, CommitPipeline::Observer& observer);

  /// Also frees the index pages that the update replaces or removes. The layer is not a paged one.
  void update_chunk(const ChunkUpdate& update, BlockOrigin origin = BlockOrigin::kExisting);
  /// Like update_chunk, but frees nothing.
  void record_update(const ChunkUpdate& update, BlockOrigin origin = BlockOrigin::kExisting);
  /// Applies `change` to the chunk and to `attributes`, and frees what it replaces.
  void apply_change(ChunkView& view, ChunkAttributes& attributes, const LayerChange& change,
                    BlockOrigin origin);

  /// Has no effect unless the layer is in a layer page, which `view` has loaded.
  void make_layer_resident(ChunkView& view, LayerId layer_id);
  /// Frees and omits the pages without a current layer.
  void set_paged_layers(const ChunkKey& key, PagedLayers layers,
                        std::uint8_t written_page_count = 0);
  /// Call this in the commit that gives up lost pages.
  void note_dropped_pages() {
    ++dropped_page_count;
    state.status.has_leaked_blocks = true;
  }
  /// Frees the lost layer pages.
  void drop_lost_layer_pages(ChunkView& view);

  /// Resolves the chunk's unresolved entries, as far as the view has their pages.
  void resolve_writes(ChunkView& view);

  /// `counter` has seen entries of the chunk's lowest layer.
  void note_scatter(const ChunkKey& key, const ScatterCounter& counter);

  /// The chunk has no layer.
  void erase_chunk(const ChunkKey& key);
  void free_blocks(std::span<const BlockRun> runs, FreeReason reason = FreeReason::kReplaced);

  /// Returns null if the chunk does not exist or the layer is not resident.
  [[nodiscard]] const Layer* find_layer(const ChunkKey& key, LayerId layer_id) const;

  EventLoop& loop;
  DeviceAccess& device;
  StoreState& state;
  DamageTracker damage;
  SpaceReclaimer reclaimer;
  CapacityPolicy policy;
  PageCache page_cache;
  ReadIndex read_index;
  AddressHints address_hints;
  BlockCache block_cache;
  CommitPipeline pipeline;
  /// Counts the calls of note_dropped_pages.
  std::uint64_t dropped_page_count = 0;
  /// The chunks that wait for StripeCompactor.
  absl::btree_set<ChunkKey> scattered_chunks;
  /// When a write last bypassed its home to be contiguous with others.
  TimePoint last_burst_time = TimePoint::min();

 private:
  void handle_device_error(const Result<void>& result);
  void free_pages(const PageTable& pages, SlotMask replaced_slots);

  /// A member, so that its vectors are allocated once.
  LayerChange resolution_;
};

}  // namespace kobalt::storage
