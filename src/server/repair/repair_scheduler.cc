#include "server/repair/repair_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "placement/stable_hash.h"
#include "server/repair/chunk_merge.h"
#include "server/store_query.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryDelay = 250ms;
/// A retry waits for this fraction of the time for which the source has been failing.
constexpr int kBackoffDivisor = 8;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kComparisonTimeout = 1s;
constexpr Duration kProblemLifetime = 10s;
/// Keeps the periodic comparison of a large cluster from opening many connections per second.
constexpr Duration kComparisonIntervalPerSource = 2s;
/// The spread periods, per server of the cluster (journal/scaling.md).
constexpr Duration kEpochSpread = 4ms;
constexpr Duration kFullComparisonSpread = 25ms;
/// A comparison costs each side about 0.3 us.
constexpr std::size_t kPartitionsPerBatch = 256;
/// The costs of a batch for the BackgroundScheduler, in blocks.
constexpr std::size_t kPartitionsPerBlock = 32;
constexpr std::size_t kHandshakeCost = 32;
constexpr std::size_t kPartitionsPerRequestStep = 1024;
constexpr Duration kRequestStepInterval = 500us;
static_assert(kPartitionsPerBatch <= kMaxPartitionsPerRequest);
/// Each batch waits for a commit on both disks, so it grows with the latency of a slow one.
constexpr Duration kLatencyPerBatch = 20ms;
constexpr std::size_t kMaxComparisons = 32;
constexpr std::size_t kMaxTransfersPerPriority = 12;
/// Keeps a slow source from occupying most slots.
constexpr std::size_t kMaxTransfersPerSource = 4;

}  // namespace

bool RepairScheduler::Source::has_transfers() const {
  return transfer_count > 0 ||
         !std::ranges::all_of(transfer_queues, [](const auto& queue) { return queue.empty(); });
}

RepairScheduler::RepairScheduler(const ReplicaContext& context)
    : context_(context),
      // Paced servers that began with the same source would all reach each peer at the same time.
      last_compared_source_id_(context.options.server_id > ComparisonPacer::kMaxUnpacedServers
                                   ? context.options.server_id
                                   : 0),
      pacer_(context.loop, context.options.heartbeat_interval, context.options.has_spare_cores,
             [this] { dispatch_work(); }),
      dispatch_timer_(context.loop),
      request_timer_(context.loop),
      start_timer_(context.loop),
      retry_timer_(context.loop),
      comparison_timer_(context.loop) {
  schedule_periodic_comparison();
}

template <typename Function>
void RepairScheduler::update_member(PartitionId partition_id, ServerId source_id, Function update) {
  const MemberList members = context_.get_row(partition_id).get_members();
  const auto* source = std::ranges::find(members, source_id);
  if (source != members.end() && context_.partitions.is_member(partition_id)) {
    context_.partitions.update_progress(partition_id, [&](PartitionProgress& progress) {
      update(progress, static_cast<std::size_t>(source - members.begin()));
    });
  }
}

void RepairScheduler::handle_row_changes(std::span<const RowChange> changes) {
  const bool begins_move = std::ranges::any_of(changes, [&](const RowChange& change) {
    return context_.get_row(change.partition_id).is_moving();
  });
  // A commit repeats few merges, and the cluster's health waits for them, so it does not queue.
  SpreadSchedule empty_schedule;
  const SpreadWindow window =
      (begins_move ? spread_schedule_ : empty_schedule)
          .reserve_window(context_.loop.get_time(), context_.partitions.get_changed_row_count(),
                          get_spread_period(kEpochSpread),
                          get_spread_period(kFullComparisonSpread));
  for (const RowChange& change : changes) {
    request_merge(change.partition_id, change.source_ids, window);
  }
}

void RepairScheduler::request_full_comparison() {
  const std::vector<PartitionId>& partition_ids = context_.partitions.get_partitions();
  unrequested_partitions_.assign(partition_ids.rbegin(), partition_ids.rend());
  continue_full_comparison();
}

void RepairScheduler::continue_full_comparison() {
  for (std::size_t count = 0; count < kPartitionsPerRequestStep && !unrequested_partitions_.empty();
       ++count, unrequested_partitions_.pop_back()) {
    if (const PartitionId partition_id = unrequested_partitions_.back();
        context_.partitions.is_member(partition_id)) {
      request_merge(partition_id, context_.get_row(partition_id).get_members(),
                    {.period = get_spread_period(kFullComparisonSpread)});
    }
  }
  if (!unrequested_partitions_.empty()) {
    request_timer_.start(kRequestStepInterval, [this] { continue_full_comparison(); });
  }
}

void RepairScheduler::request_merge(PartitionId partition_id, const MemberList& source_ids,
                                    SpreadWindow window) {
  const MemberList members = context_.get_row(partition_id).get_members();
  context_.partitions.update_progress(partition_id, [&](PartitionProgress& progress) {
    for (std::size_t index = 0; index < members.size(); ++index) {
      if (members[index] != context_.options.server_id &&
          std::ranges::find(source_ids, members[index]) != source_ids.end()) {
        Source& source = schedule_source(members[index], window);
        if (progress.request_merge(index)) {
          source.queued_partitions.push_back(partition_id);
        }
      }
    }
  });
  schedule_dispatch();
}

RepairScheduler::Source& RepairScheduler::schedule_source(ServerId source_id, SpreadWindow window) {
  // The offset depends on the pair alone, so that all partitions of a source agree on it.
  const std::uint64_t hash = hash_pair(context_.options.server_id, source_id);
  // The start of the period is left to the activation of the epoch.
  const Duration min_offset = window.period / 8;
  const TimePoint start_time = context_.loop.get_time() + window.delay + min_offset +
                               Duration(hash % ((window.period - min_offset).count() + 1));
  Source& source = sources_[source_id];
  source.start_time =
      source.queued_partitions.empty() ? start_time : std::min(source.start_time, start_time);
  return source;
}

void RepairScheduler::handle_hint(std::span<const PartitionId> partition_ids) {
  for (const PartitionId partition_id : partition_ids) {
    if (context_.partitions.is_member(partition_id)) {
      context_.partitions.update_progress(
          partition_id, [](PartitionProgress& progress) { progress.mark_incomplete(); });
      request_merge(partition_id, context_.get_row(partition_id).get_members(), {});
    }
  }
}

bool RepairScheduler::is_idle() const {
  return unrequested_partitions_.empty() &&
         std::ranges::none_of(context_.partitions.get_partitions(), [&](PartitionId partition_id) {
           return context_.partitions.get_progress(partition_id).has_outstanding_merge();
         });
}

bool RepairScheduler::is_settled() const {
  return unrequested_partitions_.empty() && std::ranges::all_of(sources_, [&](const auto& entry) {
           const auto& [source_id, source] = entry;
           return !source.has_transfers() &&
                  (context_.peers.is_unreachable(source_id) ||
                   (source.queued_partitions.empty() && !source.is_comparing));
         });
}

std::string RepairScheduler::get_problem() const {
  return context_.loop.get_time() - problem_time_ < kProblemLifetime ? problem_ : std::string();
}

void RepairScheduler::schedule_dispatch() {
  if (!dispatch_timer_.is_pending()) {
    dispatch_timer_.start({}, [this] { dispatch_work(); });
  }
}

void RepairScheduler::dispatch_work() {
  start_comparisons();
  for (std::size_t index = 0; index < kPriorityCount; ++index) {
    start_transfers(static_cast<Priority>(index));
  }
}

void RepairScheduler::start_comparisons() {
  if (!pacer_.is_ready()) {
    return;
  }
  std::erase_if(sources_, [](const auto& entry) { return entry.second.is_unused(); });
  context_.peers.set_recovering(context_.partitions.has_recovering_partition());
  const TimePoint now = context_.loop.get_time();
  TimePoint next_start_time = TimePoint::max();
  auto entry = sources_.upper_bound(last_compared_source_id_);
  for (std::size_t count = 0;
       count < sources_.size() && comparison_count_ < kMaxComparisons && pacer_.is_ready();
       ++count, ++entry) {
    entry = entry == sources_.end() ? sources_.begin() : entry;
    if (auto& [source_id, source] = *entry; source.start_time > now) {
      next_start_time = std::min(next_start_time, source.start_time);
    } else if (!source.is_comparing && !source.queued_partitions.empty()) {
      last_compared_source_id_ = source_id;
      source.is_comparing = true;
      ++comparison_count_;
      const bool needs_handshake = context_.peers.needs_handshake(source_id);
      pacer_.record_comparison(get_colocated_server_count(),
                               needs_handshake || context_.peers.is_silent(source_id));
      const std::size_t cost = 1 + (get_batch_size(source_id, source) / kPartitionsPerBlock) +
                               (needs_handshake ? kHandshakeCost : 0);
      context_.background.submit_work(Urgency::kUrgent, cost,
                                      context_.lifetime.guard(std::bind_front(
                                          &RepairScheduler::start_comparison, this, source_id)));
    }
  }
  if (next_start_time != TimePoint::max()) {
    start_timer_.start(next_start_time - now, [this] { dispatch_work(); });
  }
}

std::size_t RepairScheduler::get_colocated_server_count() {
  if (const ClusterMap& map = context_.view.get_map();
      std::exchange(colocated_count_epoch_, map.epoch) != map.epoch) {
    colocated_server_count_ = count_colocated_servers(map, context_.options.server_id);
  }
  return colocated_server_count_;
}

std::size_t RepairScheduler::get_batch_size(ServerId source_id, const Source& source) const {
  const Duration latency = std::max(context_.peers.get_latency(source_id), own_latency_);
  return std::min<std::size_t>({kPartitionsPerBatch * (1 + latency / kLatencyPerBatch),
                                kMaxPartitionsPerRequest, source.queued_partitions.size()});
}

void RepairScheduler::end_comparison(ServerId source_id) {
  sources_.at(source_id).is_comparing = false;
  --comparison_count_;
  schedule_dispatch();
}

void RepairScheduler::start_comparison(ServerId source_id) {
  Source& source = sources_.at(source_id);
  const std::size_t partition_count = get_batch_size(source_id, source);
  std::vector<Merge> merges;
  std::vector<PartitionId> partition_ids;
  for (std::size_t count = 0; count < partition_count; ++count) {
    const PartitionId partition_id = source.queued_partitions.front();
    source.queued_partitions.pop_front();
    update_member(partition_id, source_id, [&](PartitionProgress& progress, std::size_t index) {
      if (!context_.partitions.has_copy(partition_id)) {
        // A missing copy is requested again when it returns, and a locked one is not.
        if (context_.assignment.find_disk(partition_id) != nullptr) {
          source.delayed_partitions.push_back(partition_id);
          schedule_retry();
        }
      } else if (progress.start_merge(index)) {
        merges.push_back({partition_id, source_id, context_.view.get_epoch(),
                          context_.partitions.get_copy_revision(partition_id)});
        partition_ids.push_back(partition_id);
      }
    });
  }
  if (merges.empty()) {
    end_comparison(source_id);
    return;
  }
  query_stores(context_, &DiskStore::get_partition_digests, partition_ids, partition_ids,
               [this, merges = std::move(merges), start_time = context_.loop.get_time()](
                   Result<std::vector<Digest>> digests) mutable {
                 own_latency_ = context_.loop.get_time() - start_time;
                 if (digests) {
                   compare_digests(std::move(merges), std::move(*digests));
                 } else {
                   finish_comparison(merges, {}, forward_error(digests));
                 }
               });
}

void RepairScheduler::compare_digests(std::vector<Merge> merges, std::vector<Digest> own_digests) {
  proto::GetPartitionDigestsRequest request;
  for (const Merge& merge : merges) {
    request.add_partition_ids(merge.partition_id);
  }
  const ServerId source_id = merges.front().source_id;
  context_.peers.call_peer(source_id, kGetPartitionDigests, std::move(request), kComparisonTimeout,
                           [this, merges = std::move(merges), own_digests = std::move(own_digests),
                            epoch = context_.view.get_epoch()](const auto& reply) {
                             // An overloaded peer needs longer than one epoch of a rebuild to
                             // reply.
                             const bool is_outdated =
                                 reply && std::ranges::any_of(merges, [&](const Merge& merge) {
                                   return is_current(merge) &&
                                          !context_.is_unchanged_since(merge.partition_id, epoch);
                                 });
                             is_outdated ? compare_digests(merges, own_digests)
                                         : finish_comparison(merges, own_digests, reply);
                           },
                           {PeerPool::ReplyEpoch::kAny, 0, nullptr});
}

void RepairScheduler::finish_comparison(const std::vector<Merge>& merges,
                                        const std::vector<Digest>& own_digests,
                                        const Result<proto::GetPartitionDigestsReply>& reply) {
  const ServerId source_id = merges.front().source_id;
  const bool is_valid = reply && reply->states_size() == std::ssize(merges) &&
                        reply->digests_size() == std::ssize(merges);
  const bool is_comparable =
      is_valid && context_.peers.check_deletions(source_id, reply->deletion_revision());
  for (int index = 0; index < std::ssize(merges); ++index) {
    const Merge& merge = merges[index];
    if (!is_comparable) {
      finish_merge(merge, MergeOutcome::kInterrupted);
    } else if (reply->states(index) == proto::COPY_FAILED ||
               reply->states(index) == proto::COPY_OFFLINE ||
               reply->digests(index) == own_digests[index] || is_mutated("r11_skip_transfers")) {
      finish_merge(merge, classify_source(reply->states(index)));
    } else if (is_current(merge)) {
      const auto priority = static_cast<std::size_t>(get_priority(merge.partition_id));
      TransferQueue& queue = sources_[source_id].transfer_queues[priority];
      queued_transfer_counts_[priority] +=
          queue.emplace(context_.loop.generate_random(), merge).second ? 1 : 0;
    }
  }
  if (!is_valid) {
    skip_source(source_id);
  }
  end_comparison(source_id);
}

void RepairScheduler::start_transfers(Priority priority) {
  const auto index = static_cast<std::size_t>(priority);
  // Quorum work may exceed a source's share, which the other priorities could otherwise exhaust.
  const std::size_t source_limit = kMaxTransfersPerSource * (priority == Priority::kQuorum ? 2 : 1);
  for (std::size_t count = 0;
       queued_transfer_counts_[index] > 0 && transfer_counts_[index] < kMaxTransfersPerPriority;
       ++count) {
    if (count == kPartitionsPerBatch) {
      schedule_dispatch();
      return;
    }
    // Of the least busy sources, the one with the longest queue would finish last.
    const auto get_rank = [&](const auto& entry) {
      const Source& candidate = entry.second;
      const TransferQueue& queue = candidate.transfer_queues[index];
      return std::tuple(queue.empty(), candidate.transfer_count, -std::ssize(queue),
                        queue.empty() ? 0 : queue.begin()->first);
    };
    Source& source = std::ranges::min_element(sources_, {}, get_rank)->second;
    if (source.transfer_count >= source_limit) {
      return;
    }
    TransferQueue& queue = source.transfer_queues[index];
    const Merge merge = queue.extract(queue.begin()).value().second;
    --queued_transfer_counts_[index];
    if (!is_current(merge) || !context_.partitions.has_copy(merge.partition_id) ||
        context_.peers.is_unreachable(merge.source_id)) {
      finish_merge(merge, MergeOutcome::kInterrupted);
    } else {
      start_transfer(priority, merge);
    }
  }
}

void RepairScheduler::start_transfer(Priority priority, const Merge& merge) {
  ++transfer_counts_[static_cast<std::size_t>(priority)];
  ++sources_[merge.source_id].transfer_count;
  const TransferKey key{merge.partition_id,
                        context_.view.get_history().get_row_change_epoch(merge.partition_id),
                        merge.copy_revision};
  Transfer& transfer = transfers_[key];
  ++transfer.source_count;
  const Urgency urgency = priority <= Priority::kLastCopy ? Urgency::kUrgent : Urgency::kBackground;
  merge_partition(context_, {merge.partition_id, merge.source_id, urgency, &transfer.claims},
                  [this, priority, merge, key](const PartitionMergeResult& result) {
                    --transfer_counts_[static_cast<std::size_t>(priority)];
                    --sources_[merge.source_id].transfer_count;
                    if (--transfers_.at(key).source_count == 0) {
                      transfers_.erase(key);
                    }
                    if (result.error && (result.error->code == ErrorCode::kNoSpace ||
                                         result.error->code == ErrorCode::kCorrupted)) {
                      problem_ = fmt::format("cannot repair partition {}: {}", merge.partition_id,
                                             result.error->message);
                      problem_time_ = context_.loop.get_time();
                    }
                    spdlog::trace("merged {} blocks of partition_id={} from server {}: {}",
                                  result.merged_block_count, merge.partition_id, merge.source_id,
                                  result.error ? result.error->message : "done");
                    record_partial_merge(merge, result);
                    finish_merge(merge, result.outcome);
                    schedule_dispatch();
                  });
}

void RepairScheduler::record_partial_merge(const Merge& merge, const PartitionMergeResult& result) {
  if (result.damaged_keys.empty() || !is_current(merge)) {
    return;
  }
  update_member(merge.partition_id, merge.source_id,
                [&](PartitionProgress& progress, std::size_t index) {
                  context_.partitions.add_unmerged_chunks(merge.partition_id, result.damaged_keys);
                  progress.record_partial_merge(index, result.partial_outcome);
                });
}

void RepairScheduler::finish_merge(const Merge& merge, MergeOutcome outcome) {
  if (!is_current(merge)) {
    return;
  }
  update_member(merge.partition_id, merge.source_id,
                [&](PartitionProgress& progress, std::size_t index) {
                  if (progress.finish_merge(index, outcome)) {
                    sources_[merge.source_id].delayed_partitions.push_back(merge.partition_id);
                    schedule_retry();
                  }
                });
}

void RepairScheduler::skip_source(ServerId source_id) {
  // The whole queue waits for the retry, instead of failing batch by batch.
  Source& source = sources_[source_id];
  source.delayed_partitions.insert(source.delayed_partitions.end(),
                                   source.queued_partitions.begin(),
                                   source.queued_partitions.end());
  source.queued_partitions.clear();
  schedule_retry();
  if (context_.peers.is_unreachable(source_id) && context_.partitions.has_recovering_partition()) {
    const MergeOutcome outcome = classify_unreachable_source(context_, source_id);
    for (const PartitionId partition_id : source.delayed_partitions) {
      // A copy that awaits the source gets here with every retry.
      if (context_.partitions.is_member(partition_id) &&
          satisfies_recovery(context_.partitions.get_progress(partition_id).get_recovery(), outcome,
                             is_dispensable_member(context_.get_row(partition_id), source_id))) {
        update_member(partition_id, source_id, [&](PartitionProgress& progress, std::size_t index) {
          progress.skip_member(index, outcome);
        });
      }
    }
  }
}

void RepairScheduler::schedule_retry() {
  if (!retry_timer_.is_pending()) {
    retry_timer_.start(kRetryDelay, [this] { retry_delayed_merges(); });
  }
}

void RepairScheduler::retry_delayed_merges() {
  const TimePoint now = context_.loop.get_time();
  for (auto& [source_id, source] : sources_) {
    if (source.delayed_partitions.empty()) {
      continue;
    }
    if (source.retry_time > now) {
      schedule_retry();
      continue;
    }
    source.failing_since = source.failing_since.value_or(now);
    source.retry_time =
        now + std::min((now - *source.failing_since) / kBackoffDivisor, kMaxRetryDelay);
    schedule_source(source_id,
                    {.period = context_.peers.is_silent(source_id) ? get_spread_period(kEpochSpread)
                                                                   : Duration::zero()});
    source.queued_partitions.insert(source.queued_partitions.end(),
                                    source.delayed_partitions.begin(),
                                    source.delayed_partitions.end());
    source.delayed_partitions.clear();
  }
  dispatch_work();
}

void RepairScheduler::schedule_periodic_comparison() {
  const Duration interval =
      std::max<Duration>(context_.options.comparison_interval,
                         kComparisonIntervalPerSource * context_.view.get_map().servers.size());
  const Duration jitter(context_.loop.generate_random() % interval.count());
  comparison_timer_.start(interval + jitter / 2, [this] {
    request_full_comparison();
    schedule_periodic_comparison();
  });
}

Duration RepairScheduler::get_spread_period(Duration period_per_server) const {
  return context_.partitions.has_recovering_partition()
             ? Duration::zero()
             : period_per_server * std::ssize(context_.view.get_map().servers);
}

bool RepairScheduler::is_current(const Merge& merge) const {
  return context_.view.get_history().get_row_change_epoch(merge.partition_id) <=
             merge.start_epoch &&
         context_.partitions.get_copy_revision(merge.partition_id) == merge.copy_revision;
}

RepairScheduler::Priority RepairScheduler::get_priority(PartitionId partition_id) const {
  const PartitionProgress& progress = context_.partitions.get_progress(partition_id);
  const PartitionRow& row = context_.get_row(partition_id);
  const bool delays_commit = row.is_moving() && row.replicas.contains(context_.options.server_id) &&
                             !progress.is_synchronized();
  if (delays_commit || progress.get_recovery() == RecoveryState::kDiskPassed ||
      progress.get_recovery() == RecoveryState::kTrusted ||
      progress.get_recovery() == RecoveryState::kUnverified) {
    return Priority::kQuorum;
  }
  if (progress.is_complete()) {
    return Priority::kRoutine;
  }
  const bool lacks_member = std::ranges::any_of(
      row.replicas, [&](ServerId server_id) { return context_.peers.is_unreachable(server_id); });
  if (lacks_member) {
    return Priority::kLastCopy;
  }
  return row.replicas.contains(context_.options.server_id) ? Priority::kFill : Priority::kRebalance;
}

}  // namespace kobalt
