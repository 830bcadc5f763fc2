#include "server/service/listing_service.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "protocol/messages/layer_codec.h"
#include "server/service/admission.h"
#include "server/service/authorization.h"
#include "server/service/client_digest.h"
#include "server/store_query.h"

namespace kobalt {
namespace {

/// Returns the end of the range that the lists of all disks cover completely.
ChunkIndex find_listing_end(const std::vector<std::vector<ListedChunk>>& disk_lists,
                            ChunkIndex end_chunk) {
  for (const std::vector<ListedChunk>& list : disk_lists) {
    if (list.size() == kMaxListedChunks) {
      end_chunk = std::min(end_chunk, list.back().key.chunk_index + 1);
    }
  }
  return end_chunk;
}

}  // namespace

ListingService::ListingService(const ReplicaContext& context, RpcServer& rpc_server)
    : context_(context) {
  rpc_server.register_method(kListChunks, std::bind_front(&ListingService::list_chunks, this));
}

void ListingService::list_chunks(const proto::ListChunksRequest& request, Responder responder) {
  if (const Result<void> admitted =
          authorize_query(context_, responder.get_caller(), request.header(),
                          decode_layer_set(request.snapshot_layers()))
              .and_then([&] { return admit_listing(request); });
      !admitted) {
    responder.send_error(admitted.error());
    return;
  }
  const VolumeId volume_id = request.header().volume_id();
  Listing listing{request, list_nonvoting_partitions(request),
                  get_empty_digest(context_.view, volume_id), std::move(responder)};
  const DiskList& disks = context_.assignment.get_disks();
  collect_concurrently<std::vector<ListedChunk>>(
      disks.size(),
      [&](std::size_t index, Callback<std::vector<ListedChunk>> finish) {
        disks[index]->get_store().list_volume_chunks({volume_id, request.first_chunk()},
                                                     request.end_chunk(), kMaxListedChunks,
                                                     context_.lifetime.guard(std::move(finish)));
      },
      [this, listing = std::move(listing)](const auto& disk_lists) mutable {
        // The partitions must be the same at both ends of the scan.
        const Result<void> admitted =
            disk_lists ? admit_listing(listing.request) : forward_error(disk_lists);
        admitted ? send_listing(std::move(listing), *disk_lists)
                 : listing.responder.send_error(admitted.error());
      });
}

void ListingService::send_listing(Listing listing,
                                  const std::vector<std::vector<ListedChunk>>& disk_lists) {
  proto::ListChunksReply reply;
  reply.set_end_chunk(find_listing_end(disk_lists, listing.request.end_chunk()));
  reply.set_empty_digest(listing.empty_digest);
  std::ranges::set_union(
      listing.nonvoting_partitions, list_nonvoting_partitions(listing.request),
      google::protobuf::RepeatedFieldBackInserter(reply.mutable_nonvoting_partitions()));
  // A disk may still have a copy of a partition that the server has left.
  absl::btree_map<ChunkKey, PartitionId> chunks;
  for (const std::vector<ListedChunk>& list : disk_lists) {
    for (const ListedChunk& chunk : list) {
      if (chunk.key.chunk_index < reply.end_chunk() &&
          context_.partitions.is_member(chunk.partition_id) &&
          !std::ranges::binary_search(reply.nonvoting_partitions(), chunk.partition_id)) {
        chunks.emplace(chunk.key, chunk.partition_id);
      }
    }
  }
  std::vector<ChunkKey> keys;
  std::vector<PartitionId> partition_ids;
  for (const auto& [key, partition_id] : chunks) {
    if (keys.size() == kMaxListedChunks) {
      reply.set_end_chunk(key.chunk_index);
      break;
    }
    reply.add_chunk_indexes(key.chunk_index);
    keys.push_back(key);
    partition_ids.push_back(partition_id);
  }
  KOBALT_CHECK(reply.end_chunk() > listing.request.first_chunk());
  if (keys.empty() || !listing.request.with_digests()) {
    listing.responder.send_reply(reply);
    return;
  }
  query_stores(context_, &DiskStore::summarize_chunks, partition_ids, keys,
               [empty_digest = get_empty_digest(context_.view, keys.front().volume_id),
                reply = std::move(reply), responder = std::move(listing.responder)](
                   const Result<std::vector<ChunkSummary>>& summaries) mutable {
                 responder.send_result(summaries.map([&](const std::vector<ChunkSummary>& found) {
                   for (const ChunkSummary& summary : found) {
                     *reply.add_digests() = encode_client_digest(summary, empty_digest);
                   }
                   return std::move(reply);
                 }));
               });
}

Result<void> ListingService::admit_listing(const proto::ListChunksRequest& request) const {
  if (request.first_chunk() >= request.end_chunk()) {
    return make_error(ErrorCode::kInvalidArgument, "first_chunk={} is not below end_chunk={}",
                      request.first_chunk(), request.end_chunk());
  }
  return admit_volume_request(context_, request.header(),
                              decode_layer_set(request.snapshot_layers()));
}

std::vector<PartitionId> ListingService::list_nonvoting_partitions(
    const proto::ListChunksRequest& request) const {
  // A scan of all partitions would be most of the cost of a listing this short.
  constexpr ChunkIndex kMaxLocatedChunkCount = 512;
  const PartitionTable& partitions = context_.partitions;
  absl::btree_set<PartitionId> partitions_with_dropped_writes;
  for (const Disk* disk : context_.assignment.get_disks()) {
    for (const ListedChunk& chunk : disk->get_store().list_chunks_with_dropped_writes()) {
      if (chunk.key.volume_id == request.header().volume_id() &&
          chunk.key.chunk_index >= request.first_chunk() &&
          chunk.key.chunk_index < request.end_chunk()) {
        partitions_with_dropped_writes.insert(chunk.partition_id);
      }
    }
  }
  const auto is_nonvoting = [&](PartitionId partition_id) {
    return partitions.get_recovery(partition_id) != RecoveryState::kNone ||
           partitions_with_dropped_writes.contains(partition_id);
  };
  if (request.end_chunk() - request.first_chunk() > kMaxLocatedChunkCount) {
    std::vector<PartitionId> partition_ids;
    std::ranges::copy_if(partitions.get_partitions(), std::back_inserter(partition_ids),
                         is_nonvoting);
    return partition_ids;
  }
  absl::btree_set<PartitionId> partition_ids;
  for (ChunkIndex index = request.first_chunk(); index < request.end_chunk(); ++index) {
    const PartitionId partition_id = context_.locate_chunk({request.header().volume_id(), index});
    if (partitions.is_member(partition_id) && is_nonvoting(partition_id)) {
      partition_ids.insert(partition_id);
    }
  }
  return {partition_ids.begin(), partition_ids.end()};
}

}  // namespace kobalt
