#include "client/machines/read_machine.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "base/omitted_versions.h"

namespace kobalt {
namespace {

using Outcome = ReadActions::Outcome;

/// Extends the hedge delay of a large read by its transfer time at about 500 MB/s.
constexpr Duration kTransferTimePerBlock = std::chrono::microseconds(8);
/// An overdue read disregards a server's slow reply after this time.
constexpr Duration kMaxLatencySampleAge = std::chrono::milliseconds(400);
/// After this time, a read is hedged to a server that has been idle for as long, however slow it
/// was.
constexpr Duration kIdleHedgeDelay = std::chrono::milliseconds(60);
/// With less, a reply without versions could well arrive too late, and be read again.
constexpr Duration kMinRemainingLease = std::chrono::milliseconds(300);
constexpr std::uint32_t kMinDeepReadCount = 12;
/// With this much pending work, a third as many reads are a deep queue.
constexpr std::uint32_t kMinDeepWork = 32;

/// Returns `members` without `excluded`, unless none would remain.
MemberMask exclude_unless_all(MemberMask members, MemberMask excluded) {
  return (members & ~excluded).any() ? members & ~excluded : members;
}

/// Returns whether the server is working through a long queue of this client's reads.
bool is_deeply_queued(const ServerHealth& health, Duration wait_time, TimePoint now) {
  const std::uint32_t min_read_count =
      kMinDeepReadCount / (health.get_pending_work() >= kMinDeepWork ? 3 : 1);
  return health.get_pending_read_count() >= min_read_count && health.explains_wait(wait_time, now);
}

bool has_old_latency(const ServerHealth& health, TimePoint now) {
  const std::optional<LatencySample>& sample = health.get_last_latency();
  return sample && now - sample->reply_time >= kIdleHedgeDelay;
}

/// Returns whether the server is answering requests that are as old as one that has waited for
/// `wait_time`, as after a pause, when all of them are overdue.
bool is_catching_up(const ServerHealth& health, Duration wait_time, TimePoint now) {
  const std::optional<LatencySample>& sample = health.get_last_latency();
  return wait_time >= kMaxLatencySampleAge &&
         health.get_pending_read_count() >= kMinDeepReadCount / 3 && sample &&
         sample->latency != Duration::max() && sample->latency >= wait_time / 2 &&
         !has_old_latency(health, now);
}

/// Returns whether the client has enough requests at the server to fill a slow link.
bool is_loaded(const ServerHealth& health) { return health.get_pending_work() >= kMinDeepWork / 2; }

/// Returns the members for which a request of `request_time` may keep waiting. A probe queues on
/// the link behind the client's writes, so a loaded server may be silent for about its queue time.
MemberMask select_awaitable(ClusterModel& cluster, const ReplicaSet& replica_set,
                            TimePoint request_time, TimePoint now) {
  return replica_set.select_members([&](ServerId server_id) {
    const ServerHealth& health = cluster.get_health(server_id);
    const Duration tolerance =
        is_loaded(health) ? std::min(2 * health.get_queue_time(now), kMaxHedgeDelay) : Duration();
    return health.is_responsive(std::min(get_silence_cutoff(request_time, now), now - tolerance));
  });
}

}  // namespace

ReadActions ReadMachine::advance_state(TimePoint now) {
  if (state_ == State::kBlocked) {
    return start_unless_blocked(now);
  }
  return state_ == State::kQuerying ? continue_attempt(now) : complete_when_acknowledged(now);
}

ReadActions ReadMachine::handle_reply(RequestTag tag, ChunkFragment* fragment, TimePoint now,
                                      std::optional<TimePoint> server_clock) {
  if (tag.attempt != attempt_ || state_ != State::kQuerying) {
    return {};
  }
  KOBALT_CHECK(quorum_.get_pending()[tag.member_index]);
  late_.reset(tag.member_index);
  if (!chunks_.attachment.has_lease(now) ||
      (fragment != nullptr && !had_lease_at_server(tag.member_index, server_clock))) {
    quorum_.set_sufficient_members({});
  }
  if (fragment == nullptr || !is_valid_reply(*fragment)) {
    quorum_.record_failure(tag.member_index);
    has_met_fault_ = true;
  } else if (has_omitted_versions(*fragment)) {
    return handle_unversioned_reply(tag.member_index, *fragment, now);
  } else {
    quorum_.record_reply(tag.member_index, std::move(*fragment));
  }
  return resolve_replies(now);
}

ReadActions ReadMachine::resolve_replies(TimePoint now) {
  result_ = quorum_.resolve_replies(request_.range, request_.content);
  if (result_) {
    state_ = State::kResolved;
    record_latency(now);
    record_completeness();
    return complete_when_acknowledged(now);
  }
  // The retry of a pending write replaces an unknown block, and so may the seal that follows an
  // abandoned write.
  if (quorum_.is_exhausted() && !has_abandoned_write() &&
      !chunks_.pending_writes.has_overlapping_write(request_.chunk_index, request_.range)) {
    // A seal may still discard the unknown block as an interrupted write.
    if (is_provisional_) {
      state_ = State::kBlocked;
      needs_seal_ = true;
      return chunks_.reconciled.is_reconciled(request_.chunk_index)
                 ? start_unless_blocked(now)
                 : ReadActions{.outcome = Outcome::kNeedsReconciliation};
    }
    return {.outcome = Outcome::kCorrupted};
  }
  return continue_attempt(now);
}

ReadActions ReadMachine::handle_unversioned_reply(std::size_t member_index, ChunkFragment& fragment,
                                                  TimePoint now) {
  if (is_mutated("r8_count_omitted_versions")) {
    fragment.seal = {};
    quorum_.record_reply(member_index, std::move(fragment));
    return resolve_replies(now);
  }
  const auto lacks_content = [](const BlockExtent& extent) {
    return extent.content > BlockContent::kData;
  };
  if (!quorum_.get_sufficient_members()[member_index] ||
      std::ranges::any_of(fragment.extents, lacks_content)) {
    needs_versions_ = true;
    return start_unless_blocked(now);
  }
  result_ = std::move(fragment);
  state_ = State::kResolved;
  record_latency(now);
  return complete_when_acknowledged(now);
}

ReadActions ReadMachine::start_unless_blocked(TimePoint now) {
  state_ = State::kBlocked;
  is_provisional_ = !chunks_.reconciled.is_readable(request_.chunk_index, request_.range) &&
                    !is_mutated("r6_read_unreconciled");
  is_unsealed_ = is_provisional_ &&
                 chunks_.reconciled.allows_unsealed_reads(request_.chunk_index, request_.range);
  if (is_provisional_ && !is_unsealed_ &&
      (request_.content != ReadContent::kData ||
       !chunks_.reconciled.allows_rewrites(request_.chunk_index))) {
    return {.outcome = Outcome::kNeedsReconciliation};
  }
  if ((request_.is_after_pending_writes || is_provisional_) &&
      chunks_.pending_writes.has_overlapping_write(request_.chunk_index, request_.range)) {
    return {.outcome = Outcome::kWaitsForWrite};
  }
  return start_attempt(now);
}

ReadActions ReadMachine::start_attempt(TimePoint now) {
  if (attempt_++ == 0) {
    start_time_ = now;
    chunks_.load.hedge_budget.record_read(request_.range);
  }
  state_ = State::kQuerying;
  abandoned_write_count_ = chunks_.reconciled.get_abandoned_write_count();
  last_request_time_ = now;
  retry_time_ = kNever;
  late_.reset();
  quorum_.start_attempt(chunks_.locate_chunk(request_.chunk_index), is_unsealed_);

  ReadActions actions;
  if (chunks_.attachment.has_lease(now) && get_replica_set().get_size() > 0 && !is_provisional_) {
    CurrentReplicas& current = chunks_.current_replicas;
    actions.check_currency = current.record_read(request_.chunk_index, get_replica_set(), now);
    quorum_.set_sufficient_members(
        current.get_readable_members(request_.chunk_index, request_.range, get_replica_set()) &
        select_independent_clocks());
  }
  add_requests({}, {}, actions, now);
  actions.deadline = now + std::min(get_hedge_delay(), kMaxPollInterval);
  return actions;
}

ReadActions ReadMachine::continue_attempt(TimePoint now) {
  const MemberMask responsive =
      select_awaitable(chunks_.cluster, get_replica_set(), last_request_time_, now);
  if (is_unsealed_ &&
      (quorum_.has_failure() ||
       (get_replica_set().get_all_members() & ~quorum_.get_replied() & ~responsive).any())) {
    chunks_.reconciled.set_unsealable(request_.chunk_index, false);
    return start_unless_blocked(now);
  }
  const bool lacks_source = is_only_source_late(responsive, now);
  if (lacks_source || should_start_over(responsive, now)) {
    source_timeout_ *= lacks_source ? 2 : 1;
    has_met_fault_ = true;
    return start_unless_blocked(now);
  }
  if (now >= retry_time_) {
    retry_time_ = kNever;
    quorum_.clear_failures();
  }
  has_met_fault_ |= (quorum_.get_pending() & ~responsive).any();

  ReadActions actions;
  const Duration hedge_delay = get_hedge_delay();
  const Duration poll_interval =
      std::clamp(hedge_delay, get_retry_delay(now - start_time_), kMaxPollInterval);
  if (now - last_request_time_ >= std::min(hedge_delay, kMaxPollInterval)) {
    actions.probe = quorum_.get_pending();
    actions.poll_map = is_overdue(now);
    get_replica_set().visit_members(
        quorum_.get_pending(), [&](std::size_t member_index, ServerId server_id) {
          chunks_.cluster.get_health(server_id).record_waiting_request(
              late_[member_index] ? late_request_time_ : last_request_time_, now);
        });
  }
  // A member that was down may have restarted, and gets no hedge until it has answered a probe.
  if (now - last_request_time_ >= kMaxPollInterval) {
    actions.probe |= get_replica_set().get_all_members() & ~responsive;
  }
  const MemberMask hedge_targets = select_hedge_targets(responsive, now);
  if (hedge_targets.any()) {
    late_ = quorum_.get_pending();
    late_request_time_ = last_request_time_;
  }
  add_requests(quorum_.get_pending() & responsive & ~late_, hedge_targets, actions, now);
  if (quorum_.has_failure() || (quorum_.get_pending() & responsive).none()) {
    retry_time_ = std::min(retry_time_, now + get_retry_delay(now - start_time_));
  }
  actions.deadline = std::min(retry_time_, now + poll_interval);
  return actions;
}

// The members that returned older data may have received the newest version since.
bool ReadMachine::is_only_source_late(MemberMask responsive, TimePoint now) const {
  return now - last_request_time_ >= source_timeout_ && quorum_.has_data_reply() &&
         quorum_.is_decisive(quorum_.get_replied() & ~quorum_.get_pending()) &&
         (quorum_.get_eligible(ReadContent::kData) & responsive).none();
}

bool ReadMachine::should_start_over(MemberMask responsive, TimePoint now) const {
  const ReplicaSet& replica_set = get_replica_set();
  // The members that lacked a valid copy may have been repaired since they replied.
  const bool is_futile =
      (quorum_.get_pending() & responsive).none() &&
      (replica_set.get_size() == 0 || quorum_.is_decisive(quorum_.get_replied()));
  if (is_futile && now >= retry_time_) {
    return true;
  }
  ClusterModel& cluster = chunks_.cluster;
  if (replica_set.get_epoch() == cluster.get_epoch()) {
    return false;
  }
  const Duration wait_time = now - last_request_time_;
  const auto is_busy = [&](ServerId server_id) {
    return cluster.get_health(server_id).get_pending_work() >= kMinDeepWork;
  };
  // Servers answer reads of an earlier epoch unless the members have changed, so a new epoch by
  // itself repeats no request.
  return quorum_.has_failure() ||
         (wait_time >= std::min(get_hedge_delay(), kMaxHedgeDelay) &&
          cluster.have_members_changed(replica_set.get_partition_id(), replica_set.get_epoch()) &&
          ((quorum_.get_pending() & ~(responsive & replica_set.select_members(is_busy))).any() ||
           !cluster.is_every_quorum_backlogged(chunks_.locate_chunk(request_.chunk_index),
                                               wait_time, now)));
}

MemberMask ReadMachine::select_hedge_targets(MemberMask responsive, TimePoint now) {
  if (now - last_request_time_ < std::min(get_hedge_delay(), kMaxHedgeDelay) ||
      (quorum_.get_pending() & responsive & ~late_).none()) {
    return {};
  }
  const ReplicaSet& replica_set = get_replica_set();
  const MemberMask queued = replica_set.select_members([&](ServerId server_id) {
    return is_deeply_queued(chunks_.cluster.get_health(server_id), now - last_request_time_, now);
  });
  const MemberMask catching_up = replica_set.select_members([&](ServerId server_id) {
    return is_catching_up(chunks_.cluster.get_health(server_id), now - last_request_time_, now);
  });
  // The whole queue would be repeated on the first server that drains its own.
  if ((quorum_.get_pending() & ~(is_overdue(now) ? catching_up : catching_up | queued)).none()) {
    return {};
  }
  // When every server slows down at once, all reads are overdue before the mean latency shows it.
  const MemberMask timely = responsive & replica_set.select_members([&](ServerId server_id) {
    return kOverdueMultiplier * chunks_.cluster.get_health(server_id).get_longest_wait(now) <
           now - last_request_time_;
  });
  const MemberMask healthy = timely & chunks_.cluster.select_healthy(replica_set, now);
  const MemberMask loaded = replica_set.select_members([&](ServerId server_id) {
    const ServerHealth& health = chunks_.cluster.get_health(server_id);
    return is_loaded(health) && health.get_pending_read_count() >= kMinDeepReadCount / 3 &&
           health.explains_wait(now - last_request_time_, now);
  });
  const bool is_behind_own_requests = (quorum_.get_pending() & ~loaded).none();
  const bool prefers_idle = !is_behind_own_requests && now - last_request_time_ >= kIdleHedgeDelay;
  const MemberMask faster = timely & replica_set.select_members([&](ServerId server_id) {
    const ServerHealth& health = chunks_.cluster.get_health(server_id);
    return is_much_faster(health, now) ||
           (prefers_idle && health.get_pending_work() == 0 && has_old_latency(health, now));
  });
  if (const MemberMask targets = is_overdue(now) ? healthy | faster : faster;
      plan_requests({}, targets, now)) {
    const MemberMask explaining = replica_set.select_members([&](ServerId server_id) {
      return chunks_.cluster.get_health(server_id).explains_wait(now - last_request_time_, now);
    });
    const MemberMask read_holders = replica_set.select_members([&](ServerId server_id) {
      return chunks_.cluster.get_health(server_id).get_pending_read_count() >=
             kMinDeepReadCount / 3;
    });
    // Under overload, some replica's queue is short at any moment. A wait that is usual for both
    // the volume and its server therefore needs the budget.
    if (now - last_request_time_ < get_hedge_delay() &&
        (quorum_.get_pending() & ~explaining).none()) {
      return chunks_.load.hedge_budget.try_charge(request_.range) ? targets : MemberMask();
    }
    // Under load, it leaves less of the budget for the hedges that may gain nothing.
    if ((quorum_.get_pending() & read_holders).any()) {
      chunks_.load.hedge_budget.try_charge(request_.range);
    }
    return targets;
  }
  const MemberMask targets = (is_large_range(request_.range) ? healthy : responsive) & ~queued;
  const bool should_hedge = !is_behind_own_requests && plan_requests({}, targets, now) &&
                            chunks_.load.hedge_budget.try_charge(request_.range);
  return should_hedge ? targets : MemberMask();
}

// The volume's mean latency and a server's avoidance outlast the slowdown that caused them.
bool ReadMachine::is_much_faster(const ServerHealth& health, TimePoint now) const {
  const Duration wait_time = now - last_request_time_;
  if (wait_time < kMaxHedgeDelay || health.has_late_request(now)) {
    return false;
  }
  const std::optional<LatencySample>& sample = health.get_last_latency();
  if (sample && sample->latency < wait_time / (2 * kOverdueMultiplier)) {
    return true;
  }
  return is_overdue(now) && (!sample || now - sample->reply_time > kMaxLatencySampleAge);
}

void ReadMachine::add_requests(MemberMask awaited, MemberMask preferred, ReadActions& actions,
                               TimePoint now) {
  const ReplicaSet& replica_set = get_replica_set();
  const MemberMask healthy = chunks_.cluster.select_healthy(replica_set, now);
  auto requests = preferred.any() ? plan_requests(awaited, preferred & healthy, now) : std::nullopt;
  if (!requests) {
    requests = plan_requests(awaited, healthy, now);
  }
  if (!requests) {
    const MemberMask responsive =
        select_awaitable(chunks_.cluster, replica_set, last_request_time_, now);
    requests = plan_requests(awaited, responsive, now);
    if (!requests) {
      requests = plan_requests(quorum_.get_pending() & responsive, responsive, now);
    }
    if (!requests) {
      // A probe finds whichever of the unresponsive members returns first.
      requests = plan_requests(quorum_.get_pending(), replica_set.get_all_members(), now);
      actions.poll_map |= responsive != replica_set.get_all_members() || responsive.none();
      has_met_fault_ = true;
    }
    actions.probe |= ~responsive;
  }
  if (!requests || (requests->data | requests->versions).none()) {
    return;
  }
  last_request_time_ = now;
  actions.request_data = requests->data;
  actions.request_versions = requests->versions;
  // With versions, the read waits only for a pending write that it sees.
  actions.are_versions_optional =
      !needs_versions_ && chunks_.attachment.has_lease(now + kMinRemainingLease) &&
      (requests->data & ~quorum_.get_sufficient_members()).none() &&
      (!chunks_.pending_writes.has_overlapping_write(request_.chunk_index, request_.range) ||
       is_mutated("r8_omit_version_of_pending_write"));
  replica_set.visit_members(
      requests->data | requests->versions, [&](std::size_t index, ServerId /*server_id*/) {
        quorum_.record_request(
            index, requests->data[index] ? ReadContent::kData : ReadContent::kVersionsOnly);
      });
}

std::optional<ReadMachine::Requests> ReadMachine::plan_requests(MemberMask awaited,
                                                                MemberMask candidates,
                                                                TimePoint now) const {
  const MemberMask replied = quorum_.get_replied();
  // Decisive replies that have given no result lack the data of a newest version.
  bool needs_data = request_.content == ReadContent::kData &&
                    (awaited & quorum_.get_data_requested()).none() &&
                    (!quorum_.has_data_reply() || quorum_.is_decisive(replied));
  Requests requests;
  const auto request_fastest = [&](MemberMask members) {
    if (needs_data && (members & quorum_.get_sufficient_members()).none()) {
      members = select_data_sources(members);
    }
    const MemberMask member = chunks_.cluster.select_fastest(get_replica_set(), members, now);
    (std::exchange(needs_data, false) ? requests.data : requests.versions) |= member;
    return member;
  };
  const MemberMask unasked = candidates & quorum_.get_eligible(ReadContent::kVersionsOnly);
  const MemberMask sufficient = unasked & quorum_.get_sufficient_members();
  MemberMask counted = replied | awaited;
  if (!quorum_.is_decisive(counted | unasked)) {
    return std::nullopt;
  }
  while (!quorum_.is_decisive(counted)) {
    // During a move, the members that stay count in both majorities.
    const MemberMask moving =
        get_replica_set().get_joining_members() | get_replica_set().get_leaving_members();
    counted |= request_fastest(sufficient.any() ? sufficient
                                                : exclude_unless_all(unasked & ~counted, moving));
  }
  if (needs_data) {
    const MemberMask sources = candidates & quorum_.get_eligible(ReadContent::kData);
    if (sources.none()) {
      return std::nullopt;
    }
    request_fastest((sources & replied).any() ? sources & replied : sources);
  }
  return requests;
}

// Data from a member that lacks the newest version of a block would need a second request.
MemberMask ReadMachine::select_data_sources(MemberMask members) const {
  const MemberMask trailing = chunks_.current_replicas.get_trailing_members(
      request_.chunk_index, request_.range, get_replica_set());
  return exclude_unless_all(
      exclude_unless_all(members, trailing),
      chunks_.cluster.get_member_history().select_incomplete(get_replica_set()));
}

void ReadMachine::record_completeness() {
  if (quorum_.get_replied().count() < 2 || result_->extents.empty()) {
    return;
  }
  const MemberMask outdated = quorum_.select_outdated(*result_);
  // A write in flight explains the difference.
  if (outdated.none() ||
      (!chunks_.pending_writes.has_overlapping_write(request_.chunk_index, request_.range) &&
       (outdated & chunks_.current_replicas.get_trailing_members(request_.chunk_index,
                                                                 request_.range, get_replica_set()))
           .none())) {
    chunks_.cluster.get_member_history().record_replies(get_replica_set(), quorum_.get_replied(),
                                                        outdated);
  }
}

void ReadMachine::record_latency(TimePoint now) {
  if (!has_met_fault_) {
    chunks_.load.get_read_delay(request_.range).add_sample(now - start_time_);
  }
  get_replica_set().visit_members(late_, [&](std::size_t /*member_index*/, ServerId server_id) {
    // Avoidance would outlast a queue, and idle the server.
    if (ServerHealth& health = chunks_.cluster.get_health(server_id);
        !is_deeply_queued(health, now - late_request_time_, now)) {
      health.record_overtaken_read(late_request_time_);
    }
  });
}

ReadActions ReadMachine::complete_when_acknowledged(TimePoint now) {
  if (has_abandoned_write() && !is_mutated("r6_keep_read_after_abandon")) {
    return start_unless_blocked(now);
  }
  if (is_unsealed_ && !chunks_.reconciled.is_unsealable(request_.chunk_index)) {
    return start_unless_blocked(now);
  }
  if (is_unsealed_ && !quorum_.has_final_result(request_.range)) {
    state_ = State::kBlocked;
    needs_seal_ = true;
    return {.outcome =
                chunks_.pending_writes.has_overlapping_write(request_.chunk_index, request_.range)
                    ? Outcome::kWaitsForWrite
                    : Outcome::kNeedsReconciliation};
  }
  if (const auto rewrites =
          is_provisional_ && !is_unsealed_ ? list_rewrites() : std::vector<BlockRewrite>();
      !rewrites.empty()) {
    // A rewrite must not replace what a later write or seal has decided.
    const auto is_outdated = [&](const BlockRewrite& rewrite) {
      return (chunks_.reconciled.get_written_blocks(request_.chunk_index) &
              to_block_mask(rewrite.range))
          .any();
    };
    if (!chunks_.reconciled.allows_rewrites(request_.chunk_index) ||
        std::ranges::any_of(rewrites, is_outdated)) {
      return start_unless_blocked(now);
    }
    // A full member would refuse a block that it lacks, and the abandoned write would end the
    // rewrites of the whole chunk.
    if (chunks_.reconciled.has_full_member(request_.chunk_index) &&
        (quorum_.select_outdated(*result_).any() || quorum_.has_unknown_block())) {
      state_ = State::kBlocked;
      return {.outcome = Outcome::kNeedsReconciliation};
    }
    return {.outcome = Outcome::kNeedsRewrite};
  }
  if (chunks_.pending_writes.has_unacknowledged_version(request_.chunk_index, *result_) &&
      !is_mutated("r7_return_unacknowledged_write")) {
    return {.outcome = Outcome::kWaitsForWrite};
  }
  if (is_unsealed_) {
    chunks_.reconciled.record_unsealed_read(request_.chunk_index);
  }
  // Outside this machine, a block without a version is an absent one.
  for (BlockExtent& extent : result_->extents) {
    if (extent.version == kOmittedVersion) {
      extent.version = result_->seal;
    }
  }
  return {.outcome = Outcome::kSucceeded};
}

std::vector<BlockRewrite> ReadMachine::list_rewrites() const {
  std::vector<BlockRewrite> rewrites;
  std::uint16_t next_block = request_.range.first_block;
  const auto add_absent_blocks = [&](std::uint32_t end_block) {
    if (next_block < end_block) {
      BlockRewrite& rewrite = rewrites.emplace_back(
          BlockRewrite{.range = {next_block, static_cast<std::uint16_t>(end_block - next_block)},
                       .is_absent = true});
      if (const Buffer* origin = request_.origin_data; origin != nullptr && !origin->empty()) {
        rewrite.data = origin->slice((next_block - request_.range.first_block) * kBlockBytes,
                                     rewrite.range.block_count * kBlockBytes);
      }
    }
  };
  std::size_t offset_bytes = 0;
  for (const BlockExtent& extent : result_->extents) {
    add_absent_blocks(extent.range.first_block);
    next_block = extent.range.get_end_block();
    const std::size_t size_bytes =
        extent.content == BlockContent::kData ? extent.range.block_count * kBlockBytes : 0;
    if (extent.version.generation != chunks_.attachment.generation) {
      rewrites.push_back({extent.range, size_bytes > 0
                                            ? result_->data.slice(offset_bytes, size_bytes)
                                            : Buffer()});
    }
    offset_bytes += size_bytes;
  }
  add_absent_blocks(request_.range.get_end_block());
  return rewrites;
}

MemberMask ReadMachine::select_independent_clocks() const {
  const ReplicaSet& replica_set = get_replica_set();
  if (chunks_.attachment.is_read_only()) {
    return replica_set.get_all_members();
  }
  MemberMask remote;
  replica_set.visit_members(replica_set.get_all_members(), [&](std::size_t index, ServerId id) {
    remote[index] = !chunks_.cluster.get_health(id).get_clock().is_local();
  });
  // Unless the other machines have a quorum, no later holder writes while this one is paused.
  return replica_set.has_quorum(remote) ? remote : replica_set.get_all_members();
}

bool ReadMachine::had_lease_at_server(std::size_t member_index,
                                      std::optional<TimePoint> server_clock) const {
  const AttachmentState& attachment = chunks_.attachment;
  ServerHealth& health = chunks_.cluster.get_health(get_replica_set().get_server_id(member_index));
  const TimePoint reply_time =
      server_clock ? health.get_clock().convert_reading(*server_clock, attachment.lease_start_time)
                   : kNever;
  return attachment.is_read_only() || attachment.has_lease(reply_time);
}

bool ReadMachine::is_valid_reply(const ChunkFragment& fragment) const {
  return (fragment.extents.empty() ||
          (fragment.extents.front().range.first_block >= request_.range.first_block &&
           fragment.extents.back().range.get_end_block() <= request_.range.get_end_block())) &&
         verify_checksums(fragment);
}

Duration ReadMachine::get_hedge_delay() const {
  return chunks_.load.get_read_delay(request_.range).get_delay() +
         request_.range.block_count * kTransferTimePerBlock;
}

}  // namespace kobalt
