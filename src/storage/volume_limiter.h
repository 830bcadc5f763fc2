#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>
#include <optional>
#include <vector>

#include "storage/chunk_sequencer.h"

namespace kobalt::storage {

/// Keeps one volume from filling the device's queue and the commits. While several volumes use the
/// disk, each may have a bounded number of blocks in flight, and its further operations are *held*.
///
/// Small and large transfers have a bound each, so that a volume's small requests overtake its
/// large ones and its repairs. The operations of one chunk keep their order.
class VolumeLimiter {
 public:
  VolumeLimiter(EventLoop& loop, std::uint64_t max_running_blocks)
      : loop_(loop), max_running_blocks_(max_running_blocks) {}

  /// Accounts for a new operation. Returns false, having moved from it, if it is held.
  [[nodiscard]] bool admit_or_hold(ChunkOperation& operation);
  /// Call this once for each operation with `transfer_blocks` > 0, held or not, when it completes.
  /// Returns true if take_ready_operation should be called.
  bool finish_transfer(VolumeId volume_id, std::uint64_t transfer_blocks);

  /// Returns a held operation that may start now.
  std::optional<ChunkOperation> take_ready_operation();
  /// For a store that has failed: returns every held operation, in order of submission, and ends
  /// the accounting.
  std::list<ChunkOperation> take_held_operations();

 private:
  /// The transfers of one volume and size class.
  struct Flow {
    std::uint64_t running_blocks = 0;
    /// Also has the operations of the other class that follow one of these on its chunk.
    std::list<ChunkOperation> held_operations;
  };
  using Flows = std::array<Flow, 2>;

  struct HeldChunk {
    std::size_t flow_index = 0;
    std::uint32_t operation_count = 0;
  };

  /// Counts the operation as running, if its flow has room.
  bool try_start_operation(Flows& flows, const ChunkOperation& operation) const;

  EventLoop& loop_;
  std::uint64_t max_running_blocks_;
  /// The volumes with a running or held transfer.
  absl::flat_hash_map<VolumeId, Flows> volumes_;
  absl::flat_hash_map<ChunkKey, HeldChunk> held_chunks_;
  std::vector<VolumeId> ready_volume_ids_;
  VolumeId last_volume_id_ = 0;
  /// The bounds apply until then.
  TimePoint sharing_end_time_ = TimePoint::min();
};

}  // namespace kobalt::storage
