#include "storage/index_flusher.h"

#include <algorithm>

#include "base/checksum.h"

namespace kobalt::storage {
namespace {

/// Bounds the cost of searching and inserting in one overlay.
constexpr std::size_t kUrgentEntryCount = 256;
constexpr std::uint32_t kMaxRunningFlushes = 32;
constexpr ResourceDemand kFlushDemand{estimate_log_bytes(0), kSlotCount};

struct PackedPage {
  std::shared_ptr<IndexPage> page;
  std::size_t entry_count = 0;
  SlotMask slots;
};

/// Returns the fewest pages that hold the entries of `slots`, in order.
std::vector<PackedPage> pack_pages(LayerCursor cursor, SlotMask slots) {
  std::vector<PackedPage> pages;
  std::vector<IndexEntry> entries;
  entries.reserve(kBlocksPerSlot);
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    const BlockRange range = slots[slot] ? get_slot_range(slot) : BlockRange{};
    entries.clear();
    for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
      if (const IndexEntry& entry = cursor.find_block(block); entry.kind != EntryKind::kAbsent) {
        append_entry(entries, entry, block);
      }
    }
    if (entries.empty()) {
      continue;
    }
    if (pages.empty() || pages.back().entry_count + entries.size() > kBlocksPerSlot) {
      pages.push_back({std::make_shared_for_overwrite<IndexPage>()});
    }
    PackedPage& packed = pages.back();
    const auto unused = std::ranges::copy(entries, packed.page->begin() + packed.entry_count).out;
    std::fill(unused, packed.page->end(), kUnusedEntry);
    packed.entry_count += entries.size();
    packed.slots[slot] = true;
  }
  return pages;
}

std::size_t count_distinct_pages(const PageTable& pages, SlotMask slots) {
  std::size_t page_count = 0;
  slots &= get_slots_with_page(pages);
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot]) {
      slots &= ~get_slots_at_address(pages, pages[slot].address);
      ++page_count;
    }
  }
  return page_count;
}

}  // namespace

void IndexFlusher::note_added_entries(const ChunkKey& key, LayerId layer_id) {
  const Layer* layer = context_.find_layer(key, layer_id);
  const std::size_t entry_count = layer != nullptr ? layer->overlay.size() : 0;
  if (entry_count >= kUrgentEntryCount ||
      (entry_count > 1 && context_.policy.is_overlay_large() && !can_add_pages())) {
    urgent_chunks_.insert(key);
    scheduler_.set_overlay_shrinking(true);
  }
}

bool IndexFlusher::start_flushes() {
  if (can_add_pages()) {
    unflushed_chunk_count_ = 0;
  }
  const auto has_work = [this] { return !urgent_chunks_.empty() || is_sweep_useful(); };
  std::uint32_t started_count = 0;
  for (; started_count < kMaxRunningFlushes && running_flush_count_ < kMaxRunningFlushes &&
         has_work() && scheduler_.has_capacity(kFlushDemand);
       ++started_count) {
    const ChunkKey key = select_next_chunk();
    if (select_layer(context_.state.chunks.find_chunk(key)) != nullptr) {
      ++running_flush_count_;
      scheduler_.submit_index_flush({key, kFlushDemand, [this](ChunkView* view) {
                                       if (view != nullptr) {
                                         flush_chunk(*view);
                                       }
                                     }});
    }
  }
  scheduler_.set_overlay_shrinking(can_add_pages() || has_work() || running_flush_count_ > 0);
  return started_count == kMaxRunningFlushes;
}

bool IndexFlusher::can_add_pages() const {
  return context_.policy.can_add_blocks(kSlotCount, SpacePurpose::kIndexPage) &&
         context_.policy.can_extend_table(SpacePurpose::kIndexPage);
}

bool IndexFlusher::is_sweep_useful() const {
  const std::size_t chunk_count = context_.state.chunks.get_chunks_with_excess().size();
  return context_.policy.is_overlay_large() && running_flush_count_ < chunk_count &&
         unflushed_chunk_count_ < chunk_count;
}

ChunkKey IndexFlusher::select_next_chunk() {
  if (!urgent_chunks_.empty()) {
    return urgent_chunks_.extract(urgent_chunks_.begin()).value();
  }
  const absl::btree_set<ChunkKey>& keys = context_.state.chunks.get_chunks_with_excess();
  const auto next_key = keys.upper_bound(last_swept_key_);
  last_swept_key_ = next_key == keys.end() ? *keys.begin() : *next_key;
  unflushed_chunk_count_ += can_add_pages() ? 0 : 1;
  return last_swept_key_;
}

const Layer* IndexFlusher::select_layer(const Chunk* chunk) const {
  if (chunk == nullptr) {
    return nullptr;
  }
  const Layer* selected = nullptr;
  for (const Layer& layer : chunk->layers) {
    if (layer.overlay.size() > (selected != nullptr ? selected->overlay.size() : 1) &&
        select_slots(layer).any()) {
      selected = &layer;
    }
  }
  return selected;
}

SlotMask IndexFlusher::select_slots(const Layer& layer) const {
  SlotMask slots;
  for (const IndexEntry& entry : layer.overlay) {
    slots |= get_touched_slots(entry.range);
  }
  const SlotMask slots_with_page = get_slots_with_page(layer.pages);
  // Otherwise a sparse layer would get a page for each slot that it comes to use.
  if ((slots & ~slots_with_page).any() && layer.overlay.size() < kBlocksPerSlot &&
      can_add_pages()) {
    return slots | slots_with_page;
  }
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    // A shared page is freed only when all its slots are replaced.
    if (slots[slot] && slots_with_page[slot]) {
      slots |= get_slots_at_address(layer.pages, layer.pages[slot].address);
    }
  }
  return can_add_pages() ? slots : slots & slots_with_page;
}

void IndexFlusher::flush_chunk(ChunkView& view) {
  const Layer* layer = select_layer(view.get_chunk());
  const SlotMask slots = layer != nullptr ? select_slots(*layer) : SlotMask();
  const std::vector<PackedPage> pages = pack_pages(LayerCursor(view, layer), slots);
  if (!view.is_complete()) {
    return;
  }
  --running_flush_count_;
  if (layer == nullptr || pages.size() > context_.state.allocator.get_free_blocks() ||
      (pages.size() > count_distinct_pages(layer->pages, slots) &&
       !context_.policy.can_add_blocks(pages.size(), SpacePurpose::kPageSplit))) {
    return;
  }

  LayerUpdate update{layer->layer_id, LayerAction::kModify, layer->get_highest_version(), slots};
  for (const PackedPage& packed : pages) {
    const Buffer data = Buffer::copy_from(std::as_bytes(std::span(*packed.page)));
    context_.write_new_blocks(data, [&](std::size_t /*index*/, BlockAddress address) {
      const BlockReference reference{address, compute_crc32c(data.get_span())};
      for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
        update.pages[slot] = packed.slots[slot] ? reference : update.pages[slot];
      }
      context_.page_cache.insert_page(address, packed.page, context_.pipeline.get_open_commit_id());
    });
  }
  unflushed_chunk_count_ = 0;
  context_.update_chunk({view.get_chunk()->attributes, update}, BlockOrigin::kWritten);
}

}  // namespace kobalt::storage
