#include "server/service/reconcile_service.h"

#include "protocol/messages/founding_id.h"
#include "protocol/messages/position_codec.h"
#include "server/repair/seal_verification.h"
#include "server/service/admission.h"
#include "server/service/authorization.h"
#include "server/service/client_digest.h"
#include "server/store_query.h"

namespace kobalt {
namespace {

ChunkKey get_key(const proto::ClientHeader& header, ChunkIndex chunk_index) {
  return {header.volume_id(), chunk_index};
}

Result<PartitionId> admit_request(const ReplicaContext& context, const proto::ClientHeader& header,
                                  ChunkIndex chunk_index, Access access = Access::kOther) {
  return admit_client_request(context,
                              {header.epoch(), get_key(header, chunk_index), header.generation(),
                               static_cast<ServerId>(header.server_id()), BlockRange(), LayerSet(),
                               find_founding_id(header)},
                              access)
      .and_then([&](PartitionId partition_id) {
        return context.view.admit_process(header).map([&] { return partition_id; });
      });
}

struct ChunkBatch {
  std::vector<PartitionId> partition_ids;
  std::vector<ChunkKey> keys;
};

template <typename Request>
Result<ChunkBatch> admit_batch(const ReplicaContext& context, const Request& request, int max_count,
                               Access access = Access::kOther) {
  if (request.chunk_indexes().empty() || request.chunk_indexes_size() > max_count) {
    return make_error(ErrorCode::kInvalidArgument, "chunk_count={} is not between 1 and {}",
                      request.chunk_indexes_size(), max_count);
  }
  ChunkBatch batch;
  for (const ChunkIndex chunk_index : request.chunk_indexes()) {
    const Result<PartitionId> partition_id =
        admit_request(context, request.header(), chunk_index, access);
    if (!partition_id) {
      return forward_error(partition_id);
    }
    batch.partition_ids.push_back(*partition_id);
    batch.keys.push_back(get_key(request.header(), chunk_index));
  }
  return batch;
}

proto::SealChunksReply encode_seal_results(const std::vector<std::optional<DiskPosition>>& seals) {
  proto::SealChunksReply reply;
  absl::btree_map<std::uint16_t, DiskPosition> positions;
  for (const std::optional<DiskPosition>& position : seals) {
    reply.add_is_sealed(position.has_value());
    if (position && position->log_position >= positions[position->disk_index].log_position) {
      positions[position->disk_index] = *position;
    }
  }
  for (const auto& [disk_index, position] : positions) {
    *reply.add_positions() = encode_disk_position(position);
  }
  return reply;
}

}  // namespace

ReconcileService::ReconcileService(const ReplicaContext& context, ChunkRepairer& repairer,
                                   RpcServer& rpc_server)
    : context_(context), repairer_(repairer) {
  rpc_server.register_method(kGetChunkDigests,
                             std::bind_front(&ReconcileService::get_chunk_digests, this));
  const auto register_reconciliation = [&](auto method, auto handler) {
    rpc_server.register_method(method, [this, handler](const auto& request, Responder responder) {
      const Result<void> authorized =
          authorize_reconciliation(context_, responder.get_caller(), request.header());
      authorized ? (this->*handler)(request, std::move(responder))
                 : responder.send_error(authorized.error());
    });
  };
  register_reconciliation(kMergeChunk, &ReconcileService::merge_chunk);
  register_reconciliation(kSealChunk, &ReconcileService::seal_chunk);
  register_reconciliation(kSealChunks, &ReconcileService::seal_chunks);
}

void ReconcileService::get_chunk_digests(const proto::GetChunkDigestsRequest& request,
                                         Responder responder) {
  const Result<ChunkBatch> batch =
      authorize_query(context_, responder.get_caller(), request.header()).and_then([&] {
        return admit_batch(context_, request, kMaxDigestsPerRequest, Access::kDigestRead);
      });
  if (!batch) {
    responder.send_error(batch.error());
    return;
  }
  proto::GetChunkDigestsReply reply;
  for (std::size_t index = 0; index < batch->keys.size(); ++index) {
    reply.add_digests()->set_is_recovering(
        !repairer_.check_vote(batch->partition_ids[index], batch->keys[index]));
  }
  query_stores(context_, &DiskStore::summarize_chunks, batch->partition_ids, batch->keys,
               [empty_digest = get_empty_digest(context_.view, request.header().volume_id()),
                reply = std::move(reply), responder = std::move(responder)](
                   const Result<std::vector<ChunkSummary>>& summaries) mutable {
                 if (!summaries) {
                   responder.send_error(summaries.error());
                   return;
                 }
                 for (int index = 0; index < reply.digests_size(); ++index) {
                   if (!reply.digests(index).is_recovering()) {
                     *reply.mutable_digests(index) =
                         encode_client_digest((*summaries)[index], empty_digest);
                   }
                 }
                 responder.send_reply(reply);
               });
}

void ReconcileService::merge_chunk(const proto::MergeChunkRequest& request, Responder responder) {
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

void ReconcileService::send_merged_digest(const proto::MergeChunkRequest& request,
                                          Responder responder) {
  const Result<PartitionId> partition_id = admit_vote(request.header(), request.chunk_index());
  if (!partition_id) {
    responder.send_error(partition_id.error());
    return;
  }
  context_.get_store(*partition_id)
      .summarize_chunks(
          {get_key(request.header(), request.chunk_index())},
          [empty_digest = get_empty_digest(context_.view, request.header().volume_id()),
           responder = std::move(responder)](const auto& summaries) mutable {
            responder.send_result(summaries.map([&](const auto& found) {
              return encode_client_digest(found.front(), empty_digest);
            }));
          });
}

void ReconcileService::seal_chunk(const proto::SealChunkRequest& request, Responder responder) {
  const Caller caller = responder.get_caller();
  store_seal(
      caller, request.header(), request.chunk_index(), request.sequence(),
      request.expected_digest() - get_empty_digest(context_.view, request.header().volume_id()),
      [responder = std::move(responder)](const Result<DiskPosition>& position) mutable {
        responder.send_result(position.map(encode_disk_position));
      });
}

void ReconcileService::store_seal(const Caller& caller, const proto::ClientHeader& header,
                                  ChunkIndex chunk_index, std::uint64_t sequence,
                                  Digest expected_digest, Callback<DiskPosition> callback) {
  const Result<PartitionId> partition_id = admit_vote(header, chunk_index);
  if (!partition_id) {
    callback(forward_error(partition_id));
    return;
  }
  const ChunkKey key = get_key(header, chunk_index);
  if (needs_seal_verification(context_, caller, key.volume_id)) {
    verify_seal_quorum(
        context_, key,
        [=, this, callback = std::move(callback)](const Result<void>& verified) mutable {
          // With an unrestricted caller, this only repeats the admission.
          verified ? store_seal(Caller(), header, chunk_index, sequence, expected_digest,
                                std::move(callback))
                   : callback(forward_error(verified));
        });
    return;
  }
  const Disk& disk = context_.partitions.get_disk(*partition_id);
  disk.get_store().seal_chunk(*partition_id, key, {header.generation(), sequence}, expected_digest,
                              context_.lifetime.guard([this, &disk, callback = std::move(callback)](
                                                          const Result<void>& result) mutable {
                                callback(result.map([&] { return context_.get_position(disk); }));
                              }));
}

void ReconcileService::seal_chunks(const proto::SealChunksRequest& request, Responder responder) {
  Result<ChunkBatch> batch = admit_batch(context_, request, kMaxSealsPerRequest);
  if (request.expected_digests_size() != request.chunk_indexes_size()) {
    batch = make_error(ErrorCode::kInvalidArgument, "digest_count={} differs from chunk_count={}",
                       request.expected_digests_size(), request.chunk_indexes_size());
  }
  if (!batch) {
    responder.send_error(batch.error());
    return;
  }
  query_stores(context_, &DiskStore::summarize_chunks, batch->partition_ids, batch->keys,
               [this, request, responder = std::move(responder)](const auto& summaries) mutable {
                 summaries ? store_seals(request, *summaries, std::move(responder))
                           : responder.send_error(summaries.error());
               });
}

void ReconcileService::store_seals(const proto::SealChunksRequest& request,
                                   const std::vector<ChunkSummary>& summaries,
                                   Responder responder) {
  const Result<ChunkBatch> batch = admit_batch(context_, request, kMaxSealsPerRequest);
  if (!batch) {
    responder.send_error(batch.error());
    return;
  }
  const Digest empty_digest = get_empty_digest(context_.view, request.header().volume_id());
  const Caller caller = responder.get_caller();
  const auto start_seal = [&](std::size_t index, Callback<std::optional<DiskPosition>> finish) {
    // Copies without a block have the same content, whichever seals they had.
    const Digest digest = request.expected_digests(static_cast<int>(index)) - empty_digest;
    store_seal(caller, request.header(), batch->keys[index].chunk_index, request.sequence(),
               digest == 0 ? hash_seal(summaries[index].highest_version) : digest,
               [finish = std::move(finish)](const Result<DiskPosition>& position) mutable {
                 finish(position ? std::optional(*position) : std::nullopt);
               });
  };
  collect_concurrently<std::optional<DiskPosition>>(
      summaries.size(), start_seal, [responder = std::move(responder)](const auto& seals) mutable {
        responder.send_result(seals.map(encode_seal_results));
      });
}

Result<PartitionId> ReconcileService::admit_vote(const proto::ClientHeader& header,
                                                 ChunkIndex chunk_index) {
  Result<PartitionId> partition_id = admit_request(context_, header, chunk_index);
  if (partition_id && !repairer_.check_vote(*partition_id, get_key(header, chunk_index))) {
    return tl::unexpected(make_recovering_error());
  }
  return partition_id;
}

}  // namespace kobalt
