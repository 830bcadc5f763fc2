#include "server/open_service.h"

#include "protocol/position_codec.h"
#include "server/admission.h"
#include "server/store_query.h"

namespace kobalt {
namespace {

ChunkKey get_key(const proto::ClientHeader& header, ChunkIndex chunk_index) {
  return {header.volume_id(), chunk_index};
}

Result<PartitionId> admit_request(const ReplicaContext& context, const proto::ClientHeader& header,
                                  ChunkIndex chunk_index) {
  return admit_client_request(context,
                              {header.epoch(), get_key(header, chunk_index), header.generation(),
                               static_cast<ServerId>(header.server_id())},
                              Access::kOther);
}

proto::ChunkDigest encode_digest(const ChunkSummary& summary) {
  proto::ChunkDigest digest;
  digest.set_digest(summary.digest);
  digest.set_highest_generation(summary.highest_version.generation);
  return digest;
}

}  // namespace

OpenService::OpenService(const ReplicaContext& context, ChunkRepairer& repairer,
                         RpcServer& rpc_server)
    : context_(context), repairer_(repairer) {
  rpc_server.register_method(kGetChunkDigests,
                             std::bind_front(&OpenService::get_chunk_digests, this));
  rpc_server.register_method(kMergeChunk, std::bind_front(&OpenService::merge_chunk, this));
  rpc_server.register_method(kSealChunk, std::bind_front(&OpenService::seal_chunk, this));
}

void OpenService::get_chunk_digests(const proto::GetChunkDigestsRequest& request,
                                    Responder responder) {
  if (request.chunk_indexes().empty() || request.chunk_indexes_size() > kMaxDigestsPerRequest) {
    responder.send_error({ErrorCode::kInvalidArgument,
                          fmt::format("chunk_count={} is not between 1 and {}",
                                      request.chunk_indexes_size(), kMaxDigestsPerRequest)});
    return;
  }
  std::vector<PartitionId> partition_ids;
  std::vector<ChunkKey> keys;
  proto::GetChunkDigestsReply reply;
  for (const ChunkIndex chunk_index : request.chunk_indexes()) {
    const Result<PartitionId> partition_id = admit_request(context_, request.header(), chunk_index);
    if (!partition_id) {
      responder.send_error(partition_id.error());
      return;
    }
    partition_ids.push_back(*partition_id);
    keys.push_back(get_key(request.header(), chunk_index));
    reply.add_digests()->set_is_recovering(!repairer_.check_vote(*partition_id, keys.back()));
  }
  query_stores(context_, &DiskStore::summarize_chunks, partition_ids, keys,
               [reply = std::move(reply), responder = std::move(responder)](
                   const Result<std::vector<ChunkSummary>>& summaries) mutable {
                 if (!summaries) {
                   responder.send_error(summaries.error());
                   return;
                 }
                 for (int index = 0; index < reply.digests_size(); ++index) {
                   if (!reply.digests(index).is_recovering()) {
                     *reply.mutable_digests(index) = encode_digest((*summaries)[index]);
                   }
                 }
                 responder.send_reply(reply);
               });
}

void OpenService::merge_chunk(const proto::MergeChunkRequest& request, Responder responder) {
  const Result<PartitionId> partition_id = admit_vote(request.header(), request.chunk_index());
  if (!partition_id) {
    responder.send_error(partition_id.error());
    return;
  }
  MemberList source_ids;
  for (const ServerId member_id : context_.get_row(*partition_id).get_members()) {
    if (member_id != context_.options.server_id &&
        std::ranges::count(request.source_server_ids(), member_id) > 0) {
      source_ids.push_back(member_id);
    }
  }
  repairer_.merge_for_seal(
      get_key(request.header(), request.chunk_index()), std::move(source_ids),
      [this, request, responder = std::move(responder)](const Result<void>& result) mutable {
        if (result) {
          send_merged_digest(request, std::move(responder));
          return;
        }
        // A source's refusal must not reach the client as this server's own.
        const ErrorCode code = result.error().code;
        const bool is_permanent = code == ErrorCode::kCorrupted || code == ErrorCode::kNoSpace;
        responder.send_error(
            {is_permanent ? code : ErrorCode::kUnavailable, result.error().message});
      });
}

void OpenService::send_merged_digest(const proto::MergeChunkRequest& request, Responder responder) {
  const Result<PartitionId> partition_id = admit_vote(request.header(), request.chunk_index());
  if (!partition_id) {
    responder.send_error(partition_id.error());
    return;
  }
  context_.get_store(*partition_id)
      .summarize_chunks({get_key(request.header(), request.chunk_index())},
                        [responder = std::move(responder)](const auto& summaries) mutable {
                          responder.send_result(summaries.map(
                              [](const auto& found) { return encode_digest(found.front()); }));
                        });
}

void OpenService::seal_chunk(const proto::SealChunkRequest& request, Responder responder) {
  const Result<PartitionId> partition_id = admit_vote(request.header(), request.chunk_index());
  if (!partition_id) {
    responder.send_error(partition_id.error());
    return;
  }
  const Disk& disk = context_.partitions.get_disk(*partition_id);
  disk.get_store().seal_chunk(
      *partition_id, get_key(request.header(), request.chunk_index()),
      {request.header().generation(), request.sequence()}, request.expected_digest(),
      context_.lifetime.guard(
          [this, &disk, responder = std::move(responder)](const Result<void>& result) mutable {
            if (!result) {
              responder.send_error(result.error());
              return;
            }
            responder.send_reply(encode_disk_position(context_.get_position(disk)));
          }));
}

Result<PartitionId> OpenService::admit_vote(const proto::ClientHeader& header,
                                            ChunkIndex chunk_index) {
  Result<PartitionId> partition_id = admit_request(context_, header, chunk_index);
  if (partition_id && !repairer_.check_vote(*partition_id, get_key(header, chunk_index))) {
    return tl::unexpected(make_recovering_error());
  }
  return partition_id;
}

}  // namespace kobalt
