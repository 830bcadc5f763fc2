#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "monitor/commit/commit_quorum.h"
#include "monitor/log/change_log.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Puts all operations in one order (rule R3) and commits them in batches, one batch at a time.
/// An operation's completion runs after its batch has been written to the log, stored by a commit
/// quorum and applied to the state, or, for a batch without edits, after leadership has been
/// confirmed. Operations are thus linearizable. Between batches it compacts the log. Under a stream
/// of concurrent operations it waits briefly, so that more of them share a commit.
class TransactionPipeline {
 public:
  /// Edits the draft and returns the completion.
  using Operation = absl::AnyInvocable<Task(ChangeDraft&)>;

  enum class Scope {
    /// May edit the map, and waits until the next epoch is due.
    kMap,
    /// Leaves the map as it is, and joins the next batch.
    kRecords,
    /// Also runs while the pipeline is stalled. Its edits are then discarded.
    kQuery,
    /// Edits only log positions and marks of clean stops, which by themselves need no quorum.
    kPositions,
  };

  struct Stores {
    ChangeLog& log;
    CommitQuorum& quorum;
  };

  /// Begins the term with an empty commit. `commit_handler` runs after each batch, before the
  /// completions.
  TransactionPipeline(EventLoop& loop, Stores stores, ClusterState& state, Duration epoch_interval,
                      Task commit_handler);

  /// Fails if the queues are full, or if the operation would need a commit quorum that is missing.
  [[nodiscard]] Result<void> check_admission(Scope scope) const;
  [[nodiscard]] bool has_map_operations() const { return !get_queue(Scope::kMap).empty(); }
  [[nodiscard]] bool is_epoch_due() const { return loop_.get_time() >= next_epoch_time_; }
  /// Makes the epoch after the one that is being drafted due after `delay`, not the usual interval.
  void expedite_epoch(Duration delay) { expedited_interval_ = delay; }

  /// Returns whether the term's first commit has taken effect. Until then the state may be a
  /// restored one, and no epoch, generation, layer or tombstone may be handed out from it.
  [[nodiscard]] bool is_established() const { return is_established_; }
  /// Returns whether a commit has waited so long for its quorum that queries run ahead of it.
  [[nodiscard]] bool is_stalled() const { return pending_ && pending_->is_stalled; }
  /// Returns whether a change of the volume is in the log and not known to have taken effect.
  [[nodiscard]] bool is_in_doubt(VolumeId volume_id) const {
    return is_stalled() && pending_->volume_ids.contains(volume_id);
  }

  /// Returns the server's record in a change that is in the log and waits for its quorum, or null.
  [[nodiscard]] const proto::ServerRecord* find_pending_record(std::uint32_t server_id) const;

  /// Returns the version that etcd holds, even if its commit still waits for a quorum.
  [[nodiscard]] ClusterVersion get_logged_version() const {
    return pending_ ? std::max(state_.get_version(), get_stated_version(pending_->batch.change))
                    : state_.get_version();
  }

  void submit_operation(Scope scope, Operation operation);

  /// Runs `policy` first in the next batch that can edit, on an empty draft, in place of any that
  /// is pending. It must be called at least once per keepalive interval.
  void submit_policy(absl::AnyInvocable<void(ChangeDraft&)> policy);

  /// Records `reason` as the state's stale_reason ahead of all operations, and abandons the commit
  /// that waits for its quorum. Only the first call has an effect.
  void mark_stale(std::string reason);
  [[nodiscard]] bool is_marked_stale() const { return !stale_reason_.empty(); }

  /// Commits `snapshot` in place of the whole log, after which the pipeline runs nothing more.
  void replace_state(const proto::StateChange& snapshot, Task completion);
  /// Like replace_state(), but the pipeline then stalls until replace_state() is called: it keeps
  /// the leadership, answers queries from the previous state and writes no change.
  void write_provisional_state(const proto::StateChange& snapshot, Task completion);

 private:
  struct Batch {
    proto::StateChange change;
    std::vector<Task> completions;
  };

  /// A commit that is in the log.
  struct PendingCommit {
    Batch batch;
    bool has_quorum = false;
    bool is_stalled = false;
    /// Filled when it stalls.
    absl::flat_hash_set<VolumeId> volume_ids;
  };

  [[nodiscard]] const std::deque<Operation>& get_queue(Scope scope) const {
    return queues_[static_cast<std::size_t>(scope)];
  }
  [[nodiscard]] bool has_batch() const;
  void schedule_step();
  void run_step();
  void finish_step();
  void begin_term();
  void migrate_state();
  void run_operations(Scope scope, ChangeDraft& draft, Batch& batch);
  void run_batch();
  void run_queries();
  void write_batch(Batch batch);
  void wait_for_quorum(Batch batch, std::string_view bytes);
  void mark_stalled();
  void apply_batch(Batch batch);
  void compact_log();

  EventLoop& loop_;
  Stores stores_;
  ClusterState& state_;
  Duration epoch_interval_;
  Task commit_handler_;
  std::uint64_t term_id_;

  absl::AnyInvocable<void(ChangeDraft&)> policy_;
  /// Indexed by scope.
  std::array<std::deque<Operation>, 4> queues_;
  Task replacement_;
  std::string stale_reason_;
  std::optional<PendingCommit> pending_;
  std::optional<CheckpointEncoder> checkpoint_;

  TimePoint next_batch_time_ = TimePoint::min();
  TimePoint next_epoch_time_;
  std::optional<Duration> expedited_interval_;
  /// The epoch for which the commit sets were last considered.
  Epoch sets_epoch_ = 0;
  bool is_established_ = false;
  /// The log no longer holds `state_`, so no change of `state_` may be appended.
  bool has_provisional_state_ = false;
  /// While set, the log has an operation in progress or a step is scheduled.
  bool is_busy_ = false;
  /// Batches and parts of a checkpoint alternate.
  bool was_compacting_ = false;
  Timer stall_timer_;
  Timer batch_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
