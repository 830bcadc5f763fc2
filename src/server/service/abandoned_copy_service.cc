#include "server/service/abandoned_copy_service.h"

#include "protocol/messages/layer_codec.h"
#include "protocol/messages/retained_repair_methods.h"
#include "protocol/messages/scrub_methods.h"
#include "server/repair/chunk_id.h"
#include "server/repair/chunk_merge.h"
#include "server/service/repair_service.h"

namespace kobalt {
namespace {

/// Returns null if the server certainly has no copy.
Result<DiskStore*> find_store(const ReplicaContext& context, std::uint32_t server_id,
                              PartitionId partition_id) {
  if (server_id != context.options.server_id ||
      partition_id >= context.view.get_map().rows.size() ||
      context.partitions.is_member(partition_id)) {
    return make_error(ErrorCode::kInvalidArgument, "server {} has not left partition_id={}",
                      server_id, partition_id);
  }
  if (const Disk* disk = context.assignment.find_disk(partition_id)) {
    return &disk->get_store();
  }
  if (context.assignment.is_deleted(partition_id)) {
    return nullptr;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "server {} may have partition {} on a disk that is not open", server_id,
                    partition_id);
}

void list_chunks(const ReplicaContext& context, const proto::ListAbandonedChunksRequest& request,
                 Responder responder) {
  const Result<DiskStore*> store = find_store(context, request.server_id(), request.partition_id());
  if (!store || *store == nullptr) {
    responder.send_result(store.map([](auto) { return proto::ListAbandonedChunksReply(); }));
    return;
  }
  (*store)->list_chunks({request.partition_id()},
                        [responder = std::move(responder)](const auto& lists) mutable {
                          responder.send_result(lists.map([](const auto& chunk_lists) {
                            proto::ListAbandonedChunksReply reply;
                            for (const ChunkSummary& chunk : chunk_lists.front()) {
                              *reply.add_chunks() = encode_chunk_id(chunk.key);
                            }
                            return reply;
                          }));
                        });
}

proto::ReadAbandonedBlocksReply encode_extents(ChunkIndex chunk_index,
                                               const ChunkFragment& fragment) {
  proto::ReadAbandonedBlocksReply reply;
  std::string_view data = to_string_view(fragment.data.get_span());
  for (const BlockExtent& extent : fragment.extents) {
    proto::AbandonedExtent& encoded = *reply.add_extents();
    encoded.set_offset_bytes((std::uint64_t{chunk_index} * kChunkBytes) +
                             (std::uint64_t{extent.range.first_block} * kBlockBytes));
    encoded.set_size_bytes(std::uint64_t{extent.range.block_count} * kBlockBytes);
    if (extent.content == BlockContent::kData) {
      encoded.set_data(std::string(data.substr(0, encoded.size_bytes())));
      data.remove_prefix(encoded.size_bytes());
    } else {
      encoded.set_content(extent.content == BlockContent::kZero ? proto::AbandonedExtent::ZEROS
                                                                : proto::AbandonedExtent::DAMAGED);
    }
  }
  return reply;
}

void read_blocks(const ReplicaContext& context, const proto::ReadAbandonedBlocksRequest& request,
                 Responder responder) {
  const ChunkKey key = decode_chunk_id(request.chunk());
  const Result<DiskStore*> store =
      find_store(context, request.server_id(), context.locate_chunk(key));
  if (!store) {
    responder.send_error(store.error());
    return;
  }
  if (*store == nullptr || request.first_block() > kBlocksPerChunk - kAbandonedBlocksPerRequest) {
    responder.send_error(
        {ErrorCode::kInvalidArgument, "the copy was deleted, or first_block is outside the chunk"});
    return;
  }
  (*store)->read_fragment(
      key, decode_layer_set(request.layers()),
      {static_cast<std::uint16_t>(request.first_block()), kAbandonedBlocksPerRequest},
      ReadMode::kWithData,
      [key, responder = std::move(responder)](const Result<ChunkFragment>& fragment) mutable {
        responder.send_result(fragment.map(std::bind_front(encode_extents, key.chunk_index))
                                  .map_error(convert_lost_slot_error));
      });
}

void fetch_blocks(const ReplicaContext& context, const proto::FetchBlocksRequest& request,
                  Responder responder) {
  const ChunkKey key = decode_chunk_id(request.chunk());
  const Result<DiskStore*> store =
      find_store(context, request.header().server_id(), context.locate_chunk(key));
  const auto& indexes = request.block_indexes();
  if (!store) {
    responder.send_error(store.error());
    return;
  }
  if (*store == nullptr || request.header().founding_id() != context.view.get_founding_id() ||
      indexes.empty() || indexes.size() > kMaxBlocksPerFetch ||
      indexes[0] > kBlocksPerChunk - static_cast<std::uint32_t>(indexes.size())) {
    responder.send_error({ErrorCode::kInvalidArgument,
                          "the copy was deleted, or founding_id or block_indexes is invalid"});
    return;
  }
  (*store)->read_fragment(
      key, decode_layer_set(request.layers()),
      {static_cast<std::uint16_t>(indexes[0]), static_cast<std::uint16_t>(indexes.size())},
      ReadMode::kSurvivingData,
      [responder = std::move(responder)](const Result<ChunkFragment>& fragment) mutable {
        fragment ? send_fragment(responder, *fragment) : responder.send_error(fragment.error());
      });
}

}  // namespace

void register_abandoned_copy_methods(const ReplicaContext& context, RpcServer& rpc_server) {
  rpc_server.register_method(kListAbandonedChunks,
                             std::bind_front(list_chunks, std::cref(context)));
  rpc_server.register_method(kFetchRetainedBlocks,
                             std::bind_front(fetch_blocks, std::cref(context)));
  rpc_server.register_method(kReadAbandonedBlocks,
                             std::bind_front(read_blocks, std::cref(context)));
}

}  // namespace kobalt
