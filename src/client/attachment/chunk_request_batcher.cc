#include "client/attachment/chunk_request_batcher.h"

#include <utility>

#include "protocol/messages/chunk_listing_methods.h"
#include "protocol/messages/position_codec.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxBatchSize = std::min(kMaxSealsPerRequest, kMaxDigestsPerRequest);

Result<void> validate_reply_size(int entry_count, std::size_t chunk_count) {
  if (!std::cmp_equal(entry_count, chunk_count)) {
    return make_error(ErrorCode::kProtocolError, "a reply has entry_count={} for chunk_count={}",
                      entry_count, chunk_count);
  }
  return {};
}

}  // namespace

proto::ClientHeader build_client_header(const AttachmentState& attachment, Epoch epoch) {
  KOBALT_CHECK(epoch >= attachment.first_epoch);
  proto::ClientHeader header;
  header.set_epoch(epoch);
  header.set_volume_id(attachment.volume_id);
  header.set_generation(attachment.generation);
  header.set_base_sequence(attachment.base_sequence);
  header.set_founding_id(attachment.founding_id);
  return header;
}

void ChunkRequestBatcher::add_request(const ReplicaSet& replica_set, ChunkIndex chunk_index,
                                      const ReconcileMachine::Seal* seal, RequestTag tag,
                                      Handler handler) {
  if (batches_.empty()) {
    servers_.get_loop().defer_task(lifetime_.guard([this] {
      for (auto& [key, batch] : std::exchange(batches_, {})) {
        send_batch(key, std::move(batch));
      }
    }));
  }
  const BatchKey key{replica_set.get_server_id(tag.member_index), replica_set.get_epoch(),
                     seal != nullptr ? seal->sequence : 0};
  std::vector<Request>& batch = batches_[key];
  batch.push_back({chunk_index, replica_set.get_partition_id(),
                   seal != nullptr ? seal->expected_digest : 0, tag, std::move(handler)});
  if (batch.size() == kMaxBatchSize) {
    send_batch(key, std::move(batches_.extract(key).mapped()));
  }
}

void ChunkRequestBatcher::send_batch(const BatchKey& key, std::vector<Request> batch) {
  if (key.seal_sequence == 0) {
    send_digest_requests(key, std::move(batch));
  } else if (batch.size() > 1) {
    send_seals(key, std::move(batch));
  } else {
    for (Request& seal : batch) {
      send_seal(key, std::move(seal));
    }
  }
}

void ChunkRequestBatcher::send_digest_requests(const BatchKey& key, std::vector<Request> batch) {
  proto::GetChunkDigestsRequest request;
  *request.mutable_header() = build_client_header(attachment_, key.epoch);
  for (const Request& entry : batch) {
    request.add_chunk_indexes(entry.chunk_index);
  }
  servers_.get_server(key.server_id)
      .call_chunk_method(
          kGetChunkDigests, std::move(request),
          [batch = std::move(batch)](const Result<proto::GetChunkDigestsReply>& reply) mutable {
            const Result<void> validity =
                reply ? validate_reply_size(reply->digests_size(), batch.size())
                      : forward_error(reply);
            for (int index = 0; Request & entry : batch) {
              entry.handler(entry.tag, validity.map([&] { return reply->digests(index++); }));
            }
          });
}

void ChunkRequestBatcher::send_seals(const BatchKey& key, std::vector<Request> batch) {
  proto::SealChunksRequest request;
  *request.mutable_header() = build_client_header(attachment_, key.epoch);
  request.set_sequence(key.seal_sequence);
  for (const Request& seal : batch) {
    request.add_chunk_indexes(seal.chunk_index);
    request.add_expected_digests(seal.expected_digest);
  }
  ServerConnection& server = servers_.get_server(key.server_id);
  server.call_chunk_method(
      kSealChunks, std::move(request),
      [&server, batch = std::move(batch)](const Result<proto::SealChunksReply>& reply) mutable {
        const Result<void> validity =
            reply ? validate_reply_size(reply->is_sealed_size(), batch.size())
                  : forward_error(reply);
        if (reply) {
          for (const proto::DiskPosition& position : reply->positions()) {
            server.record_position(decode_disk_position(position));
          }
        }
        const Result<void> refusal = tl::unexpected(Error{ErrorCode::kConflict, "seal refused"});
        for (int index = 0; Request & seal : batch) {
          finish_seal(server, seal, !validity || reply->is_sealed(index++) ? validity : refusal);
        }
      });
}

void ChunkRequestBatcher::send_seal(const BatchKey& key, Request seal) {
  proto::SealChunkRequest request;
  *request.mutable_header() = build_client_header(attachment_, key.epoch);
  request.set_chunk_index(seal.chunk_index);
  request.set_sequence(key.seal_sequence);
  request.set_expected_digest(seal.expected_digest);
  ServerConnection& server = servers_.get_server(key.server_id);
  server.call_chunk_method(
      kSealChunk, std::move(request),
      [&server, seal = std::move(seal)](const Result<proto::DiskPosition>& reply) mutable {
        finish_seal(server, seal, reply.map([&](const proto::DiskPosition& position) {
          server.record_position(decode_disk_position(position));
        }));
      });
}

void ChunkRequestBatcher::finish_seal(ServerConnection& server, Request& seal,
                                      const Result<void>& result) {
  if (!result) {
    server.hint_repair(seal.partition_id);
  }
  seal.handler(seal.tag, result.map([] { return proto::ChunkDigest(); }));
}

}  // namespace kobalt
