#include "client/attachment/operation_driver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/content_hash.h"
#include "base/omitted_versions.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

constexpr Duration kFullWarningInterval = std::chrono::seconds(10);

Generation find_highest_generation(const ChunkFragment& fragment) {
  Generation highest = fragment.seal.generation;
  for (const BlockExtent& extent : fragment.extents) {
    highest = std::max(highest, extent.version.generation);
  }
  return highest;
}

}  // namespace

// The life cycle of operations.

template <typename T, typename Value, typename... Arguments>
void OperationDriver::start_operation(Callback<Value>& callback, Arguments&&... arguments) {
  if (attachment_.is_fenced) {
    defer_fenced_error(std::move(callback));
    return;
  }
  T& operation = pools_.get_pool<T>().create_object(*this, std::move(callback),
                                                    std::forward<Arguments>(arguments)...);
  if constexpr (std::is_same_v<T, Reconciliation>) {
    reconciliations_.emplace(operation.machine.get_chunk_index(), &operation);
  } else if constexpr (std::is_same_v<T, Read>) {
    ++read_counts_[operation.machine.get_request().chunk_index % read_counts_.size()];
  }
  operation.advance_unless_waiting(loop_.get_time());
}

template <typename T>
auto OperationDriver::destroy_operation(T& operation) {
  if constexpr (std::is_same_v<T, Write>) {
    if (operation.machine.select_full_members().any()) {
      report_acknowledged_write(operation.machine);
    }
    send_hints(operation.machine.get_replica_set(),
               operation.machine.finish_write(loop_.get_time()));
  } else if constexpr (std::is_same_v<T, Reconciliation>) {
    reconciliations_.erase(operation.machine.get_chunk_index());
  } else if constexpr (std::is_same_v<T, Read>) {
    --read_counts_[operation.machine.get_request().chunk_index % read_counts_.size()];
  }
  auto callback = std::move(operation.callback);
  pools_.get_pool<T>().destroy_operation(operation.handle);
  return callback;
}

template <typename Handler>
void OperationDriver::destroy_operations(Handler handler) {
  const auto destroy_if_own = [&](auto& operation) {
    if (&operation.driver == this) {
      handler(destroy_operation(operation));
    }
  };
  std::apply([&](auto&... pools) { (pools.visit_objects(destroy_if_own), ...); }, pools_.pools_);
}

template <typename Value>
void OperationDriver::defer_fenced_error(Callback<Value> callback) {
  if (callback) {
    loop_.defer_task(lifetime_.guard([this, callback = std::move(callback)]() mutable {
      callback(attachment_.make_fenced_error());
    }));
  }
}

void OperationDriver::Pools::handle_map_change() {
  const auto advance = [now = loop_.get_time()](auto& operation) {
    operation.advance_unless_waiting(now);
  };
  get_pool<Write>().visit_objects(advance);
  get_pool<Read>().visit_objects(advance);
}

OperationDriver::OperationDriver(Pools& pools, ServerPool& servers, ChunkStates& chunks,
                                 Listener& listener)
    : pools_(pools),
      servers_(servers),
      loop_(servers.get_loop()),
      chunks_(chunks),
      attachment_(chunks.attachment),
      listener_(listener),
      batcher_(servers, chunks.attachment),
      drain_(loop_) {}

OperationDriver::~OperationDriver() {
  destroy_operations([](const auto& /*callback*/) {});
}

void OperationDriver::fail_operations() {
  KOBALT_CHECK(attachment_.is_fenced);
  destroy_operations([this](auto callback) { defer_fenced_error(std::move(callback)); });
  drain_.remove_all_writes();
}

void OperationDriver::cancel_reads(ReaderId reader_id) {
  KOBALT_CHECK(reader_id != ReaderId::kNone);
  pools_.get_pool<Read>().visit_objects([&](Read& read) {
    const ChunkRead& request = read.machine.get_request();
    if (&read.driver != this || request.reader_id != reader_id) {
      return;
    }
    if (read.is_waiting) {
      const auto waiters = waiting_reads_.find(request.chunk_index);
      KOBALT_CHECK(waiters != waiting_reads_.end());
      std::erase_if(waiters->second,
                    [&](PoolHandle<Read> handle) { return handle.get_object() == &read; });
      if (waiters->second.empty()) {
        waiting_reads_.erase(waiters);
      }
    }
    destroy_operation(read)(make_cancellation_error());
  });
}

bool OperationDriver::is_chunk_idle(ChunkIndex chunk_index) const {
  return (chunks_.reconciled.is_reconciled(chunk_index) ||
          is_mutated("threads_move_unreconciled_chunk")) &&
         !chunks_.reconciled.is_reconciling(chunk_index) &&
         read_counts_[chunk_index % read_counts_.size()] == 0 &&
         !chunks_.pending_writes.has_overlapping_write(chunk_index, kWholeChunk);
}

void OperationDriver::read_blocks(const ChunkRead& request, Callback<ChunkFragment> callback) {
  start_operation<Read>(callback, request);
}

void OperationDriver::write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer data,
                                   WritePurpose purpose, Callback<void> callback) {
  start_operation<Write>(callback, chunk_index, range, std::move(data), purpose);
}

void OperationDriver::list_chunks(ChunkRange range, Callback<std::vector<ChunkIndex>> callback) {
  start_operation<Listing>(callback, range);
}

void OperationDriver::reconcile_chunk(ChunkIndex chunk_index, ReconcilePriority priority,
                                      Callback<void> callback) {
  start_operation<Reconciliation>(callback, chunk_index, priority);
}

// Requests and replies.

BlockRequestHeader OperationDriver::build_block_header(Epoch epoch, ChunkIndex chunk_index,
                                                       BlockRange range) const {
  KOBALT_CHECK(epoch >= attachment_.first_epoch && !attachment_.is_fenced);
  return {epoch,
          {attachment_.volume_id, chunk_index},
          attachment_.generation,
          0,
          range,
          attachment_.layers,
          chunks_.find_request_founding_id()};
}

template <typename T>
void OperationDriver::send_block_requests(T& operation, MemberMask members, MethodId method_id,
                                          BlockCall& call) {
  if (members.none()) {
    return;
  }
  // Outside an iteration of the loop, as in the C API, each call reads the clock.
  const TimePoint now = loop_.get_time();
  call.method_id = method_id;
  operation.machine.get_replica_set().visit_members(
      members, [&](std::uint32_t member_index, ServerId server_id) {
        servers_.get_server(server_id).send_block_request(
            call, {operation.machine.get_attempt(), member_index}, now,
            [handle = operation.handle](RequestTag tag, Result<BlockReply>& reply) {
              if (T* receiver = handle.get_object()) {
                receiver->driver.handle_reply(*receiver, tag, reply);
              }
            });
      });
}

void OperationDriver::send_reads(Read& read, const ReadActions& actions) {
  const ChunkRead& request = read.machine.get_request();
  const ChunkFragment no_blocks{.layer_id =
                                    actions.are_versions_optional ? kOptionalVersionsFlag : 0};
  BlockCall call{.header = build_block_header(read.machine.get_replica_set().get_epoch(),
                                              request.chunk_index, request.range),
                 .fragment = no_blocks,
                 .owner = read.handle.get_token()};
  send_block_requests(read, actions.request_data, kReadBlocks, call);
  send_block_requests(read, actions.request_versions, kReadVersions, call);
}

void OperationDriver::send_writes(Write& write, const WriteActions& actions) {
  const ReplicaSet& replica_set = write.machine.get_replica_set();
  // The call has no owner, because a write is useful to its member after the attachment has ended.
  BlockCall call{
      .header = build_block_header(replica_set.get_epoch(), write.machine.get_chunk_index(),
                                   write.machine.get_header_range()),
      .fragment = write.machine.get_fragment()};
  const MemberMask forwarded = actions.relay | actions.relay_peers;
  const auto is_unconnected = [this](ServerId server_id) {
    return !servers_.get_server(server_id).is_negotiated();
  };
  if (forwarded.none() || (forwarded & replica_set.select_members(is_unconnected)).any()) {
    send_block_requests(write, actions.send, kWriteBlocks, call);
    return;
  }
  send_block_requests(write, actions.send & ~forwarded, kWriteBlocks, call);
  proto::ForwardedWrite forwarding;
  forwarding.set_transfer_id(loop_.generate_random());
  forwarding.set_data_hash(compute_content_hash(call.fragment.data.get_span()));
  replica_set.visit_members(actions.relay_peers,
                            [&](std::size_t /*member_index*/, ServerId server_id) {
                              forwarding.add_peer_ids(server_id);
                            });
  call.forwarding = &forwarding;
  send_block_requests(write, actions.relay, kRelayWrite, call);
  send_block_requests(write, actions.relay_peers, kAwaitWrite, call);
}

template <typename T>
void OperationDriver::handle_digest(PoolHandle<T> handle, RequestTag tag,
                                    const Result<proto::ChunkDigest>& reply) {
  T* operation = handle.get_object();
  if (operation == nullptr) {
    return;
  }
  OperationDriver& driver = operation->driver;
  if (reply ? driver.attachment_.is_superseded_by(reply->highest_generation())
            : reply.error().code == ErrorCode::kFenced) {
    driver.listener_.fence_attachment();
    return;
  }
  const Result<Digest> digest =
      reply.and_then([](const proto::ChunkDigest& chunk) -> Result<Digest> {
        if (chunk.is_recovering()) {
          return tl::unexpected(Error{ErrorCode::kRecovering});
        }
        return chunk.digest();
      });
  driver.perform_actions(*operation,
                         operation->machine.handle_reply(tag, digest, driver.loop_.get_time()));
}

template <typename T>
void OperationDriver::send_chunk_requests(T& operation, MemberMask members,
                                          const ReconcileMachine::Seal* seal) {
  const auto& machine = operation.machine;
  machine.get_replica_set().visit_members(
      members, [&](std::uint32_t member_index, ServerId /*server_id*/) {
        batcher_.add_request(
            machine.get_replica_set(), machine.get_chunk_index(), seal,
            {machine.get_attempt(), member_index},
            [handle = operation.handle](RequestTag tag, const Result<proto::ChunkDigest>& reply) {
              handle_digest(handle, tag, reply);
            });
      });
}

void OperationDriver::send_merges(Reconciliation& reconciliation, MemberMask members) {
  const ReconcileMachine& machine = reconciliation.machine;
  const ReplicaSet& replica_set = machine.get_replica_set();
  replica_set.visit_members(members, [&](std::uint32_t member_index, ServerId server_id) {
    proto::MergeChunkRequest request;
    *request.mutable_header() = build_client_header(attachment_, replica_set.get_epoch());
    request.set_chunk_index(machine.get_chunk_index());
    replica_set.visit_members(MemberMask(members).reset(member_index),
                              [&](std::size_t /*source_index*/, ServerId source_id) {
                                request.add_source_server_ids(source_id);
                              });
    servers_.get_server(server_id).call_chunk_method(
        kMergeChunk, std::move(request),
        std::bind_front(&handle_digest<Reconciliation>, reconciliation.handle,
                        RequestTag{machine.get_attempt(), member_index}));
  });
}

void OperationDriver::send_listing_request(Listing& listing, ServerId server_id) {
  proto::ListChunksRequest request;
  *request.mutable_header() = build_client_header(attachment_, listing.machine.get_epoch());
  request.set_first_chunk(listing.machine.get_range().first_chunk);
  request.set_end_chunk(listing.machine.get_range().end_chunk);
  if (attachment_.is_read_only()) {
    *request.mutable_snapshot_layers() = encode_layer_set(attachment_.layers);
  }
  servers_.get_server(server_id).call_chunk_method(
      kListChunks, std::move(request),
      [this, handle = listing.handle, server_id](const Result<proto::ListChunksReply>& reply) {
        Listing* receiver = handle.get_object();
        if (receiver == nullptr) {
          return;
        }
        if (get_error_code(reply) == ErrorCode::kFenced) {
          listener_.fence_attachment();
          return;
        }
        perform_actions(*receiver, receiver->machine.handle_reply(
                                       server_id, reply ? &*reply : nullptr, loop_.get_time()));
      });
}

void OperationDriver::report_acknowledged_write(const WriteMachine& machine) {
  const Version version = machine.get_fragment().extents.front().version;
  proto::AcknowledgedWrite write;
  write.set_volume_id(attachment_.volume_id);
  write.set_chunk_index(machine.get_chunk_index());
  write.set_generation(version.generation);
  write.set_sequence(version.sequence);
  write.set_covers_lower_versions(machine.covers_lower_versions());
  machine.get_replica_set().visit_members(
      machine.select_full_members(), [&](std::size_t /*member_index*/, ServerId server_id) {
        servers_.get_server(server_id).report_acknowledged_write(write);
      });
}

void OperationDriver::send_hints(const ReplicaSet& replica_set, MemberMask members) {
  replica_set.visit_members(members, [&](std::size_t /*member_index*/, ServerId server_id) {
    servers_.get_server(server_id).hint_repair(replica_set.get_partition_id());
  });
}

void OperationDriver::handle_reply(Read& read, RequestTag tag, Result<BlockReply>& reply) {
  if (reply ? attachment_.is_superseded_by(find_highest_generation(reply->fragment))
            : reply.error().code == ErrorCode::kFenced) {
    listener_.fence_attachment();
    return;
  }
  perform_actions(
      read, read.machine.handle_reply(tag, reply ? &reply->fragment : nullptr, loop_.get_time(),
                                      reply ? reply->server_clock : std::nullopt));
}

void OperationDriver::handle_reply(Write& write, RequestTag tag, Result<BlockReply>& reply) {
  const std::optional<ErrorCode> error_code = get_error_code(reply);
  if (error_code == ErrorCode::kFenced) {
    listener_.fence_attachment();
    return;
  }
  if (error_code == ErrorCode::kNoSpace) {
    report_full_server(reply.error());
  }
  perform_actions(write, write.machine.handle_reply(tag, error_code, loop_.get_time()));
}

void OperationDriver::report_full_server(const Error& error) {
  if (const TimePoint now = loop_.get_time(); now >= next_full_warning_time_) {
    next_full_warning_time_ = now + kFullWarningInterval;
    spdlog::warn("a replica of volume '{}' is missing writes: {}", attachment_.name, error.message);
  }
}

// Operations that wait for each other.

template <typename T>
void OperationDriver::resume_waiters(Waiters<T>& waiters, ChunkIndex chunk_index,
                                     const Result<void>& result) {
  const auto chunk = waiters.extract(chunk_index);
  if (chunk.empty()) {
    return;
  }
  for (const PoolHandle<T> handle : chunk.mapped()) {
    T* operation = handle.get_object();
    KOBALT_CHECK(operation != nullptr && std::exchange(operation->is_waiting, false));
    bool should_continue = result.has_value();
    if constexpr (std::is_same_v<T, Read>) {
      should_continue = should_continue || operation->machine.may_succeed_without_seal();
    }
    if (should_continue) {
      operation->advance_unless_waiting(loop_.get_time());
    } else {
      destroy_operation (*operation)(forward_error(result));
    }
  }
}

// A held write would get its version after the seal, and replace what that has decided.
void OperationDriver::rewrite_blocks(const ReadMachine& machine) {
  const ChunkIndex chunk_index = machine.get_request().chunk_index;
  if (listener_.may_rewrite() && !chunks_.reconciled.are_writes_held(chunk_index)) {
    for (BlockRewrite& rewrite : machine.list_rewrites()) {
      if (rewrite.is_absent && listener_.uses_origin() &&
          machine.get_request().origin_data == nullptr) {
        continue;
      }
      write_blocks(chunk_index, rewrite.range, std::move(rewrite.data), WritePurpose::kWrite,
                   [](const Result<void>&) {});
    }
  }
}

bool OperationDriver::should_ask_origin(const ReadMachine& machine) const {
  return listener_.may_rewrite() && listener_.uses_origin() &&
         !machine.get_request().has_asked_origin &&
         std::ranges::any_of(machine.list_rewrites(), &BlockRewrite::is_absent);
}

void OperationDriver::reconcile_for_guest(ChunkIndex chunk_index) {
  const auto position = reconciliations_.find(chunk_index);
  if (position == reconciliations_.end()) {
    reconcile_chunk(chunk_index, ReconcilePriority::kGuest, nullptr);
  } else if (Reconciliation& reconciliation = *position->second; reconciliation.callback) {
    reconciliation.machine.raise_to_guest_priority();
    // Its next step may complete the guest's request, which must not happen during the submission.
    set_deadline(reconciliation, loop_.get_time());
    std::exchange(reconciliation.callback, nullptr)({});
  }
}

void OperationDriver::handle_write_decision(ChunkIndex chunk_index) {
  if (const auto position = reconciliations_.find(chunk_index);
      position != reconciliations_.end()) {
    position->second->advance_unless_waiting(loop_.get_time());
  }
  resume_waiters(waiting_reads_, chunk_index);
}

// Actions.

template <typename T>
void OperationDriver::set_deadline(T& operation, TimePoint deadline) {
  if (deadline < operation.deadline) {
    operation.deadline = deadline;
    pools_.get_pool<T>().add_deadline(operation.handle, deadline);
  }
}

template <typename T>
void OperationDriver::perform_common_actions(T& operation, const Actions& actions) {
  set_deadline(operation, actions.deadline);
  operation.machine.get_replica_set().visit_members(
      actions.probe, [this](std::size_t /*member_index*/, ServerId server_id) {
        servers_.get_server(server_id).probe_server();
      });
  if (actions.poll_map) {
    servers_.poll_map();
  }
}

void OperationDriver::perform_actions(Read& read, const ReadActions& actions) {
  using Outcome = ReadActions::Outcome;
  const ChunkRead request = read.machine.get_request();
  perform_common_actions(read, actions);
  if ((actions.request_data | actions.request_versions).any()) {
    send_reads(read, actions);
  }
  if (actions.check_currency) {
    Callback<void> no_callback;
    start_operation<CurrencyCheck>(no_callback, request.chunk_index, loop_.get_time());
  }
  if (actions.outcome == Outcome::kSucceeded) {
    Result<ChunkFragment> result = read.machine.take_result();
    destroy_operation(read)(std::move(result));
  } else if (actions.outcome == Outcome::kCorrupted) {
    destroy_operation(read)(make_error(
        ErrorCode::kCorrupted,
        "read of volume '{}' failed: no replica has a valid copy of a block in chunk_index={} "
        "first_block={} block_count={}",
        attachment_.name, request.chunk_index, request.range.first_block,
        request.range.block_count));
  } else if (actions.outcome == Outcome::kNeedsReconciliation && !listener_.may_reconcile()) {
    destroy_operation(read)(tl::unexpected(Error{ErrorCode::kConflict}));
  } else if (actions.outcome == Outcome::kNeedsRewrite && should_ask_origin(read.machine)) {
    destroy_operation(read)(tl::unexpected(Error{ErrorCode::kUnavailable}));
  } else if (actions.outcome != Outcome::kPending) {
    read.is_waiting = true;
    waiting_reads_[request.chunk_index].push_back(read.handle);
    if (actions.outcome == Outcome::kNeedsRewrite) {
      rewrite_blocks(read.machine);
    }
    if (actions.outcome != Outcome::kWaitsForWrite) {
      reconcile_for_guest(request.chunk_index);
    }
  }
}

void OperationDriver::perform_actions(Write& write, const WriteActions& actions) {
  const ChunkIndex chunk_index = write.machine.get_chunk_index();
  perform_common_actions(write, actions);
  if (actions.send.any()) {
    send_writes(write, actions);
  }
  if (actions.is_held) {
    write.is_waiting = true;
    held_writes_[chunk_index].push_back(write.handle);
    reconcile_for_guest(chunk_index);
    return;
  }
  const PartitionId partition_id = write.machine.get_replica_set().get_partition_id();
  Callback<void> callback;
  if (actions.completion != WriteOutcome::kUndecided) {
    callback.swap(write.callback);
    write.drain_ticket = drain_.add_write();
  }
  if (actions.is_finished) {
    drain_.remove_write(write.drain_ticket.value());
    destroy_operation(write);
  }
  if (actions.is_decided && (!reconciliations_.empty() || !waiting_reads_.empty())) {
    handle_write_decision(chunk_index);
  }
  if (actions.completion == WriteOutcome::kDurable) {
    callback({});
  } else if (actions.completion == WriteOutcome::kNoSpace) {
    listener_.handle_abandoned_write();
    callback(make_error(ErrorCode::kNoSpace,
                        "write to volume '{}' failed: the disks of partition_id={} are full",
                        attachment_.name, partition_id));
  }
}

void OperationDriver::perform_actions(Reconciliation& reconciliation,
                                      const ReconcileActions& actions) {
  using Outcome = ReconcileActions::Outcome;
  const ReconcileMachine& machine = reconciliation.machine;
  const ChunkIndex chunk_index = machine.get_chunk_index();
  perform_common_actions(reconciliation, actions);
  send_chunk_requests(reconciliation, actions.request_digests, nullptr);
  send_merges(reconciliation, actions.request_merges);
  send_chunk_requests(reconciliation, actions.request_seals, &machine.get_seal());
  send_hints(machine.get_replica_set(), actions.hint_repair);
  if (actions.outcome == Outcome::kPending) {
    if (actions.release_writes) {
      resume_waiters(held_writes_, chunk_index);
      if (chunks_.reconciled.allows_rewrites(chunk_index) ||
          chunks_.reconciled.is_unsealable(chunk_index)) {
        resume_waiters(waiting_reads_, chunk_index);
      }
    }
    return;
  }
  const Result<void> result =
      actions.outcome == Outcome::kFailed ? tl::unexpected(machine.get_error()) : Result<void>();
  Callback<void> callback = destroy_operation(reconciliation);
  resume_waiters(held_writes_, chunk_index);
  resume_waiters(waiting_reads_, chunk_index, result);
  if (callback) {
    callback(result);
  }
}

void OperationDriver::perform_actions(CurrencyCheck& check, const CurrencyCheckActions& actions) {
  perform_common_actions(check, actions);
  send_chunk_requests(check, actions.request_digests, nullptr);
  if (actions.is_finished) {
    destroy_operation(check);
  }
}

void OperationDriver::perform_actions(Listing& listing, const ListingActions& actions) {
  set_deadline(listing, actions.deadline);
  for (const ServerId server_id : actions.probe) {
    servers_.get_server(server_id).probe_server();
  }
  for (const ServerId server_id : actions.request_listings) {
    send_listing_request(listing, server_id);
  }
  if (actions.is_finished) {
    std::vector<ChunkIndex> chunk_indexes = listing.machine.finish_listing();
    destroy_operation(listing)(std::move(chunk_indexes));
  }
}

}  // namespace kobalt
