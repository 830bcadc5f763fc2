#pragma once

#include <cstdint>
#include <memory>
#include <ranges>
#include <vector>

#include "storage/format/chunk_update.h"

namespace kobalt::storage {

[[nodiscard]] inline bool is_present(const PresenceMask& presence, std::uint32_t block) {
  return ((presence[block / 64] >> (block % 64)) & 1) != 0;
}

/// The blocks of one layer of one chunk. The *overlay* has the entries that are newer than the
/// index pages, so that a write changes no page and one page write serves many block writes.
struct Layer {
  LayerId layer_id = 0;
  /// At least the highest version of a block. Two fields, which avoids the padding of Version.
  Generation highest_generation = 0;
  std::uint64_t highest_sequence = 0;
  /// Lets a read through many layers skip the pages of this one. Null in a layer without pages, and
  /// in one that got them while it was the only layer.
  std::unique_ptr<PresenceMask> presence;
  PageTable pages{};
  /// Sorted and disjoint.
  std::vector<IndexEntry> overlay;
  /// Includes the blocks that unresolved entries hide.
  std::uint16_t data_block_count = 0;
  std::uint16_t unresolved_block_count = 0;

  [[nodiscard]] Version get_highest_version() const {
    return {highest_generation, highest_sequence};
  }
  [[nodiscard]] bool may_contain(std::uint32_t block) const {
    return !presence || is_present(*presence, block);
  }
  /// Sets the bits of at least the blocks that the layer has.
  void add_presence_to(PresenceMask& mask) const;

  /// Returns an update that changes nothing yet.
  [[nodiscard]] LayerUpdate make_update() const {
    return {layer_id, LayerAction::kModify, get_highest_version(), data_block_count};
  }
  /// Returns an update that recreates the layer. Valid while the layer is unchanged.
  [[nodiscard]] LayerUpdate make_restoring_update() const;
  void apply_update(const LayerUpdate& update);
};

/// What memory holds of every chunk.
struct Chunk {
  ChunkAttributes attributes;
  /// The *resident* layers, sorted by id. Only those can change.
  std::vector<Layer> layers;
  /// Null if every layer is resident.
  std::unique_ptr<PagedLayers> paged_layers;

  /// Returns null unless the layer is resident.
  [[nodiscard]] const Layer* find_layer(LayerId layer_id) const {
    // Writes go to the highest layer, and few others are resident.
    for (const Layer& layer : std::views::reverse(layers)) {
      if (layer.layer_id == layer_id) {
        return &layer;
      }
    }
    return nullptr;
  }
  [[nodiscard]] bool has_layers() const { return !layers.empty() || paged_layers; }
  [[nodiscard]] LayerId get_highest_layer_id() const {
    return std::max(layers.empty() ? 0 : layers.back().layer_id,
                    paged_layers ? paged_layers->highest_layer_id : 0);
  }
  [[nodiscard]] std::uint32_t count_unresolved_blocks() const {
    std::uint32_t block_count = 0;
    for (const Layer& layer : layers) {
      block_count += layer.unresolved_block_count;
    }
    return block_count;
  }
  void update_layer(const LayerUpdate& update);
};

}  // namespace kobalt::storage
