#include "monitor/transaction_pipeline.h"

#include <utility>

#include "base/check.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxQueuedOperations = 65536;
/// Bounds the time for which a batch occupies the event loop.
constexpr std::size_t kMaxBatchOperations = 2048;

void run_operations(std::deque<TransactionPipeline::Operation>& operations, ChangeDraft& draft,
                    std::vector<Task>& completions) {
  for (std::size_t count = 0; count < kMaxBatchOperations && !operations.empty(); ++count) {
    completions.push_back(operations.front()(draft));
    operations.pop_front();
  }
}

}  // namespace

TransactionPipeline::TransactionPipeline(EventLoop& loop, ChangeLog& log, ClusterState& state,
                                         Archiver& archiver, Duration epoch_interval,
                                         Task commit_handler)
    : loop_(loop),
      log_(log),
      state_(state),
      archiver_(archiver),
      epoch_interval_(epoch_interval),
      commit_handler_(std::move(commit_handler)),
      next_epoch_time_(loop.get_time()) {}

bool TransactionPipeline::has_capacity() const {
  return record_operations_.size() + map_operations_.size() < kMaxQueuedOperations;
}

void TransactionPipeline::submit_operation(Scope scope, Operation operation) {
  (scope == Scope::kMap ? map_operations_ : record_operations_).push_back(std::move(operation));
  schedule_batch();
}

void TransactionPipeline::submit_policy(absl::AnyInvocable<void(ChangeDraft&)> policy) {
  policy_ = std::move(policy);
  schedule_batch();
}

void TransactionPipeline::replace_state(const proto::StateChange& snapshot, Task completion) {
  replacement_ = [this, bytes = encode_change(snapshot),
                  completion = std::move(completion)]() mutable {
    log_.replace_content(std::move(bytes), lifetime_.guard(std::move(completion)));
  };
  schedule_batch();
}

void TransactionPipeline::schedule_batch() {
  // Map operations wait for a policy, so that both share an epoch and neither starves the other.
  if (!is_busy_ &&
      (policy_ || replacement_ || (admits_record_operations_ && !record_operations_.empty()))) {
    is_busy_ = true;
    loop_.defer_task(lifetime_.guard([this] { run_batch(); }));
  }
}

void TransactionPipeline::run_batch() {
  if (replacement_) {
    replacement_();
    return;
  }
  ChangeDraft draft(state_);
  std::vector<Task> completions;
  if (policy_) {
    std::exchange(policy_, nullptr)(draft);
    if (admits_map_operations_ && is_epoch_due()) {
      run_operations(map_operations_, draft, completions);
    }
  }
  if (admits_record_operations_) {
    run_operations(record_operations_, draft, completions);
  }
  proto::StateChange change = std::move(draft).build_change();
  if (!change.map_delta().empty()) {
    next_epoch_time_ =
        loop_.get_time() + std::exchange(expedited_interval_, {}).value_or(epoch_interval_);
  }
  std::string bytes;
  if (change.sequence() != 0) {
    bytes = encode_change(change);
  }
  if (bytes.empty() && completions.empty() && !log_.is_keepalive_due()) {
    continue_pipeline();
    return;
  }
  const auto committed = std::make_shared<proto::StateChange>(std::move(change));
  Task finish = [this, committed, completions = std::move(completions)]() mutable {
    finish_batch(*committed, std::move(completions));
  };
  log_.append_bytes(std::move(bytes),
                    lifetime_.guard([this, committed, finish = std::move(finish)]() mutable {
                      archiver_.archive_change(*committed, std::move(finish));
                    }));
}

void TransactionPipeline::finish_batch(const proto::StateChange& change,
                                       std::vector<Task> completions) {
  KOBALT_CHECK(state_.apply_change(change).has_value());
  commit_handler_();
  for (Task& completion : completions) {
    completion();
  }
  if (log_.is_snapshot_due()) {
    log_.replace_content(state_.encode_snapshot(),
                         lifetime_.guard([this] { continue_pipeline(); }));
  } else {
    continue_pipeline();
  }
}

void TransactionPipeline::continue_pipeline() {
  is_busy_ = false;
  schedule_batch();
}

}  // namespace kobalt
