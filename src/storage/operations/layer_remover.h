#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/layers.h"
#include "io/timer.h"
#include "storage/disk_store.h"
#include "storage/operations/index_flusher.h"
#include "storage/operations/operation_scheduler.h"

namespace kobalt::storage {

/// Implements the deletions and folds of DiskStore. Both remove one layer of a chunk per operation.
/// Deletions of partitions take turns, with a few operations per commit.
class LayerRemover {
 public:
  LayerRemover(StoreContext& context, OperationScheduler& scheduler, IndexFlusher& flusher)
      : context_(context), scheduler_(scheduler), flusher_(flusher), timer_(context.loop) {}

  void delete_partitions(std::vector<PartitionId> partition_ids, Callback<void> callback);
  void fold_chunk(const ChunkKey& key, LayerMap layer_map, Callback<void> callback);
  void collect_chunks(const ChunkKey& first_key, std::optional<LayerMap> layer_map,
                      Callback<CollectionProgress> callback);
  void select_collectable_volumes(std::vector<VolumeGarbage> volumes,
                                  Callback<std::vector<VolumeId>> callback);

 private:
  /// Returns some of the chunks that remain, or nothing at the end.
  using BatchSelector = absl::AnyInvocable<std::optional<std::vector<ChunkKey>>()>;

  struct Request {
    BatchSelector select_batch;
    Callback<void> callback;
  };

  [[nodiscard]] bool may_have_garbage(const VolumeGarbage& volume) const;
  /// A null `layer_map` stands for a deletion, also below.
  void collect_batch(const ChunkKey& first_key, const std::shared_ptr<const LayerMap>& layer_map,
                     Callback<CollectionProgress> callback);
  void remove_batch(const std::vector<ChunkKey>& keys,
                    const std::shared_ptr<const LayerMap>& layer_map, Task task);
  [[nodiscard]] Task make_start_task(Request request);
  /// Continues when every change made so far is durable.
  void schedule_next_batch();
  void run_next_batch();
  void finish_request(Result<void> result);

  /// Repeats remove_layer until nothing is left to do.
  void remove_layers(const ChunkKey& key, const std::shared_ptr<const LayerMap>& layer_map,
                     bool is_background, Callback<void> callback);
  /// Folds the lowest layer that needs it; with a null `layer_map`, deletes a layer or the chunk.
  /// Returns whether a further layer needs it.
  bool remove_layer(ChunkView& view, const LayerMap* layer_map);

  StoreContext& context_;
  OperationScheduler& scheduler_;
  IndexFlusher& flusher_;
  std::deque<Request> requests_;
  Timer timer_;
};

}  // namespace kobalt::storage
