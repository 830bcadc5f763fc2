#include "server/repair/chunk_source.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "protocol/messages/layer_codec.h"
#include "server/repair/chunk_id.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Members of similar latency keep the order of their row, which spreads the load.
constexpr Duration kLatencyResolution = 25ms;

Result<ChunkVersions> decode_inspection(const proto::InspectChunkReply& reply) {
  return decode_layers(Message{to_byte_span(reply.layers())})
      .map([&](std::vector<ChunkFragment> layers) {
        return ChunkVersions{std::move(layers), SlotMask(reply.lost_slots())};
      });
}

void fetch_extent_from_members(const ReplicaContext& context, const ChunkKey& key, LayerId layer_id,
                               const BlockExtent& extent, MemberList member_ids,
                               Callback<ChunkFragment> callback) {
  if (member_ids.empty() || context.peers.is_silent(member_ids.front())) {
    callback(make_error(ErrorCode::kCorrupted,
                        "no member has a good copy of volume_id={} chunk_index={} first_block={}",
                        key.volume_id, key.chunk_index, extent.range.first_block));
    return;
  }
  const ChunkSource source(context, key, member_ids.front(), Urgency::kBackground);
  member_ids.erase(member_ids.begin());
  std::vector<BlockIndex> blocks(extent.range.block_count);
  std::iota(blocks.begin(), blocks.end(), extent.range.first_block);
  source.fetch_blocks(
      layer_id, blocks, false,
      [=, &context, callback = std::move(callback)](Result<ChunkFragment> fragment) mutable {
        if (fragment && count_blocks(*fragment, BlockContent::kData) == extent.range.block_count &&
            std::ranges::all_of(fragment->extents, [&](const BlockExtent& fetched) {
              return fetched.version == extent.version;
            })) {
          callback(std::move(fragment));
        } else {
          fetch_extent_from_members(context, key, layer_id, extent, member_ids,
                                    std::move(callback));
        }
      });
}

}  // namespace

ChunkSource::ChunkSource(const ReplicaContext& context, const ChunkKey& key, ServerId server_id,
                         Urgency urgency)
    : context_(context),
      key_(key),
      server_id_(server_id),
      urgency_(urgency),
      layer_map_revision_(context.view.get_layer_map(key.volume_id).revision) {}

template <typename Request, typename Reply>
void ChunkSource::call_source(Method<Request, Reply> method, Request request,
                              std::type_identity_t<Callback<Reply>> callback,
                              std::uint64_t data_bytes) const {
  *request.mutable_chunk() = encode_chunk_id(key_);
  request.set_layer_map_revision(layer_map_revision_);
  request.set_awaits_offline_disk(context_.may_lack_acknowledged_write(key_));
  // The source refuses an old revision as a stale epoch, and would refuse every repetition.
  auto is_obsolete = [&view = context_.view, volume_id = key_.volume_id,
                      revision = layer_map_revision_] {
    return view.get_layer_map(volume_id).revision != revision;
  };
  context_.peers.call_peer(
      server_id_, method, std::move(request), urgency_ == Urgency::kBackground ? 5s : 2s,
      std::move(callback),
      {PeerPool::ReplyEpoch::kAny, urgency_ == Urgency::kGuest ? 0 : data_bytes, is_obsolete});
}

void ChunkSource::fetch_versions(const ChunkImage& known_image,
                                 Callback<ChunkVersions> callback) const {
  proto::CompareChunkRequest request;
  const PartitionId partition_id = context_.locate_chunk(key_);
  request.set_is_sender_copy_lost(context_.partitions.has_copy(partition_id) &&
                                  context_.partitions.get_chunk_recovery(partition_id, key_) ==
                                      RecoveryState::kDiskFailed);
  request.set_seal_generation(known_image.get_seal().generation);
  request.set_seal_sequence(known_image.get_seal().sequence);
  for (const Digest digest : known_image.compute_range_digests()) {
    request.add_range_digests(digest);
  }
  call_source(kCompareChunk, std::move(request),
              [source = *this,
               callback = std::move(callback)](Result<std::vector<ChunkFragment>> layers) mutable {
                if (layers) {
                  callback(ChunkVersions{std::move(*layers)});
                } else if (layers.error().code != ErrorCode::kCorrupted) {
                  callback(forward_error(layers));
                } else {
                  source.call_source(kInspectChunk, {},
                                     [callback = std::move(callback)](const auto& reply) mutable {
                                       callback(reply.and_then(decode_inspection));
                                     });
                }
              });
}

void ChunkSource::fetch_voting_versions(Callback<std::vector<ChunkFragment>> callback) const {
  proto::InspectChunkRequest request;
  request.set_requires_vote(true);
  call_source(kInspectChunk, request, [callback = std::move(callback)](const auto& reply) mutable {
    callback(reply.and_then(decode_inspection)
                 .and_then([](ChunkVersions versions) -> Result<std::vector<ChunkFragment>> {
                   if (versions.lost_slots.any()) {
                     return make_error(ErrorCode::kCorrupted, "the source has a lost slot");
                   }
                   return std::move(versions.layers);
                 }));
  });
}

void ChunkSource::fetch_blocks(LayerId layer_id, std::span<const BlockIndex> blocks,
                               bool allows_lost_slots, Callback<ChunkFragment> callback) const {
  proto::FetchBlocksRequest request;
  request.set_is_urgent(urgency_ != Urgency::kBackground);
  request.set_is_guest_waiting(urgency_ == Urgency::kGuest);
  request.set_allows_lost_slots(allows_lost_slots);
  request.mutable_block_indexes()->Add(blocks.begin(), blocks.end());
  *request.mutable_layers() =
      encode_layer_set(context_.view.get_layer_map(key_.volume_id).get_sources(layer_id));
  call_source(
      kFetchBlocks, std::move(request),
      [callback = std::move(callback)](Result<ChunkFragment> fragment) mutable {
        if (fragment && !verify_checksums(*fragment)) {
          fragment = make_error(ErrorCode::kConflict, "a fetched block fails its checksum");
        }
        callback(std::move(fragment));
      },
      blocks.size() * kBlockBytes);
}

void ChunkSource::fetch_hashes(proto::HashBlocksRequest request,
                               Callback<proto::HashBlocksReply> callback) const {
  call_source(kHashBlocks, std::move(request), std::move(callback));
}

ChunkPrecondition::ChunkPrecondition(const ReplicaContext& context, const ChunkKey& key,
                                     Epoch start_epoch)
    : context_(context),
      key_(key),
      start_epoch_(start_epoch),
      copy_revision_(context.partitions.get_copy_revision(context.locate_chunk(key))),
      layer_map_revision_(context.view.get_layer_map(key.volume_id).revision) {}

Result<void> ChunkPrecondition::check_unchanged() const {
  if (context_.view.is_deleted(key_.volume_id)) {
    return make_error(ErrorCode::kFenced, "volume_id={} was deleted", key_.volume_id);
  }
  if (context_.view.get_layer_map(key_.volume_id).revision != layer_map_revision_) {
    return make_error(ErrorCode::kConflict, "a snapshot of volume_id={} was deleted meanwhile",
                      key_.volume_id);
  }
  const PartitionId partition_id = context_.locate_chunk(key_);
  if (context_.is_stopping || !context_.partitions.has_copy(partition_id) ||
      context_.partitions.get_copy_revision(partition_id) != copy_revision_ ||
      !context_.is_unchanged_since(partition_id, start_epoch_)) {
    return make_error(ErrorCode::kConflict,
                      "the copy or the members of partition_id={} changed after epoch={}",
                      partition_id, start_epoch_);
  }
  return {};
}

MemberList list_other_members(const ReplicaContext& context, const ChunkKey& key) {
  const MemberList row_members = context.get_row(context.locate_chunk(key)).get_members();
  MemberList members;
  for (const ServerId member_id : row_members) {
    if (member_id != context.options.server_id) {
      members.push_back(member_id);
    }
  }
  std::ranges::sort(members, {}, [&](ServerId member_id) {
    // A slow peer's first reply is still pending when the others' have arrived.
    const Duration latency = context.peers.get_latency(member_id);
    return std::tuple(context.peers.is_silent(member_id), latency == Duration::zero(),
                      latency / kLatencyResolution, std::ranges::find(row_members, member_id));
  });
  return members;
}

void fetch_intact_extent(const ReplicaContext& context, const ChunkKey& key, LayerId layer_id,
                         const BlockExtent& extent, Callback<ChunkFragment> callback) {
  fetch_extent_from_members(context, key, layer_id, extent, list_other_members(context, key),
                            std::move(callback));
}

}  // namespace kobalt
