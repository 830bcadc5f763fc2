#include "storage/merge_rules.h"

#include <algorithm>

#include "base/fragment_blocks.h"
#include "base/mutation.h"

namespace kobalt::storage {
namespace {

/// The address of a data block is its index in the fragment's data.
IndexEntry make_entry(const ChunkFragment& fragment, const FragmentBlock& block) {
  IndexEntry entry;
  if (block.extent == nullptr) {
    return entry;
  }
  entry.generation = block.extent->version.generation;
  entry.sequence = block.extent->version.sequence;
  entry.kind =
      block.extent->content == BlockContent::kZero ? EntryKind::kZero : EntryKind::kUnknown;
  if (block.extent->content == BlockContent::kData) {
    entry.kind = EntryKind::kData;
    entry.checksum = fragment.checksums[block.data_index];
    entry.address = block.data_index;
  }
  return entry;
}

bool is_data_omitted(const FragmentBlock& block) {
  return block.extent != nullptr && block.extent->content == BlockContent::kOmittedData;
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

void set_seal(ChunkAttributes& attributes, Version seal) {
  attributes.digest += hash_seal(seal) - hash_seal(attributes.seal);
  attributes.seal = seal;
  attributes.highest_version = std::max(attributes.highest_version, seal);
}

Result<void> MergePlanner::plan_merge(const ChunkFragment& fragment, BlockRange range,
                                      Version adopted_seal, LayerChange& change) const {
  const Chunk* chunk = view_.get_chunk();
  const Version stored_seal = chunk != nullptr && !is_mutated("r6_accept_write_below_seal")
                                  ? chunk->attributes.seal
                                  : Version{};
  change.reset_for_layer(fragment.layer_id);
  const Layer* layer = view_.find_layer(fragment.layer_id);
  LayerCursor stored_blocks(view_, layer);
  FragmentCursor incoming_blocks(fragment);
  bool has_block = false;
  for (std::uint32_t block = range.first_block; block < range.get_end_block(); ++block) {
    const IndexEntry& stored = stored_blocks.find_block(block);
    const FragmentBlock incoming_block = incoming_blocks.read_block(block);
    const IndexEntry incoming = make_entry(fragment, incoming_block);
    const Version version = incoming.get_version();
    const bool is_replaced =
        version == stored.get_version()
            ? is_repair(stored, incoming)
            : std::max(version, adopted_seal) > std::max(stored.get_version(), stored_seal) ||
                  (is_mutated("r1_store_lower_version") && version != Version{});
    if (is_replaced && is_data_omitted(incoming_block) && view_.is_complete()) {
      return make_error(ErrorCode::kConflict,
                        "the fragment omits the data of block_index={}, which has another version",
                        block);
    }
    if (is_replaced) {
      change.replace_block(block, stored, incoming);
    }
    has_block |= (is_replaced ? incoming : stored).kind != EntryKind::kAbsent;
  }
  change.removes_layer = layer != nullptr && range == kWholeChunk && !has_block;
  return {};
}

void MergePlanner::plan_fold(const Layer& source, LayerChange& source_change,
                             LayerChange* target_change) const {
  source_change = {.layer_id = source.layer_id, .removes_layer = true};
  LayerCursor source_blocks(view_, &source);
  LayerCursor target_blocks(
      view_, target_change != nullptr ? view_.find_layer(target_change->layer_id) : nullptr);
  for (std::uint32_t block = 0; block < kBlocksPerChunk; ++block) {
    const IndexEntry& entry = source_blocks.find_block(block);
    if (entry.kind == EntryKind::kAbsent) {
      continue;
    }
    source_change.subtract_block(block, entry);
    const IndexEntry& stored = target_blocks.find_block(block);
    if (target_change != nullptr && (entry.get_version() == stored.get_version()
                                         ? is_repair(stored, entry)
                                         : entry.get_version() > stored.get_version())) {
      target_change->replace_block(block, stored, entry);
    } else {
      source_change.free_block(entry);
    }
  }
}

bool MergePlanner::is_repair(const IndexEntry& stored, const IndexEntry& candidate) const {
  return candidate.kind == EntryKind::kData &&
         (stored.kind == EntryKind::kUnknown || corrupt_blocks_.contains(stored.address));
}

}  // namespace kobalt::storage
