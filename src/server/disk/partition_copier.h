#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <vector>

#include "base/block_table.h"
#include "base/lifetime.h"
#include "server/repair/background_scheduler.h"
#include "storage/disk_store.h"

namespace kobalt {

/// Copies partitions from one store to another in the background, with their layers and seals,
/// while the source may still change. It may be destroyed inside its callback.
///
/// It never stores a block as unknown, because the source's device may yet return that block.
class PartitionCopier {
 public:
  /// Returns exactly the data of an extent of one layer, from a copy other than the source's.
  using ExtentFetcher =
      std::function<void(const ChunkKey&, LayerId, const BlockExtent&, Callback<ChunkFragment>)>;

  /// The stores and the scheduler outlive the copier.
  PartitionCopier(BackgroundScheduler& scheduler, DiskStore& source, DiskStore& target,
                  std::vector<PartitionId> partition_ids, ExtentFetcher fetch_extent,
                  SpacePolicy space_policy)
      : scheduler_(scheduler),
        source_(source),
        target_(target),
        partition_ids_(std::move(partition_ids)),
        fetch_extent_(std::move(fetch_extent)),
        space_policy_(space_policy) {}

  /// Copies the chunks that differ, and returns how many blocks that took. It skips a chunk that a
  /// seal changes meanwhile. After a lost slot, or an unknown block that cannot be fetched, it
  /// skips that partition in this and every later call.
  void copy_differences(Urgency urgency, Callback<std::uint64_t> callback);

  /// Returns the partitions that both stores hold identically.
  void list_equal_partitions(Callback<std::vector<PartitionId>> callback);

 private:
  using Layers = std::vector<ChunkFragment>;

  struct Piece {
    LayerId layer_id;
    BlockRange range;
  };

  /// Calls `query(store, callback)` on both stores. `callback` gets the source's value first.
  template <typename Value, typename Query>
  void query_both_stores(Query query, Callback<std::vector<Value>> callback);
  void query_digests(Callback<std::vector<std::vector<Digest>>> callback);
  /// Returns a callback that ends the copying on an error, and otherwise passes on the value.
  template <typename Function>
  auto make_continuation(Function function);
  void compare_next_page();
  void select_chunks(ChunkPage page);
  void copy_next_chunk();
  void compare_layers();
  void select_pieces(const Layers& target_layers);
  void copy_next_pieces();
  void copy_pieces(const std::vector<Piece>& pieces);
  void copy_piece(const Piece& piece, Callback<void> callback);
  void store_piece(ChunkFragment blocks, Callback<void> callback);
  void store_fragment(ChunkFragment blocks, Callback<void> callback);
  void finish_chunk(const Result<void>& result);

  BackgroundScheduler& scheduler_;
  DiskStore& source_;
  DiskStore& target_;
  std::vector<PartitionId> partition_ids_;
  ExtentFetcher fetch_extent_;
  SpacePolicy space_policy_;

  absl::btree_set<PartitionId> damaged_partitions_;
  Callback<std::uint64_t> callback_;
  std::uint64_t copied_block_count_ = 0;
  Urgency urgency_ = Urgency::kBackground;
  /// The partitions that differ, each with the first key of its next page.
  std::vector<std::pair<PartitionId, ChunkKey>> remaining_pages_;
  /// The last one is being copied.
  std::vector<std::pair<PartitionId, ChunkKey>> remaining_chunks_;
  Layers source_layers_;
  bool needs_seal_ = false;
  std::vector<Piece> remaining_pieces_;
  Lifetime lifetime_;
};

}  // namespace kobalt
