#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "placement/map_history.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/chunk_listing_methods.h"
#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"
#include "protocol/rpc/rpc_server.h"
#include "sim/simulated_process.h"

// Test doubles: servers and a monitor for one volume, which keep their state in memory, never
// repair by themselves, and misbehave on request.

namespace kobalt {

inline constexpr ClusterId kFakeClusterId = 7;

struct FakeBlock {
  Version version;
  BlockContent content = BlockContent::kData;
  Buffer data;
};

struct FakeChunk {
  Version seal;
  absl::btree_map<std::uint16_t, FakeBlock> blocks;

  void merge_block(std::uint16_t block_index, const FakeBlock& block) {
    if (block.version > seal && block.version > blocks[block_index].version) {
      blocks[block_index] = block;
    }
  }

  [[nodiscard]] Digest compute_digest() const {
    Digest digest = hash_seal(seal);
    for (const auto& [block_index, block] : blocks) {
      digest += hash_block_version(block_index, block.version);
    }
    return digest;
  }

  bool try_seal(Version version, Digest expected_digest) {
    seal = compute_digest() == expected_digest ? version : seal;
    return seal == version;
  }
};

class FakeServer {
 public:
  using Directory = absl::btree_map<ServerId, std::unique_ptr<FakeServer>>;

  FakeServer(Scheduler& scheduler, SimulatedNetwork& network, const std::string& name,
             const Directory& directory)
      : process(scheduler, network, name), name_(name), directory_(directory) {
    start_serving();
  }

  void stop_serving() { rpc_.reset(); }

  void start_serving() {
    rpc_.emplace(RpcContext{process.loop, *process.network, kFakeClusterId});
    KOBALT_CHECK(rpc_->listen(name_));
    for (const MethodId method_id : {kWriteBlocks, kReadBlocks, kReadVersions}) {
      rpc_->register_handler(method_id, [this, method_id](Message message, Responder responder) {
        handle_block_request(method_id, *decode_block_request(std::move(message)),
                             std::move(responder));
      });
    }
    register_chunk_methods();
    register_range_methods();
    rpc_->register_method(kGetServerMap, [this](const auto& request, Responder responder) {
      ++request_counts[kGetServerMap.id];
      proto::GetMapReply reply;
      reply.set_map_update(map.encode_update(request.known_epoch()));
      responder.send_reply(reply);
    });
    rpc_->register_method(kAwaitEpoch, [this](const auto& request, Responder responder) {
      epoch_waiters.emplace_back(request.known_epoch(), std::move(responder));
    });
    rpc_->register_method(kHintRepair, [this](const auto& request, Responder responder) {
      hints.insert(request.partition_ids().begin(), request.partition_ids().end());
      responder.send_reply(proto::Empty());
    });
    rpc_->register_method(kReportDiskPositions, [this](const auto& request, Responder responder) {
      if (!request.positions().empty()) {
        reported_position = request.positions(0).log_position();
      }
      responder.send_reply(proto::Empty());
    });
  }

  SimulatedProcess process;
  MapHistory map;
  absl::btree_map<ChunkIndex, FakeChunk> chunks;
  /// Reads of this volume return the blocks of `origin_chunk`, in every chunk.
  std::optional<VolumeId> origin_volume_id;
  FakeChunk origin_chunk;
  std::size_t origin_read_count = 0;
  Generation highest_generation = 0;
  LogPosition log_position = 0;

  /// Delays each reply to a write or a data read.
  Duration disk_latency{};
  /// Adds to `disk_latency` for the chunks with an odd index.
  Duration second_disk_latency{};
  /// The disk performs one write per this interval.
  Duration write_interval{};
  /// Fails writes and merges.
  std::optional<ErrorCode> write_error;
  /// Fails the reads and writes of this volume.
  std::optional<VolumeId> unavailable_volume_id;
  bool corrupts_transfers = false;

  absl::btree_map<MethodId, std::size_t> request_counts;
  /// The unanswered calls of kAwaitEpoch, with their known epochs.
  std::vector<std::pair<Epoch, Responder>> epoch_waiters;
  absl::btree_set<PartitionId> hints;
  LogPosition reported_position = 0;
  LayerId last_written_layer = 0;

 private:
  /// Returns false, having replied, if the request violates rule R2 or R3.
  bool admit_request(MethodId method_id, Epoch epoch, Generation generation, Responder& responder) {
    ++request_counts[method_id];
    highest_generation = std::max(highest_generation, generation);
    if (epoch != map.get_epoch()) {
      responder.send_error(
          {epoch < map.get_epoch() ? ErrorCode::kStaleSenderEpoch : ErrorCode::kStaleServerEpoch});
    } else if (generation != 0 && generation < highest_generation) {
      responder.send_error({ErrorCode::kFenced});
    } else if (method_id == kWriteBlocks && write_error) {
      responder.send_error({*write_error});
    } else {
      return true;
    }
    return false;
  }

  void handle_block_request(MethodId method_id, const BlockRequest& request, Responder responder) {
    if (request.header.key.volume_id == unavailable_volume_id) {
      responder.send_error({ErrorCode::kUnavailable});
      return;
    }
    if (!admit_request(method_id, request.header.epoch, request.header.generation, responder)) {
      return;
    }
    const bool is_origin = request.header.key.volume_id == origin_volume_id;
    origin_read_count += is_origin && method_id == kReadBlocks ? 1 : 0;
    FakeChunk& chunk = is_origin ? origin_chunk : chunks[request.header.key.chunk_index];
    ChunkFragment result;
    Duration delay =
        method_id == kReadVersions
            ? Duration()
            : disk_latency + (request.header.key.chunk_index % 2 * second_disk_latency);
    if (method_id == kWriteBlocks) {
      store_fragment(chunk, request.fragment);
      last_written_layer = request.fragment.layer_id;
      const TimePoint now = process.loop.get_time();
      disk_idle_time_ = std::max(disk_idle_time_, now) + write_interval;
      delay += disk_idle_time_ - now;
    } else {
      result = load_fragment(chunk, request.header.range, method_id == kReadBlocks);
    }
    process.loop.start_timer(
        delay, lifetime_.guard([this, position = DiskPosition{1, 0, log_position}, result,
                                responder = std::move(responder)]() mutable {
          responder.send_reply(
              Message{encode_block_reply(position, result, process.loop.get_time()), result.data});
        }));
  }

  void store_fragment(FakeChunk& chunk, const ChunkFragment& fragment) {
    ++log_position;
    const BlockExtent& extent = fragment.extents.front();
    for (std::uint16_t index = 0; index < extent.range.block_count; ++index) {
      chunk.merge_block(
          extent.range.first_block + index,
          {extent.version, extent.content,
           fragment.data.empty() ? Buffer()
                                 : fragment.data.slice(index * kBlockBytes, kBlockBytes)});
    }
  }

  [[nodiscard]] ChunkFragment load_fragment(const FakeChunk& chunk, BlockRange range,
                                            bool includes_data) const {
    ChunkFragment fragment{.seal = chunk.seal};
    std::vector<std::byte> data;
    for (auto position = chunk.blocks.lower_bound(range.first_block);
         position != chunk.blocks.end() && position->first < range.get_end_block(); ++position) {
      const FakeBlock& block = position->second;
      fragment.extents.push_back({{position->first, 1}, block.content, block.version});
      if (block.content == BlockContent::kData && includes_data) {
        data.insert(data.end(), block.data.data(), block.data.data() + kBlockBytes);
      } else if (block.content == BlockContent::kData) {
        fragment.extents.back().content = BlockContent::kOmittedData;
      }
    }
    fragment.data = Buffer::copy_from(data);
    compute_checksums(fragment);
    if (corrupts_transfers && !data.empty()) {
      *fragment.data.data() ^= std::byte{1};
    }
    return fragment;
  }

  template <typename Request, typename Reply, typename Function>
  void register_chunk_method(Method<Request, Reply> method, Function function) {
    rpc_->register_method(method, [=, this](const Request& request, Responder responder) {
      if (admit_request(method.id, request.header().epoch(), request.header().generation(),
                        responder)) {
        function(request, responder);
      }
    });
  }

  void register_chunk_methods() {
    register_chunk_method(kGetChunkDigests, [this](const auto& request, Responder& responder) {
      proto::GetChunkDigestsReply reply;
      for (const ChunkIndex chunk_index : request.chunk_indexes()) {
        reply.add_digests()->set_digest(chunks[chunk_index].compute_digest());
      }
      responder.send_reply(reply);
    });
    register_chunk_method(kMergeChunk, [this](const auto& request, Responder& responder) {
      if (write_error) {
        responder.send_error({*write_error});
        return;
      }
      FakeChunk& chunk = chunks[request.chunk_index()];
      for (const ServerId source_id : request.source_server_ids()) {
        for (const auto& [block_index, block] :
             directory_.at(source_id)->chunks[request.chunk_index()].blocks) {
          chunk.merge_block(block_index, block);
        }
      }
      proto::ChunkDigest reply;
      reply.set_digest(chunk.compute_digest());
      responder.send_reply(reply);
    });
    register_chunk_method(kSealChunk, [this](const auto& request, Responder& responder) {
      if (chunks[request.chunk_index()].try_seal(
              {request.header().generation(), request.sequence()}, request.expected_digest())) {
        responder.send_reply(proto::DiskPosition());
      } else {
        responder.send_error({ErrorCode::kConflict});
      }
    });
  }

  void register_range_methods() {
    register_chunk_method(kListChunks, [this](const auto& request, Responder& responder) {
      proto::ListChunksReply reply;
      reply.set_end_chunk(request.end_chunk());
      for (const auto& [chunk_index, chunk] : chunks) {
        if (chunk_index >= request.first_chunk() && chunk_index < request.end_chunk() &&
            !chunk.blocks.empty()) {
          reply.add_chunk_indexes(chunk_index);
        }
      }
      responder.send_reply(reply);
    });
    register_chunk_method(kSealChunks, [this](const auto& request, Responder& responder) {
      proto::SealChunksReply reply;
      for (int index = 0; index < request.chunk_indexes_size(); ++index) {
        reply.add_is_sealed(chunks[request.chunk_indexes(index)].try_seal(
            {request.header().generation(), request.sequence()}, request.expected_digests(index)));
      }
      responder.send_reply(reply);
    });
  }

  std::string name_;
  const Directory& directory_;
  TimePoint disk_idle_time_;
  std::optional<RpcServer> rpc_;
  Lifetime lifetime_;
};

class FakeMonitor {
 public:
  static constexpr Duration kLeaseDuration = std::chrono::seconds(3);

  FakeMonitor(Scheduler& scheduler, SimulatedNetwork& network)
      : process(scheduler, network, "monitor"),
        rpc_({process.loop, *process.network, kFakeClusterId}) {
    KOBALT_CHECK(rpc_.listen("monitor"));
    rpc_.register_method(kGetSequence, [](const proto::Empty&, Responder responder) {
      responder.send_reply(proto::StateSequence());
    });
    rpc_.register_method(kAttachVolume, [this](const auto& request, Responder responder) {
      proto::AttachVolumeReply reply;
      volume.set_generation(volume.generation() + 1);
      *reply.mutable_volume() = volume;
      reply.set_was_clean(std::exchange(is_clean, false));
      reply.set_has_unfenced_server(has_unfenced_server);
      reply.set_map_update(map.encode_update(request.known_epoch()));
      responder.send_reply(reply);
    });
    rpc_.register_method(kDetachVolume, [this](const auto& request, Responder responder) {
      is_clean = request.is_clean();
      responder.send_reply(proto::Empty());
    });
    rpc_.register_method(kRenewLeases, [this](const auto& request, Responder responder) {
      if (std::ranges::count(request.attachments(), volume_id_in_doubt,
                             &proto::Attachment::volume_id) > 0) {
        responder.send_error({ErrorCode::kConflict, "a change waits for the commit quorum"});
        return;
      }
      proto::RenewLeasesReply reply;
      reply.set_lease_nanoseconds(kLeaseDuration.count());
      for (const proto::Attachment& attachment : request.attachments()) {
        renewed_volume_ids.insert(attachment.volume_id());
        is_flattened |= attachment.is_flattened();
        if (attachment.generation() < volume.generation()) {
          *reply.add_fenced() = attachment;
        } else if (attachment.settings_revision() != volume.settings_revision()) {
          *reply.add_changed() = volume;
        }
      }
      responder.send_reply(reply);
    });
    rpc_.register_method(kGetMonitorMap, [this](const auto& request, Responder responder) {
      proto::GetMapReply reply;
      reply.set_map_update(map.encode_update(request.known_epoch()));
      responder.send_reply(reply);
    });
  }

  SimulatedProcess process;
  MapHistory map;
  proto::VolumeInfo volume;
  bool is_clean = true;
  bool has_unfenced_server = false;
  bool is_flattened = false;
  /// A renewal that includes this volume is refused.
  VolumeId volume_id_in_doubt = 0;
  absl::btree_set<VolumeId> renewed_volume_ids;

 private:
  RpcServer rpc_;
};

}  // namespace kobalt
