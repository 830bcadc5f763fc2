#include "server/repair/restoration_plan.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "base/fragment_blocks.h"
#include "protocol/messages/repair_methods.h"

namespace kobalt {
namespace {

/// Returns the digest terms of the entries in `slots`.
absl::flat_hash_set<Digest> collect_digest_terms(std::span<const ChunkFragment> layers,
                                                 SlotMask slots) {
  absl::flat_hash_set<Digest> terms;
  for (const ChunkFragment& layer : layers) {
    visit_fragment_blocks(layer, [&](std::uint32_t index, const FragmentBlock& block) {
      if (slots[index / kBlocksPerSlot]) {
        terms.insert(hash_block_version(index, block.extent->version));
      }
    });
  }
  return terms;
}

/// A higher rank wins. Among equal entries, an intact copy does.
auto rank_entry(const BlockTable::Block& block, Version member_seal, Version own_seal) {
  const bool is_intact = block.content != BlockContent::kUnknown;
  if (block.version > own_seal) {
    return std::tuple(2, block.version, is_intact);
  }
  return std::tuple(member_seal == own_seal ? 1 : 0, std::max(block.version, member_seal),
                    is_intact);
}

void plan_layer(LayerId layer_id, const ChunkImage& own, SlotMask lost_slots,
                std::span<const ChunkImage> members, RestorationPlan& plan) {
  std::vector<std::vector<BlockIndex>> blocks_by_member(members.size());
  for (BlockIndex index = 0; index < kBlocksPerChunk; ++index) {
    if (!lost_slots[index / kBlocksPerSlot]) {
      continue;
    }
    const auto winner = std::ranges::max_element(members, {}, [&](const ChunkImage& member) {
      return rank_entry(member.get_layer(layer_id)[index], member.get_seal(), own.get_seal());
    });
    if (winner->get_layer(layer_id)[index].version > own.get_layer(layer_id)[index].version) {
      blocks_by_member[winner - members.begin()].push_back(index);
    }
  }
  for (std::size_t member_index = 0; member_index < members.size(); ++member_index) {
    for (const auto blocks : split_blocks(blocks_by_member[member_index], kMaxBlocksPerFetch)) {
      plan.push_back(
          {member_index, members[member_index].get_layer(layer_id).build_fragment(blocks)});
      plan.back().versions.layer_id = layer_id;
    }
  }
}

}  // namespace

std::optional<RestorationPlan> plan_restoration_by_digest(const ChunkInspection& own,
                                                          std::span<const ChunkVersions> members,
                                                          const LayerMap& layer_map) {
  const auto surviving_terms = collect_digest_terms(own.layers, own.lost_slots);
  for (std::size_t index = 0; index < members.size(); ++index) {
    Digest offered_digest = 0;
    for (const Digest term : collect_digest_terms(members[index].layers, own.lost_slots)) {
      offered_digest += surviving_terms.contains(term) ? 0 : term;
    }
    if (offered_digest == own.missing_digest) {
      RestorationPlan plan =
          plan_restoration_from_members(own, members.subspan(index, 1), layer_map);
      for (RestorationStep& step : plan) {
        step.member_index = index;
      }
      return plan;
    }
  }
  return std::nullopt;
}

RestorationPlan plan_restoration_from_members(const ChunkInspection& own,
                                              std::span<const ChunkVersions> members,
                                              const LayerMap& layer_map) {
  std::vector<ChunkImage> images;
  absl::btree_set<LayerId> layer_ids;
  for (const ChunkVersions& member : members) {
    images.emplace_back(member.layers, layer_map);
    for (const ChunkFragment& layer : member.layers) {
      if (const std::optional<LayerId> layer_id = layer_map.resolve_layer(layer.layer_id)) {
        layer_ids.insert(*layer_id);
      }
    }
  }
  const ChunkImage own_image(own.layers, layer_map);
  RestorationPlan plan;
  for (const LayerId layer_id : layer_ids) {
    plan_layer(layer_id, own_image, own.lost_slots, images, plan);
  }
  return plan;
}

const ChunkImage& select_replacement(std::span<const ChunkImage> members, Version own_seal,
                                     LayerId layer_id, BlockIndex index) {
  return *std::ranges::max_element(members, {}, [&](const ChunkImage& member) {
    const BlockTable::Block& block = member.get_layer(layer_id)[index];
    return std::pair(block.content != BlockContent::kUnknown,
                     rank_entry(block, member.get_seal(), own_seal));
  });
}

}  // namespace kobalt
