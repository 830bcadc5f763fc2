#include "storage/index/chunk_index.h"

#include <algorithm>
#include <functional>

namespace kobalt::storage {
namespace {

using Overlay = std::vector<IndexEntry>;

int sum_unresolved_blocks(std::span<const IndexEntry> entries) {
  int block_count = 0;
  for (const IndexEntry& entry : entries) {
    block_count += entry.is_unresolved != 0 ? entry.range.block_count : 0;
  }
  return block_count;
}

/// Grows the vector in small steps, because its unused capacity is part of the index cache.
void reserve_entries(Overlay& overlay, std::size_t entry_count) {
  if (entry_count > overlay.capacity()) {
    overlay.reserve(entry_count + entry_count / 4);
  }
}

/// `index` is that of the first entry that ends after `block`. Splits that entry if it crosses
/// `block`, and returns the index of the first entry from there.
std::ptrdiff_t split_at_block(Overlay& overlay, std::ptrdiff_t index, std::uint32_t block) {
  if (index == std::ssize(overlay) || overlay[index].range.first_block >= block) {
    return index;
  }
  IndexEntry suffix = overlay[index];
  overlay[index].range = make_range(suffix.range.first_block, block);
  suffix.range = make_range(block, suffix.range.get_end_block());
  reserve_entries(overlay, overlay.size() + 1);
  overlay.insert(overlay.begin() + index + 1, suffix);
  return index + 1;
}

void replace_range(Layer& layer, BlockRange range, std::span<const IndexEntry> entries) {
  Overlay& overlay = layer.overlay;
  const std::ptrdiff_t first = split_at_block(
      overlay, std::ssize(overlay) - std::ssize(skip_entries_before(overlay, range.first_block)),
      range.first_block);
  std::ptrdiff_t end = first;
  while (end < std::ssize(overlay) && overlay[end].range.get_end_block() <= range.get_end_block()) {
    ++end;
  }
  end = split_at_block(overlay, end, range.get_end_block());
  layer.unresolved_block_count +=
      sum_unresolved_blocks(entries) -
      sum_unresolved_blocks({overlay.begin() + first, overlay.begin() + end});
  if (end - first == std::ssize(entries)) {
    std::ranges::copy(entries, overlay.begin() + first);
  } else {
    overlay.erase(overlay.begin() + first, overlay.begin() + end);
    reserve_entries(overlay, overlay.size() + entries.size());
    overlay.insert(overlay.begin() + first, entries.begin(), entries.end());
  }
}

/// Replaces the overlay's entries that have the ranges of the first `entries`, in one pass, and
/// returns the remaining ones. That covers a whole resolution.
std::span<const IndexEntry> replace_equal_ranges(Layer& layer,
                                                 std::span<const IndexEntry> entries) {
  Overlay& overlay = layer.overlay;
  const std::size_t count = skip_entries_before(overlay, entries.front().range.first_block).size();
  for (IndexEntry& entry : std::span(overlay).last(count)) {
    if (entries.empty() || entry.range.first_block > entries.front().range.first_block) {
      break;
    }
    if (entry.range == entries.front().range) {
      layer.unresolved_block_count +=
          sum_unresolved_blocks(entries.first(1)) - sum_unresolved_blocks({&entry, 1});
      entry = entries.front();
      entries = entries.subspan(1);
    }
  }
  return entries;
}

void add_to_overlay(Layer& layer, std::span<const IndexEntry> entries) {
  if (entries.size() > 1) {
    entries = replace_equal_ranges(layer, entries);
  }
  for (std::size_t first = 0, end = 0; first < entries.size(); first = end) {
    const std::uint32_t first_block = entries[first].range.first_block;
    std::uint32_t end_block = first_block;
    for (; end < entries.size() && entries[end].range.first_block == end_block; ++end) {
      end_block = entries[end].range.get_end_block();
    }
    replace_range(layer, make_range(first_block, end_block), entries.subspan(first, end - first));
  }
}

void update_presence(PresenceMask& presence, std::span<const IndexEntry> entries) {
  for (const IndexEntry& entry : entries) {
    visit_word_masks(entry.range.first_block, entry.range.get_end_block(),
                     [&](std::uint64_t index, std::uint64_t mask) {
                       std::uint64_t& word = presence[index];
                       word = entry.kind == EntryKind::kAbsent ? word & ~mask : word | mask;
                     });
  }
}

}  // namespace

void Layer::add_presence_to(PresenceMask& mask) const {
  PresenceMask own_mask{};
  if (presence) {
    own_mask = *presence;
  } else {
    for (std::size_t index = 0; index < own_mask.size(); ++index) {
      own_mask[index] = pages[index * 64 / kBlocksPerSlot].address != 0 ? ~std::uint64_t{0} : 0;
    }
    update_presence(own_mask, overlay);
  }
  std::ranges::transform(mask, own_mask, mask.begin(), std::bit_or());
}

LayerUpdate Layer::make_restoring_update() const {
  return {layer_id,         LayerAction::kRestore, get_highest_version(),
          data_block_count, ~SlotMask(),           pages,
          overlay,          presence.get()};
}

void Layer::apply_update(const LayerUpdate& update) {
  data_block_count = update.data_block_count;
  highest_generation = update.highest_version.generation;
  highest_sequence = update.highest_version.sequence;
  // In descending order, so that no entry is moved before it is erased.
  for (std::uint32_t slot = update.replaced_slots.any() ? kSlotCount : 0; slot-- > 0;) {
    if (update.replaced_slots[slot]) {
      pages[slot] = update.pages[slot];
      replace_range(*this, get_slot_range(slot), {});
    }
  }
  add_to_overlay(*this, update.entries);
  if (2 * overlay.capacity() > 3 * overlay.size()) {
    overlay.shrink_to_fit();
  }

  if (update.action == LayerAction::kRestore) {
    presence = update.restored_presence != nullptr
                   ? std::make_unique<PresenceMask>(*update.restored_presence)
                   : nullptr;
  } else if (presence) {
    update_presence(*presence, update.entries);
  }
}

void Chunk::update_layer(const LayerUpdate& update) {
  auto layer = std::ranges::lower_bound(layers, update.layer_id, {}, &Layer::layer_id);
  if (layer == layers.end() || layer->layer_id != update.layer_id) {
    layer = layers.insert(layer, Layer{update.layer_id});
  }
  if (update.action == LayerAction::kRemove) {
    layers.erase(layer);
    if (layers.size() == 1 && !paged_layers) {
      layers.front().presence.reset();
    }
  } else {
    if (update.action == LayerAction::kModify && update.replaced_slots.any() && layers.size() > 1 &&
        !layer->presence && get_slots_with_page(layer->pages).none()) {
      layer->presence = std::make_unique<PresenceMask>();
      update_presence(*layer->presence, layer->overlay);
    }
    layer->apply_update(update);
  }
  layers.shrink_to_fit();
}

}  // namespace kobalt::storage
