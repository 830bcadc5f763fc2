#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "server/repair/comparison_pacer.h"
#include "server/repair/partition_merge.h"
#include "server/repair/spread_schedule.h"

namespace kobalt {

/// Rule R11: merges each partition from its other members whenever that is requested. This is
/// rebuild, rebalancing, recovery and anti-entropy.
///
/// A merge has two stages. Partition digests are compared in batches, one batch per source at a
/// time, and most merges end there. The partitions that differ are then transferred in priority
/// order, a few at a time, from the least busy sources. A merge that fails is repeated after a
/// delay, which grows with the time for which its source has been failing.
///
/// An epoch or a check reaches all servers at once, and a stall of all replicas at once is one that
/// no quorum hides. So each source has its own start time within a *spread period*, which grows
/// with the cluster. Recovery and hints do not wait for it. All comparisons wait for the
/// ComparisonPacer.
class RepairScheduler {
 public:
  explicit RepairScheduler(const ReplicaContext& context);

  /// Requests the merges that a new epoch needs.
  void handle_row_changes(std::span<const RowChange> changes);
  /// Requests a merge of every partition from all of its other members.
  void request_full_comparison();
  /// Records that the server may have missed writes in those of the partitions that are its own.
  void handle_hint(std::span<const PartitionId> partition_ids);
  void handle_heartbeat_reply() { pacer_.record_heartbeat_reply(); }

  /// Whether every requested merge has succeeded.
  [[nodiscard]] bool is_idle() const;
  /// Whether the only remaining merges are those that failed before.
  [[nodiscard]] bool is_settled() const;
  /// Returns a recent error that repetition alone does not fix, or an empty string.
  [[nodiscard]] std::string get_problem() const;

 private:
  /// Each has its own transfer slots, so that long transfers do not delay the short, urgent ones.
  enum class Priority : std::uint8_t {
    /// A quorum or the commit of a move waits for the merge.
    kQuorum,
    /// The copy is incomplete and another member is unreachable.
    kLastCopy,
    /// The copy is an incomplete replica.
    kFill,
    /// The copy is an incomplete target, which adds to complete replicas.
    kRebalance,
    kRoutine,
  };
  static constexpr std::size_t kPriorityCount = static_cast<std::size_t>(Priority::kRoutine) + 1;

  struct Merge {
    PartitionId partition_id;
    ServerId source_id;
    /// The result is void if the row changed after this epoch.
    Epoch start_epoch;
    /// It is also void if the own copy has changed since. See PartitionTable.
    std::uint16_t copy_revision;

    friend auto operator<=>(const Merge&, const Merge&) = default;
  };

  /// Ordered by a random number, so that the sources work on different partitions.
  using TransferQueue = absl::btree_set<std::pair<std::uint64_t, Merge>>;

  struct Source {
    std::deque<PartitionId> queued_partitions;
    /// No comparison of `queued_partitions` starts earlier.
    TimePoint start_time;
    std::vector<PartitionId> delayed_partitions;
    /// When the retries began. A source without work is forgotten, and so is this.
    std::optional<TimePoint> failing_since;
    TimePoint retry_time;
    bool is_comparing = false;
    /// Indexed by Priority.
    std::array<TransferQueue, kPriorityCount> transfer_queues;
    std::size_t transfer_count = 0;

    [[nodiscard]] bool has_transfers() const;
    [[nodiscard]] bool is_unused() const {
      return queued_partitions.empty() && delayed_partitions.empty() && !is_comparing &&
             !has_transfers();
    }
  };

  /// The running transfers into one copy of a partition.
  struct Transfer {
    ChunkClaims claims;
    std::size_t source_count = 0;
  };
  /// The partition, the epoch of its row and the revision of the copy.
  using TransferKey = std::tuple<PartitionId, Epoch, std::uint16_t>;

  void continue_full_comparison();
  void request_merge(PartitionId partition_id, const MemberList& source_ids, SpreadWindow window);
  /// Returns the source, whose queue then starts within `window`.
  Source& schedule_source(ServerId source_id, SpreadWindow window);
  void schedule_dispatch();
  void dispatch_work();
  void start_comparisons();
  /// Takes a batch from the source's queue.
  void start_comparison(ServerId source_id);
  void end_comparison(ServerId source_id);
  [[nodiscard]] std::size_t get_colocated_server_count();
  [[nodiscard]] std::size_t get_batch_size(ServerId source_id, const Source& source) const;
  void compare_digests(std::vector<Merge> merges, std::vector<Digest> own_digests);
  void finish_comparison(const std::vector<Merge>& merges, const std::vector<Digest>& own_digests,
                         const Result<proto::GetPartitionDigestsReply>& reply);
  void start_transfers(Priority priority);
  void start_transfer(Priority priority, const Merge& merge);
  void record_partial_merge(const Merge& merge, const PartitionMergeResult& result);
  void finish_merge(const Merge& merge, MergeOutcome outcome);
  void skip_source(ServerId source_id);
  void schedule_retry();
  void retry_delayed_merges();
  void schedule_periodic_comparison();

  [[nodiscard]] Duration get_spread_period(Duration period_per_server) const;
  [[nodiscard]] bool is_current(const Merge& merge) const;
  [[nodiscard]] Priority get_priority(PartitionId partition_id) const;
  /// Calls `update(progress, member_index)` if both servers are members of the partition.
  template <typename Function>
  void update_member(PartitionId partition_id, ServerId source_id, Function update);

  const ReplicaContext& context_;
  std::map<ServerId, Source> sources_;
  std::size_t comparison_count_ = 0;
  /// How long the last query of this server's own digests took.
  Duration own_latency_{};
  /// Sources take turns in the order of their ids.
  ServerId last_compared_source_id_;
  SpreadSchedule spread_schedule_;
  ComparisonPacer pacer_;
  /// Counted once per epoch.
  std::size_t colocated_server_count_ = 0;
  Epoch colocated_count_epoch_ = 0;
  /// Indexed by Priority.
  std::array<std::size_t, kPriorityCount> transfer_counts_{};
  /// The sum of the sizes of the sources' transfer queues, also by Priority.
  std::array<std::size_t, kPriorityCount> queued_transfer_counts_{};
  absl::node_hash_map<TransferKey, Transfer> transfers_;
  /// The partitions for which a full comparison has yet to request merges.
  std::vector<PartitionId> unrequested_partitions_;
  std::string problem_;
  TimePoint problem_time_;
  Timer dispatch_timer_;
  Timer request_timer_;
  Timer start_timer_;
  Timer retry_timer_;
  Timer comparison_timer_;
};

}  // namespace kobalt
