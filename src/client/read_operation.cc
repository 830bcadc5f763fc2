#include "client/read_operation.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "client/attachment.h"
#include "client/client_context.h"

namespace kobalt {
namespace {

/// Extends the hedge delay of a large read by its transfer time at about 500 MB/s.
constexpr Duration kTransferTimePerBlock = std::chrono::microseconds(8);
/// What each large read adds to the hedge delay of a client that has not completed one.
constexpr int kInitialLargeHedgeMultiplier = 25;

/// Returns the least loaded of `candidates`, which is not empty. Ties go by ServerPool::get_rank.
MemberMask select_least_loaded(ServerPool& servers, const Membership& membership,
                               MemberMask candidates) {
  std::size_t best_index = 0;
  std::pair best_load{UINT32_MAX, UINT64_MAX};
  membership.visit_members(candidates, [&](std::size_t member_index, ServerId server_id) {
    const std::pair load{servers.get_health(server_id).get_pending_count(),
                         servers.get_rank(server_id)};
    if (load < best_load) {
      best_index = member_index;
      best_load = load;
    }
  });
  return MemberMask().set(best_index);
}

MemberMask select_healthy(ServerPool& servers, const Membership& membership, TimePoint now) {
  return membership.select_members(
      [&](ServerId server_id) { return !servers.get_health(server_id).is_suspect(now); });
}

MemberMask select_reachable(ServerPool& servers, const Membership& membership) {
  return membership.select_members(
      [&](ServerId server_id) { return !servers.get_health(server_id).is_down(); });
}

}  // namespace

ReadOperation::ReadOperation(PoolHandle<ReadOperation> handle, Attachment& attachment,
                             const ChunkRead& request, Callback<ChunkFragment> callback)
    : handle_(handle),
      attachment_(attachment),
      servers_(attachment.get_servers()),
      request_(request),
      callback_(std::move(callback)) {}

void ReadOperation::advance_state() {
  if (state_ == State::kBlocked) {
    start_unless_blocked();
  } else if (state_ == State::kResolved) {
    complete_when_acknowledged();
  }
}

void ReadOperation::handle_map_change() {
  const bool is_waiting_on_retry =
      state_ == State::kQueryingAll || (state_ == State::kQueryingHealthy && quorum_.has_failure());
  if (is_waiting_on_retry) {
    start_unless_blocked();
  }
}

void ReadOperation::handle_deadline() {
  if (servers_.get_loop().get_time() < deadline_) {
    return;
  }
  deadline_ = kNever;
  if (state_ == State::kBlocked || state_ == State::kResolved) {
    return;
  }
  if (is_epoch_obsolete() || (state_ == State::kQueryingAll && quorum_.get_pending().none())) {
    start_unless_blocked();
    return;
  }
  if (state_ == State::kQueryingFewest && should_defer_hedge()) {
    set_deadline(servers_.get_loop().get_time() + get_hedge_delay());
    return;
  }
  state_ = state_ == State::kQueryingFewest ? State::kQueryingHealthy : State::kQueryingAll;
  quorum_.clear_failures();
  widen_requests();
}

void ReadOperation::start_unless_blocked() {
  ++attempt_;
  state_ = State::kBlocked;
  ChunkActivityTable& chunks = attachment_.get_chunks();
  ChunkOpener& opener = attachment_.get_opener();
  if (!opener.is_readable(request_.chunk_index, request_.range) &&
      !is_mutated("r6_read_without_open")) {
    chunks.add_waiting_read(request_.chunk_index, handle_);
    opener.open_chunk(request_.chunk_index);
  } else if (request_.is_after_pending_writes &&
             chunks.has_overlapping_write(request_.chunk_index, request_.range)) {
    chunks.add_waiting_read(request_.chunk_index, handle_);
  } else {
    close_count_ = opener.get_close_count();
    start_attempt();
  }
}

void ReadOperation::start_attempt() {
  const TimePoint now = servers_.get_loop().get_time();
  if (start_time_ == TimePoint()) {
    start_time_ = now;
    // A needless hedge of a large read delays the other reads, which are then hedged too.
    if (is_large()) {
      servers_.get_latency_model().large_hedge.raise_initial_delay(
          kInitialLargeHedgeMultiplier * servers_.get_tuning().min_hedge_delay);
    }
  }
  quorum_.start_attempt(attachment_.locate_chunk(request_.chunk_index));
  const Membership& membership = quorum_.get_membership();
  const MemberMask readable = attachment_.get_lease().select_readable_members(
      request_.chunk_index, request_.range, membership, now);
  quorum_.set_sufficient_members(readable);
  const MemberMask healthy = select_healthy(servers_, membership, now);
  deadline_ = kNever;
  state_ = State::kQueryingFewest;
  if ((readable & healthy).any()) {
    send_requests(select_least_loaded(servers_, membership, readable & healthy), request_.content);
  } else if (membership.has_quorum(healthy)) {
    send_quorum_requests(healthy);
  } else if (const MemberMask reachable = readable & select_reachable(servers_, membership);
             reachable.any()) {
    // In an overloaded cluster every server is suspect, and asking all would triple the reads.
    send_requests(select_least_loaded(servers_, membership, reachable), request_.content);
  } else {
    state_ = State::kQueryingAll;
    widen_requests();
    return;
  }
  const MemberMask unqueried_suspects = ~healthy & ~quorum_.get_pending();
  membership.visit_members(unqueried_suspects, [&](std::size_t member_index, ServerId server_id) {
    if (servers_.get_health(server_id).claim_probe(now)) {
      send_requests(MemberMask().set(member_index), request_.content);
    }
  });
  set_deadline(now + get_hedge_delay());
}

void ReadOperation::send_quorum_requests(MemberMask candidates) {
  const Membership& membership = quorum_.get_membership();
  MemberMask selected;
  while (!membership.has_quorum(selected)) {
    const MemberMask member = select_least_loaded(servers_, membership, candidates & ~selected);
    send_requests(member, selected.none() ? request_.content : ReadContent::kVersionsOnly);
    selected |= member;
  }
}

void ReadOperation::send_requests(MemberMask members, ReadContent content) {
  const Membership& membership = quorum_.get_membership();
  const BlockRequestHeader header =
      attachment_.build_block_header(membership.get_epoch(), request_.chunk_index, request_.range);
  membership.visit_members(members, [&](std::uint32_t member_index, ServerId server_id) {
    quorum_.record_request(member_index, content);
    servers_.get_server(server_id).send_block_request(
        content == ReadContent::kData ? kReadBlocks : kReadVersions, header, {},
        {attempt_, member_index}, [handle = handle_](RequestTag tag, Result<BlockReply>& reply) {
          if (ReadOperation* operation = handle.get_object()) {
            operation->handle_reply(tag, reply);
          }
        });
  });
}

void ReadOperation::handle_reply(RequestTag tag, Result<BlockReply>& reply) {
  if (attachment_.detect_fencing(reply) || tag.attempt != attempt_) {
    return;
  }
  if (reply && is_valid_reply(reply->fragment)) {
    quorum_.record_reply(tag.member_index, std::move(reply->fragment));
  } else {
    quorum_.record_failure(tag.member_index);
  }
  evaluate_replies();
}

void ReadOperation::evaluate_replies() {
  const TimePoint now = servers_.get_loop().get_time();
  if (!attachment_.get_lease().is_valid(now)) {
    quorum_.set_sufficient_members({});
  }
  if (auto result = quorum_.resolve_replies(request_.range, request_.content)) {
    LatencyModel& model = servers_.get_latency_model();
    (is_large() ? model.large_hedge : model.hedge).add_sample(now - start_time_);
    result_ = std::move(*result);
    state_ = State::kResolved;
    ++attempt_;
    complete_when_acknowledged();
    return;
  }
  if (quorum_.has_failure() && is_epoch_obsolete()) {
    start_unless_blocked();
    return;
  }
  // The retry of a pending write replaces an unknown block, and so may the seal after a closing.
  if (quorum_.is_exhausted() && close_count_ == attachment_.get_opener().get_close_count() &&
      !attachment_.get_chunks().has_overlapping_write(request_.chunk_index, request_.range)) {
    auto error = make_error(ErrorCode::kCorrupted,
                            "read of volume '{}' failed: no replica has a valid copy of a block in "
                            "chunk_index={} first_block={} block_count={}",
                            attachment_.get_name(), request_.chunk_index,
                            request_.range.first_block, request_.range.block_count);
    cancel_operation()(std::move(error));
    return;
  }
  if (state_ == State::kQueryingFewest) {
    const Membership& membership = quorum_.get_membership();
    if (!quorum_.has_failure() &&
        (quorum_.get_pending() & select_healthy(servers_, membership, now)).any()) {
      return;
    }
    state_ = State::kQueryingHealthy;
  }
  widen_requests();
}

void ReadOperation::widen_requests() {
  const TimePoint now = servers_.get_loop().get_time();
  if (state_ == State::kQueryingHealthy) {
    const MemberMask healthy = select_healthy(servers_, quorum_.get_membership(), now);
    const MemberMask eligible = quorum_.get_eligible(request_.content) & healthy;
    const MemberMask sufficient = eligible & quorum_.get_sufficient_members();
    send_requests(sufficient.any()
                      ? select_least_loaded(servers_, quorum_.get_membership(), sufficient)
                      : eligible,
                  request_.content);
    if ((quorum_.get_pending() & healthy).any()) {
      set_deadline(now + get_hedge_delay());
      return;
    }
    state_ = State::kQueryingAll;
  }
  send_requests(quorum_.get_eligible(request_.content), request_.content);
  if (quorum_.get_membership().get_size() == 0) {
    servers_.get_map_fetcher().poll_map();
  }
  if (quorum_.has_failure() || quorum_.get_pending().none()) {
    set_deadline(now + get_retry_delay(now - start_time_));
  }
}

void ReadOperation::complete_when_acknowledged() {
  if (close_count_ != attachment_.get_opener().get_close_count() &&
      !is_mutated("r6_keep_read_after_abandon")) {
    start_unless_blocked();
    return;
  }
  ChunkActivityTable& chunks = attachment_.get_chunks();
  if (chunks.has_unacknowledged_version(request_.chunk_index, result_) &&
      !is_mutated("r7_return_unacknowledged_write")) {
    chunks.add_waiting_read(request_.chunk_index, handle_);
    return;
  }
  ChunkFragment result = std::move(result_);
  cancel_operation()(std::move(result));
}

Callback<ChunkFragment> ReadOperation::cancel_operation() {
  Callback<ChunkFragment> callback = std::move(callback_);
  attachment_.get_context().reads.destroy_object(handle_);
  return callback;
}

void ReadOperation::set_deadline(TimePoint time) {
  if (time < deadline_) {
    deadline_ = time;
    attachment_.get_context().reads.add_deadline(handle_, time);
  }
}

bool ReadOperation::is_valid_reply(const ChunkFragment& fragment) const {
  return (fragment.extents.empty() ||
          (fragment.extents.front().range.first_block >= request_.range.first_block &&
           fragment.extents.back().range.get_end_block() <= request_.range.get_end_block())) &&
         verify_checksums(fragment);
}

bool ReadOperation::is_epoch_obsolete() const {
  return quorum_.get_membership().get_epoch() != servers_.get_map().epoch;
}

bool ReadOperation::is_large() const {
  return get_read_kind(request_.range) == RequestKind::kLargeRead;
}

bool ReadOperation::should_defer_hedge() const {
  if (!is_large()) {
    return false;
  }
  const TimePoint now = servers_.get_loop().get_time();
  const bool is_late = now - start_time_ > servers_.get_latency_model().large_hedge.get_delay();
  // Hedging a read that waits behind this client's own reads would multiply the queue.
  const MemberMask progressing = quorum_.get_membership().select_members([&](ServerId server_id) {
    ServerConnection& server = servers_.get_server(server_id);
    return !server.get_health().is_suspect(now) && (!is_late || server.has_queued_reads());
  });
  return (quorum_.get_pending() & progressing).any();
}

Duration ReadOperation::get_hedge_delay() const {
  return servers_.get_latency_model().hedge.get_delay() +
         request_.range.block_count * kTransferTimePerBlock;
}

}  // namespace kobalt
