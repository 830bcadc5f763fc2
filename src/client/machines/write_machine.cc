#include "client/machines/write_machine.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {
namespace {

/// After this many resends to members that refuse the epoch, they get a repair hint instead.
constexpr std::uint8_t kMaxResendCount = 3;
/// Backpressure spares a volume whose trailing writes are below this fraction of a server's limit.
constexpr std::uint64_t kQuietVolumeDivisor = 32;

}  // namespace

WriteMachine::WriteMachine(ChunkStates& chunks, ChunkIndex chunk_index, BlockRange range,
                           Buffer data, WritePurpose purpose)
    : chunks_(chunks), chunk_index_(chunk_index), purpose_(purpose) {
  KOBALT_CHECK(range.block_count > 0 && range.get_end_block() <= kBlocksPerChunk);
  KOBALT_CHECK(data.empty() || data.size() == range.block_count * kBlockBytes);
  fragment_.extents.push_back({range, data.empty() ? BlockContent::kZero : BlockContent::kData});
  fragment_.data = std::move(data);
  compute_checksums(fragment_);
  chunks_.pending_writes.add_write(chunk_index_, fragment_);
  chunks_.reconciled.record_write(chunk_index_, range);
}

WriteActions WriteMachine::advance_state(TimePoint now) {
  if (state_ == State::kHeld) {
    return start_replication(now);
  }
  return state_ == State::kReplicating ? continue_replication(now) : continue_trailing(now);
}

WriteActions WriteMachine::handle_reply(RequestTag tag, std::optional<ErrorCode> error_code,
                                        TimePoint now) {
  if (tag.attempt != attempt_) {
    return {};
  }
  KOBALT_CHECK(quorum_.get_pending()[tag.member_index]);
  if (state_ == State::kReplicating &&
      get_replica_set().get_epoch() < chunks_.attachment.min_epoch) {
    return start_attempt(now);
  }
  if (!error_code) {
    quorum_.record_acknowledgement(tag.member_index);
    if (is_large()) {
      chunks_.cluster.get_forwarding_policy().record_write(
          fragment_.data.size() / kReplicaCount, chunks_.cluster.are_writes_limited_by_link(), now);
    }
  } else {
    quorum_.record_failure(tag.member_index, *error_code);
    if (error_code == ErrorCode::kNotFound) {
      chunks_.cluster.get_forwarding_policy().record_failure(now);
    }
    if (now >= retry_time_) {
      retry_time_ = now + get_retry_delay(now - start_time_);
    }
  }
  if (state_ != State::kReplicating) {
    if (!error_code) {
      chunks_.current_replicas.record_trailing_acknowledgement(
          chunk_index_, get_extent().version, get_replica_set().get_server_id(tag.member_index));
    }
    // A busy member keeps applying backpressure until it gets the write again.
    if (error_code != ErrorCode::kOverloaded) {
      remove_from_backlogs(1U << tag.member_index, now);
    }
    return continue_trailing(now);
  }
  const WriteOutcome outcome = quorum_.get_outcome();
  if (outcome != WriteOutcome::kUndecided) {
    return outcome == WriteOutcome::kDurable ? handle_quorum(now) : abandon_write();
  }
  return error_code ? continue_replication(now) : WriteActions();
}

WriteActions WriteMachine::start_replication(TimePoint now) {
  if (chunks_.reconciled.are_writes_held(chunk_index_) &&
      !is_mutated("r6_write_during_reconciliation")) {
    return {.is_held = true};
  }
  state_ = State::kReplicating;
  fragment_.extents.front().version = chunks_.allocate_version();
  fragment_.layer_id = chunks_.attachment.layers.get_top();
  start_time_ = now;
  WriteActions actions = start_attempt(now);
  // Only the first request to a member is ever forwarded.
  if (const ForwardingPolicy& policy = chunks_.cluster.get_forwarding_policy();
      (is_large() && policy.should_forward(now)) ||
      (chunks_.cluster.get_tuning().forwards_every_write && !policy.has_recent_failure(now))) {
    select_relay(actions, now);
  }
  return actions;
}

void WriteMachine::select_relay(WriteActions& actions, TimePoint now) const {
  // A queue on this client's own link makes reads avoid a server, and reduces its window until its
  // writes lag. Direct copies to it would sustain that queue, so only its round trip counts.
  const MemberMask members =
      actions.send & get_replica_set().select_members([&](ServerId server_id) {
        const ServerHealth& health = chunks_.cluster.get_health(server_id);
        const std::optional<LatencySample>& sample = health.get_last_latency();
        return !health.is_suspect(now) ||
               (health.is_responsive(now) && sample && sample->round_trip < kMaxPollInterval &&
                now - sample->reply_time < kMaxHedgeDelay);
      });
  const MemberMask relays = members & get_replica_set().select_members([&](ServerId server_id) {
    return !chunks_.cluster.get_health(server_id).has_late_request(now);
  });
  if (members.count() < 2 || relays.none()) {
    return;
  }
  // Rotation spreads the forwarding of a sequential write over the members' links.
  std::size_t relay_index = get_extent().version.sequence % get_replica_set().get_size();
  while (!relays[relay_index]) {
    relay_index = (relay_index + 1) % kMaxMemberCount;
  }
  actions.relay.set(relay_index);
  actions.relay_peers = members & ~actions.relay;
}

WriteActions WriteMachine::start_attempt(TimePoint now) {
  ++attempt_;
  phase_time_ = now;
  quorum_ = WriteQuorum(chunks_.locate_chunk(chunk_index_));
  const ReplicaSet& replica_set = get_replica_set();
  const MemberMask writable = chunks_.cluster.select_writable(replica_set, now);
  WriteActions actions{.send = replica_set.has_quorum(writable) ? writable
                                                                : replica_set.get_all_members()};
  quorum_.record_requests(actions.send);
  actions.poll_map = replica_set.get_size() == 0;
  actions.deadline = now + std::min(chunks_.load.write_delay.get_delay(), kMaxPollInterval);
  return actions;
}

WriteActions WriteMachine::continue_replication(TimePoint now) {
  ClusterModel& cluster = chunks_.cluster;
  // The member that would replace a full one in the quorum may itself wait for space to recover.
  if (quorum_.has_full_member() && now - start_time_ > cluster.get_tuning().request_timeout) {
    return abandon_write();
  }
  const ReplicaSet& replica_set = get_replica_set();
  const MemberMask responsive = cluster.select_responsive(
      replica_set, std::max(get_silence_cutoff(phase_time_, now), now - kMaxHedgeDelay));
  const MemberMask unresponsive = replica_set.get_all_members() & ~responsive;
  const Duration elapsed = now - phase_time_;
  const Duration stall_delay = chunks_.load.write_delay.get_delay();
  const bool is_late = elapsed >= std::min(stall_delay, kMaxHedgeDelay);
  const bool is_blocked =
      !replica_set.has_quorum(quorum_.get_acknowledged() | (quorum_.get_pending() & responsive));
  has_met_fault_ |= is_blocked || (quorum_.get_pending() & unresponsive).any();
  // Requests of the previous epoch that nobody has refused usually still reach a quorum.
  const bool is_outdated =
      replica_set.get_epoch() != cluster.get_epoch() &&
      (quorum_.has_epoch_refusal() ||
       cluster.have_members_changed(replica_set.get_partition_id(), replica_set.get_epoch()));
  const bool needs_requests =
      is_blocked || (is_late && !cluster.is_every_quorum_backlogged(
                                    chunks_.locate_chunk(chunk_index_), elapsed, now));
  if (is_outdated && needs_requests) {
    return start_attempt(now);
  }

  WriteActions actions;
  if (now >= retry_time_ && needs_requests) {
    const MemberMask usable =
        elapsed >= stall_delay ? responsive : cluster.select_writable(replica_set, now);
    actions.send = is_blocked ? quorum_.get_idle() : quorum_.get_idle() & usable;
    quorum_.record_requests(actions.send);
  }
  if (elapsed >= std::min(stall_delay, kMaxPollInterval)) {
    actions.probe = quorum_.get_pending() | (is_blocked || is_late ? unresponsive : MemberMask());
    replica_set.visit_members(
        quorum_.get_pending(), [&](std::size_t /*member_index*/, ServerId server_id) {
          cluster.get_health(server_id).record_waiting_request(phase_time_, now);
        });
  }
  actions.poll_map =
      (is_blocked && unresponsive.any()) || elapsed >= kOverdueMultiplier * stall_delay;
  actions.deadline =
      now < retry_time_
          ? retry_time_
          : now + std::clamp(stall_delay, get_retry_delay(now - start_time_), kMaxPollInterval);
  return actions;
}

WriteActions WriteMachine::handle_quorum(TimePoint now) {
  state_ = State::kDelayed;
  phase_time_ = now;
  if (!has_met_fault_) {
    chunks_.load.write_delay.add_sample(now - start_time_);
  }
  add_to_backlogs(now);
  chunks_.current_replicas.record_quorum(chunk_index_, get_extent(), quorum_);
  chunks_.pending_writes.remove_write(chunk_index_, fragment_);
  WriteActions actions = continue_trailing(now);
  actions.is_decided = true;
  return actions;
}

WriteActions WriteMachine::abandon_write() {
  state_ = State::kAbandoned;
  if (!is_mutated("r6_stay_reconciled_after_abandon")) {
    chunks_.reconciled.record_abandoned_write(chunk_index_, get_extent().range);
    chunks_.current_replicas.forget_chunk(chunk_index_);
  }
  chunks_.pending_writes.remove_write(chunk_index_, fragment_);
  return {.is_decided = true, .completion = WriteOutcome::kNoSpace, .is_finished = true};
}

WriteActions WriteMachine::continue_trailing(TimePoint now) {
  KOBALT_CHECK(state_ == State::kDelayed || state_ == State::kCompleted);
  WriteActions actions;
  if (quorum_.get_pending().none() && should_resend(now)) {
    // The map that a refusal has asked for arrives within about a hedge delay.
    const TimePoint resend_time =
        retry_time_ + (quorum_.has_epoch_refusal()
                           ? chunks_.cluster.get_tuning().min_hedge_delay * (1 << resend_count_)
                           : Duration());
    if (now >= resend_time) {
      actions.send = resend_to_missing_members(now);
    } else {
      actions.deadline = resend_time;
    }
  }
  actions.is_finished = quorum_.get_pending().none() && actions.deadline == kNever;
  if (state_ == State::kCompleted) {
    return actions;
  }
  const bool is_delayed = !actions.is_finished && is_backpressured(now);
  if (is_delayed || was_delayed_) {
    set_delayed(is_delayed);
  }
  if (is_delayed) {
    actions.deadline = std::min(actions.deadline, now + get_retry_delay(now - phase_time_));
    actions.probe = now - phase_time_ >= kMaxPollInterval ? backlogged_ : MemberMask();
  } else {
    state_ = State::kCompleted;
    actions.completion = WriteOutcome::kDurable;
  }
  return actions;
}

// A member that has merely changed epoch, or was busy, would otherwise lack the write until it is
// repaired, so every change of the map and every overload would lower the redundancy.
bool WriteMachine::should_resend(TimePoint now) const {
  return (quorum_.has_epoch_refusal() && resend_count_ < kMaxResendCount) ||
         (quorum_.has_busy_member() &&
          now - phase_time_ < chunks_.cluster.get_tuning().request_timeout);
}

MemberMask WriteMachine::resend_to_missing_members(TimePoint now) {
  if (quorum_.has_epoch_refusal() && resend_count_ < kMaxResendCount) {
    ++resend_count_;
  }
  ++attempt_;
  remove_from_backlogs(backlogged_, now);
  if (const ReplicaSet replica_set = chunks_.locate_chunk(chunk_index_);
      replica_set.get_size() > 0) {
    quorum_ = quorum_.transfer_acknowledgements(replica_set);
  }
  const MemberMask members =
      quorum_.get_idle() & chunks_.cluster.select_writable(get_replica_set(), now);
  quorum_.record_requests(members);
  add_to_backlogs(now);
  return members;
}

bool WriteMachine::is_backpressured(TimePoint now) const {
  const ClientTuning& tuning = chunks_.cluster.get_tuning();
  if (chunks_.load.trailing_bytes <= tuning.backpressure_bytes / kQuietVolumeDivisor ||
      now - phase_time_ >= tuning.max_backpressure_delay) {
    return false;
  }
  bool is_delayed = false;
  get_replica_set().visit_members(backlogged_, [&](std::size_t member_index, ServerId server_id) {
    ServerHealth& health = chunks_.cluster.get_health(server_id);
    is_delayed |= health.is_responsive(get_silence_cutoff(phase_time_, now)) &&
                  health.get_backlog().should_delay_write(tickets_[member_index], now);
  });
  return is_delayed;
}

void WriteMachine::add_to_backlogs(TimePoint now) {
  KOBALT_CHECK(backlogged_.none());
  backlogged_ = quorum_.get_pending();
  get_replica_set().visit_members(backlogged_, [&](std::size_t member_index, ServerId server_id) {
    tickets_[member_index] = chunks_.cluster.get_health(server_id).get_backlog().add_write(
        get_backlog_cost(), phase_time_ - start_time_, now);
    chunks_.load.trailing_bytes += get_backlog_cost();
  });
}

void WriteMachine::remove_from_backlogs(MemberMask members, TimePoint now) {
  get_replica_set().visit_members(
      members & backlogged_, [&](std::size_t member_index, ServerId server_id) {
        chunks_.cluster.get_health(server_id).get_backlog().remove_write(
            tickets_[member_index], quorum_.get_acknowledged()[member_index], now);
        chunks_.load.trailing_bytes -= get_backlog_cost();
      });
  backlogged_ &= ~members;
}

void WriteMachine::set_delayed(bool is_delayed) {
  was_delayed_ = is_delayed;
  get_replica_set().visit_members(backlogged_, [&](std::size_t member_index, ServerId server_id) {
    chunks_.cluster.get_health(server_id).get_backlog().set_delayed(tickets_[member_index],
                                                                    is_delayed);
  });
}

MemberMask WriteMachine::finish_write(TimePoint now) {
  if (state_ == State::kDelayed || state_ == State::kCompleted) {
    remove_from_backlogs(backlogged_, now);
    chunks_.current_replicas.finish_write(chunk_index_, get_extent().version);
    return get_replica_set().get_all_members() & ~quorum_.get_acknowledged();
  }
  if (state_ != State::kAbandoned) {
    chunks_.pending_writes.remove_write(chunk_index_, fragment_);
  }
  return {};
}

std::uint32_t WriteMachine::get_backlog_cost() const {
  return std::max(static_cast<std::uint32_t>(fragment_.data.size()), kBlockBytes);
}

}  // namespace kobalt
