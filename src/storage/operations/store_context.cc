#include "storage/operations/store_context.h"

#include <algorithm>

#include "storage/index/merge_rules.h"

namespace kobalt::storage {
namespace {

/// Returns the slots with a page that one entry hides entirely, as after a large discard.
SlotMask find_hidden_slots(const PageTable& pages, std::span<const IndexEntry> entries) {
  SlotMask slots;
  for (const IndexEntry& entry : entries) {
    for (std::uint32_t slot = (entry.range.first_block + kBlocksPerSlot - 1) / kBlocksPerSlot;
         slot < entry.range.get_end_block() / kBlocksPerSlot; ++slot) {
      slots[slot] = pages[slot].address != 0 && entry.is_unresolved == 0;
    }
  }
  return slots;
}

/// A count from format version 1 may be too low.
std::uint32_t adjust_count(std::uint32_t count, std::uint32_t added, std::uint32_t removed) {
  return std::max(count, removed) - removed + added;
}

}  // namespace

StoreContext::StoreContext(EventLoop& event_loop, DeviceAccess& device_access,
                           StoreState& store_state, const StoreOptions& options,
                           CommitPipeline::Observer& observer)
    : loop(event_loop),
      device(device_access),
      state(store_state),
      damage(loop, device, state.status.error_counts,
             [this](const Result<void>& result) { handle_device_error(result); }),
      reclaimer(state.allocator, damage.get_bad_blocks()),
      policy(state, reclaimer, options, device.is_memory()),
      page_cache(state.superblock.geometry, policy.get_page_cache_bytes()),
      read_index(options, state.allocator),
      address_hints(policy.get_max_hint_bytes()),
      block_cache(policy.get_max_cached_blocks()),
      pipeline(loop, device, state, options.confirmation_delay, observer) {}

void StoreContext::handle_device_error(const Result<void>& result) {
  if (!result) {
    pipeline.fail_store(result.error());
  } else if (!state.is_version_1()) {
    // Every commit stores the error counts if they have changed.
    pipeline.request_commit();
  }
}

void StoreContext::update_chunk(const ChunkUpdate& update, BlockOrigin origin) {
  if (update.layer) {
    const SlotMask slots =
        update.layer->action == LayerAction::kRemove ? ~SlotMask() : update.layer->replaced_slots;
    if (slots.any()) {
      const Layer* layer = find_layer(update.attributes.key, update.layer->layer_id);
      KOBALT_CHECK(layer != nullptr);
      free_pages(layer->pages, slots);
    }
  }
  record_update(update, origin);
}

void StoreContext::record_update(const ChunkUpdate& update, BlockOrigin origin) {
  const Chunk* chunk = state.chunks.find_chunk(update.attributes.key);
  KOBALT_CHECK(chunk == nullptr ||
               (update.attributes.seal >= chunk->attributes.seal &&
                update.attributes.highest_version >= chunk->attributes.highest_version));
  pipeline.append_record(ChunkRecord{origin, update, state.superblock.format});
  state.chunks.apply_update(update);
}

void StoreContext::apply_change(ChunkView& view, ChunkAttributes& attributes,
                                const LayerChange& change, BlockOrigin origin) {
  KOBALT_CHECK(view.is_complete());
  make_layer_resident(view, change.layer_id);
  attributes.digest += change.digest_difference;
  attributes.highest_version = std::max(attributes.highest_version, change.highest_version);
  attributes.unknown_block_count = adjust_count(
      attributes.unknown_block_count, change.added_unknown_blocks, change.replaced_unknown_blocks);
  LayerUpdate update{change.layer_id, LayerAction::kRemove};
  if (!change.removes_layer) {
    update.action = LayerAction::kModify;
    if (const Layer* layer = find_layer(attributes.key, change.layer_id)) {
      update = layer->make_update();
      update.replaced_slots = find_hidden_slots(layer->pages, change.entries);
    }
    update.highest_version = std::max(update.highest_version, change.highest_version);
    update.data_block_count = static_cast<std::uint16_t>(adjust_count(
        update.data_block_count, change.added_data_blocks, change.replaced_data_blocks));
    update.entries = change.entries;
  }
  update_chunk({attributes, update}, origin);
  free_blocks(change.freed_runs,
              change.is_overwrite ? FreeReason::kReplaced : FreeReason::kDeleted);
}

void StoreContext::make_layer_resident(ChunkView& view, LayerId layer_id) {
  const Chunk* chunk = view.get_chunk();
  if (chunk == nullptr || chunk->find_layer(layer_id) != nullptr ||
      view.find_layer(layer_id) == nullptr) {
    return;
  }
  const std::vector<PagedLayer> candidates = view.list_paged_layers();
  const PagedLayer paged = *std::ranges::find(
      candidates, layer_id, [](const PagedLayer& candidate) { return candidate.layer->layer_id; });
  record_update({chunk->attributes, paged.layer->make_restoring_update()});
  PagedLayers layers = *chunk->paged_layers;
  layers.pages[paged.page_index].live_mask &= ~(std::uint64_t{1} << paged.index_in_page);
  layers.data_block_count -= paged.layer->data_block_count;
  set_paged_layers(chunk->attributes.key, std::move(layers));
}

void StoreContext::set_paged_layers(const ChunkKey& key, PagedLayers layers,
                                    std::uint8_t written_page_count) {
  std::vector<BlockRun> freed_runs;
  for (const auto* page = layers.pages.begin(); page != layers.pages.end();) {
    if (page->live_mask != 0) {
      ++page;
    } else {
      page_cache.evict_page(page->block.address);
      append_block(freed_runs, page->block.address);
      page = layers.pages.erase(page);
    }
  }
  state.chunks.set_paged_layers(key, layers);
  pipeline.append_record(PagedLayersRecord{written_page_count, key, std::move(layers)});
  free_blocks(freed_runs);
}

void StoreContext::drop_lost_layer_pages(ChunkView& view) {
  if (view.may_have_lost_layer(0)) {
    PagedLayers layers = *view.get_chunk()->paged_layers;
    for (LayerPageReference& page : layers.pages) {
      if (view.is_bad(page.block)) {
        page.live_mask = 0;
      }
    }
    layers.data_block_count = 0;
    for (const PagedLayer& paged : view.list_paged_layers()) {
      layers.data_block_count += paged.layer->data_block_count;
    }
    set_paged_layers(view.get_chunk()->attributes.key, std::move(layers));
  }
}

void StoreContext::resolve_writes(ChunkView& view) {
  const Chunk* chunk = view.get_chunk();
  LayerChange& change = resolution_;
  for (std::size_t index = 0; chunk != nullptr && index < chunk->layers.size(); ++index) {
    if (chunk->layers[index].unresolved_block_count == 0) {
      continue;
    }
    plan_resolution(view, chunk->layers[index], change);
    if (view.is_complete() && !change.entries.empty()) {
      ChunkAttributes attributes = chunk->attributes;
      apply_change(view, attributes, change, BlockOrigin::kExisting);
    }
  }
}

void StoreContext::note_scatter(const ChunkKey& key, const ScatterCounter& counter) {
  for (std::uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
    if (counter.needs_compaction(stripe)) {
      scattered_chunks.insert(key);
    }
  }
}

void StoreContext::erase_chunk(const ChunkKey& key) {
  KOBALT_CHECK(!state.chunks.find_chunk(key)->has_layers());
  state.chunks.erase_chunk(key);
  pipeline.append_record(ChunkDeletionRecord{key});
}

void StoreContext::free_blocks(std::span<const BlockRun> runs, FreeReason reason) {
  if (!runs.empty() && !state.is_read_only) {
    reclaimer.retire_runs(runs, reason, pipeline.get_open_commit_id());
    pipeline.append_record(FreeSpaceRecord{runs});
  }
}

const Layer* StoreContext::find_layer(const ChunkKey& key, LayerId layer_id) const {
  const Chunk* chunk = state.chunks.find_chunk(key);
  return chunk != nullptr ? chunk->find_layer(layer_id) : nullptr;
}

void StoreContext::free_pages(const PageTable& pages, SlotMask replaced_slots) {
  std::vector<BlockRun> runs;
  runs.reserve(kSlotCount);
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    const BlockAddress address = pages[slot].address;
    const SlotMask sharing_slots = get_slots_at_address(pages, address);
    if (address != 0 && (sharing_slots & ~replaced_slots).none()) {
      page_cache.evict_page(address);
      read_index.erase_page(address);
      append_block(runs, address);
      replaced_slots &= ~sharing_slots;
    }
  }
  free_blocks(runs);
}

}  // namespace kobalt::storage
