#include "storage/operations/layer_remover.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/concurrent.h"
#include "storage/index/merge_rules.h"

namespace kobalt::storage {
namespace {

constexpr std::size_t kBatchChunks = 16;
constexpr std::size_t kFoldBatchChunks = 8;
constexpr std::size_t kMaxScannedChunks = 1024;
constexpr std::size_t kMaxSelectionChunksPerVolume = 16;
constexpr ResourceDemand kDeletionDemand{estimate_log_bytes(0) +
                                         kBlocksPerChunk * sizeof(BlockRun)};
constexpr ResourceDemand kFoldDemand{estimate_log_bytes(kBlocksPerChunk)};

/// A null map removes every layer.
bool is_removed(LayerId layer_id, const LayerMap* layer_map) {
  return layer_map == nullptr || layer_map->resolve_layer(layer_id) != layer_id;
}

bool may_need_fold(const Chunk& chunk, const LayerMap& layer_map) {
  return std::ranges::any_of(
             chunk.layers,
             [&](const Layer& layer) { return is_removed(layer.layer_id, &layer_map); }) ||
         (chunk.paged_layers && !layer_map.rules.empty() &&
          layer_map.rules.front().range.first <= chunk.paged_layers->highest_layer_id);
}

}  // namespace

void LayerRemover::delete_partitions(std::vector<PartitionId> partition_ids,
                                     Callback<void> callback) {
  auto select_batch = [this, partition_ids]() mutable {
    std::vector<ChunkKey> keys;
    for (std::size_t index = partition_ids.size(); index-- > 0 && keys.size() < kBatchChunks;) {
      context_.state.chunks.visit_partition_chunks(partition_ids[index], [&](const Chunk& chunk) {
        keys.push_back(chunk.attributes.key);
        return keys.size() < kBatchChunks;
      });
      if (keys.empty()) {
        partition_ids.pop_back();
      }
    }
    return keys.empty() ? std::nullopt : std::optional(keys);
  };
  scheduler_.run_after_mutations(partition_ids,
                                 make_start_task({std::move(select_batch), std::move(callback)}));
}

void LayerRemover::fold_chunk(const ChunkKey& key, LayerMap layer_map, Callback<void> callback) {
  remove_layers(key, std::make_shared<const LayerMap>(std::move(layer_map)), false,
                std::move(callback));
}

void LayerRemover::collect_chunks(const ChunkKey& first_key, std::optional<LayerMap> layer_map,
                                  Callback<CollectionProgress> callback) {
  auto collect = [this, first_key,
                  shared_map = layer_map ? std::make_shared<const LayerMap>(*layer_map) : nullptr,
                  callback = std::move(callback)](const Result<void>& result) mutable {
    result ? collect_batch(first_key, shared_map, std::move(callback))
           : callback(forward_error(result));
  };
  scheduler_.run_after_mutations(first_key.volume_id,
                                 [this, collect = std::move(collect)]() mutable {
                                   context_.pipeline.wait_for_all_changes(std::move(collect));
                                 });
}

void LayerRemover::select_collectable_volumes(std::vector<VolumeGarbage> volumes,
                                              Callback<std::vector<VolumeId>> callback) {
  absl::flat_hash_set<VolumeId> volume_ids(volumes.size());
  for (const VolumeGarbage& volume : volumes) {
    volume_ids.insert(volume.volume_id);
  }
  auto select = [this, volumes = std::move(volumes),
                 callback = std::move(callback)](const Result<void>& result) mutable {
    callback(result.map([&] {
      std::vector<VolumeId> selected_ids;
      for (const VolumeGarbage& volume : volumes) {
        if (may_have_garbage(volume)) {
          selected_ids.push_back(volume.volume_id);
        }
      }
      return selected_ids;
    }));
  };
  scheduler_.run_after_mutations(
      [&](const ChunkKey& key) { return volume_ids.contains(key.volume_id); },
      [this, select = std::move(select)]() mutable {
        context_.pipeline.wait_for_all_changes(std::move(select));
      });
}

bool LayerRemover::may_have_garbage(const VolumeGarbage& volume) const {
  bool is_selected = false;
  std::size_t scanned_count = 0;
  context_.state.chunks.visit_chunks({volume.volume_id}, [&](const Chunk& chunk) {
    if (chunk.attributes.key.volume_id != volume.volume_id) {
      return false;
    }
    is_selected = ++scanned_count > kMaxSelectionChunksPerVolume || !volume.layer_map ||
                  may_need_fold(chunk, *volume.layer_map);
    return !is_selected;
  });
  return is_selected;
}

void LayerRemover::collect_batch(const ChunkKey& first_key,
                                 const std::shared_ptr<const LayerMap>& layer_map,
                                 Callback<CollectionProgress> callback) {
  CollectionProgress progress;
  std::vector<ChunkKey> keys;
  std::size_t scanned_count = 0;
  context_.state.chunks.visit_chunks(first_key, [&](const Chunk& chunk) {
    const ChunkKey& key = chunk.attributes.key;
    if (key.volume_id != first_key.volume_id) {
      return false;
    }
    if (++scanned_count > kMaxScannedChunks ||
        keys.size() == (layer_map ? kFoldBatchChunks : kBatchChunks)) {
      progress.next_key = key;
    } else if (layer_map == nullptr || may_need_fold(chunk, *layer_map)) {
      keys.push_back(key);
    }
    return !progress.next_key;
  });
  progress.chunk_count = keys.size();
  remove_batch(keys, layer_map, [this, progress, callback = std::move(callback)]() mutable {
    context_.pipeline.wait_for_all_changes(bind_result(progress, std::move(callback)));
  });
}

void LayerRemover::remove_batch(const std::vector<ChunkKey>& keys,
                                const std::shared_ptr<const LayerMap>& layer_map, Task task) {
  run_concurrently(
      keys.size(),
      [&](std::size_t index, Callback<void> finish) {
        remove_layers(keys[index], layer_map, true, std::move(finish));
      },
      [task = std::move(task)](Result<void>) mutable { task(); });
}

Task LayerRemover::make_start_task(Request request) {
  return [this, request = std::move(request)]() mutable {
    requests_.push_back(std::move(request));
    if (requests_.size() == 1) {
      schedule_next_batch();
    }
  };
}

void LayerRemover::schedule_next_batch() {
  context_.pipeline.wait_for_all_changes([this](Result<void> result) {
    if (result) {
      run_next_batch();
    } else {
      finish_request(std::move(result));
    }
  });
}

void LayerRemover::run_next_batch() {
  const std::optional<std::vector<ChunkKey>> keys = requests_.front().select_batch();
  if (!keys) {
    finish_request({});
    return;
  }
  remove_batch(*keys, nullptr, [this] {
    requests_.push_back(std::move(requests_.front()));
    requests_.pop_front();
    // A timer lets the loop handle other events even if this batch waited for no commit.
    timer_.start(Duration::zero(), [this] { schedule_next_batch(); });
  });
}

void LayerRemover::finish_request(Result<void> result) {
  Callback<void> callback = std::move(requests_.front().callback);
  requests_.pop_front();
  if (!requests_.empty()) {
    timer_.start(Duration::zero(), [this] { schedule_next_batch(); });
  }
  callback(std::move(result));
}

void LayerRemover::remove_layers(const ChunkKey& key,
                                 const std::shared_ptr<const LayerMap>& layer_map,
                                 bool is_background, Callback<void> callback) {
  scheduler_.submit_request<bool>(
      {.key = key,
       .demand = layer_map ? kFoldDemand : kDeletionDemand,
       .resolution = Resolution::kRequired,
       .share = {estimate_cost(0, kBlocksPerChunk), is_background}},
      kWholeChunk,
      [this, layer_map](ChunkView& view) { return remove_layer(view, layer_map.get()); },
      [this, key, layer_map, is_background,
       callback = std::move(callback)](Result<bool> has_more) mutable {
        if (has_more.value_or(false)) {
          remove_layers(key, layer_map, is_background, std::move(callback));
        } else {
          callback(has_more.map([](bool) {}));
        }
      });
}

bool LayerRemover::remove_layer(ChunkView& view, const LayerMap* layer_map) {
  LayerList sources;
  std::ranges::copy_if(view.list_layers(), std::back_inserter(sources),
                       [&](const Layer* layer) { return is_removed(layer->layer_id, layer_map); });
  if (view.get_chunk() == nullptr || !view.is_complete() ||
      (layer_map != nullptr && (sources.empty() || view.is_damaged()))) {
    return false;
  }
  ChunkAttributes attributes = view.get_chunk()->attributes;
  if (!sources.empty()) {
    const std::optional<LayerId> target_id =
        layer_map != nullptr ? layer_map->resolve_layer(sources.front()->layer_id) : std::nullopt;
    LayerChange source_change;
    LayerChange target_change{target_id.value_or(0)};
    plan_fold(view, *sources.front(), source_change, target_id ? &target_change : nullptr);
    if (!view.is_complete()) {
      return false;
    }
    context_.apply_change(view, attributes, source_change, BlockOrigin::kExisting);
    if (!target_change.entries.empty()) {
      context_.apply_change(view, attributes, target_change, BlockOrigin::kExisting);
      flusher_.note_added_entries(attributes.key, target_change.layer_id);
    }
  }
  if (view.is_damaged()) {
    context_.note_dropped_pages();
  }
  if (sources.size() <= 1) {
    context_.drop_lost_layer_pages(view);
  }
  if (!view.get_chunk()->has_layers() && (layer_map == nullptr || attributes.seal == Version{})) {
    context_.erase_chunk(attributes.key);
  }
  context_.pipeline.mark_changed(attributes.key, kWholeChunk);
  return sources.size() > 1;
}

}  // namespace kobalt::storage
