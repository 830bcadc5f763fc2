#include "server/service/repair_service.h"

#include <algorithm>

#include "base/concurrent.h"
#include "base/mutation.h"
#include "protocol/messages/layer_codec.h"
#include "server/repair/chunk_id.h"
#include "server/repair/chunk_image.h"
#include "server/service/admission.h"
#include "server/store_query.h"

namespace kobalt {
namespace {

/// Returns the runs of consecutive indexes, or nothing if the indexes are invalid.
std::vector<BlockRange> group_blocks(
    const google::protobuf::RepeatedField<std::uint32_t>& indexes) {
  std::vector<BlockRange> ranges;
  for (const std::uint32_t index : indexes) {
    if (indexes.size() > kMaxBlocksPerFetch || index >= kBlocksPerChunk ||
        (!ranges.empty() && index < ranges.back().get_end_block())) {
      return {};
    }
    if (ranges.empty() || index > ranges.back().get_end_block()) {
      ranges.push_back({static_cast<BlockIndex>(index), 0});
    }
    ++ranges.back().block_count;
  }
  return ranges;
}

Result<ChunkFragment> concatenate_fragments(std::vector<ChunkFragment> fragments) {
  if (fragments.size() == 1) {
    return std::move(fragments.front());
  }
  BlockTable table;
  for (const ChunkFragment& fragment : fragments) {
    if (fragment.seal != fragments.front().seal) {
      return make_error(ErrorCode::kConflict, "the chunk was sealed during the read");
    }
    table.add_fragment(fragment);
  }
  ChunkFragment result = table.build_fragment();
  result.seal = fragments.front().seal;
  return result;
}

std::vector<ChunkFragment> select_differing_ranges(const std::vector<ChunkFragment>& layers,
                                                   const proto::CompareChunkRequest& request) {
  if (layers.front().seal > Version{request.seal_generation(), request.seal_sequence()}) {
    return layers;
  }
  const ChunkImage image(layers);
  const auto digests = image.compute_range_digests();
  std::vector<BlockIndex> indexes;
  for (std::uint32_t index = 0; index < kBlocksPerChunk; ++index) {
    const std::uint32_t range_index = index / kBlocksPerRange;
    if (digests[range_index] != request.range_digests(static_cast<int>(range_index))) {
      indexes.push_back(index);
    }
  }
  return image.build_layers(indexes);
}

Urgency get_urgency(const proto::FetchBlocksRequest& request) {
  if (request.is_guest_waiting()) {
    return Urgency::kGuest;
  }
  return request.is_urgent() ? Urgency::kUrgent : Urgency::kBackground;
}

proto::InspectChunkReply encode_inspection(const ChunkInspection& inspection) {
  proto::InspectChunkReply reply;
  reply.set_layers(std::string(to_string_view(encode_layers(inspection.layers))));
  reply.set_lost_slots(inspection.lost_slots.to_ulong());
  return reply;
}

proto::HashBlocksReply encode_hashes(const BlockHashes& hashes) {
  proto::HashBlocksReply reply;
  *reply.mutable_hashes() = hashes;
  return reply;
}

const Error kMalformedRequest{ErrorCode::kInvalidArgument,
                              "the repair request has too many, too few or unordered elements"};

}  // namespace

void send_fragment(Responder& responder, const ChunkFragment& fragment) {
  const EncodedMetadata metadata = encode_fragment(fragment);
  responder.send_reply(Message{metadata, fragment.data});
}

RepairService::RepairService(const ReplicaContext& context, ContentChecker& content_checker,
                             DamageRepairer& damage_repairer, RpcServer& rpc_server)
    : context_(context), content_checker_(content_checker), damage_repairer_(damage_repairer) {
  rpc_server.register_method(kGetPartitionDigests,
                             std::bind_front(&RepairService::get_partition_digests, this));
  rpc_server.register_method(kComparePartition,
                             std::bind_front(&RepairService::compare_partition, this));
  rpc_server.register_method(kCompareChunk, std::bind_front(&RepairService::compare_chunk, this));
  rpc_server.register_method(kFetchBlocks, std::bind_front(&RepairService::fetch_blocks, this));
  rpc_server.register_method(kInspectChunk, std::bind_front(&RepairService::inspect_chunk, this));
  rpc_server.register_method(kHashBlocks, [this](auto request, Responder responder) {
    context_.background.submit_peer_work(
        Urgency::kBackground, kMaxBlocksPerFetch,
        [this, request = std::move(request), responder = std::move(responder)]() mutable {
          hash_blocks(request, std::move(responder));
        });
  });
}

void RepairService::get_partition_digests(const proto::GetPartitionDigestsRequest& request,
                                          Responder responder) {
  const std::vector<PartitionId> partition_ids(request.partition_ids().begin(),
                                               request.partition_ids().end());
  if (partition_ids.empty() || partition_ids.size() > kMaxPartitionsPerRequest) {
    responder.send_error(kMalformedRequest);
    return;
  }
  proto::GetPartitionDigestsReply reply;
  for (const PartitionId partition_id : partition_ids) {
    if (auto admitted = admit_peer_request(context_, request.header(), partition_id); !admitted) {
      responder.send_error(admitted.error());
      return;
    }
    reply.add_states(get_copy_state(partition_id));
  }
  query_stores(context_, &DiskStore::get_partition_digests, partition_ids, partition_ids,
               [&view = context_.view, reply = std::move(reply), responder = std::move(responder)](
                   const Result<std::vector<Digest>>& digests) mutable {
                 if (!digests) {
                   responder.send_error(digests.error());
                   return;
                 }
                 reply.mutable_digests()->Add(digests->begin(), digests->end());
                 reply.set_deletion_revision(view.get_deletion_revision());
                 responder.send_reply(reply);
               });
}

void RepairService::compare_partition(const proto::ComparePartitionRequest& request,
                                      Responder responder) {
  const PartitionId partition_id = request.partition_id();
  if (auto admitted = admit_peer_request(context_, request.header(), partition_id); !admitted) {
    responder.send_error(admitted.error());
    return;
  }
  if (request.bucket_digests().empty() || request.bucket_digests_size() > kMaxBucketCount) {
    responder.send_error(kMalformedRequest);
    return;
  }
  proto::ComparePartitionReply reply;
  reply.set_state(get_copy_state(partition_id));
  if (reply.state() == proto::COPY_FAILED || reply.state() == proto::COPY_OFFLINE) {
    responder.send_reply(reply);
    return;
  }
  list_differing_chunks(request, decode_chunk_id(request.first_chunk()), std::move(reply),
                        std::move(responder));
}

void RepairService::list_differing_chunks(const proto::ComparePartitionRequest& request,
                                          const ChunkKey& first_key,
                                          proto::ComparePartitionReply reply, Responder responder) {
  const PartitionId partition_id = request.partition_id();
  auto add_page = [this, request, partition_id, reply = std::move(reply),
                   responder = std::move(responder),
                   copy_revision = context_.partitions.get_copy_revision(partition_id)](
                      const Result<ChunkPage>& page) mutable {
    if (!page) {
      responder.send_error(page.error());
      return;
    }
    for (const ChunkSummary& chunk : page->chunks) {
      *reply.add_chunks() = encode_chunk_id(chunk.key);
      reply.add_digests(chunk.digest);
    }
    if (!page->next_key || request.has_first_chunk()) {
      if (page->next_key) {
        *reply.mutable_next_chunk() = encode_chunk_id(*page->next_key);
      }
      reply.set_deletion_revision(context_.view.get_deletion_revision());
      responder.send_reply(reply);
    } else if (context_.partitions.has_copy(partition_id) &&
               context_.partitions.get_copy_revision(partition_id) == copy_revision) {
      list_differing_chunks(request, *page->next_key, std::move(reply), std::move(responder));
    } else {
      responder.send_error({ErrorCode::kConflict, "the copy changed during the comparison"});
    }
  };
  context_.get_store(partition_id)
      .list_differing_chunks(partition_id,
                             {request.bucket_digests().begin(), request.bucket_digests().end()},
                             first_key, context_.lifetime.guard(std::move(add_page)));
}

void RepairService::compare_chunk(const proto::CompareChunkRequest& request, Responder responder) {
  const ChunkKey key = decode_chunk_id(request.chunk());
  const Result<DiskStore*> store = admit_chunk_request(request);
  if (!store || request.range_digests_size() != kRangesPerChunk) {
    responder.send_error(store ? kMalformedRequest : store.error());
    return;
  }
  if (request.is_sender_copy_lost() && is_lost_copy_awaited(context_.locate_chunk(key)) &&
      context_.may_lack_acknowledged_write(key) && !is_mutated("r10_refill_from_awaiting_chunk")) {
    responder.send_error(
        {ErrorCode::kIoError, fmt::format("server {} may lack a write that only the lost copy had",
                                          context_.options.server_id)});
    return;
  }
  (*store)->read_layers(key, [request,
                              responder = std::move(responder)](const auto& layers) mutable {
    layers ? responder.send_reply(Message{encode_layers(select_differing_ranges(*layers, request))})
           : responder.send_error(convert_lost_slot_error(layers.error()));
  });
}

void RepairService::inspect_chunk(const proto::InspectChunkRequest& request, Responder responder) {
  const Result<DiskStore*> store = admit_chunk_request(request);
  if (!store) {
    responder.send_error(store.error());
    return;
  }
  const ChunkKey key = decode_chunk_id(request.chunk());
  if (request.requires_vote() && context_.partitions.get_chunk_recovery(
                                     context_.locate_chunk(key), key) != RecoveryState::kNone) {
    responder.send_error({ErrorCode::kRecovering, "the copy does not count in quorums"});
    return;
  }
  (*store)->inspect_chunk(key, [responder = std::move(responder)](const auto& inspection) mutable {
    responder.send_result(inspection.map(encode_inspection));
  });
}

void RepairService::fetch_blocks(const proto::FetchBlocksRequest& request, Responder responder) {
  context_.background.submit_peer_work(get_urgency(request),
                                       std::min(request.block_indexes_size(), kMaxBlocksPerFetch),
                                       [this, request, responder = std::move(responder)]() mutable {
                                         read_blocks(request, std::move(responder));
                                       });
}

void RepairService::read_blocks(const proto::FetchBlocksRequest& request, Responder responder) {
  const ChunkKey key = decode_chunk_id(request.chunk());
  const Result<DiskStore*> store = admit_chunk_request(request);
  const std::vector<BlockRange> ranges = group_blocks(request.block_indexes());
  if (!store || ranges.empty()) {
    responder.send_error(store ? kMalformedRequest : store.error());
    return;
  }
  context_.counters.set_repair_served_bytes(context_.counters.repair_served_bytes() +
                                            std::uint64_t{kBlockBytes} *
                                                request.block_indexes_size());
  const LayerSet layers = decode_layer_set(request.layers());
  const ReadMode mode =
      request.allows_lost_slots() ? ReadMode::kSurvivingData : ReadMode::kWithData;
  collect_concurrently<ChunkFragment>(
      ranges.size(),
      [&](std::size_t index, Callback<ChunkFragment> finish) {
        (*store)->read_fragment(key, layers, ranges[index], mode,
                                get_io_context(get_urgency(request)),
                                context_.lifetime.guard(std::move(finish)));
      },
      [this, key,
       responder = std::move(responder)](Result<std::vector<ChunkFragment>> fragments) mutable {
        const Result<ChunkFragment> fragment = std::move(fragments).and_then(concatenate_fragments);
        damage_repairer_.check_read(key, fragment);
        fragment ? send_fragment(responder, *fragment)
                 : responder.send_error(convert_lost_slot_error(fragment.error()));
      });
}

void RepairService::hash_blocks(const proto::HashBlocksRequest& request, Responder responder) {
  const Result<DiskStore*> store = admit_chunk_request(request);
  if (!store || request.first_block() >= kBlocksPerChunk ||
      request.first_block() % kMaxBlocksPerFetch != 0) {
    responder.send_error(store ? kMalformedRequest : store.error());
    return;
  }
  content_checker_.hash_piece(
      {decode_chunk_id(request.chunk()), request.layer_id(),
       static_cast<BlockIndex>(request.first_block())},
      request.sender_hashes(), [responder = std::move(responder)](const auto& hashes) mutable {
        responder.send_result(hashes.map(encode_hashes).map_error(convert_lost_slot_error));
      });
}

proto::CopyState RepairService::get_copy_state(PartitionId partition_id) const {
  const RecoveryState recovery = context_.partitions.get_recovery(partition_id);
  if (recovery != RecoveryState::kDiskFailed && is_lost_copy_awaited(partition_id) &&
      (recovery == RecoveryState::kUnverified ||
       context_.partitions.has_dropped_writes(partition_id)) &&
      !is_mutated("r10_refill_from_awaiting_copy")) {
    return proto::COPY_AWAITING;
  }
  // A move commits only once its sources have stored it.
  if (recovery == RecoveryState::kNone && !context_.partitions.is_move_stored(partition_id)) {
    return proto::COPY_RECOVERING;
  }
  switch (recovery) {
    case RecoveryState::kNone:
      return context_.partitions.has_dropped_writes(partition_id) ? proto::COPY_RECOVERING
                                                                  : proto::COPY_VOTING;
    case RecoveryState::kDiskPassed:
    case RecoveryState::kTrusted:
    case RecoveryState::kUnverified:
      return proto::COPY_RECOVERING;
    case RecoveryState::kDiskFailed:
      break;
  }
  if (is_mutated("r10_merge_from_failed_disk")) {
    return proto::COPY_RECOVERING;
  }
  const Disk* disk = context_.assignment.find_disk(partition_id);
  const bool is_missing = disk == nullptr || !disk->is_serving();
  const bool is_awaited = is_lost_copy_awaited(partition_id)
                              ? !is_missing || !context_.are_absent_disks_given_up()
                              : is_missing && context_.has_offline_disk();
  return is_awaited && !is_mutated("r10_offline_copy_counts_as_lost") ? proto::COPY_OFFLINE
                                                                      : proto::COPY_FAILED;
}

bool RepairService::is_lost_copy_awaited(PartitionId partition_id) const {
  return context_.get_row(partition_id).state != RowState::kSalvaging;
}

template <typename Request>
Result<DiskStore*> RepairService::admit_chunk_request(const Request& request) const {
  const ChunkKey key = decode_chunk_id(request.chunk());
  const std::uint64_t layer_map_revision = request.layer_map_revision();
  const PartitionId partition_id = context_.locate_chunk(key);
  if (auto admitted =
          admit_peer_request(context_, request.header(), partition_id, Access::kBlockRead);
      !admitted) {
    return forward_error(admitted);
  }
  if (context_.view.is_deleted(key.volume_id)) {
    return make_error(ErrorCode::kFenced, "volume_id={} was deleted", key.volume_id);
  }
  if (layer_map_revision < context_.view.get_layer_map(key.volume_id).revision &&
      !is_mutated("snapshot_merge_with_old_layer_map")) {
    return make_error(ErrorCode::kStaleSenderEpoch, "layer_map_revision={} of volume_id={} is old",
                      layer_map_revision, key.volume_id);
  }
  if (context_.partitions.get_chunk_recovery(partition_id, key) == RecoveryState::kDiskFailed &&
      !is_mutated("r10_merge_from_failed_disk")) {
    if (request.awaits_offline_disk() && get_copy_state(partition_id) == proto::COPY_OFFLINE) {
      return make_error(ErrorCode::kIoError,
                        "server {} lacks its copy of partition_id={}, which is not given up",
                        context_.options.server_id, partition_id);
    }
    return make_error(ErrorCode::kRecovering, "server {} lost its copy of partition_id={}",
                      context_.options.server_id, partition_id);
  }
  return &context_.get_store(partition_id);
}

}  // namespace kobalt
