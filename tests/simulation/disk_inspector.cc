#include "simulation/disk_inspector.h"

#include <numeric>

#include "base/check.h"
#include "sim/test_support.h"
#include "simulation/disk_encryption.h"

namespace kobalt {

DiskInspector::DiskInspector(const Parameters& parameters, SimulatedDisk::Image image)
    : partition_count_(parameters.monitor.partition_count),
      disk_(scheduler_, parameters.disk_size_bytes),
      device_(disk_.open_device(loop_)) {
  disk_.restore_snapshot(std::move(image));
  std::shared_ptr<BlockCipher> cipher = find_cipher(disk_, parameters);
  store_ = DiskStore::create(loop_, cipher ? encrypted_device_.emplace(*device_, cipher) : *device_,
                             parameters.server.store, [](const Error& /*error*/) {});
  open_result_ =
      run_until_result<void>(scheduler_, [this](auto callback) { store_->open_disk(callback); });
}

Result<std::vector<std::vector<ChunkSummary>>> DiskInspector::list_chunks() {
  std::vector<PartitionId> partition_ids(partition_count_);
  std::iota(partition_ids.begin(), partition_ids.end(), 0);
  return run_until_result<std::vector<std::vector<ChunkSummary>>>(
      scheduler_, [&](auto callback) { store_->list_chunks(partition_ids, callback); });
}

Result<ChunkFragment> DiskInspector::read_chunk(const ChunkKey& key, ReadMode mode) {
  return run_until_result<ChunkFragment>(scheduler_, [&](auto callback) {
    LayerSet all_layers;
    all_layers.add_range({0, std::numeric_limits<LayerId>::max()});
    store_->read_fragment(key, all_layers, kWholeChunk, mode, callback);
  });
}

}  // namespace kobalt
