#include "monitor/commit/transaction_pipeline.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"
#include "base/units.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxQueuedOperations = 65536;
/// Per scope. Bounds the time for which a batch occupies the event loop.
constexpr std::size_t kMaxBatchOperations = 1024;
/// A batch with this many bytes of volume records takes no further command.
constexpr std::uint64_t kMaxBatchVolumeBytes = 4 * kMiB;

/// A commit costs the leader, etcd and the witnesses about as much as ten commands. So the interval
/// after a batch of several operations grows with their number. It delays no lone sender, and at
/// most limits the rate to 2,000 operations per second.
constexpr Duration kBatchIntervalPerOperation = 500us;
constexpr Duration kMaxBatchInterval = 8ms;
constexpr std::ptrdiff_t kMinPacedOperationCount = 3;

constexpr Duration kStallTimeout = 500ms;
/// Gives the servers time to show that the state is stale before it answers any query.
constexpr Duration kFirstStallTimeout = 1500ms;

void propose_commit_sets(const CommitQuorum& quorum, ChangeDraft& draft) {
  const auto loses_disks = [&](ServerId server_id) {
    const proto::ServerRecord* record = draft.find_record(server_id);
    return record == nullptr || record->disks().empty();
  };
  if (std::optional<proto::CommitSets> sets = quorum.propose_sets(loses_disks)) {
    draft.set_commit_sets(std::move(*sets));
  }
}

}  // namespace

TransactionPipeline::TransactionPipeline(EventLoop& loop, Stores stores, ClusterState& state,
                                         Duration epoch_interval, Task commit_handler)
    : loop_(loop),
      stores_(stores),
      state_(state),
      epoch_interval_(epoch_interval),
      commit_handler_(std::move(commit_handler)),
      term_id_(loop.generate_random() | 1U),
      stale_reason_(state.get_stale_reason()),
      next_epoch_time_(loop.get_time()),
      is_busy_(true),
      stall_timer_(loop),
      batch_timer_(loop) {
  loop_.defer_task(lifetime_.guard([this] { begin_term(); }));
}

Result<void> TransactionPipeline::check_admission(Scope scope) const {
  if (get_queue(scope).size() >= kMaxQueuedOperations) {
    return make_error(ErrorCode::kOverloaded, "the monitor's queue of operations is full");
  }
  const bool needs_quorum =
      scope == Scope::kPositions ? pending_.has_value() : scope != Scope::kQuery;
  if (needs_quorum && !is_marked_stale() && !stores_.quorum.get_outage().empty() &&
      !stores_.quorum.can_commit_with_half()) {
    return make_error(ErrorCode::kUnavailable, "{}", stores_.quorum.get_outage());
  }
  return {};
}

const proto::ServerRecord* TransactionPipeline::find_pending_record(std::uint32_t server_id) const {
  if (!pending_) {
    return nullptr;
  }
  const auto& records = pending_->batch.change.servers();
  const auto record = std::ranges::find(records, server_id, &proto::ServerRecord::server_id);
  return record == records.end() ? nullptr : &*record;
}

void TransactionPipeline::submit_operation(Scope scope, Operation operation) {
  queues_[static_cast<std::size_t>(scope)].push_back(std::move(operation));
  schedule_step();
}

void TransactionPipeline::submit_policy(absl::AnyInvocable<void(ChangeDraft&)> policy) {
  policy_ = std::move(policy);
  schedule_step();
}

void TransactionPipeline::mark_stale(std::string reason) {
  if (!is_marked_stale()) {
    stale_reason_ = std::move(reason);
    stores_.quorum.stop_ordering();
    schedule_step();
  }
}

void TransactionPipeline::replace_state(const proto::StateChange& snapshot, Task completion) {
  replacement_ = [this, bytes = encode_change(snapshot), schema = get_stated_version(snapshot),
                  sequence = snapshot.sequence(), completion = std::move(completion)]() mutable {
    // The servers remember rounds that derive from the terms of the lost log.
    stores_.log.raise_term(sequence);
    stores_.log.set_next_schema(schema);
    stores_.log.replace_content(std::move(bytes), lifetime_.guard(std::move(completion)));
  };
  schedule_step();
}

void TransactionPipeline::write_provisional_state(const proto::StateChange& snapshot,
                                                  Task completion) {
  replace_state(snapshot, [this, completion = std::move(completion)]() mutable {
    has_provisional_state_ = true;
    if (!pending_) {
      pending_ = PendingCommit();
    }
    mark_stalled();
    completion();
    finish_step();
  });
}

bool TransactionPipeline::has_batch() const {
  // Map operations wait for a policy, so that both share an epoch and neither starves the other.
  return policy_ || !get_queue(Scope::kRecords).empty() || !get_queue(Scope::kQuery).empty() ||
         !get_queue(Scope::kPositions).empty();
}

void TransactionPipeline::schedule_step() {
  if (!std::exchange(is_busy_, true)) {
    loop_.defer_task(lifetime_.guard([this] { run_step(); }));
  }
}

void TransactionPipeline::finish_step() {
  is_busy_ = false;
  schedule_step();
}

void TransactionPipeline::run_step() {
  const bool is_compaction_due =
      is_established_ && !is_marked_stale() &&
      (checkpoint_ || stores_.log.is_snapshot_due(state_.get_catalog_totals().record_bytes));
  if (replacement_) {
    std::exchange(replacement_, nullptr)();
  } else if (!has_provisional_state_ && stale_reason_ != state_.get_stale_reason()) {
    stall_timer_.cancel();
    pending_.reset();
    Batch batch;
    batch.change.set_stale_reason(stale_reason_);
    write_batch(std::move(batch));
  } else if (!has_provisional_state_ && pending_ && pending_->has_quorum) {
    stall_timer_.cancel();
    is_established_ = true;
    apply_batch(std::exchange(pending_, std::nullopt).value().batch);
  } else if (pending_) {
    run_queries();
  } else if (state_.needs_migration() && !is_marked_stale()) {
    migrate_state();
  } else if (is_compaction_due && !(was_compacting_ && has_batch())) {
    was_compacting_ = true;
    compact_log();
  } else if (!has_batch()) {
    is_busy_ = false;
  } else if (const TimePoint now = loop_.get_time(); now < next_batch_time_) {
    batch_timer_.start(next_batch_time_ - now, [this] { finish_step(); });
  } else {
    was_compacting_ = false;
    run_batch();
  }
}

void TransactionPipeline::begin_term() {
  Batch batch;
  if (is_marked_stale()) {
    finish_step();
  } else if (state_.needs_migration()) {
    wait_for_quorum(std::move(batch), {});
  } else {
    batch.change.set_sequence(state_.get_sequence() + 1);
    batch.change.set_term_id(term_id_);
    batch.change.set_is_empty_commit(true);
    write_batch(std::move(batch));
  }
}

void TransactionPipeline::migrate_state() {
  ChangeDraft draft(state_);
  draft.raise_version(kMinPeerVersion);
  propose_commit_sets(stores_.quorum, draft);
  Batch batch;
  batch.change = std::move(draft).build_change();
  batch.change.set_term_id(term_id_);
  stores_.log.set_next_schema(kMinPeerVersion);
  write_batch(std::move(batch));
}

void TransactionPipeline::run_operations(Scope scope, ChangeDraft& draft, Batch& batch) {
  std::deque<Operation>& queue = queues_[static_cast<std::size_t>(scope)];
  const auto is_full = [&](std::size_t count) {
    return count == kMaxBatchOperations ||
           (scope == Scope::kRecords && draft.get_volume_bytes() >= kMaxBatchVolumeBytes);
  };
  for (std::size_t count = 0; !queue.empty() && !is_full(count); ++count) {
    batch.completions.push_back(queue.front()(draft));
    queue.pop_front();
  }
}

void TransactionPipeline::run_batch() {
  ChangeDraft draft(state_);
  Batch batch;
  auto policy = std::exchange(policy_, nullptr);
  if (policy && !is_marked_stale()) {
    policy(draft);
  }
  if (policy && is_epoch_due()) {
    run_operations(Scope::kMap, draft, batch);
  }
  run_operations(Scope::kRecords, draft, batch);
  run_operations(Scope::kQuery, draft, batch);

  const bool has_new_epoch =
      std::exchange(sets_epoch_, state_.get_map().epoch) != state_.get_map().epoch;
  if (!is_marked_stale() && (has_new_epoch || (policy && stores_.quorum.is_reachable()))) {
    propose_commit_sets(stores_.quorum, draft);
  }
  const bool needs_quorum = draft.has_edits();
  KOBALT_CHECK(!needs_quorum || (is_established_ && !is_marked_stale()));
  run_operations(Scope::kPositions, draft, batch);
  if (const std::ptrdiff_t count = std::ssize(batch.completions);
      count >= kMinPacedOperationCount) {
    next_batch_time_ = loop_.get_time() +
                       std::min<Duration>(kBatchIntervalPerOperation * count, kMaxBatchInterval);
  }
  if (!is_mutated("upgrade_keep_schema_version")) {
    stores_.log.set_next_schema(draft.get_version());
  }

  batch.change = std::move(draft).build_change();
  if (!needs_quorum) {
    batch.change.clear_sequence();
  }
  if (!batch.change.map_delta().empty()) {
    KOBALT_CHECK(needs_quorum);
    next_epoch_time_ =
        loop_.get_time() + std::exchange(expedited_interval_, {}).value_or(epoch_interval_);
  }
  write_batch(std::move(batch));
}

void TransactionPipeline::run_queries() {
  Batch batch;
  std::deque<Operation>& queries = queues_[static_cast<std::size_t>(Scope::kQuery)];
  while (is_stalled() && !queries.empty() && batch.completions.size() < kMaxBatchOperations) {
    // The edits of a lease renewal are never committed, so no other query may see them.
    ChangeDraft discarded(state_);
    batch.completions.push_back(queries.front()(discarded));
    queries.pop_front();
  }
  if (batch.completions.empty() && !stores_.log.is_keepalive_due()) {
    is_busy_ = false;
    return;
  }
  stores_.log.append_bytes({}, lifetime_.guard([this, batch = std::move(batch)]() mutable {
    for (Task& completion : batch.completions) {
      completion();
    }
    finish_step();
  }));
}

void TransactionPipeline::write_batch(Batch batch) {
  std::string bytes;
  if (batch.change.sequence() != 0 || batch.change.ByteSizeLong() > 0) {
    bytes = encode_change(batch.change);
  }
  if (bytes.empty() && batch.completions.empty() && !stores_.log.is_keepalive_due()) {
    finish_step();
    return;
  }
  Task completion = lifetime_.guard([this, bytes, batch = std::move(batch)]() mutable {
    if (batch.change.sequence() == 0) {
      apply_batch(std::move(batch));
    } else {
      wait_for_quorum(std::move(batch), bytes);
    }
  });
  stores_.log.append_bytes(std::move(bytes), std::move(completion));
}

void TransactionPipeline::wait_for_quorum(Batch batch, std::string_view bytes) {
  pending_ = {std::move(batch)};
  stall_timer_.start(is_established_ ? kStallTimeout : kFirstStallTimeout,
                     [this] { mark_stalled(); });
  Task completion = [this] {
    if (pending_) {
      pending_->has_quorum = true;
      schedule_step();
    }
  };
  const proto::StateChange& change = pending_->batch.change;
  if (change.sequence() != 0) {
    stores_.quorum.store_commit(change, bytes, std::move(completion));
  } else {
    stores_.quorum.wait_for_majority(std::move(completion));
  }
  finish_step();
}

void TransactionPipeline::mark_stalled() {
  pending_->is_stalled = true;
  for (const proto::VolumeRecord& volume : pending_->batch.change.volumes()) {
    pending_->volume_ids.insert(volume.volume_id());
  }
  if (!is_established_) {
    pending_->volume_ids.insert(state_.get_changed_volume_ids().begin(),
                                state_.get_changed_volume_ids().end());
  }
  schedule_step();
}

void TransactionPipeline::apply_batch(Batch batch) {
  KOBALT_CHECK(state_.apply_change(std::move(batch.change)).has_value());
  commit_handler_();
  for (Task& completion : batch.completions) {
    completion();
  }
  finish_step();
}

void TransactionPipeline::compact_log() {
  ChangeLog& log = stores_.log;
  Task completion = lifetime_.guard([this] { finish_step(); });
  if (checkpoint_ && checkpoint_->is_complete()) {
    checkpoint_.reset();
    log.finish_checkpoint(std::move(completion));
  } else {
    if (!checkpoint_) {
      checkpoint_.emplace();
      log.begin_checkpoint();
    }
    // The margin is for the last volume, so that a part usually takes one page.
    log.append_bytes(checkpoint_->encode_next_part(state_, log.get_page_bytes() / 8 * 7),
                     std::move(completion));
  }
}

}  // namespace kobalt
