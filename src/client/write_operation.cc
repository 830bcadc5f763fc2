#include "client/write_operation.h"

#include "client/attachment.h"
#include "client/client_context.h"

namespace kobalt {
namespace {

constexpr Duration kThrottlePollInterval = std::chrono::microseconds(250);
/// After this many resends to members that refuse the epoch, they get a repair hint instead.
constexpr std::uint8_t kMaxResendCount = 3;

MemberMask select_responsive(ServerPool& servers, const Membership& membership, TimePoint now) {
  return membership.select_members(
      [&](ServerId server_id) { return !servers.get_health(server_id).should_skip_write(now); });
}

}  // namespace

WriteOperation::WriteOperation(PoolHandle<WriteOperation> handle, Attachment& attachment,
                               ChunkIndex chunk_index, BlockRange range, Buffer data,
                               Callback<void> callback)
    : handle_(handle),
      attachment_(attachment),
      servers_(attachment.get_servers()),
      chunk_index_(chunk_index),
      callback_(std::move(callback)) {
  fragment_.extents.push_back({range, data.empty() ? BlockContent::kZero : BlockContent::kData});
  fragment_.data = std::move(data);
  compute_checksums(fragment_);
  attachment_.get_chunks().add_write(*this);
}

void WriteOperation::advance_state() {
  switch (state_) {
    case State::kHeld:
      return start_replication();
    case State::kReplicating:
      return continue_replication();
    case State::kThrottled:
      return complete_unless_throttled();
    case State::kCompleted:
      if (quorum_.get_pending().none()) {
        retire_or_schedule_resend();
      }
  }
}

void WriteOperation::handle_deadline() {
  if (servers_.get_loop().get_time() < deadline_) {
    return;
  }
  deadline_ = kNever;
  if (state_ == State::kCompleted && quorum_.get_pending().none()) {
    resend_to_missing_members();
  } else if (state_ != State::kReplicating) {
    advance_state();
  } else if (quorum_.get_membership().get_epoch() != servers_.get_map().epoch ||
             quorum_.get_membership().get_size() == 0) {
    start_attempt();
  } else {
    send_requests(quorum_.get_idle());
  }
}

void WriteOperation::handle_map_change() {
  if (state_ == State::kReplicating) {
    continue_replication();
  }
}

void WriteOperation::start_replication() {
  if (!attachment_.get_opener().admit_write(chunk_index_)) {
    return;
  }
  state_ = State::kReplicating;
  fragment_.extents.front().version = attachment_.allocate_version();
  fragment_.layer_id = attachment_.get_layers().get_top();
  start_time_ = servers_.get_loop().get_time();
  start_attempt();
}

void WriteOperation::start_attempt() {
  ++attempt_;
  deadline_ = kNever;
  phase_time_ = servers_.get_loop().get_time();
  quorum_ = WriteQuorum(attachment_.locate_chunk(chunk_index_));
  const Membership& membership = quorum_.get_membership();
  const MemberMask responsive = select_responsive(servers_, membership, phase_time_);
  send_requests(membership.has_quorum(responsive) ? responsive : membership.get_all_members());
  if (membership.get_size() == 0) {
    servers_.get_map_fetcher().poll_map();
  }
  if (quorum_.get_idle().any() || membership.get_size() == 0) {
    set_deadline(phase_time_ + servers_.get_latency_model().write_stall.get_delay());
  }
}

void WriteOperation::send_requests(MemberMask members) {
  const Membership& membership = quorum_.get_membership();
  const BlockRequestHeader header =
      attachment_.build_block_header(membership.get_epoch(), chunk_index_, {});
  membership.visit_members(members, [&](std::uint32_t member_index, ServerId server_id) {
    quorum_.record_request(member_index);
    servers_.get_server(server_id).send_block_request(
        kWriteBlocks, header, fragment_, {attempt_, member_index},
        [handle = handle_](RequestTag tag, Result<BlockReply>& reply) {
          if (WriteOperation* operation = handle.get_object()) {
            operation->handle_reply(tag, reply);
          }
        });
  });
}

void WriteOperation::handle_reply(RequestTag tag, const Result<BlockReply>& reply) {
  if (attachment_.detect_fencing(reply)) {
    return;
  }
  if (tag.attempt != attempt_) {
    return;
  }
  if (state_ != State::kReplicating) {
    servers_.get_health(quorum_.get_membership().get_servers()[tag.member_index])
        .remove_backlog(get_backlog_cost());
    attachment_.get_lease().get_replicas().record_trailing_reply(
        chunk_index_, get_extent().version, tag.member_index, reply.has_value());
  }
  if (reply) {
    quorum_.record_acknowledgement(tag.member_index);
  } else {
    quorum_.record_failure(tag.member_index, reply.error().code);
    if (reply.error().code == ErrorCode::kNoSpace) {
      attachment_.report_full_server(reply.error());
    }
    if (state_ == State::kReplicating) {
      const TimePoint now = servers_.get_loop().get_time();
      set_deadline(now + get_retry_delay(now - start_time_));
    }
  }
  advance_state();
}

void WriteOperation::continue_replication() {
  switch (quorum_.get_outcome()) {
    case WriteOutcome::kDurable:
      return handle_quorum();
    case WriteOutcome::kNoSpace:
      return abandon_write();
    case WriteOutcome::kUndecided:
      break;
  }
  // The member that would replace a full one in the quorum may itself wait for space to recover.
  if (quorum_.has_full_member() &&
      servers_.get_loop().get_time() - start_time_ > servers_.get_tuning().request_timeout) {
    return abandon_write();
  }
  if (quorum_.get_membership().get_epoch() == servers_.get_map().epoch) {
    return;
  }
  // Requests of the previous epoch that nobody has refused usually still reach a quorum.
  if (quorum_.has_failure()) {
    start_attempt();
  } else {
    set_deadline(phase_time_ + servers_.get_latency_model().write_stall.get_delay());
  }
}

void WriteOperation::handle_quorum() {
  state_ = State::kThrottled;
  phase_time_ = servers_.get_loop().get_time();
  deadline_ = kNever;
  add_backlogs();
  attachment_.get_lease().get_replicas().record_quorum(chunk_index_, get_extent(), quorum_);
  attachment_.get_chunks().remove_write(*this);
  attachment_.handle_write_decision(chunk_index_);
  complete_unless_throttled();
}

void WriteOperation::complete_unless_throttled() {
  const TimePoint now = servers_.get_loop().get_time();
  AdaptiveDelay& write_stall = servers_.get_latency_model().write_stall;
  bool is_throttled = false;
  quorum_.get_membership().visit_members(
      quorum_.get_pending(), [&](std::size_t /*member_index*/, ServerId server_id) {
        is_throttled |= servers_.get_health(server_id).should_delay_write(now);
      });
  if (is_throttled && now - phase_time_ < write_stall.get_delay()) {
    set_deadline(now + kThrottlePollInterval);
    return;
  }
  write_stall.add_sample(now - start_time_);
  state_ = State::kCompleted;
  drain_ticket_ = attachment_.get_drain().add_write();
  Callback<void> callback = std::exchange(callback_, nullptr);
  if (quorum_.get_pending().none()) {
    retire_or_schedule_resend();
  }
  callback({});
}

void WriteOperation::abandon_write() {
  Attachment& attachment = attachment_;
  const ChunkIndex chunk_index = chunk_index_;
  const PartitionId partition_id = quorum_.get_membership().get_partition_id();
  attachment.get_opener().close_chunk(chunk_index, get_extent().range);
  Callback<void> callback = cancel_operation();
  attachment.handle_write_decision(chunk_index);
  callback(make_error(ErrorCode::kNoSpace,
                      "write to volume '{}' failed: the disks of partition_id={} are full",
                      attachment.get_name(), partition_id));
}

// A member that has merely changed epoch would otherwise lack the write until it is repaired, so
// every change of the map would lower the redundancy of some partitions.
void WriteOperation::retire_or_schedule_resend() {
  if (quorum_.has_epoch_refusal() && resend_count_ < kMaxResendCount) {
    set_deadline(servers_.get_loop().get_time() + servers_.get_latency_model().hedge.get_delay());
    return;
  }
  attachment_.get_drain().remove_write(drain_ticket_);
  cancel_operation();
}

void WriteOperation::resend_to_missing_members() {
  ++resend_count_;
  ++attempt_;
  quorum_ = quorum_.transfer_acknowledgements(attachment_.locate_chunk(chunk_index_));
  const TimePoint now = servers_.get_loop().get_time();
  const MemberMask responsive = select_responsive(servers_, quorum_.get_membership(), now);
  send_requests(quorum_.get_idle() & responsive);
  add_backlogs();
  advance_state();
}

void WriteOperation::add_backlogs() {
  quorum_.get_membership().visit_members(
      quorum_.get_pending(), [this](std::size_t /*member_index*/, ServerId server_id) {
        servers_.get_health(server_id).add_backlog(get_backlog_cost());
      });
}

Callback<void> WriteOperation::cancel_operation() {
  if (state_ == State::kThrottled || state_ == State::kCompleted) {
    const Membership& membership = quorum_.get_membership();
    membership.visit_members(~quorum_.get_acknowledged(),
                             [&](std::size_t member_index, ServerId server_id) {
                               ServerConnection& server = servers_.get_server(server_id);
                               server.hint_repair(membership.get_partition_id());
                               if (quorum_.get_pending()[member_index]) {
                                 server.get_health().remove_backlog(get_backlog_cost());
                               }
                             });
  } else {
    attachment_.get_chunks().remove_write(*this);
  }
  Callback<void> callback = std::exchange(callback_, nullptr);
  attachment_.get_context().writes.destroy_object(handle_);
  return callback;
}

void WriteOperation::set_deadline(TimePoint time) {
  if (time < deadline_) {
    deadline_ = time;
    attachment_.get_context().writes.add_deadline(handle_, time);
  }
}

std::uint64_t WriteOperation::get_backlog_cost() const {
  return std::max<std::uint64_t>(fragment_.data.size(), kBlockBytes);
}

}  // namespace kobalt
