#pragma once

#include "base/layers.h"
#include "storage/index/merge_rules.h"
#include "storage/operations/index_flusher.h"
#include "storage/operations/write_resolver.h"

namespace kobalt::storage {

/// The mutations of one chunk in DiskStore other than deletion and folding, with the same
/// contracts.
class ChunkWriter {
 public:
  ChunkWriter(StoreContext& context, OperationScheduler& scheduler, IndexFlusher& flusher,
              WriteResolver& resolver)
      : context_(context), scheduler_(scheduler), flusher_(flusher), resolver_(resolver) {}

  void merge_fragment(PartitionId partition_id, const ChunkKey& key, ChunkFragment&& fragment,
                      SpacePolicy space_policy, const IoContext& io, Callback<void> callback);
  void adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                  std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                  Callback<void> callback);
  void seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                  Digest expected_digest, Callback<void> callback);
  void restore_slots(const ChunkKey& key, Version seal, SlotMask lost_slots,
                     std::vector<ChunkFragment> layers, Callback<void> callback);
  void invalidate_block(const ChunkKey& key, LayerId layer_id, std::uint32_t block_index,
                        Version version, Callback<void> callback);
  void revert_block(const ChunkKey& key, std::uint32_t block_index, Version version,
                    ChunkFragment replacement, Callback<void> callback);
  void resolve_dropped_writes(const ChunkKey& key, LayerMap layer_map, bool is_unconditional,
                              Callback<void> callback);

 private:
  struct Merge {
    ChunkFragment fragment;
    BlockRange range;
    /// The consecutive data blocks of which the fragment is a piece, or an empty range.
    BlockRange write_range;
    SpacePolicy space_policy;
  };

  /// The changes of several layers, and the data that the entries of each one index.
  struct ChunkChange {
    std::vector<LayerChange> layers;
    std::vector<Buffer> data;
    /// Whether a restoration omits layers, because they exceed one commit.
    bool is_partial = false;
  };

  /// Submits an operation that calls `apply(view, attributes)` and completes with its result.
  template <typename Apply>
  void submit_mutation(ChunkOperation&& operation, PartitionId partition_id, BlockRange range,
                       Apply apply, Callback<void> callback);
  /// Like submit_mutation, for `apply(view, attributes, layers)`, which changes the whole chunk.
  template <typename Apply>
  void submit_layers(PartitionId partition_id, const ChunkKey& key,
                     std::vector<ChunkFragment> layers, Apply apply, Callback<void> callback);

  void submit_merge(PartitionId partition_id, const ChunkKey& key, Merge&& merge,
                    const IoContext& io, Callback<void> callback);
  Result<void> apply_merge(ChunkView& view, ChunkAttributes& attributes, const Merge& merge);
  Result<void> apply_adoption(ChunkView& view, ChunkAttributes& attributes, Version seal,
                              std::span<const ChunkFragment> layers, SpacePolicy space_policy);
  Result<void> apply_restoration(ChunkView& view, ChunkAttributes& attributes,
                                 std::span<const ChunkFragment> layers);
  Result<void> apply_seal(const ChunkView& view, ChunkAttributes& attributes, Version seal,
                          Digest expected_digest);

  /// Plans to merge `layers`, and an empty fragment into each other layer, and checks the space.
  Result<ChunkChange> plan_chunk_change(ChunkView& view, std::span<const ChunkFragment> layers,
                                        const MergeOptions& options, SpacePolicy space_policy);
  /// Returns whether a mutation that failed with `error_code` is planned again without new data.
  [[nodiscard]] bool should_omit_data(std::optional<ErrorCode> error_code,
                                      SpacePolicy space_policy) const;
  /// `purpose` applies if the changes add no data.
  [[nodiscard]] Result<void> check_space(ChunkView& view, std::span<const LayerChange> changes,
                                         SpacePolicy space_policy, SpacePurpose purpose) const;
  void store_change(ChunkView& view, ChunkAttributes& attributes, LayerChange& change,
                    const Buffer& data, BlockRange write_range = {});
  void store_chunk_change(ChunkView& view, ChunkAttributes& attributes, ChunkChange& change);

  StoreContext& context_;
  OperationScheduler& scheduler_;
  IndexFlusher& flusher_;
  WriteResolver& resolver_;
  /// The merge that is running. A member, so that its vectors are allocated once.
  LayerChange change_;
};

}  // namespace kobalt::storage
