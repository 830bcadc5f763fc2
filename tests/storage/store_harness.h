#pragma once

#include <memory>

#include "sim/simulated_disk.h"
#include "sim/test_support.h"
#include "storage/disk_store.h"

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
  /// Returns the codes that the running store has passed to its failure handler.
  [[nodiscard]] const std::vector<ErrorCode>& get_failures() const { return process_->failures; }
  [[nodiscard]] int get_failure_count() const { return static_cast<int>(get_failures().size()); }

  template <typename Value, typename Start>
  Result<Value> wait_for_result(Start start) {
    return run_until_result<Value>(scheduler, start);
  }

  /// These two restart the process first.
  Result<void> format_disk();
  Result<void> open_disk();

  Result<void> merge_fragment(const ChunkKey& key, ChunkFragment fragment,
                              SpacePolicy space_policy = SpacePolicy::kKeepReserve);
  Result<void> seal_chunk(const ChunkKey& key, Version seal, Digest expected_digest);
  Result<ChunkFragment> read_fragment(const ChunkKey& key, BlockRange range = kWholeChunk,
                                      const LayerSet& layers = LayerSet(0));
  Result<void> fold_volume(VolumeId volume_id, LayerMap layer_map);
  Result<void> delete_volume(VolumeId volume_id);
  Result<void> write_owner_record(std::string record);

  Scheduler scheduler;
  SimulatedDisk disk;
  /// Applies from the next restart.
  StoreOptions options;

 private:
  struct Process {
    explicit Process(Scheduler& scheduler) : loop(scheduler) {}

    SimulatedLoop loop;
    std::unique_ptr<BlockDevice> device;
    std::unique_ptr<DiskStore> store;
    std::vector<ErrorCode> failures;
  };

  std::unique_ptr<Process> process_;
};

}  // namespace kobalt
