#include "server/service/block_service.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/omitted_versions.h"
#include "server/service/authorization.h"

namespace kobalt {
namespace {

Result<void> validate_write(const BlockRequest& request) {
  const ChunkFragment& fragment = request.fragment;
  const bool is_guest_write =
      fragment.seal == Version{} &&
      std::ranges::all_of(fragment.extents, [&](const BlockExtent& extent) {
        return extent.version.generation == request.header.generation &&
               extent.version != Version{} &&
               (extent.content == BlockContent::kData || extent.content == BlockContent::kZero);
      });
  if (!is_guest_write) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a write must hold only data or zeros of its own generation={}",
                      request.header.generation);
  }
  if (!verify_checksums(fragment)) {
    return make_error(ErrorCode::kCorrupted,
                      "the data of a write to volume_id={} fails its checksum",
                      request.header.key.volume_id);
  }
  return {};
}

Result<void> validate_write_message(const Message& message) {
  return decode_block_request(message).and_then(validate_write);
}

/// Rule R10: such a copy answers no read, but it is a source of every merge, so its acknowledgement
/// of a new write counts.
bool awaits_only_decision(const ReplicaContext& context, PartitionId partition_id,
                          const ChunkKey& key) {
  return context.undecided_writes.contains(key) &&
         !is_mutated("r10_undecided_chunk_refuses_writes") &&
         context.partitions.get_chunk_recovery(partition_id, key) == RecoveryState::kUnverified;
}

}  // namespace

BlockService::BlockService(const ReplicaContext& context, ChunkRepairer& repairer,
                           DamageRepairer& damage_repairer, RpcServer& rpc_server)
    : context_(context), repairer_(repairer), damage_repairer_(damage_repairer) {
  rpc_server.register_validator(kWriteBlocks, validate_write_message);
  rpc_server.register_handler(kWriteBlocks, std::bind_front(&BlockService::store_blocks, this));
  rpc_server.register_handler(
      kReadBlocks, std::bind_front(&BlockService::read_blocks, this, ReadMode::kWithCachedData));
  rpc_server.register_handler(
      kReadVersions, std::bind_front(&BlockService::read_blocks, this, ReadMode::kVersionsOnly));
}

void BlockService::write_blocks(Message message, Responder responder) {
  const Result<void> validity = validate_write_message(message);
  validity ? store_blocks(std::move(message), std::move(responder))
           : responder.send_error(validity.error());
}

void BlockService::store_blocks(Message message, Responder responder) {
  Result<BlockRequest> request = decode_block_request(std::move(message));
  const Result<PartitionId> partition_id = request.and_then([&](const BlockRequest& valid) {
    return authorize_write(context_, responder.get_caller(), valid).and_then([&] {
      return admit_client_request(context_, valid.header, Access::kOther);
    });
  });
  if (!partition_id) {
    responder.send_error(partition_id.error());
    return;
  }
  for (const BlockExtent& extent : request->fragment.extents) {
    if (const Result<void> admitted =
            context_.view.admit_version(request->header.key.volume_id, extent.version);
        !admitted) {
      responder.send_error(admitted.error());
      return;
    }
  }
  if (!context_.partitions.has_copy(*partition_id) ||
      !context_.get_row(*partition_id).is_serving()) {
    responder.send_error(make_recovering_error());
    return;
  }
  if (const PartitionRow& row = context_.get_row(*partition_id);
      row.replicas.size() == 1 && !row.is_moving() && !is_mutated("single_member_acknowledges")) {
    responder.send_error({ErrorCode::kRecovering, "the partition awaits a second member"});
    return;
  }
  const std::optional<LayerId> layer_id = context_.view.get_layer_map(request->header.key.volume_id)
                                              .resolve_layer(request->fragment.layer_id);
  if (!layer_id) {
    responder.send_error({ErrorCode::kFenced, "the volume was rolled back"});
    return;
  }
  request->fragment.layer_id = *layer_id;
  proto::ServerCounters& counters = context_.counters;
  counters.set_write_count(counters.write_count() + 1);
  counters.set_written_bytes(counters.written_bytes() + request->fragment.data.size());

  // A recovering replica stores the write all the same, or it could never catch up.
  const ChunkKey& key = request->header.key;
  context_.mismatches.record_guest_write(key, request->fragment);
  const std::size_t size_bytes = request->fragment.data.size();
  const auto& extents = request->fragment.extents;
  const bool may_vote =
      repairer_.check_vote(*partition_id, key, extents.empty() ? 0 : extents[0].version.sequence) ||
      awaits_only_decision(context_, *partition_id, key);
  const bool is_partial_discard =
      request->header.range.block_count == 1 && size_bytes == kBlockBytes;
  Disk& disk = context_.partitions.get_disk(*partition_id);
  disk.get_store().merge_fragment(
      *partition_id, key, std::move(request->fragment),
      is_partial_discard ? SpacePolicy::kUseDiscardReserve : SpacePolicy::kKeepReserve,
      context_.lifetime.guard(
          [this, &disk, size_bytes, may_vote, start_time = context_.loop.get_time(),
           responder = std::move(responder)](const Result<void>& result) mutable {
            context_.background.record_guest_operation(responder.get_arrival_time(), size_bytes);
            context_.recorder.record_write(context_.loop.get_time() - start_time);
            if (result && may_vote) {
              send_reply(responder, disk, {});
            } else {
              responder.send_error(result ? make_recovering_error() : result.error());
            }
          }));
}

void BlockService::read_blocks(ReadMode mode, Message message, Responder responder) {
  const Result<BlockRequest> request = decode_block_request(std::move(message));
  const Result<PartitionId> partition_id = request.and_then([&](const BlockRequest& valid) {
    return authorize_read(context_, responder.get_caller(), valid.header).and_then([&] {
      return admit_client_request(context_, valid.header, Access::kBlockRead);
    });
  });
  if (!partition_id || !repairer_.check_vote(*partition_id, request->header.key,
                                             request->header.range.first_block)) {
    responder.send_error(partition_id ? make_recovering_error() : partition_id.error());
    return;
  }
  const Disk& disk = context_.partitions.get_disk(*partition_id);
  const TimePoint deadline = responder.get_deadline();
  if (mode == ReadMode::kWithCachedData && request->fragment.layer_id == kOptionalVersionsFlag) {
    mode = ReadMode::kWithOptionalVersions;
  }
  disk.get_store().read_fragment(
      request->header.key, request->header.layers, request->header.range, mode,
      {.deadline = deadline},
      context_.lifetime.guard(
          [this, &disk, key = request->header.key, start_time = context_.loop.get_time(),
           responder = std::move(responder)](const Result<ChunkFragment>& fragment) mutable {
            context_.background.record_guest_operation(responder.get_arrival_time(),
                                                       fragment ? fragment->data.size() : 0);
            context_.recorder.record_read(context_.loop.get_time() - start_time);
            damage_repairer_.check_read(key, fragment);
            if (!fragment) {
              responder.send_error(fragment.error());
              return;
            }
            proto::ServerCounters& counters = context_.counters;
            counters.set_read_count(counters.read_count() + 1);
            counters.set_read_bytes(counters.read_bytes() + fragment->data.size());
            send_reply(responder, disk, *fragment);
          }));
}

void BlockService::send_reply(Responder& responder, const Disk& disk,
                              const ChunkFragment& fragment) const {
  const EncodedMetadata metadata =
      encode_block_reply(context_.get_position(disk), fragment, context_.loop.get_time());
  responder.send_reply(Message{metadata, fragment.data});
}

}  // namespace kobalt
