#include "storage/chunk_writer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/mutation.h"
#include "storage/block_placement.h"

namespace kobalt::storage {
namespace {

constexpr std::size_t kMaxOwnerRecordBytes = 1 << 20;
/// No volume has the id 0.
constexpr ChunkKey kOwnerRecordKey{};

std::size_t count_entries_without_page(const Layer* layer, std::span<const IndexEntry> entries) {
  const SlotMask slots = ~(layer != nullptr ? get_slots_with_page(layer->pages) : 0);
  return std::ranges::count_if(entries, [&](const IndexEntry& entry) {
    return (get_touched_slots(entry.range) & slots).any();
  });
}

/// Returns the number of data blocks in `layers`, or kInvalidArgument.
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

tl::unexpected<Error> make_table_full_error() {
  return make_error(ErrorCode::kNoSpace, "the disk has no room for the index of further chunks");
}

}  // namespace

template <typename Apply>
void ChunkWriter::submit_mutation(const ChunkAttributes& identity, BlockRange range,
                                  ResourceDemand demand, Apply apply, Callback<void> callback) {
  scheduler_.submit_operation(
      {identity.key, demand,
       [this, identity, range, apply = std::move(apply),
        callback = std::move(callback)](ChunkView* view) mutable {
         Result<void> result;
         if (view != nullptr) {
           ChunkAttributes attributes =
               view->get_chunk() != nullptr ? view->get_chunk()->attributes : identity;
           result = apply(*view, attributes);
         }
         if (view == nullptr || view->is_complete()) {
           complete_when_durable(identity.key, range, std::move(result), std::move(callback));
         }
       }});
}

void ChunkWriter::merge_fragment(PartitionId partition_id, const ChunkKey& key,
                                 ChunkFragment fragment, SpacePolicy space_policy,
                                 Callback<void> callback) {
  const Result<BlockRange> range = validate_fragment(fragment);
  if (!range) {
    complete_when_durable(key, {}, forward_error(range), std::move(callback));
    return;
  }
  const std::uint64_t data_blocks = fragment.checksums.size();
  const ResourceDemand demand{estimate_log_bytes(range->block_count), data_blocks, data_blocks};
  submit_mutation(
      {key, partition_id}, *range, demand,
      [this, range = *range, fragment = std::move(fragment), space_policy](
          ChunkView& view, ChunkAttributes& attributes) {
        return apply_merge(view, attributes, range, fragment, space_policy);
      },
      [this, volume_id = key.volume_id, data_blocks,
       callback = std::move(callback)](Result<void> result) mutable {
        scheduler_.finish_transfer(volume_id, data_blocks);
        callback(std::move(result));
      });
}

void ChunkWriter::adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                             std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                             Callback<void> callback) {
  const Result<std::uint64_t> data_blocks = validate_layers(layers);
  if (!data_blocks) {
    complete_when_durable(key, {}, forward_error(data_blocks), std::move(callback));
    return;
  }
  const ResourceDemand demand{std::min(context_.policy.get_max_mutation_bytes(),
                                       estimate_log_bytes(kBlocksPerChunk) * (layers.size() + 1)),
                              *data_blocks};
  submit_mutation(
      {key, partition_id}, kWholeChunk, demand,
      [this, seal, layers = std::move(layers), space_policy](ChunkView& view,
                                                             ChunkAttributes& attributes) {
        return apply_adoption(view, attributes, seal, layers, space_policy);
      },
      std::move(callback));
}

void ChunkWriter::seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                             Digest expected_digest, Callback<void> callback) {
  submit_mutation(
      {key, partition_id}, kWholeChunk, {estimate_log_bytes(0)},
      [this, seal, expected_digest](ChunkView& view, ChunkAttributes& attributes) {
        return apply_seal(view.get_chunk(), attributes, seal, expected_digest);
      },
      std::move(callback));
}

void ChunkWriter::write_owner_record(std::string record, Callback<void> callback) {
  if (record.size() > kMaxOwnerRecordBytes) {
    complete_when_durable(
        kOwnerRecordKey, {},
        make_error(ErrorCode::kInvalidArgument, "an owner record of size_bytes={} exceeds {}",
                   record.size(), kMaxOwnerRecordBytes),
        std::move(callback));
    return;
  }
  const auto size_bytes = static_cast<std::uint32_t>(record.size());
  const std::uint64_t block_count = (size_bytes + kBlockBytes - 1) / kBlockBytes;
  Buffer blocks = Buffer::allocate_zeroed(block_count * kBlockBytes);
  copy_bytes(to_byte_span(record), blocks.data());
  context_.state.owner_record = std::move(record);

  scheduler_.submit_operation({kOwnerRecordKey,
                               {estimate_log_bytes(block_count), block_count},
                               [this, blocks = std::move(blocks), size_bytes,
                                callback = std::move(callback)](const ChunkView* view) mutable {
                                 if (view != nullptr) {
                                   apply_owner_record(blocks, size_bytes);
                                 }
                                 context_.pipeline.wait_for_all_changes(std::move(callback));
                               }});
}

Result<void> ChunkWriter::apply_merge(ChunkView& view, ChunkAttributes& attributes,
                                      BlockRange range, const ChunkFragment& fragment,
                                      SpacePolicy space_policy) {
  Result<void> result = MergePlanner(view, context_.reclaimer.get_corrupt_blocks())
                            .plan_merge(fragment, range, Version{}, change_);
  if (!result || !view.is_complete() || change_.entries.empty()) {
    return result;
  }
  result = check_space(view, {&change_, 1}, space_policy, SpacePurpose::kDiscard);
  if (result) {
    store_change(attributes, change_, fragment.data,
                 choose_preferred_address(context_, view, change_));
    context_.pipeline.mark_changed(attributes.key, range);
    if (range.block_count == 1 && !fragment.data.empty()) {
      context_.block_cache.update_block({attributes.key, range.first_block},
                                        fragment.extents.front().version, fragment.data.get_span());
    }
  }
  return result;
}

Result<void> ChunkWriter::apply_adoption(ChunkView& view, ChunkAttributes& attributes, Version seal,
                                         std::span<const ChunkFragment> layers,
                                         SpacePolicy space_policy) {
  std::vector<ChunkFragment> fragments(layers.begin(), layers.end());
  for (const Layer& layer : view.get_layers()) {
    if (!std::ranges::binary_search(layers, layer.layer_id, {}, &ChunkFragment::layer_id)) {
      fragments.emplace_back().layer_id = layer.layer_id;
    }
  }
  const bool is_newer = seal > attributes.seal;
  const Version adopted_seal =
      is_newer && !is_mutated("r6_adopt_seal_without_content") ? seal : Version{};
  const MergePlanner planner(view, context_.reclaimer.get_corrupt_blocks());
  std::vector<LayerChange> changes;
  std::vector<Buffer> change_data;
  std::uint64_t log_bytes = 0;
  for (const ChunkFragment& fragment : fragments) {
    if (Result<void> result = planner.plan_merge(fragment, kWholeChunk, adopted_seal, change_);
        !result) {
      return result;
    }
    if (!change_.entries.empty()) {
      log_bytes += estimate_log_bytes(std::max(change_.entries.size(), change_.freed_runs.size()));
      changes.push_back(change_);
      change_data.push_back(fragment.data);
    }
  }
  if (!view.is_complete() || (changes.empty() && !is_newer)) {
    return {};
  }
  if (log_bytes > context_.policy.get_max_mutation_bytes()) {
    return make_error(ErrorCode::kNoSpace, "adopting the seal needs log_bytes={}, more than {}",
                      log_bytes, context_.policy.get_max_mutation_bytes());
  }
  if (Result<void> result = check_space(view, changes, space_policy, SpacePurpose::kSeal);
      !result) {
    return result;
  }

  set_seal(attributes, std::max(seal, attributes.seal));
  context_.update_chunk({attributes}, BlockOrigin::kWritten);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    store_change(attributes, changes[index], change_data[index]);
  }
  context_.pipeline.mark_changed(attributes.key, kWholeChunk);
  return {};
}

Result<void> ChunkWriter::check_space(const ChunkView& view, std::span<const LayerChange> changes,
                                      SpacePolicy space_policy, SpacePurpose purpose) const {
  const CapacityPolicy& policy = context_.policy;
  // With no room for new index pages, entries without a page would stay in the overlay.
  const bool is_overlay_unflushable = policy.is_overlay_full() && !flusher_.can_add_pages();
  std::uint64_t added_blocks = 0;
  std::uint64_t freed_blocks = 0;
  std::uint64_t replaced_blocks = 0;
  std::uint64_t entries_without_page = 0;
  bool extends_table = view.get_chunk() == nullptr;
  for (const LayerChange& change : changes) {
    const Layer* layer = view.find_layer(change.layer_id);
    added_blocks += change.added_data_blocks;
    freed_blocks += change.replaced_data_blocks;
    replaced_blocks += change.replaced_data_blocks + change.replaced_unknown_blocks;
    entries_without_page +=
        is_overlay_unflushable ? count_entries_without_page(layer, change.entries) : 0;
    extends_table |= layer == nullptr;
  }
  // An unknown block may have no space of its own, but replacing it is an overwrite.
  if (space_policy == SpacePolicy::kUseReserve ||
      (added_blocks > 0 && added_blocks <= replaced_blocks)) {
    purpose = SpacePurpose::kSeal;
  } else if (added_blocks > 0) {
    purpose = SpacePurpose::kData;
  }

  if ((added_blocks > freed_blocks &&
       !policy.can_add_blocks(added_blocks - freed_blocks, purpose)) ||
      added_blocks > context_.state.allocator.get_free_blocks()) {
    const DiskUsage usage = policy.get_usage();
    return make_error(ErrorCode::kNoSpace,
                      "the disk has no room for block_count={}: used_bytes={} capacity_bytes={}",
                      added_blocks, usage.used_bytes, usage.capacity_bytes);
  }
  if ((extends_table && !policy.can_extend_table(purpose)) ||
      entries_without_page > replaced_blocks ||
      (is_overlay_unflushable && policy.is_overlay_exhausted())) {
    return make_table_full_error();
  }
  return {};
}

void ChunkWriter::store_change(ChunkAttributes& attributes, LayerChange& change, const Buffer& data,
                               std::optional<BlockAddress> preferred_address) {
  const std::span<IndexEntry> entries = change.entries;
  for (std::size_t first = 0, end = 0; first < entries.size(); first = std::max(end, first + 1)) {
    const std::uint64_t data_index = entries[first].address;
    end = first;
    while (end < entries.size() && entries[end].kind == EntryKind::kData &&
           entries[end].address == data_index + (end - first)) {
      ++end;
    }
    context_.write_new_blocks(
        data.slice(data_index * kBlockBytes, (end - first) * kBlockBytes),
        [&](std::size_t index, BlockAddress address) { entries[first + index].address = address; },
        preferred_address);
  }
  context_.apply_change(attributes, change, BlockOrigin::kWritten);
  flusher_.note_added_entries(attributes.key, change.layer_id);
}

Result<void> ChunkWriter::apply_seal(const Chunk* chunk, ChunkAttributes& attributes, Version seal,
                                     Digest expected_digest) {
  if (seal == attributes.seal) {
    return {};
  }
  if (seal <= attributes.highest_version ||
      (attributes.digest != expected_digest && !is_mutated("r6_seal_any_digest"))) {
    return make_error(ErrorCode::kConflict,
                      "the seal {}.{} with expected_digest={:x} does not apply to "
                      "highest_version={}.{} and digest={:x}",
                      seal.generation, seal.sequence, expected_digest,
                      attributes.highest_version.generation, attributes.highest_version.sequence,
                      attributes.digest);
  }
  if (chunk == nullptr && !context_.policy.can_extend_table(SpacePurpose::kSeal)) {
    return make_table_full_error();
  }
  set_seal(attributes, seal);
  context_.update_chunk({attributes}, BlockOrigin::kWritten);
  context_.pipeline.mark_changed(attributes.key, kWholeChunk);
  return {};
}

void ChunkWriter::apply_owner_record(const Buffer& blocks, std::uint32_t size_bytes) {
  StoreState& state = context_.state;
  if (blocks.size() / kBlockBytes > state.allocator.get_free_blocks()) {
    // Later mutations must not become durable without the record.
    context_.pipeline.fail_store(
        {ErrorCode::kIoError,
         fmt::format("the disk has no room for an owner record of size_bytes={}", size_bytes)});
    return;
  }
  std::vector<BlockRun> old_runs;
  for (const BlockReference& block : std::exchange(state.owner_blocks, {})) {
    append_block(old_runs, block.address);
  }
  context_.write_new_blocks(blocks, [&](std::size_t index, BlockAddress address) {
    state.owner_blocks.push_back(
        {address, compute_crc32c(blocks.get_span().subspan(index * kBlockBytes, kBlockBytes))});
  });
  state.owner_size_bytes = size_bytes;
  context_.pipeline.append_record(
      OwnerRecord{BlockOrigin::kWritten, size_bytes, state.owner_blocks});
  context_.free_blocks(old_runs);
  context_.pipeline.mark_changed(kOwnerRecordKey, kWholeChunk);
}

void ChunkWriter::complete_when_durable(const ChunkKey& key, BlockRange range, Result<void> result,
                                        Callback<void> callback) {
  if (!result) {
    callback = [result = std::move(result),
                callback = std::move(callback)](Result<void> wait_result) mutable {
      callback(wait_result ? std::move(result) : std::move(wait_result));
    };
  }
  context_.pipeline.wait_for_range(key, range, std::move(callback));
}

}  // namespace kobalt::storage
