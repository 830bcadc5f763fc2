#include "client/machines/reconcile_machine.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {
namespace {

using Outcome = ReconcileActions::Outcome;

constexpr Duration kBackgroundStepTimeout = std::chrono::milliseconds(500);
/// A further digest may make the merge needless, or add the only source that a member reaches.
constexpr Duration kMinGracePeriodBeforeMerge = std::chrono::milliseconds(8);
/// Between merges that lack space while a member is absent. Each fetches data in vain.
constexpr Duration kMaxBlockedMergeDelay = std::chrono::seconds(2);
constexpr std::uint32_t kMaxTimeoutDoublingCount = 8;
constexpr std::uint32_t kMaxObsoleteRoundCount = 32;
/// The reconciliation fails after this many permanent failures, by when each quorum has been tried.
constexpr std::uint32_t kMaxFailedMergeCount = 32;
/// After this many, each quorum has usually failed once, and reads no longer wait for the seal.
constexpr std::uint32_t kUnsealableMergeCount = 8;
constexpr std::uint32_t kMaxBackgroundRoundCount = 8;
/// Servers do not pace these merges, and each may copy a whole chunk.
constexpr std::uint32_t kMaxBackgroundMergeCount = 16;

}  // namespace

ReconcileMachine::ReconcileMachine(ChunkStates& chunks, ChunkIndex chunk_index,
                                   ReconcilePriority priority)
    : chunks_(chunks), chunk_index_(chunk_index), priority_(priority) {
  chunks_.reconciled.start_reconciliation(chunk_index_);
}

ReconcileMachine::~ReconcileMachine() {
  chunks_.load.background_merge_count -= is_background_merge_ ? 1 : 0;
  chunks_.reconciled.finish_reconciliation(chunk_index_);
}

ReconcileActions ReconcileMachine::advance_state(TimePoint now) {
  switch (state_) {
    case State::kDraining:
      return continue_draining(now);
    case State::kComparing:
      return continue_comparing(now);
    case State::kMerging:
      return continue_merging(now);
    case State::kSealing:
      return continue_sealing(now);
    case State::kBackingOff:
      break;
  }
  return now >= retry_time_ ? start_round(now) : ReconcileActions{{.deadline = retry_time_}};
}

ReconcileActions ReconcileMachine::handle_reply(RequestTag tag, const Result<Digest>& reply,
                                                TimePoint now) {
  if (tag.attempt == late_merge_step_index_) {
    late_merge_step_index_.reset();
    const bool has_completed = reply || reply.error().code == ErrorCode::kCorrupted ||
                               reply.error().code == ErrorCode::kNoSpace;
    slow_merge_count_ += has_completed ? 1 : 0;
  }
  if (tag.attempt != step_index_) {
    return {};
  }
  KOBALT_CHECK(tally_.get_pending()[tag.member_index]);
  tally_.record_digest(tag.member_index, reply ? std::optional(*reply) : std::nullopt);
  const bool lacks_space = get_error_code(reply) == ErrorCode::kNoSpace;
  const bool is_merge_impossible =
      state_ == State::kMerging && (lacks_space || get_error_code(reply) == ErrorCode::kCorrupted);
  // An absent member may return with a valid copy. With its digest, a full member's may have a
  // quorum without a merge.
  if (is_merge_impossible && !is_every_member_present_) {
    chunks_.reconciled.record_blocked_merge(chunk_index_, lacks_space);
    if (lacks_space) {
      blocked_merge_end_time_ = now + std::min((now - start_time_) / 8, kMaxBlockedMergeDelay);
    }
  } else if (is_merge_impossible) {
    if (++failed_merge_count_ >= kUnsealableMergeCount && lacks_space) {
      chunks_.reconciled.set_unsealable(chunk_index_, true);
    }
    if (failed_merge_count_ == kMaxFailedMergeCount) {
      error_ = reply.error();
      return {.outcome = Outcome::kFailed};
    }
  }
  return advance_state(now);
}

void ReconcileMachine::enter_state(State state, const ReplicaSet& replica_set, TimePoint now) {
  state_ = state;
  ++step_index_;
  step_time_ = retry_time_ = now;
  tally_ = DigestTally(replica_set);
  chunks_.load.background_merge_count -= is_background_merge_ ? 1 : 0;
  is_background_merge_ = state == State::kMerging && !is_for_guest();
  chunks_.load.background_merge_count += is_background_merge_ ? 1 : 0;
  chunks_.reconciled.set_writes_held(chunk_index_, state != State::kBackingOff);
}

ReconcileActions ReconcileMachine::start_round(TimePoint now) {
  if (round_count_++ == 0) {
    start_time_ = now;
  }
  enter_state(State::kDraining, {}, now);
  return continue_draining(now);
}

ReconcileActions ReconcileMachine::continue_draining(TimePoint now) {
  if (chunks_.pending_writes.has_unacknowledged_write(chunk_index_) &&
      !is_mutated("r6_seal_over_pending_write")) {
    const TimePoint deadline = is_for_guest() ? kNever : step_time_ + kBackgroundStepTimeout;
    return {{.deadline = deadline}, now < deadline ? Outcome::kPending : Outcome::kPostponed};
  }
  enter_state(State::kComparing, chunks_.locate_chunk(chunk_index_), now);
  chunks_.reconciled.take_unsealed_read(chunk_index_);
  if (priority_ == ReconcilePriority::kBackground &&
      chunks_.reconciled.requires_seal(chunk_index_)) {
    priority_ = ReconcilePriority::kSnapshot;
  }
  if (priority_ == ReconcilePriority::kBackground &&
      chunks_.cluster.select_responsive(get_replica_set(), now) !=
          get_replica_set().get_all_members()) {
    return {.outcome = Outcome::kPostponed};
  }
  return continue_comparing(now);
}

ReconcileActions ReconcileMachine::continue_comparing(TimePoint now) {
  if (!get_replica_set().has_quorum(tally_.get_reporters())) {
    return wait_for_quorum(&ReconcileActions::request_digests, now);
  }
  const TimePoint grace_end_time = step_time_ + get_grace_period();
  if (now >= grace_end_time || select_awaited(now).none()) {
    return evaluate_digests(now);
  }
  ReconcileActions actions = wait_for_replies(now);
  actions.deadline = std::min(actions.deadline, grace_end_time);
  return actions;
}

ReconcileActions ReconcileMachine::evaluate_digests(TimePoint now) {
  const std::optional<Digest> agreed_digest = tally_.find_agreed_digest();
  if (!chunks_.reconciled.requires_seal(chunk_index_) &&
      (tally_.is_unanimous() || (agreed_digest && is_mutated("r6_reconcile_without_seal")))) {
    return mark_reconciled();
  }
  is_every_member_present_ = tally_.is_complete();
  if (priority_ == ReconcilePriority::kBackground && !is_every_member_present_) {
    return {.outcome = Outcome::kPostponed};
  }
  if (agreed_digest) {
    return start_sealing(*agreed_digest, now);
  }
  if (!is_every_member_present_ && now < blocked_merge_end_time_) {
    return fail_round(now);
  }
  if (!is_for_guest() && chunks_.load.background_merge_count >= kMaxBackgroundMergeCount) {
    return {.outcome = Outcome::kPostponed};
  }
  const MemberMask members = select_merge_members();
  enter_state(State::kMerging, ReplicaSet(get_replica_set()), now);
  tally_.record_requests(members);
  ReconcileActions actions = wait_for_replies(now);
  actions.request_merges = members;
  return actions;
}

MemberMask ReconcileMachine::select_merge_members() {
  MemberMask members = tally_.get_reporters();
  ++merge_count_;
  // The members that reach each other then agree, even if the step times out on another member.
  if (std::exchange(should_merge_all_, false)) {
    return members;
  }
  // One member may hold the only, corrupt copy of an interrupted write. After a failure, the merges
  // therefore exclude each member in rotation.
  const ReplicaSet& replica_set = get_replica_set();
  for (std::size_t offset = 0; offset < replica_set.get_size(); ++offset) {
    const MemberMask remaining =
        MemberMask(members).reset((merge_count_ + offset) % replica_set.get_size());
    if (replica_set.has_quorum(remaining)) {
      members = remaining;
    }
  }
  return members;
}

ReconcileActions ReconcileMachine::continue_merging(TimePoint now) {
  if (const std::optional<Digest> agreed_digest = tally_.find_agreed_digest()) {
    return start_sealing(*agreed_digest, now);
  }
  // Each member merges from all the others, so one that is unresponsive stops them all.
  if (tally_.get_pending().none() || select_awaited(now) != tally_.get_pending()) {
    return fail_round(now);
  }
  return now - step_time_ >= get_step_timeout() ? time_out_round(now) : wait_for_replies(now);
}

// A seal is conditional on the digest, so it may be sent in a later epoch than the comparison.
ReconcileActions ReconcileMachine::start_sealing(Digest digest, TimePoint now) {
  KOBALT_CHECK(!chunks_.pending_writes.has_unacknowledged_write(chunk_index_) ||
               is_mutated("r6_seal_over_pending_write"));
  // From here on, reads wait for the seal, so that they cannot abort every round.
  chunks_.reconciled.set_unsealable(chunk_index_, false);
  if (chunks_.reconciled.take_unsealed_read(chunk_index_)) {
    return fail_round(now);
  }
  seal_ = {chunks_.allocate_seal_version(chunk_index_).sequence, digest};
  // This seal may reach a member at any later time, so only a newer one decides the chunk.
  chunks_.reconciled.record_sent_seal(chunk_index_);
  enter_state(State::kSealing, chunks_.locate_chunk(chunk_index_), now);
  ReconcileActions actions = continue_sealing(now);
  // A member that has refused the seal would refuse it again.
  retry_time_ = state_ == State::kSealing ? kNever : retry_time_;
  return actions;
}

ReconcileActions ReconcileMachine::continue_sealing(TimePoint now) {
  if (!has_quorum(tally_.get_reporters())) {
    return wait_for_quorum(&ReconcileActions::request_seals, now);
  }
  ReconcileActions actions = mark_reconciled();
  actions.hint_repair = tally_.get_idle();
  return actions;
}

ReconcileActions ReconcileMachine::wait_for_quorum(MemberMask ReconcileActions::* requests,
                                                   TimePoint now) {
  const ReplicaSet& replica_set = get_replica_set();
  const MemberMask responsive = chunks_.cluster.select_responsive(replica_set, now);
  // Slow members alone cause no timeout for a guest, because the next round would need them too.
  const bool has_alternative =
      (tally_.get_idle() & responsive).any() ||
      chunks_.cluster.have_members_changed(replica_set.get_partition_id(), replica_set.get_epoch());
  // Members refuse digest requests of an earlier epoch, so a doubled timeout only delays the next
  // round, as it does after a refused seal. The limit on `obsolete_round_count_` lets slow members
  // finish although every round becomes obsolete.
  const bool is_obsolete = state_ == State::kSealing
                               ? (tally_.get_idle() & responsive).any()
                               : replica_set.get_epoch() < chunks_.cluster.get_epoch();
  if (is_obsolete && is_for_guest() && now - step_time_ >= kMaxHedgeDelay &&
      obsolete_round_count_ < kMaxObsoleteRoundCount) {
    ++obsolete_round_count_;
    return fail_round(now);
  }
  if (now - step_time_ >= get_step_timeout() && (has_alternative || !is_for_guest())) {
    return time_out_round(now);
  }
  const MemberMask members = now >= retry_time_ ? tally_.get_idle() & responsive : MemberMask();
  if (!has_quorum(tally_.get_reporters() | select_awaited(now) | members)) {
    return fail_round(now);
  }
  if (members.any()) {
    retry_time_ = now + kMaxPollInterval;
  }
  ReconcileActions actions = wait_for_replies(now);
  tally_.record_requests(members);
  actions.*requests = members;
  return actions;
}

ReconcileActions ReconcileMachine::wait_for_replies(TimePoint now) {
  const Duration interval = std::clamp(chunks_.load.small_read_delay.get_delay(),
                                       get_retry_delay(now - step_time_), kMaxPollInterval);
  const bool is_late = now - step_time_ >= interval;
  return {{.deadline = now + interval,
           .probe = is_late ? ~tally_.get_reporters() : MemberMask(),
           .poll_map = is_late && select_awaited(now) != tally_.get_pending()}};
}

ReconcileActions ReconcileMachine::time_out_round(TimePoint now) {
  // A merge also times out if its members cannot reach each other. A longer timeout would then only
  // delay the next quorum, so it doubles once a late reply shows that the merge was merely slow.
  should_merge_all_ |= state_ == State::kMerging;
  if (state_ != State::kMerging) {
    ++timeout_count_;
  } else if (!late_merge_step_index_) {
    late_merge_step_index_ = step_index_;
  }
  return fail_round(now);
}

ReconcileActions ReconcileMachine::fail_round(TimePoint now) {
  const bool has_no_quorum = state_ == State::kComparing;
  // The time for which the step has waited counts toward the backoff.
  const TimePoint retry_time =
      std::max(step_time_ + get_retry_delay(now - start_time_), now + get_retry_delay({}));
  enter_state(State::kBackingOff, ReplicaSet(get_replica_set()), now);
  retry_time_ = retry_time;
  const bool is_postponed =
      !is_for_guest() && (has_no_quorum || round_count_ >= kMaxBackgroundRoundCount);
  return {{.deadline = retry_time_,
           .probe = ~chunks_.cluster.select_responsive(get_replica_set(), now),
           .poll_map = has_no_quorum},
          is_postponed ? Outcome::kPostponed : Outcome::kPending,
          /*release_writes=*/true};
}

ReconcileActions ReconcileMachine::mark_reconciled() {
  chunks_.reconciled.mark_reconciled(chunk_index_);
  return {.outcome = Outcome::kReconciled};
}

bool ReconcileMachine::has_quorum(MemberMask members) const {
  return get_replica_set().has_quorum(members) ||
         (is_mutated("r6_seal_one_copy") && state_ == State::kSealing && members.any());
}

MemberMask ReconcileMachine::select_awaited(TimePoint now) const {
  return tally_.get_pending() & chunks_.cluster.select_responsive(get_replica_set(), now);
}

Duration ReconcileMachine::get_step_timeout() const {
  const std::uint32_t doubling_count = std::min(
      state_ == State::kMerging ? slow_merge_count_ : timeout_count_, kMaxTimeoutDoublingCount);
  return (is_for_guest() ? kMaxHedgeDelay : kBackgroundStepTimeout) * (1 << doubling_count);
}

Duration ReconcileMachine::get_grace_period() const {
  if (priority_ == ReconcilePriority::kBackground) {
    return kBackgroundStepTimeout;
  }
  // After a merge that was impossible, the quorum that replies first may be the wrong one.
  if (!is_for_guest() || failed_merge_count_ > 0) {
    return kMaxHedgeDelay;
  }
  return std::clamp(chunks_.load.small_read_delay.get_delay() * (1 + merge_count_),
                    tally_.find_agreed_digest() ? Duration() : kMinGracePeriodBeforeMerge,
                    kMaxPollInterval);
}

}  // namespace kobalt
