#include "storage/index/merge_rules.h"

#include <algorithm>
#include <bitset>

#include "base/fragment_blocks.h"
#include "base/mutation.h"

namespace kobalt::storage {
namespace {

/// The address of a data block is its index in the fragment's data.
IndexEntry make_entry(const ChunkFragment& fragment, const FragmentBlock& block, bool omits_data) {
  IndexEntry entry;
  if (block.extent == nullptr) {
    return entry;
  }
  entry.generation = block.extent->version.generation;
  entry.sequence = block.extent->version.sequence;
  entry.kind =
      block.extent->content == BlockContent::kZero ? EntryKind::kZero : EntryKind::kUnknown;
  if (block.extent->content == BlockContent::kData && !omits_data) {
    entry.kind = EntryKind::kData;
    entry.checksum = fragment.checksums[block.data_index];
    entry.address = block.data_index;
  }
  return entry;
}

bool is_data_omitted(const FragmentBlock& block) {
  return block.extent != nullptr && block.extent->content == BlockContent::kOmittedData;
}

/// Returns whether `candidate`, which has the version of `stored`, is a better copy.
bool is_repair(const ChunkView& view, const IndexEntry& stored, const IndexEntry& candidate) {
  return candidate.kind == EntryKind::kData &&
         (stored.kind == EntryKind::kUnknown || view.is_bad(stored.get_reference()));
}

struct SealedEntry {
  const IndexEntry& entry;
  Version seal;
};

bool is_replacement(const ChunkView& view, const SealedEntry& stored, const SealedEntry& incoming) {
  const Version version = incoming.entry.get_version();
  if (version == stored.entry.get_version()) {
    return is_repair(view, stored.entry, incoming.entry);
  }
  return std::max(version, incoming.seal) > std::max(stored.entry.get_version(), stored.seal) ||
         (is_mutated("r1_store_lower_version") && version != Version{});
}

/// Returns the highest version that a lost entry of the layer can have.
Version get_lost_version_bound(const Layer* layer, const IndexEntry& stored) {
  const bool is_lost =
      layer != nullptr && stored.kind == EntryKind::kAbsent && stored.is_unresolved != 0;
  return is_lost ? layer->get_highest_version() : Version{};
}

}  // namespace

Result<BlockRange> validate_fragment(const ChunkFragment& fragment) {
  std::uint32_t end_block = 0;
  std::size_t data_blocks = 0;
  for (const BlockExtent& extent : fragment.extents) {
    const BlockRange range = extent.range;
    if (range.block_count == 0 || range.first_block < end_block ||
        range.get_end_block() > kBlocksPerChunk || extent.version == Version{}) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the extent with first_block={} block_count={} is empty, out of order, "
                        "outside the chunk or without a version",
                        range.first_block, range.block_count);
    }
    end_block = range.get_end_block();
    data_blocks += extent.content == BlockContent::kData ? range.block_count : 0;
  }
  if (fragment.checksums.size() != data_blocks ||
      fragment.data.size() != data_blocks * kBlockBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a fragment with data_block_count={} has checksum_count={} size_bytes={}",
                      data_blocks, fragment.checksums.size(), fragment.data.size());
  }
  return make_range(fragment.extents.empty() ? 0 : fragment.extents[0].range.first_block,
                    end_block);
}

Result<std::uint64_t> validate_layers(std::span<const ChunkFragment> layers) {
  std::uint64_t data_blocks = 0;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    if (index > 0 && layers[index].layer_id <= layers[index - 1].layer_id) {
      return make_error(ErrorCode::kInvalidArgument, "layer_id={} is not in ascending order",
                        layers[index].layer_id);
    }
    if (const Result<BlockRange> range = validate_fragment(layers[index]); !range) {
      return forward_error(range);
    }
    data_blocks += layers[index].checksums.size();
  }
  return data_blocks;
}

tl::unexpected<Error> make_damage_error(const Chunk& chunk) {
  return make_error(ErrorCode::kRecovering,
                    "an index page of volume_id={} chunk_index={} is lost and not restored yet",
                    chunk.attributes.key.volume_id, chunk.attributes.key.chunk_index);
}

void set_seal(ChunkAttributes& attributes, Version seal) {
  attributes.digest += hash_seal(seal) - hash_seal(attributes.seal);
  attributes.seal = seal;
  attributes.highest_version = std::max(attributes.highest_version, seal);
}

Result<void> plan_merge(ChunkView& view, const ChunkFragment& fragment, BlockRange range,
                        const MergeOptions& options, LayerChange& change) {
  const Chunk* chunk = view.get_chunk();
  const bool is_restoring = options.restored_slots.any();
  const SlotMask slots = is_restoring ? options.restored_slots : ~SlotMask();
  const Version stored_seal =
      chunk != nullptr && !is_restoring && !is_mutated("r6_accept_write_below_seal")
          ? chunk->attributes.seal
          : Version{};
  change.reset_for_layer(fragment.layer_id);
  const Layer* layer = view.find_layer(fragment.layer_id);
  if (layer == nullptr && !is_restoring && view.may_have_lost_layer(fragment.layer_id)) {
    return make_damage_error(*chunk);
  }
  LayerCursor stored_blocks(view, layer, options.page_access);
  FragmentCursor incoming_blocks(fragment);
  bool has_block = false;
  for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
    const IndexEntry& stored = stored_blocks.find_block(block);
    const FragmentBlock incoming_block = incoming_blocks.read_block(block);
    const IndexEntry incoming = make_entry(
        fragment, incoming_block, options.omits_new_data && stored.kind != EntryKind::kData);
    if (!slots[block / kBlocksPerSlot] ||
        (block != options.reverted_block &&
         !is_replacement(view, {stored, stored_seal}, {incoming, options.adopted_seal}))) {
      has_block |= stored.kind != EntryKind::kAbsent || stored.is_unresolved != 0;
      continue;
    }
    if (!is_restoring && incoming.get_version() < get_lost_version_bound(layer, stored)) {
      return make_damage_error(*chunk);
    }
    if (is_data_omitted(incoming_block) && view.is_complete()) {
      return make_error(ErrorCode::kConflict,
                        "the fragment omits the data of block_index={}, which has another version",
                        block);
    }
    change.replace_block(block, stored, incoming);
    has_block |= incoming.kind != EntryKind::kAbsent;
  }
  change.is_overwrite = change.added_data_blocks > 0;
  change.removes_layer = layer != nullptr && range == kWholeChunk && !has_block;
  return {};
}

std::uint32_t count_blocks_replaced_by_fold(ChunkView& view, const LayerChange& change) {
  std::bitset<kBlocksPerChunk> blocks;
  for (const Layer* layer : view.list_resident_layers()) {
    LayerCursor cursor(view, layer->layer_id > change.layer_id ? layer : nullptr);
    for (const IndexEntry& entry : change.entries) {
      const IndexEntry& stored = cursor.find_block(entry.range.first_block);
      if (entry.kind == EntryKind::kData && stored.kind >= EntryKind::kData &&
          stored.get_version() < entry.get_version()) {
        blocks.set(entry.range.first_block);
      }
    }
  }
  return blocks.count();
}

void plan_fold(ChunkView& view, const Layer& source, LayerChange& source_change,
               LayerChange* target_change) {
  source_change = {.layer_id = source.layer_id, .removes_layer = true};
  LayerCursor source_blocks(view, &source);
  LayerCursor target_blocks(
      view, target_change != nullptr ? view.find_layer(target_change->layer_id) : nullptr);
  for (std::uint32_t block = 0; block < kBlocksPerChunk; ++block) {
    const IndexEntry& entry = source_blocks.find_block(block);
    if (entry.kind == EntryKind::kAbsent) {
      continue;
    }
    source_change.subtract_block(block, entry);
    const IndexEntry& stored = target_blocks.find_block(block);
    if (target_change != nullptr && (entry.get_version() == stored.get_version()
                                         ? is_repair(view, stored, entry)
                                         : entry.get_version() > stored.get_version())) {
      target_change->replace_block(block, stored, entry);
    } else {
      source_change.free_block(entry);
    }
  }
}

void plan_resolution(ChunkView& view, const Layer& layer, LayerChange& change) {
  change.reset_for_layer(layer.layer_id);
  change.is_overwrite = true;
  LayerCursor cursor(view, &layer);
  for (IndexEntry entry : layer.overlay) {
    if (std::exchange(entry.is_unresolved, 0) == 0) {
      continue;
    }
    for (std::uint32_t block = entry.range.first_block; block < entry.range.get_end_block();
         ++block) {
      if (const IndexEntry& hidden = cursor.find_block_in_page(block); hidden.is_unresolved == 0) {
        change.subtract_block(block, hidden);
        change.free_block(hidden);
        append_entry(change.entries, entry, block);
      }
    }
  }
}

}  // namespace kobalt::storage
