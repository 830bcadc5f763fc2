#pragma once

#include <memory>

#include "sim/simulated_disk.h"
#include "sim/test_support.h"
#include "storage/disk_store.h"
#include "storage/encrypted_device.h"

namespace kobalt {

/// A DiskStore in a simulated process that can crash and restart.
class StoreHarness {
 public:
  static constexpr DiskLabel kLabel{.cluster_id = 11, .server_id = 22, .disk_id = 33};
  static constexpr PartitionId kPartitionCount = 5;

  StoreHarness(std::uint64_t seed, std::uint64_t disk_bytes)
      : scheduler(seed), disk(scheduler, disk_bytes) {}

  [[nodiscard]] static PartitionId get_partition_id(const ChunkKey& key) {
    return (key.volume_id + key.chunk_index) % kPartitionCount;
  }

  /// Crashes the running process, if any, and starts one whose store is not open yet.
  void restart_process();
  void crash_process() { process_.reset(); }
  [[nodiscard]] DiskStore& get_store() { return *process_->store; }
  /// Reads the clock of the running process.
  [[nodiscard]] TimePoint get_time() const { return process_->loop.get_time(); }
  /// Returns the codes that the running store has passed to its failure handler.
  [[nodiscard]] const std::vector<ErrorCode>& get_failures() const { return process_->failures; }
  [[nodiscard]] int get_failure_count() const { return static_cast<int>(get_failures().size()); }

  template <typename Value, typename Start>
  Result<Value> wait_for_result(Start start) {
    return run_until_result<Value>(scheduler, start);
  }

  /// These three restart the process first.
  Result<void> format_disk(DiskFormat format = DiskFormat::kVersion2);
  Result<void> open_disk();
  Result<void> salvage_disk();

  /// Calls a method of the store whose last parameter is its callback, and returns the result.
  template <typename Value, typename Method, typename... Arguments>
  Result<Value> call_store(Method method, const Arguments&... arguments) {
    return wait_for_result<Value>(
        [&](auto callback) { (get_store().*method)(arguments..., callback); });
  }
  /// Repeats DiskStore::collect_chunks until the end of the volume.
  void collect_chunks(const ChunkKey& first_key, const std::optional<LayerMap>& layer_map,
                      Callback<void> callback);
  Result<void> upgrade_format() { return call_store<void>(&DiskStore::upgrade_format); }
  Result<void> rewrite_metadata() { return call_store<void>(&DiskStore::rewrite_metadata); }
  Result<ChunkInspection> inspect_chunk(const ChunkKey& key) {
    return call_store<ChunkInspection>(&DiskStore::inspect_chunk, key);
  }
  ChunkSummary summarize_chunk(const ChunkKey& key) {
    return call_store<std::vector<ChunkSummary>>(&DiskStore::summarize_chunks, std::vector{key})
        .value()
        .at(0);
  }
  Result<std::vector<VolumeUsage>> measure_volumes(const std::vector<PartitionId>& partition_ids = {
                                                       0, 1, 2, 3, 4}) {
    return call_store<std::vector<VolumeUsage>>(&DiskStore::measure_volumes, partition_ids);
  }

  Result<void> merge_fragment(const ChunkKey& key, ChunkFragment fragment,
                              SpacePolicy space_policy = SpacePolicy::kKeepReserve);
  Result<void> seal_chunk(const ChunkKey& key, Version seal, Digest expected_digest);
  Result<ChunkFragment> read_fragment(const ChunkKey& key, BlockRange range = kWholeChunk,
                                      const LayerSet& layers = LayerSet(0));
  Result<void> fold_volume(VolumeId volume_id, const LayerMap& layer_map);
  Result<void> delete_volume(VolumeId volume_id);
  Result<void> write_owner_record(std::string record);

  Scheduler scheduler;
  SimulatedDisk disk;
  /// Applies from the next restart.
  StoreOptions options;
  /// The same. Null for a disk that is not encrypted.
  std::shared_ptr<BlockCipher> cipher;

 private:
  struct Process {
    explicit Process(Scheduler& scheduler) : loop(scheduler) {}

    SimulatedLoop loop;
    std::unique_ptr<BlockDevice> device;
    std::optional<EncryptedDevice> encrypted_device;
    std::unique_ptr<DiskStore> store;
    std::vector<ErrorCode> failures;
  };

  std::unique_ptr<Process> process_;
};

}  // namespace kobalt
