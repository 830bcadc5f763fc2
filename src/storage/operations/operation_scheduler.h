#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "storage/operations/chunk_sequencer.h"
#include "storage/queue/device_queue.h"

namespace kobalt::storage {

/// Orders the operations of a store and applies backpressure. They pass the DeviceQueue first.
///
/// A mutation is *admitted*, in order of submission, when the open commit, the log, the data area
/// and the overlay have room for it. After that it waits only for index pages, so maintenance
/// can bypass the admission queue and never waits behind a mutation that waits for it. A read joins
/// the queue only if that holds an operation on its chunk.
class OperationScheduler {
 public:
  /// `progress_handler` runs when a waiting operation has finished, and must arrange a later call
  /// of resume_operations.
  OperationScheduler(StoreContext& context, Task progress_handler);

  void submit_operation(ChunkOperation operation);
  /// Submits `operation` with `apply(view)` as its function. `callback` gets the result when the
  /// state of `range` that led to it is durable (rule R4).
  template <typename Value, typename Apply>
  void submit_request(ChunkOperation operation, BlockRange range, Apply apply,
                      Callback<Value> callback) {
    operation.execute = [this, key = operation.key, share = operation.share, range,
                         apply = std::move(apply),
                         callback = std::move(callback)](ChunkView* view) mutable {
      CommitPipeline& pipeline = context_.pipeline;
      const std::uint64_t data_bytes = pipeline.get_open_data_bytes();
      Result<Value> result =
          view != nullptr ? Result<Value>(apply(*view)) : tl::unexpected(*pipeline.get_failure());
      if (view != nullptr && !view->is_complete()) {
        return;
      }
      if (share.cost > 0 && context_.device.has_queue()) {
        finish_transfer_when_durable(key, range, share,
                                     pipeline.get_open_data_bytes() > data_bytes);
      }
      pipeline.complete_when_durable(key, range, std::move(result), std::move(callback));
    };
    submit_operation(std::move(operation));
  }
  /// `sample` is empty if the operation has not used the device.
  void finish_transfer(const ChunkKey& key, const DeviceShare& share,
                       std::optional<LatencySample> sample);
  [[nodiscard]] std::uint32_t get_max_transfer_blocks() const {
    return device_queue_.get_max_transfer_blocks();
  }
  [[nodiscard]] bool has_device_queue() const { return context_.device.has_queue(); }
  /// Calls SpaceReclaimer::end_read, and resumes the operations that wait for the freed space.
  void end_read(CommitId open_commit_id);

  [[nodiscard]] bool has_capacity(const ResourceDemand& demand);
  /// Bypasses the admission queue. Requires has_capacity(operation.demand).
  void submit_maintenance(ChunkOperation operation);
  /// While this is set, mutations wait if the overlay is full.
  void set_overlay_shrinking(bool is_shrinking) { is_overlay_shrinking_ = is_shrinking; }
  /// Returns whether a mutation waits for the space that unresolved writes may hold.
  [[nodiscard]] bool is_waiting_for_resolution() const {
    return !admission_queue_.empty() && needs_unresolved_space(admission_queue_.front().demand);
  }

  /// Runs `task`, possibly at once, when every mutation submitted so far to a chunk for which
  /// `is_selected` holds has run or failed. The task must not run a user's callback.
  void run_after_mutations(absl::FunctionRef<bool(const ChunkKey&)> is_selected, Task task);
  void run_after_mutations(VolumeId volume_id, Task task);
  void run_after_mutations(std::span<const PartitionId> partition_ids, Task task);
  void run_after_mutations(std::span<const ChunkKey> keys, Task task);

  /// Call this when a resource may have become available.
  void resume_operations();
  void fail_operations();

 private:
  struct Barrier {
    std::vector<std::uint64_t> sequences;
    Task task;
  };

  void finish_transfer_when_durable(const ChunkKey& key, BlockRange range, const DeviceShare& share,
                                    bool has_written_data);
  [[nodiscard]] bool can_admit(const ResourceDemand& demand);
  [[nodiscard]] bool needs_unresolved_space(const ResourceDemand& demand) const;
  void note_waiting(const ChunkKey& key, const ResourceDemand& demand, std::uint64_t sequence);
  void run_ready_barriers();
  void start_or_enqueue(ChunkOperation&& operation);
  void start_operation(ChunkOperation&& operation);
  void finish_operation(const ChunkOperation& operation);

  StoreContext& context_;
  Task progress_handler_;
  DeviceQueue<ChunkOperation> device_queue_;
  ChunkSequencer sequencer_;
  std::uint64_t next_sequence_ = 0;
  std::deque<ChunkOperation> admission_queue_;
  absl::flat_hash_map<ChunkKey, std::uint32_t> queued_counts_;
  /// The total demand of the admitted operations that have not run.
  ResourceDemand reserved_;
  /// The mutations that have not run, by sequence.
  absl::btree_map<std::uint64_t, ChunkKey> waiting_mutations_;
  std::list<Barrier> barriers_;
  bool is_overlay_shrinking_ = true;
};

}  // namespace kobalt::storage
