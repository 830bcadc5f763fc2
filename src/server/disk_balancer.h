#pragma once

#include <memory>

#include "server/disk/partition_copier.h"
#include "server/repair/garbage_collector.h"
#include "server/repair/repair_scheduler.h"

namespace kobalt {

/// Moves partitions between a server's disks, one batch at a time, to keep them equally full and to
/// empty those that are draining.
///
/// A batch is copied while it serves, and then stops voting for the last differences and the
/// handover. The other replicas serve meanwhile, so only partitions whose members all vote move.
class DiskBalancer {
 public:
  /// Runs its argument once the monitors have seen the disks' present log positions.
  using PositionReporter = std::function<void(Task)>;

  DiskBalancer(const ReplicaContext& context, RepairScheduler& scheduler,
               GarbageCollector& garbage_collector, PositionReporter report_positions);

  void apply_orders(const proto::DiskOrders& orders);
  /// Must precede every change of the assignment's disks.
  void cancel_batch();
  [[nodiscard]] bool is_balancing() const { return batch_ != nullptr || conditions_.is_running; }

 private:
  struct Batch {
    LocalMove limits;
    Disk* source = nullptr;
    Disk* target = nullptr;
    /// Partitions with data that have not been measured, and the chunks of the last one.
    std::vector<PartitionId> candidates;
    std::vector<ChunkSummary> unmeasured_chunks;
    std::uint64_t candidate_bytes = 0;
    std::vector<PartitionId> partition_ids;
    std::uint64_t selected_bytes = 0;
    /// Set from the beginning of the assignment's move.
    std::unique_ptr<PartitionCopier> copier;
    int pass_count = 0;
    bool is_locked = false;
    Lifetime lifetime;
  };

  /// Returns a callback that abandons the batch on an error, and otherwise passes on the value.
  template <typename Function>
  auto continue_with(Function function);

  void abandon_batch(const Error& error);
  void plan_moves();
  void delete_empty_copies(Disk& disk);
  [[nodiscard]] bool can_move(PartitionId partition_id, bool is_urgent) const;
  void start_next_batch();
  void select_empty_partitions(const std::vector<PartitionId>& partition_ids,
                               const std::vector<Digest>& digests);
  void measure_next_candidate();
  void measure_next_chunk();
  void begin_move();
  void copy_differences();
  void lock_batch();
  void commit_move(std::vector<PartitionId> copied_partitions);
  void resume_partitions();

  const ReplicaContext& context_;
  RepairScheduler& scheduler_;
  GarbageCollector& garbage_collector_;
  PositionReporter report_positions_;
  BalanceConditions conditions_;
  absl::flat_hash_set<ServerId> impaired_server_ids_;
  /// The planned moves that have not been tried, in reverse order.
  std::vector<LocalMove> remaining_moves_;
  /// A coarse summary of the conditions under which a plan was last tried.
  std::vector<std::uint64_t> last_summary_;
  Duration retry_interval_{};
  TimePoint retry_time_;
  absl::flat_hash_map<PartitionId, int> move_counts_;
  TimePoint move_count_reset_time_;
  /// How often in a row a locked batch has timed out. Each time doubles the timeout.
  int lock_timeout_count_ = 0;
  std::unique_ptr<Batch> batch_;
  Timer timer_;
};

}  // namespace kobalt
