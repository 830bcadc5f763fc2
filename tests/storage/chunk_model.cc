#include "chunk_model.h"

#include <algorithm>

#include "base/fragment_blocks.h"
#include "base/omitted_versions.h"

namespace kobalt {

ChunkModel::ChunkModel(const ChunkSummary& summary, std::span<const ChunkFragment> layers)
    : key_(summary.key), seal_(layers.front().seal), highest_version_(summary.highest_version) {
  for (const ChunkFragment& fragment : layers) {
    for (Block& block : layers_[fragment.layer_id] = expand_extents(fragment)) {
      block.content = block.content == BlockContent::kZero ? block.content : BlockContent::kData;
    }
  }
  update_summary();
}

bool ChunkModel::adopt_seal(Version seal, std::span<const ChunkFragment> layers) {
  const Version new_seal = seal > seal_ ? seal : Version{};
  std::map<LayerId, Blocks> merged_layers;
  for (const ChunkFragment& fragment : layers) {
    merged_layers[fragment.layer_id] = expand_extents(fragment);
  }
  for (const auto& [layer_id, blocks] : layers_) {
    merged_layers.try_emplace(layer_id, kBlocksPerChunk);
  }
  for (auto& [layer_id, merged] : merged_layers) {
    const auto stored_layer = layers_.find(layer_id);
    for (std::uint32_t index = 0; index < kBlocksPerChunk; ++index) {
      const Block stored = stored_layer != layers_.end() ? stored_layer->second[index] : Block{};
      Block& block = merged[index];
      const bool is_replaced =
          block.version == stored.version
              ? block.content == BlockContent::kData
              : std::max(block.version, new_seal) > std::max(stored.version, seal_);
      if (!is_replaced) {
        block = stored;
      } else if (block.content == BlockContent::kOmittedData) {
        return false;
      }
    }
  }
  layers_ = std::move(merged_layers);
  seal_ = std::max(seal_, new_seal);
  update_summary();
  return true;
}

bool ChunkModel::seal_chunk(Version seal, Digest expected_digest) {
  if (seal > highest_version_ && expected_digest == digest_) {
    seal_ = seal;
    update_summary();
  }
  return seal == seal_;
}

bool ChunkModel::remove_layer(const std::optional<LayerMap>& layer_map) {
  if (!layer_map && layers_.size() <= 1) {
    return std::exchange(*this, ChunkModel(key_)).digest_ != 0;
  }
  const auto source = std::ranges::find_if(layers_, [&](const auto& layer) {
    return !layer_map || layer_map->resolve_layer(layer.first) != layer.first;
  });
  if (source == layers_.end()) {
    return false;
  }
  if (const auto target_id = layer_map ? layer_map->resolve_layer(source->first) : std::nullopt) {
    Blocks& target = layers_.try_emplace(*target_id, kBlocksPerChunk).first->second;
    for (std::uint32_t index = 0; index < kBlocksPerChunk; ++index) {
      const Block& block = source->second[index];
      if (block.version > target[index].version ||
          (block.version == target[index].version && block.content == BlockContent::kData)) {
        target[index] = block;
      }
    }
  }
  layers_.erase(source);
  update_summary();
  return true;
}

bool ChunkModel::matches_read(const LayerSet& layers, BlockRange range, ReadMode mode,
                              const ChunkFragment& fragment,
                              const DamagedBlocks& damaged_blocks) const {
  Blocks expected_blocks(kBlocksPerChunk);
  for (const auto& [layer_id, blocks] : layers_) {
    for (std::uint32_t index = range.first_block;
         layers.contains(layer_id) && index < range.get_end_block(); ++index) {
      if (blocks[index].version >= expected_blocks[index].version) {
        expected_blocks[index] = blocks[index];
      }
    }
  }
  const Blocks actual_blocks = expand_extents(fragment);
  const bool is_unversioned =
      mode == ReadMode::kWithOptionalVersions && has_omitted_versions(fragment);
  FragmentCursor cursor(fragment);
  for (std::uint32_t index = range.first_block; index < range.get_end_block(); ++index) {
    Block& expected = expected_blocks[index];
    if (is_unversioned) {
      const auto [extent, data, data_index] = cursor.read_block(index);
      if ((extent == nullptr) != (expected.version == Version{}) ||
          expected.version > fragment.seal ||
          (data != nullptr && identify_block({data, kBlockBytes}) !=
                                  get_content_identity({key_, index, expected.version}))) {
        return false;
      }
      expected.version = kOmittedVersion;
      continue;
    }
    if (expected.content != BlockContent::kData) {
      continue;
    }
    if (actual_blocks[index].content == BlockContent::kUnknown &&
        damaged_blocks.contains(get_content_identity({key_, index, expected.version}))) {
      expected.content = BlockContent::kUnknown;
    } else if (mode == ReadMode::kVersionsOnly) {
      expected.content = BlockContent::kOmittedData;
    }
  }
  return (is_unversioned ? fragment.seal >= seal_ : fragment.seal == seal_) &&
         actual_blocks == expected_blocks;
}

bool ChunkModel::matches_layers(std::span<const ChunkFragment> fragments,
                                const DamagedBlocks& damaged_blocks) const {
  const bool has_expected_ids =
      layers_.empty() ? fragments.size() == 1
                      : std::ranges::equal(layers_, fragments, [](auto& layer, auto& fragment) {
                          return layer.first == fragment.layer_id;
                        });
  return has_expected_ids && std::ranges::all_of(fragments, [&](const ChunkFragment& fragment) {
           return matches_read(LayerSet(fragment.layer_id), kWholeChunk, ReadMode::kVersionsOnly,
                               fragment, damaged_blocks);
         });
}

std::uint64_t ChunkModel::count_data_blocks() const {
  std::uint64_t block_count = 0;
  for (const auto& [layer_id, blocks] : layers_) {
    block_count += std::ranges::count(blocks, BlockContent::kData, &Block::content);
  }
  return block_count;
}

LayerId ChunkModel::find_highest_data_layer() const {
  LayerId highest_id = 0;
  for (const auto& [layer_id, blocks] : layers_) {
    if (std::ranges::count(blocks, BlockContent::kData, &Block::content) > 0) {
      highest_id = std::max(highest_id, layer_id);
    }
  }
  return highest_id;
}

std::vector<ChunkFragment> ChunkModel::describe_layers(BlockContent data_content) const {
  std::vector<ChunkFragment> fragments;
  for (const auto& [layer_id, blocks] : layers_) {
    fragments.emplace_back().layer_id = layer_id;
    for (std::uint16_t index = 0; index < kBlocksPerChunk; ++index) {
      if (const auto& [version, content] = blocks[index]; !is_absent(blocks[index])) {
        fragments.back().extents.push_back(
            {{index, 1}, content == BlockContent::kData ? data_content : content, version});
      }
    }
  }
  return fragments;
}

ChunkModel::Blocks ChunkModel::expand_extents(const ChunkFragment& fragment) {
  Blocks blocks(kBlocksPerChunk);
  for (const BlockExtent& extent : fragment.extents) {
    std::fill_n(blocks.begin() + extent.range.first_block, extent.range.block_count,
                Block{extent.version, extent.content});
  }
  return blocks;
}

void ChunkModel::update_summary() {
  std::erase_if(layers_,
                [](const auto& layer) { return std::ranges::all_of(layer.second, is_absent); });
  digest_ = hash_seal(seal_);
  // A fold leaves the highest version as it is, unless the chunk disappears.
  highest_version_ =
      layers_.empty() && digest_ == 0 ? Version{} : std::max(highest_version_, seal_);
  for (const auto& [layer_id, blocks] : layers_) {
    for (std::uint32_t index = 0; index < kBlocksPerChunk; ++index) {
      if (!is_absent(blocks[index])) {
        digest_ += hash_block_version(index, blocks[index].version);
        highest_version_ = std::max(highest_version_, blocks[index].version);
      }
    }
  }
}

}  // namespace kobalt
