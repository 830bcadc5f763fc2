#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "storage/chunk_sequencer.h"
#include "storage/volume_limiter.h"

namespace kobalt::storage {

/// Orders the operations of a store and applies backpressure. They pass VolumeLimiter first.
///
/// A mutation is *admitted*, in order of submission, when the open commit, the log, the data area
/// and the overlay have room for it. After that it waits only for index pages, so the index flusher
/// can bypass the admission queue and never waits behind a mutation that waits for it. A read joins
/// the queue only if that holds an operation on its chunk.
class OperationScheduler {
 public:
  /// `progress_handler` runs when a waiting operation has finished, and must arrange a later call
  /// of resume_operations.
  OperationScheduler(StoreContext& context, Task progress_handler);

  void submit_operation(ChunkOperation operation);
  /// Call this when an operation has completed, with the `transfer_blocks` of its demand.
  void finish_transfer(VolumeId volume_id, std::uint64_t transfer_blocks);

  [[nodiscard]] bool has_capacity(const ResourceDemand& demand);
  /// Bypasses the admission queue. Requires has_capacity(operation.demand).
  void submit_index_flush(ChunkOperation operation);
  /// While this is set, mutations wait if the overlay is full.
  void set_overlay_shrinking(bool is_shrinking) { is_overlay_shrinking_ = is_shrinking; }

  /// Runs `task`, possibly at once, when every operation submitted so far has run or failed. The
  /// task must not run a user's callback.
  void run_after_operations(Task task);

  /// Call this when a resource may have become available.
  void resume_operations();
  void fail_operations();

 private:
  struct Barrier {
    std::uint64_t end_sequence;
    Task task;
  };

  [[nodiscard]] bool can_admit(const ResourceDemand& demand);
  void start_or_enqueue(ChunkOperation&& operation);
  void start_operation(ChunkOperation&& operation);
  void finish_operation(const ChunkOperation& operation);

  StoreContext& context_;
  Task progress_handler_;
  VolumeLimiter limiter_;
  ChunkSequencer sequencer_;
  std::uint64_t next_sequence_ = 0;
  std::deque<ChunkOperation> admission_queue_;
  absl::flat_hash_map<ChunkKey, std::uint32_t> queued_counts_;
  /// The total demand of the admitted operations that have not run.
  ResourceDemand reserved_;
  absl::btree_set<std::uint64_t> waiting_sequences_;
  std::deque<Barrier> barriers_;
  bool is_overlay_shrinking_ = true;
};

}  // namespace kobalt::storage
