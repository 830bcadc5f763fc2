#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "sim/simulated_disk.h"
#include "simulation/parameters.h"
#include "storage/disk_store.h"
#include "storage/encrypted_device.h"

namespace kobalt {

/// Opens a copy of a disk's durable contents with the production store, in a simulation of its own.
/// It has no effect on the simulation that the disk belongs to.
class DiskInspector {
 public:
  DiskInspector(const Parameters& parameters, SimulatedDisk::Image image);

  /// The other functions require this to be a success.
  [[nodiscard]] const Result<void>& get_open_result() const { return open_result_; }
  [[nodiscard]] const DiskStore& get_store() const { return *store_; }

  /// Returns the chunks of each partition.
  Result<std::vector<std::vector<ChunkSummary>>> list_chunks();
  Result<ChunkFragment> read_chunk(const ChunkKey& key, ReadMode mode = ReadMode::kWithData);

 private:
  std::uint32_t partition_count_;
  Scheduler scheduler_{0};
  SimulatedDisk disk_;
  SimulatedLoop loop_{scheduler_, "inspector"};
  std::unique_ptr<BlockDevice> device_;
  std::optional<EncryptedDevice> encrypted_device_;
  std::unique_ptr<DiskStore> store_;
  Result<void> open_result_;
};

}  // namespace kobalt
