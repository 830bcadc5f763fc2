#include "storage/operations/chunk_writer.h"

#include <algorithm>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "storage/commit/dropped_writes.h"
#include "storage/common/memory_prefetch.h"
#include "storage/operations/block_placement.h"
#include "storage/operations/chunk_inspector.h"

namespace kobalt::storage {
namespace {

/// Further prefetches would wait for the first ones.
constexpr std::size_t kPrefetchBytes = 512;

std::size_t count_entries_without_page(const Layer* layer, std::span<const IndexEntry> entries) {
  const SlotMask slots = ~(layer != nullptr ? get_slots_with_page(layer->pages) : 0);
  return std::ranges::count_if(entries, [&](const IndexEntry& entry) {
    return (get_touched_slots(entry.range) & slots).any();
  });
}

/// Returns `range` of a fragment that has one extent, of data.
ChunkFragment slice_fragment(const ChunkFragment& fragment, BlockRange range) {
  const BlockExtent& extent = fragment.extents.front();
  const std::size_t index = range.first_block - extent.range.first_block;
  const auto checksums = std::span(fragment.checksums).subspan(index, range.block_count);
  return {.extents = {{range, extent.content, extent.version}},
          .checksums = {checksums.begin(), checksums.end()},
          .data = fragment.data.slice(index * kBlockBytes, range.block_count * kBlockBytes),
          .layer_id = fragment.layer_id};
}

tl::unexpected<Error> make_table_full_error() {
  return make_error(ErrorCode::kNoSpace, "the disk has no room for the index of further chunks");
}

/// These differ only in their limit for new data.
bool is_guest_policy(SpacePolicy space_policy) {
  return space_policy == SpacePolicy::kKeepReserve ||
         space_policy == SpacePolicy::kUseDiscardReserve ||
         space_policy == SpacePolicy::kUseCatchUpReserve;
}

}  // namespace

template <typename Apply>
void ChunkWriter::submit_mutation(ChunkOperation&& operation, PartitionId partition_id,
                                  BlockRange range, Apply apply, Callback<void> callback) {
  const ChunkKey key = operation.key;
  scheduler_.submit_request(
      std::move(operation), range,
      [key, partition_id, apply = std::move(apply)](ChunkView& view) {
        ChunkAttributes attributes = view.get_chunk() != nullptr
                                         ? view.get_chunk()->attributes
                                         : ChunkAttributes{key, partition_id};
        return apply(view, attributes);
      },
      std::move(callback));
}

template <typename Apply>
void ChunkWriter::submit_layers(PartitionId partition_id, const ChunkKey& key,
                                std::vector<ChunkFragment> layers, Apply apply,
                                Callback<void> callback) {
  const Result<std::uint64_t> data_blocks = validate_layers(layers);
  if (!data_blocks) {
    context_.pipeline.complete_when_durable(key, {}, forward_error(data_blocks),
                                            std::move(callback));
    return;
  }
  const ResourceDemand demand{std::min(context_.policy.get_max_mutation_bytes(),
                                       estimate_log_bytes(kBlocksPerChunk) * (layers.size() + 1)),
                              *data_blocks};
  submit_mutation(
      {.key = key,
       .demand = demand,
       .resolution = Resolution::kRequired,
       .share = {estimate_cost(*data_blocks, kBlocksPerChunk)}},
      partition_id, kWholeChunk,
      [layers = std::move(layers), apply](ChunkView& view, ChunkAttributes& attributes) {
        return apply(view, attributes, layers);
      },
      std::move(callback));
}

void ChunkWriter::merge_fragment(PartitionId partition_id, const ChunkKey& key,
                                 ChunkFragment&& fragment, SpacePolicy space_policy,
                                 const IoContext& io, Callback<void> callback) {
  // Another core has usually received the data. It starts to arrive here during the index lookup.
  prefetch_objects(fragment.data.get_span().first(std::min(fragment.data.size(), kPrefetchBytes)));
  const Result<BlockRange> range = validate_fragment(fragment);
  if (!range) {
    context_.pipeline.complete_when_durable(key, {}, forward_error(range), std::move(callback));
    return;
  }
  const BlockRange write_range =
      fragment.checksums.size() == range->block_count ? *range : BlockRange{};
  const std::uint32_t piece_blocks = scheduler_.get_max_transfer_blocks();
  if (fragment.checksums.size() <= piece_blocks || fragment.extents.size() > 1 ||
      io.is_background) {
    submit_merge(partition_id, key, {std::move(fragment), *range, write_range, space_policy}, io,
                 std::move(callback));
    return;
  }
  // As one piece, it would delay every write that shares or follows its commit.
  const auto submit_piece = [&](std::size_t index, Callback<void> finish) {
    const auto first_block = static_cast<std::uint32_t>(range->first_block + index * piece_blocks);
    const BlockRange piece =
        make_range(first_block, std::min(first_block + piece_blocks, range->get_end_block()));
    submit_merge(partition_id, key,
                 {slice_fragment(fragment, piece), piece, write_range, space_policy}, io,
                 std::move(finish));
  };
  run_concurrently((range->block_count - 1) / piece_blocks + 1, submit_piece, std::move(callback));
}

void ChunkWriter::submit_merge(PartitionId partition_id, const ChunkKey& key, Merge&& merge,
                               const IoContext& io, Callback<void> callback) {
  const std::uint64_t data_blocks = merge.fragment.checksums.size();
  const BlockRange range = merge.range;
  submit_mutation(
      {.key = key,
       .demand = {estimate_log_bytes(range.block_count), data_blocks},
       .share = {estimate_cost(data_blocks, range.block_count), io.is_background}},
      partition_id, range,
      [this, merge = std::move(merge)](ChunkView& view, ChunkAttributes& attributes) {
        return apply_merge(view, attributes, merge);
      },
      std::move(callback));
}

void ChunkWriter::adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                             std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                             Callback<void> callback) {
  const auto apply = [this, seal, space_policy](ChunkView& view, ChunkAttributes& attributes,
                                                std::span<const ChunkFragment> fragments) {
    return apply_adoption(view, attributes, seal, fragments, space_policy);
  };
  submit_layers(partition_id, key, std::move(layers), apply, std::move(callback));
}

void ChunkWriter::seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                             Digest expected_digest, Callback<void> callback) {
  submit_mutation(
      {key, {estimate_log_bytes(0)}, Resolution::kRequired}, partition_id, kWholeChunk,
      [this, seal, expected_digest](ChunkView& view, ChunkAttributes& attributes) {
        return apply_seal(view, attributes, seal, expected_digest);
      },
      std::move(callback));
}

void ChunkWriter::restore_slots(const ChunkKey& key, Version seal, SlotMask lost_slots,
                                std::vector<ChunkFragment> layers, Callback<void> callback) {
  const auto apply = [this, seal, lost_slots](
                         ChunkView& view, ChunkAttributes& attributes,
                         std::span<const ChunkFragment> fragments) -> Result<void> {
    if (lost_slots.none() || attributes.get_lost_slots() != lost_slots || attributes.seal != seal) {
      return make_error(ErrorCode::kConflict,
                        "the seal or the lost slots of the chunk have changed");
    }
    return apply_restoration(view, attributes, fragments);
  };
  submit_layers(0, key, std::move(layers), apply, std::move(callback));
}

void ChunkWriter::invalidate_block(const ChunkKey& key, LayerId layer_id, std::uint32_t block_index,
                                   Version version, Callback<void> callback) {
  KOBALT_CHECK(block_index < kBlocksPerChunk);
  const BlockRange range = make_range(block_index, block_index + 1);
  const auto apply = [=, this](ChunkView& view, ChunkAttributes& attributes) -> Result<void> {
    const IndexEntry stored = LayerCursor(view, view.find_layer(layer_id)).find_block(block_index);
    if (!view.is_complete() || stored.get_version() != version || stored.kind < EntryKind::kData) {
      return make_error(ErrorCode::kConflict, "block_index={} holds no data of version {}.{}",
                        block_index, version.generation, version.sequence);
    }
    change_.reset_for_layer(layer_id);
    change_.replace_block(block_index, stored,
                          {.sequence = version.sequence,
                           .generation = version.generation,
                           .kind = EntryKind::kUnknown});
    store_change(view, attributes, change_, {});
    context_.pipeline.mark_changed(attributes.key, range);
    return {};
  };
  submit_mutation({key, {estimate_log_bytes(1)}}, 0, range, apply, std::move(callback));
}

void ChunkWriter::revert_block(const ChunkKey& key, std::uint32_t block_index, Version version,
                               ChunkFragment replacement, Callback<void> callback) {
  KOBALT_CHECK(block_index < kBlocksPerChunk && replacement.data.empty());
  const auto apply = [=, this](ChunkView& view, ChunkAttributes& attributes,
                               std::span<const ChunkFragment> fragments) -> Result<void> {
    if (view.is_damaged()) {
      return make_damage_error(*view.get_chunk());
    }
    const ChunkFragment& fragment = fragments.front();
    const IndexEntry stored =
        LayerCursor(view, view.find_layer(fragment.layer_id)).find_block(block_index);
    if (!view.is_complete() || stored.get_version() != version ||
        stored.kind != EntryKind::kUnknown) {
      return {};
    }
    return plan_merge(view, fragment, kWholeChunk, {.reverted_block = block_index}, change_)
        .map([&] {
          if (view.is_complete()) {
            store_change(view, attributes, change_, {});
            if (!view.get_chunk()->has_layers() && attributes.seal == Version{}) {
              context_.erase_chunk(attributes.key);
            }
            context_.pipeline.mark_changed(attributes.key, kWholeChunk);
          }
        });
  };
  submit_layers(0, key, {std::move(replacement)}, apply, std::move(callback));
}

void ChunkWriter::resolve_dropped_writes(const ChunkKey& key, LayerMap layer_map,
                                         bool is_unconditional, Callback<void> callback) {
  const auto apply = [=, this, layer_map = std::move(layer_map)](
                         ChunkView& view, ChunkAttributes& /*attributes*/) -> Result<void> {
    if (view.is_damaged()) {
      return make_damage_error(*view.get_chunk());
    }
    const auto dropped = context_.state.dropped_writes.find(key);
    const auto is_resolved = [&](const DroppedWrite& write) {
      // Folding would delete a write to a garbage layer. A dropped seal is recorded under layer 0.
      return (write.layer_id != 0 && !layer_map.resolve_layer(write.layer_id)) ||
             contains_write(view, write);
    };
    if (dropped != context_.state.dropped_writes.end() &&
        (is_unconditional || std::ranges::all_of(dropped->second.writes, is_resolved)) &&
        view.is_complete()) {
      context_.state.dropped_writes.erase(dropped);
      context_.pipeline.append_record(DroppedWritesRecord{key});
      context_.pipeline.mark_moved(key, kWholeChunk);
    }
    return {};
  };
  submit_mutation({key, {estimate_log_bytes(0)}}, 0, kWholeChunk, apply, std::move(callback));
}

Result<void> ChunkWriter::apply_merge(ChunkView& view, ChunkAttributes& attributes,
                                      const Merge& merge) {
  const ChunkFragment& fragment = merge.fragment;
  const BlockRange range = merge.range;
  const bool is_deferred = resolver_.can_leave_unresolved(view.get_chunk(), fragment);
  Result<void> result = plan_merge(
      view, fragment, range,
      {.page_access = is_deferred ? PageAccess::kCachedOnly : PageAccess::kLoad}, change_);
  if (!result || !view.is_complete() || change_.entries.empty()) {
    return result;
  }
  result = check_space(view, {&change_, 1}, merge.space_policy, SpacePurpose::kDiscard);
  if (!result && is_guest_policy(merge.space_policy) && change_.added_data_blocks > 0 &&
      change_.added_data_blocks <=
          change_.replaced_data_blocks + count_blocks_replaced_by_fold(view, change_) &&
      view.is_complete()) {
    result = check_space(view, {&change_, 1}, SpacePolicy::kUseReserve, SpacePurpose::kDiscard);
  }
  if (view.is_complete() && should_omit_data(get_error_code(result), merge.space_policy)) {
    result = plan_merge(view, fragment, range, {.omits_new_data = true}, change_);
    if (!result || !view.is_complete() || change_.entries.empty()) {
      return result;
    }
    result = check_space(view, {&change_, 1}, SpacePolicy::kUseReserve, SpacePurpose::kSeal);
  }
  return result.map([&] {
    store_change(view, attributes, change_, fragment.data, merge.write_range);
    context_.pipeline.mark_changed(attributes.key, range);
    if (is_deferred) {
      resolver_.note_write(*view.get_chunk());
    }
    if (range.block_count == 1 && !fragment.data.empty()) {
      context_.block_cache.update_block({attributes.key, range.first_block},
                                        fragment.extents.front().version, fragment.data.get_span());
    }
  });
}

Result<void> ChunkWriter::apply_adoption(ChunkView& view, ChunkAttributes& attributes, Version seal,
                                         std::span<const ChunkFragment> layers,
                                         SpacePolicy space_policy) {
  if (view.is_damaged()) {
    return make_damage_error(*view.get_chunk());
  }
  const bool is_newer = seal > attributes.seal;
  const Version adopted_seal =
      is_newer && !is_mutated("r6_adopt_seal_without_content") ? seal : Version{};
  Result<ChunkChange> plan = plan_chunk_change(view, layers, {adopted_seal}, space_policy);
  if (should_omit_data(get_error_code(plan), space_policy)) {
    plan = plan_chunk_change(view, layers, {.adopted_seal = adopted_seal, .omits_new_data = true},
                             SpacePolicy::kUseReserve);
  }
  return plan.map([&](ChunkChange& change) {
    if (view.is_complete() && (is_newer || !change.layers.empty())) {
      set_seal(attributes, std::max(seal, attributes.seal));
      store_chunk_change(view, attributes, change);
    }
  });
}

Result<void> ChunkWriter::apply_restoration(ChunkView& view, ChunkAttributes& attributes,
                                            std::span<const ChunkFragment> layers) {
  return plan_chunk_change(view, layers, {.restored_slots = attributes.get_lost_slots()},
                           SpacePolicy::kUseReserve)
      .and_then([&](ChunkChange change) -> Result<void> {
        if (!view.is_complete()) {
          return {};
        }
        const Digest digest = attributes.digest;
        store_chunk_change(view, attributes, change);
        drop_lost_pages(context_, view);
        if (!change.is_partial) {
          return {};
        }
        // From now on, only the digest shows that entries are missing, and not in which slots.
        attributes = view.get_chunk()->attributes;
        attributes.digest = digest;
        attributes.lost_slot_bits = SlotMask().set().to_ulong();
        context_.update_chunk({attributes});
        return make_error(ErrorCode::kConflict, "only layer_count={} fit in one commit",
                          change.layers.size());
      });
}

Result<ChunkWriter::ChunkChange> ChunkWriter::plan_chunk_change(
    ChunkView& view, std::span<const ChunkFragment> layers, const MergeOptions& options,
    SpacePolicy space_policy) {
  std::vector<ChunkFragment> fragments(layers.begin(), layers.end());
  for (const Layer* layer : view.list_layers()) {
    if (!std::ranges::binary_search(layers, layer->layer_id, {}, &ChunkFragment::layer_id)) {
      fragments.emplace_back().layer_id = layer->layer_id;
    }
  }
  ChunkChange change;
  const std::uint64_t max_log_bytes = context_.policy.get_max_mutation_bytes();
  std::uint64_t log_bytes = 0;
  for (const ChunkFragment& fragment : fragments) {
    if (const Result<void> result = plan_merge(view, fragment, kWholeChunk, options, change_);
        !result) {
      return forward_error(result);
    }
    if (!change_.entries.empty()) {
      log_bytes += estimate_log_bytes(std::max(change_.entries.size(), change_.freed_runs.size()));
      // Format version 1 would forget at a restart that the rest is missing.
      change.is_partial |= options.restored_slots.any() && !context_.state.is_version_1() &&
                           !change.layers.empty() && log_bytes > max_log_bytes;
      if (!change.is_partial) {
        change.layers.push_back(change_);
        change.data.push_back(fragment.data);
      }
    }
  }
  if (!view.is_complete() || (change.layers.empty() && options.adopted_seal == Version{})) {
    return change;
  }
  if (log_bytes > max_log_bytes && !change.is_partial) {
    return make_error(ErrorCode::kNoSpace,
                      "the change of the chunk needs log_bytes={}, more than {}", log_bytes,
                      max_log_bytes);
  }
  return check_space(view, change.layers, space_policy, SpacePurpose::kSeal).map([&] {
    return std::move(change);
  });
}

bool ChunkWriter::should_omit_data(std::optional<ErrorCode> error_code,
                                   SpacePolicy space_policy) const {
  // After a restart, format version 1 would not list the unknown blocks for repair.
  return error_code == ErrorCode::kNoSpace && space_policy == SpacePolicy::kUseReserveOrOmitData &&
         !context_.state.is_version_1();
}

Result<void> ChunkWriter::check_space(ChunkView& view, std::span<const LayerChange> changes,
                                      SpacePolicy space_policy, SpacePurpose purpose) const {
  const CapacityPolicy& policy = context_.policy;
  // With no room for new index pages, entries without a page would stay in the overlay.
  const bool is_overlay_unflushable = policy.is_overlay_full() && !flusher_.can_add_pages();
  const bool lacks_page_space =
      is_overlay_unflushable ||
      (is_guest_policy(space_policy) && std::ranges::none_of(changes, &LayerChange::is_overwrite) &&
       !policy.can_add_blocks(0, space_policy == SpacePolicy::kUseCatchUpReserve
                                     ? SpacePurpose::kCatchUpEntry
                                     : SpacePurpose::kDiscardEntry));
  std::uint64_t added_blocks = 0;
  std::uint64_t freed_blocks = 0;
  std::uint64_t replaced_blocks = 0;
  std::uint64_t entries_without_page = 0;
  bool changes_versions = false;
  bool extends_table = view.get_chunk() == nullptr;
  for (const LayerChange& change : changes) {
    const Layer* layer = view.find_layer(change.layer_id);
    added_blocks += change.added_data_blocks;
    freed_blocks += change.replaced_data_blocks;
    replaced_blocks += change.replaced_data_blocks + change.replaced_unknown_blocks;
    entries_without_page +=
        lacks_page_space ? count_entries_without_page(layer, change.entries) : 0;
    extends_table |= layer == nullptr;
    changes_versions |= change.digest_difference != 0;
  }
  if (space_policy == SpacePolicy::kUseWholeReserve) {
    purpose = SpacePurpose::kArchive;
  } else if (space_policy == SpacePolicy::kUseRepairReserve ||
             space_policy == SpacePolicy::kUseReserveOrOmitData) {
    purpose = SpacePurpose::kRepair;
  } else if (!is_guest_policy(space_policy)) {
    purpose = SpacePurpose::kSeal;
  } else if (added_blocks > 0 && added_blocks <= replaced_blocks) {
    // An unknown block may have no space of its own, but replacing it is an overwrite.
    purpose = changes_versions ? SpacePurpose::kSeal : SpacePurpose::kRepair;
  } else if (added_blocks > 0 && space_policy == SpacePolicy::kUseCatchUpReserve) {
    purpose = SpacePurpose::kCatchUp;
  } else if (added_blocks > 0) {
    purpose = space_policy == SpacePolicy::kKeepReserve ? SpacePurpose::kData
                                                        : SpacePurpose::kPartialDiscard;
  }

  if ((added_blocks > freed_blocks &&
       !policy.can_add_blocks(added_blocks - freed_blocks, purpose)) ||
      added_blocks > policy.get_available_blocks()) {
    const DiskUsage usage = policy.get_usage();
    return make_error(ErrorCode::kNoSpace,
                      "the disk has no room for block_count={}: used_bytes={} capacity_bytes={}",
                      added_blocks, usage.used_bytes, usage.capacity_bytes);
  }
  if ((extends_table && !policy.can_extend_table(purpose)) ||
      (entries_without_page > replaced_blocks && purpose != SpacePurpose::kArchive) ||
      (is_overlay_unflushable && policy.is_overlay_exhausted())) {
    return make_table_full_error();
  }
  return {};
}

void ChunkWriter::store_change(ChunkView& view, ChunkAttributes& attributes, LayerChange& change,
                               const Buffer& data, BlockRange write_range) {
  write_change_data(context_, attributes, {write_range}, change, data);
  context_.apply_change(view, attributes, change, BlockOrigin::kWritten);
  flusher_.note_added_entries(attributes.key, change.layer_id);
  // The cache may hold the bytes that scrub has rejected, under the same version and CRC32C.
  for (std::size_t index = 0; change.replaced_unknown_blocks > 0 && index < change.entries.size();
       ++index) {
    context_.block_cache.erase_block({attributes.key, change.entries[index].range.first_block});
  }
}

void ChunkWriter::store_chunk_change(ChunkView& view, ChunkAttributes& attributes,
                                     ChunkChange& change) {
  context_.update_chunk({attributes});
  for (std::size_t index = 0; index < change.layers.size(); ++index) {
    store_change(view, attributes, change.layers[index], change.data[index]);
  }
  context_.pipeline.mark_changed(attributes.key, kWholeChunk);
}

Result<void> ChunkWriter::apply_seal(const ChunkView& view, ChunkAttributes& attributes,
                                     Version seal, Digest expected_digest) {
  const Chunk* chunk = view.get_chunk();
  if (view.is_damaged()) {
    return make_damage_error(*chunk);
  }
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
  context_.update_chunk({attributes});
  context_.pipeline.mark_changed(attributes.key, kWholeChunk);
  return {};
}

}  // namespace kobalt::storage
