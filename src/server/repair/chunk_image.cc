#include "server/repair/chunk_image.h"

#include <algorithm>
#include <numeric>

#include "base/mutation.h"
#include "protocol/messages/repair_methods.h"

namespace kobalt {
namespace {

void add_steps(ChunkDifference& plan, MergeStep::Kind kind, LayerId layer_id,
               std::span<const BlockIndex> blocks) {
  const std::size_t limit =
      kind == MergeStep::Kind::kStoreZeros ? kBlocksPerChunk : kMaxBlocksPerFetch;
  for (const auto piece : split_blocks(blocks, limit)) {
    plan.steps.push_back({kind, layer_id, {piece.begin(), piece.end()}});
  }
}

}  // namespace

std::uint64_t count_blocks(const ChunkFragment& fragment, BlockContent content) {
  std::uint64_t block_count = 0;
  for (const BlockExtent& extent : fragment.extents) {
    block_count += extent.content == content ? extent.range.block_count : 0;
  }
  return block_count;
}

ChunkFragment discard_data(const ChunkFragment& fragment) {
  ChunkFragment versions{
      .seal = fragment.seal, .extents = fragment.extents, .layer_id = fragment.layer_id};
  for (BlockExtent& extent : versions.extents) {
    if (extent.content != BlockContent::kZero) {
      extent.content = BlockContent::kUnknown;
    }
  }
  return versions;
}

std::vector<ChunkFragment> discard_data(std::vector<ChunkFragment> layers) {
  for (ChunkFragment& layer : layers) {
    layer = discard_data(layer);
  }
  return layers;
}

bool has_data(std::span<const ChunkFragment> layers) {
  return std::ranges::any_of(layers, [](const auto& layer) { return !layer.data.empty(); });
}

std::vector<std::span<const BlockIndex>> split_blocks(std::span<const BlockIndex> blocks,
                                                      std::size_t max_count) {
  std::vector<std::span<const BlockIndex>> pieces;
  for (; !blocks.empty(); blocks = blocks.subspan(pieces.back().size())) {
    pieces.push_back(blocks.first(std::min(blocks.size(), max_count)));
  }
  return pieces;
}

ChunkImage::ChunkImage(std::span<const ChunkFragment> layers, const LayerMap& layer_map) {
  for (const ChunkFragment& layer : layers) {
    seal_ = layer.seal;
    if (const auto target = layer_map.resolve_layer(layer.layer_id);
        target && !layer.extents.empty()) {
      layers_[*target].merge_fragment(layer);
    }
  }
}

const BlockTable& ChunkImage::get_layer(LayerId layer_id) const {
  static const BlockTable kAbsentLayer;
  const auto layer = layers_.find(layer_id);
  return layer == layers_.end() ? kAbsentLayer : layer->second;
}

std::array<Digest, kRangesPerChunk> ChunkImage::compute_range_digests() const {
  std::array<Digest, kRangesPerChunk> digests{};
  for (const auto& [layer_id, layer] : layers_) {
    for (std::uint32_t index = 0; index < kBlocksPerChunk; ++index) {
      if (const BlockTable::Block& block = layer[index]; !block.is_absent()) {
        const bool is_unknown = block.content == BlockContent::kUnknown;
        digests[index / kBlocksPerRange] +=
            hash_block_version(is_unknown ? index + kBlocksPerChunk : index, block.version);
      }
    }
  }
  return digests;
}

bool ChunkImage::has_same_blocks(const ChunkImage& other) const {
  return std::ranges::equal(layers_, other.layers_, [](const auto& first, const auto& second) {
    for (std::uint32_t index = 0; index < kBlocksPerChunk; ++index) {
      if (first.second[index].version != second.second[index].version) {
        return false;
      }
    }
    return first.first == second.first;
  });
}

ChunkDifference ChunkImage::plan_merge(const ChunkImage& source) const {
  ChunkDifference plan{.adopts_seal = source.seal_ > seal_ && !is_mutated("r6_merge_ignores_seal")};
  for (const auto& [layer_id, layer] : source.layers_) {
    plan_layer(layer_id, source, plan);
  }
  return plan;
}

void ChunkImage::plan_layer(LayerId layer_id, const ChunkImage& source,
                            ChunkDifference& plan) const {
  const BlockTable& own_layer = get_layer(layer_id);
  const BlockTable& offered_layer = source.get_layer(layer_id);
  std::vector<BlockIndex> zeros;
  std::vector<BlockIndex> newer_data;
  std::vector<BlockIndex> sealed_data;
  for (BlockIndex index = 0; index < kBlocksPerChunk; ++index) {
    const BlockTable::Block& own = own_layer[index];
    const BlockTable::Block& offered = offered_layer[index];
    const Version own_version = std::max(own.version, seal_);
    if (offered.is_absent()) {
      continue;
    }
    if (offered.version == own.version) {
      if (own.content == BlockContent::kUnknown && offered.content == BlockContent::kOmittedData) {
        newer_data.push_back(index);
      }
    } else if (std::max(offered.version, source.seal_) <= own_version) {
      continue;
    } else if (offered.content == BlockContent::kUnknown) {
      plan.unknown_blocks[layer_id].push_back(index);
    } else if (offered.version > own_version) {
      (offered.content == BlockContent::kZero ? zeros : newer_data).push_back(index);
    } else if (offered.content != BlockContent::kZero) {
      sealed_data.push_back(index);
    }
  }
  add_steps(plan, MergeStep::Kind::kStoreZeros, layer_id, zeros);
  add_steps(plan, MergeStep::Kind::kFetchAndStore, layer_id, newer_data);
  add_steps(plan, MergeStep::Kind::kFetchForSeal, layer_id, sealed_data);
}

std::vector<ChunkFragment> ChunkImage::build_layers(std::span<const BlockIndex> indexes) const {
  std::vector<ChunkFragment> fragments;
  for (const auto& [layer_id, layer] : layers_) {
    fragments.push_back(layer.build_fragment(indexes));
    fragments.back().layer_id = layer_id;
  }
  fragments.resize(std::max<std::size_t>(fragments.size(), 1));
  for (ChunkFragment& fragment : fragments) {
    fragment.seal = seal_;
  }
  return fragments;
}

std::vector<ChunkFragment> ChunkImage::build_layers() const {
  std::array<BlockIndex, kBlocksPerChunk> indexes{};
  std::iota(indexes.begin(), indexes.end(), 0);
  return build_layers(indexes);
}

}  // namespace kobalt
