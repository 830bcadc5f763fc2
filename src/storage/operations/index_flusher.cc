#include "storage/operations/index_flusher.h"

#include <algorithm>
#include <bit>

namespace kobalt::storage {
namespace {

/// Bounds the cost of searching and inserting in one overlay.
constexpr std::size_t kUrgentEntryCount = 256;
constexpr ResourceDemand kFlushDemand{estimate_log_bytes(0), kSlotCount};

struct PackedPage {
  std::size_t entry_count = 0;
  SlotMask slots;
};
using PackedPages = absl::InlinedVector<PackedPage, kSlotCount>;

/// Returns false unless the slot's page is in memory and has one entry for each of its blocks.
bool copy_dense_page(ChunkView& view, const Layer& layer, std::uint32_t slot, IndexPage& copy) {
  const std::uint32_t first_block = get_slot_range(slot).first_block;
  const Page* page = view.peek_page(layer.pages[slot]);
  const auto* content = page != nullptr ? &page->content : nullptr;
  if (const auto* dense_page = std::get_if<DensePage>(content)) {
    for (std::uint32_t index = 0; index < kBlocksPerSlot; ++index) {
      copy[index] = dense_page->get_entry(first_block + index);
    }
    return true;
  }
  if (const auto* block = std::get_if<Buffer>(content)) {
    copy_bytes(block->get_span(), std::as_writable_bytes(std::span(copy)).data());
    return is_page_dense(copy) && copy.front().range.first_block == first_block;
  }
  return false;
}

/// Returns the entries of `overlay` that intersect the slot.
std::span<const IndexEntry> select_slot_entries(std::span<const IndexEntry> overlay,
                                                std::uint32_t slot) {
  const BlockRange range = get_slot_range(slot);
  const std::span<const IndexEntry> suffix = skip_entries_before(overlay, range.first_block);
  return {suffix.begin(), std::ranges::find_if(suffix, [&](const IndexEntry& entry) {
            return entry.range.first_block >= range.get_end_block();
          })};
}

/// The common case, at a tenth of the cost: the slot is to have one entry per block, each from the
/// overlay or from a page that has one too. Returns whether `page` has been set to those.
bool build_dense_page(ChunkView& view, const Layer& layer, std::uint32_t slot, IndexPage& page) {
  const BlockRange range = get_slot_range(slot);
  const std::span<const IndexEntry> entries = select_slot_entries(layer.overlay, slot);
  if (std::ranges::count(entries, EntryKind::kData, &IndexEntry::kind) < std::ssize(entries) ||
      (entries.size() < kBlocksPerSlot && !copy_dense_page(view, layer, slot, page))) {
    return false;
  }
  for (const IndexEntry& entry : entries) {
    page[entry.range.first_block - range.first_block] = entry;
  }
  return true;
}

/// Writes the fewest pages that hold the entries of `slots`, in order, to `blocks`.
PackedPages pack_pages(ChunkView& view, const Layer& layer, SlotMask slots, const Buffer& blocks) {
  LayerCursor cursor(view, &layer);
  PackedPages pages;
  std::vector<IndexEntry> entries;
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot] && build_dense_page(view, layer, slot, get_index_page(blocks, pages.size()))) {
      pages.push_back({kBlocksPerSlot, SlotMask().set(slot)});
      continue;
    }
    const BlockRange range = slots[slot] ? get_slot_range(slot) : BlockRange{};
    const std::size_t missing_count = view.get_missing_pages().size();
    entries.clear();
    for (std::uint32_t block = range.first_block;
         block < range.get_end_block() && view.get_missing_pages().size() == missing_count;
         ++block) {
      if (const IndexEntry& entry = cursor.find_block(block); entry.kind != EntryKind::kAbsent) {
        append_entry(entries, entry, block);
      }
    }
    if (entries.empty()) {
      continue;
    }
    if (pages.empty() || pages.back().entry_count + entries.size() > kBlocksPerSlot) {
      pages.emplace_back();
    }
    PackedPage& packed = pages.back();
    IndexPage& page = get_index_page(blocks, pages.size() - 1);
    std::fill(std::ranges::copy(entries, page.begin() + packed.entry_count).out, page.end(),
              kUnusedEntry);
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

IndexFlusher::IndexFlusher(StoreContext& context, OperationScheduler& scheduler)
    : context_(context),
      scheduler_(scheduler),
      sweep_(scheduler, context.state.chunks.get_excess_entries().chunks, kFlushDemand,
             [this](ChunkView& view) { flush_chunk(view); }) {}

void IndexFlusher::note_added_entries(const ChunkKey& key, LayerId layer_id) {
  const Layer* layer = context_.find_layer(key, layer_id);
  const std::size_t entry_count = layer != nullptr ? layer->overlay.size() : 0;
  if (entry_count >= kUrgentEntryCount ||
      (entry_count > 1 && context_.policy.is_overlay_large() && !can_add_pages())) {
    sweep_.add_urgent_chunk(key);
    scheduler_.set_overlay_shrinking(true);
  }
}

bool IndexFlusher::start_flushes() {
  if (can_add_pages()) {
    unflushed_chunk_count_ = 0;
  }
  const bool has_more = sweep_.start_operations([this] { return is_sweep_useful(); });
  scheduler_.set_overlay_shrinking(can_add_pages() || sweep_.is_active() || is_sweep_useful());
  return has_more;
}

bool IndexFlusher::can_add_pages() const {
  return context_.policy.can_add_blocks(kSlotCount, SpacePurpose::kIndexPage) &&
         context_.policy.can_extend_table(SpacePurpose::kIndexPage);
}

bool IndexFlusher::is_sweep_useful() const {
  const ChunkTable::Tally& excess = context_.state.chunks.get_excess_entries();
  // At its turn, a chunk has about twice the average number of entries.
  return unflushed_chunk_count_ < excess.chunks.size() &&
         context_.policy.is_overlay_large(2 * excess.total * sweep_.get_running_count() /
                                          excess.chunks.size());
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
  const Layer* selected = nullptr;
  for (const Layer& layer : view.get_chunk()->layers) {
    if (layer.overlay.size() > (selected != nullptr ? selected->overlay.size() : 1) &&
        select_slots(layer).any()) {
      selected = &layer;
    }
  }
  if (selected != nullptr && flush_layer(view, *selected)) {
    unflushed_chunk_count_ = 0;
  } else if (view.is_complete() && !can_add_pages()) {
    ++unflushed_chunk_count_;
  }
}

bool IndexFlusher::flush_layer(ChunkView& view, const Layer& layer, SlotMask slots) {
  KOBALT_CHECK(layer.unresolved_block_count == 0 && view.find_slots_with_lost_page(layer).none());
  slots |= select_slots(layer);
  const Buffer blocks = Buffer::allocate(slots.count() * kBlockBytes);
  const PackedPages pages = pack_pages(view, layer, slots, blocks);
  if (!view.is_complete() || pages.size() > context_.policy.get_available_blocks() ||
      (pages.size() > count_distinct_pages(layer.pages, slots) &&
       !context_.policy.can_add_blocks(pages.size(), SpacePurpose::kPageSplit))) {
    return false;
  }

  const ChunkAttributes& attributes = view.get_chunk()->attributes;
  if (&layer == view.get_chunk()->layers.data()) {
    ScatterCounter counter(attributes.homes);
    for (std::size_t index = 0; index < pages.size(); ++index) {
      counter.add_entries(get_index_page(blocks, index));
    }
    context_.note_scatter(attributes.key, counter);
  }
  // `layer` may be in a cached page, which the following steps can evict.
  const PageTable old_pages = layer.pages;
  LayerUpdate update = layer.make_update();
  update.replaced_slots = slots;
  context_.make_layer_resident(view, update.layer_id);
  const std::span<const IndexEntry> overlay =
      context_.find_layer(attributes.key, update.layer_id)->overlay;
  const std::vector<BlockReference> references =
      context_.pipeline.write_metadata_blocks(blocks.slice(0, pages.size() * kBlockBytes));
  for (std::size_t index = 0; index < pages.size(); ++index) {
    for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
      if (pages[index].slots[slot]) {
        update.pages[slot] = references[index];
      }
    }
    const auto first_slot =
        static_cast<std::uint32_t>(std::countr_zero(pages[index].slots.to_ulong()));
    replace_in_caches({attributes.key, first_slot}, old_pages[first_slot],
                      {references[index], blocks.slice(index * kBlockBytes, kBlockBytes)},
                      select_slot_entries(overlay, first_slot));
  }
  context_.update_chunk({attributes, update}, BlockOrigin::kWritten);
  return true;
}

void IndexFlusher::replace_in_caches(const SlotId& slot_id, BlockReference old_page,
                                     const Page& page, std::span<const IndexEntry> changes) {
  PageCache& cache = context_.page_cache;
  cache.hold_unwritten_page(page, context_.pipeline.get_open_commit_id());
  if (!cache.is_nearly_full() || cache.is_cached(old_page.address)) {
    cache.evict_page(old_page.address);
    cache.insert_page(page);
  }
  context_.read_index.replace_page(old_page, page, changes);
  if (context_.address_hints.has_page(slot_id, old_page)) {
    context_.address_hints.record_page(slot_id, page);
  }
}

}  // namespace kobalt::storage
