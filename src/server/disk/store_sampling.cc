#include "server/disk/store_sampling.h"

#include <limits>

#include "base/concurrent.h"
#include "server/disk/partition_bitmap.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxPartitionCount = 32;
constexpr std::size_t kMaxChunksPerPartition = 4;

/// Returns up to `max_count` evenly spaced values.
template <typename Value>
std::vector<Value> select_sample(const std::vector<Value>& values, std::size_t max_count) {
  const std::size_t count = std::min(values.size(), max_count);
  std::vector<Value> sample(count);
  for (std::size_t index = 0; index < count; ++index) {
    sample[index] = values[index * values.size() / count];
  }
  return sample;
}

void read_chunks(DiskStore& store, const std::vector<ChunkKey>& keys, Callback<void> callback) {
  LayerSet all_layers;
  all_layers.add_range({0, std::numeric_limits<LayerId>::max() - 1});
  const auto read_chunk = [&](std::size_t index, Callback<void> finish) {
    store.read_fragment(keys[index], all_layers, kWholeChunk, ReadMode::kWithData,
                        [finish = std::move(finish)](
                            const Result<ChunkFragment>& /*read*/) mutable { finish({}); });
  };
  run_concurrently(keys.size(), read_chunk, std::move(callback));
}

}  // namespace

void detect_overwritten_blocks(DiskStore& store, std::string_view partition_bitmap,
                               Callback<bool> callback) {
  using ChunkLists = std::vector<std::vector<ChunkSummary>>;
  // The recovery has counted the blocks of a torn commit.
  auto read_sample = [&store, known_count = store.get_error_counts().mismatched_block_count,
                      callback = std::move(callback)](const Result<ChunkLists>& lists) mutable {
    std::vector<ChunkKey> keys;
    for (const std::vector<ChunkSummary>& chunks : lists.value_or(ChunkLists())) {
      for (const ChunkSummary& chunk : select_sample(chunks, kMaxChunksPerPartition)) {
        keys.push_back(chunk.key);
      }
    }
    read_chunks(store, keys,
                [&store, known_count,
                 callback = std::move(callback)](const Result<void>& /*read*/) mutable {
                  callback(store.get_error_counts().mismatched_block_count > known_count);
                });
  };
  store.list_chunks(select_sample(list_partitions(partition_bitmap, 8 * partition_bitmap.size()),
                                  kMaxPartitionCount),
                    std::move(read_sample));
}

}  // namespace kobalt
