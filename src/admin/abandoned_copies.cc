#include "admin/abandoned_copies.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "admin/trash.h"
#include "admin/volumes.h"
#include "config/text_file.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/scrub_methods.h"

namespace kobalt {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(60);

proto::AbandonedCopiesRequest make_copies_request(ServerId server_id, Epoch known_epoch = 0) {
  proto::AbandonedCopiesRequest request;
  request.set_server_id(server_id);
  request.set_known_epoch(known_epoch);
  return request;
}

class CopyExporter {
 public:
  CopyExporter(Session& session, const proto::ServerStatus& server, std::filesystem::path directory)
      : session_(session),
        server_id_(server.server_id()),
        channel_(session.get_rpc_context(), server.address()),
        directory_(std::move(directory)) {}

  Result<std::vector<std::string>> export_partitions(const proto::AbandonedCopiesReply& copies) {
    const auto add_volume = [this](const proto::VolumeInfo& volume) {
      volumes_[volume.volume_id()] = volume;
    };
    return visit_volumes(session_, add_volume)
        .and_then([&] { return visit_trash(session_, add_volume); })
        .and_then([&] {
          Result<void> skipped;
          for (const PartitionId partition_id : copies.partition_ids()) {
            Result<void> result = export_partition(partition_id);
            if (get_error_code(result) == ErrorCode::kFailedPrecondition) {
              skipped = result;
            } else if (!result) {
              return result;
            }
          }
          return skipped;
        })
        .map([this] { return std::vector(paths_.begin(), paths_.end()); });
  }

 private:
  template <typename Request, typename Reply>
  Result<Reply> call_server(Method<Request, Reply> method, Request request) {
    request.set_server_id(server_id_);
    return session_.get_loop().wait_for_result<Reply>([&](Callback<Reply> callback) {
      channel_.call_method(method, request, kReadTimeout, std::move(callback));
    });
  }

  Result<void> export_partition(PartitionId partition_id) {
    proto::ListAbandonedChunksRequest request;
    request.set_partition_id(partition_id);
    return call_server(kListAbandonedChunks, request).and_then([&](const auto& reply) {
      Result<void> result;
      for (const proto::ChunkId& chunk : reply.chunks()) {
        for (std::uint32_t block = 0;
             result && block < kBlocksPerChunk && volumes_.contains(chunk.volume_id());
             block += kAbandonedBlocksPerRequest) {
          result = export_blocks(volumes_.at(chunk.volume_id()), chunk, block);
        }
      }
      return result;
    });
  }

  Result<void> export_blocks(const proto::VolumeInfo& volume, const proto::ChunkId& chunk,
                             std::uint32_t first_block) {
    proto::ReadAbandonedBlocksRequest request;
    *request.mutable_chunk() = chunk;
    *request.mutable_layers() = volume.layers();
    request.set_first_block(first_block);
    auto reply = call_server(kReadAbandonedBlocks, request);
    if (get_error_code(reply) == ErrorCode::kCorrupted) {
      reply = proto::ReadAbandonedBlocksReply();
      proto::AbandonedExtent& extent = *reply->add_extents();
      extent.set_offset_bytes((std::uint64_t{chunk.chunk_index()} * kChunkBytes) +
                              (std::uint64_t{first_block} * kBlockBytes));
      extent.set_size_bytes(std::uint64_t{kAbandonedBlocksPerRequest} * kBlockBytes);
      extent.set_content(proto::AbandonedExtent::DAMAGED);
    }
    if (!reply || reply->extents().empty()) {
      return reply.map(kIgnoreReply);
    }
    const std::string path = directory_ / fmt::format("{}.volume-{}.server-{}", volume.name(),
                                                      volume.volume_id(), server_id_);
    return create_file(path + ".raw")
        .and_then([&] { return create_file(path + ".ranges"); })
        .and_then([&] { return write_extents(path, *reply); });
  }

  Result<void> create_file(const std::string& path) {
    if (!paths_.insert(path).second) {
      return {};
    }
    if (std::error_code error; std::filesystem::exists(path, error)) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists; choose an empty directory", path);
    }
    return write_private_file(path, "");
  }

  static Result<void> write_extents(const std::string& path,
                                    const proto::ReadAbandonedBlocksReply& reply) {
    std::fstream image(path + ".raw", std::ios::in | std::ios::out | std::ios::binary);
    std::ofstream ranges(path + ".ranges", std::ios::app);
    for (const proto::AbandonedExtent& extent : reply.extents()) {
      image.seekp(static_cast<std::streamoff>(extent.offset_bytes())) << extent.data();
      ranges << fmt::format("{} {} {}\n", extent.offset_bytes(), extent.size_bytes(),
                            proto::AbandonedExtent::Content_Name(extent.content()));
    }
    image.close();
    ranges.close();
    if (!image || !ranges) {
      return make_error(ErrorCode::kIoError, "cannot write {}.raw or its ranges: {}", path,
                        std::generic_category().message(errno));
    }
    return {};
  }

  Session& session_;
  ServerId server_id_;
  RpcChannel channel_;
  std::filesystem::path directory_;
  absl::flat_hash_map<VolumeId, proto::VolumeInfo> volumes_;
  std::set<std::string> paths_;
};

}  // namespace

Result<std::vector<std::string>> export_abandoned_copies(
    Session& session, ServerId server_id, const std::filesystem::path& output_directory) {
  const auto copies = session.call_monitor(kListAbandonedCopies, make_copies_request(server_id));
  const auto servers =
      copies.and_then([&](const auto&) { return session.call_monitor(kListServers, {}); });
  if (!servers) {
    return forward_error(servers);
  }
  const auto server =
      std::ranges::find(servers->servers(), server_id, &proto::ServerStatus::server_id);
  if (server == servers->servers().end() || !server->is_up()) {
    return make_error(ErrorCode::kFailedPrecondition, "server {} is down; start it first",
                      server_id);
  }
  return CopyExporter(session, *server, output_directory).export_partitions(*copies);
}

Result<std::size_t> discard_abandoned_copies(Session& session, ServerId server_id) {
  return session.call_monitor(kListAbandonedCopies, make_copies_request(server_id))
      .and_then([&](const proto::AbandonedCopiesReply& copies) {
        return session
            .call_monitor(kDeleteAbandonedCopies, make_copies_request(server_id, copies.epoch()))
            .map([&](const auto&) -> std::size_t { return copies.partition_ids_size(); });
      });
}

}  // namespace kobalt
