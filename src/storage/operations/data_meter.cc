#include "storage/operations/data_meter.h"

#include "base/concurrent.h"
#include "storage/index/exclusive_block_counter.h"

namespace kobalt::storage {
namespace {

constexpr std::size_t kChunksPerStep = 512;
constexpr std::size_t kBatchChunks = 16;

}  // namespace

struct DataMeter::ExclusiveQuery {
  /// Unset once every chunk has been visited.
  std::optional<ChunkKey> next_key;
  PartitionSet partition_ids;
  ExclusiveBlockCounter counter;
  Callback<std::vector<std::uint64_t>> callback;
};

void DataMeter::measure_volumes(std::span<const PartitionId> partition_ids,
                                Callback<std::vector<VolumeUsage>> callback) {
  volume_queries_.push_back({{partition_ids.begin(), partition_ids.end()}, std::move(callback)});
  if (volume_queries_.size() == 1) {
    start_volume_query();
  }
}

void DataMeter::start_volume_query() {
  resolver_.resolve_chunks(select_keys(context_.state.chunks.get_unresolved_blocks().chunks,
                                       volume_queries_.front().partition_ids),
                           [this] { yield_then_run([this] { continue_volume_query(); }); });
}

void DataMeter::continue_volume_query() {
  ChunkTable& chunks = context_.state.chunks;
  if (!chunks.select_counted_partitions(volume_queries_.front().partition_ids, kChunksPerStep)) {
    yield_then_run([this] { continue_volume_query(); });
    return;
  }
  context_.pipeline.wait_for_all_changes(
      bind_result(chunks.list_volume_usage(), std::move(volume_queries_.front().callback)));
  volume_queries_.pop_front();
  if (!volume_queries_.empty()) {
    start_volume_query();
  }
}

void DataMeter::measure_exclusive_data(VolumeId volume_id, std::vector<LayerSet> views,
                                       std::span<const PartitionId> partition_ids,
                                       Callback<std::vector<std::uint64_t>> callback) {
  continue_exclusive_query(
      std::make_shared<ExclusiveQuery>(ExclusiveQuery{ChunkKey{volume_id},
                                                      {partition_ids.begin(), partition_ids.end()},
                                                      ExclusiveBlockCounter(std::move(views)),
                                                      std::move(callback)}));
}

void DataMeter::continue_exclusive_query(const std::shared_ptr<ExclusiveQuery>& query) {
  const std::optional<ChunkKey> first_key = std::exchange(query->next_key, std::nullopt);
  if (!first_key || context_.pipeline.get_failure()) {
    context_.pipeline.wait_for_all_changes(
        bind_result(query->counter.get_block_counts(), std::move(query->callback)));
    return;
  }
  std::vector<ChunkKey> keys;
  std::size_t visited_count = 0;
  context_.state.chunks.visit_chunks(*first_key, [&](const Chunk& chunk) {
    const ChunkKey& key = chunk.attributes.key;
    if (key.volume_id != first_key->volume_id) {
      return false;
    }
    if (++visited_count > kChunksPerStep || keys.size() == kBatchChunks) {
      query->next_key = key;
    } else if (query->partition_ids.contains(chunk.attributes.partition_id) &&
               !query->counter.try_add_chunk(chunk)) {
      keys.push_back(key);
    }
    return !query->next_key;
  });

  const auto count_chunk = [&](std::size_t index, Callback<void> finish) {
    scheduler_.submit_request(
        {.key = keys[index],
         .demand = {estimate_log_bytes(0)},
         .resolution = Resolution::kRequired,
         .share = {estimate_cost(0, kBlocksPerChunk), true}},
        {},
        [query](ChunkView& view) {
          query->counter.add_chunk(view);
          return Result<void>();
        },
        std::move(finish));
  };
  run_concurrently(keys.size(), count_chunk, [this, query](Result<void>) {
    yield_then_run([this, query] { continue_exclusive_query(query); });
  });
}

void DataMeter::yield_then_run(Task task) {
  context_.loop.start_timer(Duration::zero(), lifetime_.guard(std::move(task)));
}

}  // namespace kobalt::storage
