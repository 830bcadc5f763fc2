#include "simulation/vote_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "protocol/messages/disk_methods.h"
#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/scrub_methods.h"

namespace kobalt {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(10);

template <typename Proto>
Proto parse_request(const Message& message) {
  Proto request;
  KOBALT_CHECK(request.ParseFromString(std::string(to_string_view(message.metadata))));
  return request;
}

bool confirms_data_loss(MethodId method_id, const Message& message) {
  return method_id == kAcceptLostSlots.id ||
         (method_id == kAcceptLoss.id &&
          !parse_request<proto::AcceptLossRequest>(message).is_dry_run()) ||
         (method_id == kSetMembership.id &&
          parse_request<proto::SetMembershipRequest>(message).is_data_loss_confirmed()) ||
         (method_id == kSetDiskGoal.id &&
          parse_request<proto::SetDiskGoalRequest>(message).is_data_loss_confirmed());
}

}  // namespace

VoteChecker::VoteChecker(Environment& environment, Cluster& cluster, Workload& workload)
    : environment_(environment), cluster_(cluster), workload_(workload) {
  environment_.request_observer = std::bind_front(&VoteChecker::observe_request, this);
  check_servers();
}

VoteChecker::~VoteChecker() {
  environment_.request_observer = nullptr;
  environment_.scheduler.cancel_event(event_id_);
}

void VoteChecker::observe_request(MethodId method_id, const Message& message) {
  if (method_id == kWriteBlocks) {
    record_sent_write(decode_block_request(message));
  } else if (method_id == kRelayWrite) {
    const auto relayed = parse_request<proto::ForwardedWrite>(message);
    record_sent_write(decode_block_request({to_byte_span(relayed.write_metadata()), message.data}));
  } else {
    is_loss_confirmed_ |= confirms_data_loss(method_id, message);
  }
}

void VoteChecker::record_sent_write(const Result<BlockRequest>& request) {
  KOBALT_CHECK(request.has_value());
  ChunkState& chunk = chunks_[request->header.key];
  ByteSpan data = request->fragment.data.get_span();
  for (const BlockExtent& extent : request->fragment.extents) {
    const BlockRange range = extent.range;
    for (std::uint32_t index = range.first_block; index < range.get_end_block(); ++index) {
      BlockState& block = chunk[index];
      if (extent.content != BlockContent::kData) {
        block.last_discard_version = std::max(block.last_discard_version, extent.version);
        continue;
      }
      for (std::uint32_t sector = 0; sector < kSectorsPerBlock; ++sector) {
        OperationId operation_id = 0;
        std::memcpy(&operation_id, data.data(), sizeof(operation_id));
        data = data.subspan(kSectorBytes);
        const StoredWrite write{extent.version, request->fragment.layer_id};
        StoredWrite& first = block.sent_writes.try_emplace(operation_id, write).first->second;
        first = write.version < first.version ? write : first;
      }
    }
  }
}

void VoteChecker::collect_acknowledgements(Workload::VolumeSlot& slot) {
  const std::vector<WriteRecord>& writes = slot.volume.get_checker().get_writes();
  WriteCursor& cursor = cursors_[slot.volume_id];
  for (; cursor.next_index < writes.size(); ++cursor.next_index) {
    // Generation 0 stands for the content of a clone or a rollback.
    if (const WriteRecord& write = writes[cursor.next_index];
        write.generation != 0 && is_unique_value(write.value)) {
      cursor.pending_indexes.push_back(cursor.next_index);
    }
  }
  std::erase_if(cursor.pending_indexes, [&](std::size_t write_index) {
    const WriteRecord& write = writes[write_index];
    if (write.success_time == std::numeric_limits<LogicalTime>::max()) {
      return false;
    }
    for (std::uint64_t index = write.offset_bytes / kBlockBytes;
         index * kBlockBytes < write.offset_bytes + write.size_bytes; ++index) {
      BlockState& block =
          chunks_[{slot.volume_id, static_cast<ChunkIndex>(index / kBlocksPerChunk)}]
                 [index % kBlocksPerChunk];
      // A concurrent write to the same sectors may have replaced it before it was sent.
      if (const auto sent = block.sent_writes.extract(write.value);
          sent && sent.mapped().version > block.acknowledged_write.version) {
        block.acknowledged_write = sent.mapped();
      }
    }
    return true;
  });
}

void VoteChecker::check_servers() {
  if (!is_loss_confirmed_) {
    event_id_ = environment_.scheduler.schedule_event(kCheckInterval, [this] { check_servers(); });
    std::ranges::for_each(cluster_.get_servers(),
                          std::bind_front(&VoteChecker::check_server, this));
  }
}

void VoteChecker::check_server(ServerNode& server) {
  const ReplicaContext* context = server.find_context();
  if (context == nullptr) {
    return;
  }
  ServerState& state = servers_[server.get_server_id()];
  const std::tuple revision(server.get_start_count(), context->view.get_epoch(),
                            context->partitions.get_change_count());
  if (revision == state.revision && !state.has_recovering_chunk) {
    return;
  }
  if (server.get_start_count() != std::get<0>(std::exchange(state.revision, revision))) {
    state.voting_epochs.clear();
  }
  state.has_recovering_chunk = false;
  std::vector<ChunkKey> started_keys;
  for (const auto& [key, chunk] : chunks_) {
    const PartitionId partition_id = context->locate_chunk(key);
    if (!server.votes_for_chunk(key)) {
      state.has_recovering_chunk |= context->partitions.is_member(partition_id);
      state.voting_epochs.erase(key);
    } else if (const Epoch epoch =
                   context->view.get_history().get_member_change_epoch(partition_id);
               !state.voting_epochs.contains(key) || state.voting_epochs[key] != epoch) {
      state.voting_epochs[key] = epoch;
      started_keys.push_back(key);
    }
  }
  if (!started_keys.empty()) {
    std::ranges::for_each(workload_.get_volumes(),
                          std::bind_front(&VoteChecker::collect_acknowledgements, this));
    inspectors_.clear();
    for (const ChunkKey& key : started_keys) {
      check_quorums(server, key);
    }
  }
}

void VoteChecker::check_quorums(ServerNode& server, const ChunkKey& key) {
  const ReplicaContext& context = *server.find_context();
  const PartitionRow& row = context.get_row(context.locate_chunk(key));
  const auto is_voter = [&](ServerId server_id) {
    const ServerNode& member = cluster_.get_server(server_id);
    return member.votes_for_chunk(key) &&
           member.find_context()->view.get_founding_id() == context.view.get_founding_id() &&
           member.find_context()->view.get_epoch() == context.view.get_epoch();
  };
  if (!row.has_quorum(is_voter)) {
    return;
  }
  absl::btree_map<BlockIndex, std::vector<ServerId>> lacking_ids;
  for (const BlockIndex index : list_missing_blocks(server, key)) {
    lacking_ids[index].push_back(server.get_server_id());
  }
  for (const ServerId member_id : row.get_members()) {
    if (!lacking_ids.empty() && member_id != server.get_server_id() && is_voter(member_id)) {
      for (const BlockIndex index : list_missing_blocks(cluster_.get_server(member_id), key)) {
        lacking_ids[index].push_back(member_id);
      }
    }
  }
  for (const auto& [index, server_ids] : lacking_ids) {
    if (row.has_quorum(
            [&ids = server_ids](ServerId id) { return std::ranges::count(ids, id) > 0; })) {
      const Version version = chunks_.at(key).at(index).acknowledged_write.version;
      report_violation(
          "servers {} are a voting quorum of volume_id={} chunk={} in epoch={}, and lack the "
          "acknowledged write to block={} with generation={} sequence={}",
          server_ids, key.volume_id, key.chunk_index, context.view.get_epoch(), index,
          version.generation, version.sequence);
    }
  }
}

std::vector<BlockIndex> VoteChecker::list_missing_blocks(ServerNode& server, const ChunkKey& key) {
  const ReplicaContext& context = *server.find_context();
  const SimulatedDisk* disk =
      server.find_undamaged_disk(context.partitions.get_disk(context.locate_chunk(key)).get_path());
  if (disk == nullptr || context.view.is_deleted(key.volume_id)) {
    return {};
  }
  std::unique_ptr<DiskInspector>& inspector = inspectors_[disk];
  if (inspector == nullptr) {
    inspector = std::make_unique<DiskInspector>(environment_.parameters, disk->take_snapshot());
  }
  // A copy that cannot be read answers no request either.
  const Result<ChunkFragment> fragment = inspector->get_open_result().and_then(
      [&] { return inspector->read_chunk(key, ReadMode::kVersionsOnly); });
  if (!fragment) {
    return {};
  }
  BlockTable stored;
  stored.add_fragment(*fragment);
  std::vector<BlockIndex> indexes;
  for (const auto& [index, block] : chunks_.at(key)) {
    const auto [version, layer_id] = block.acknowledged_write;
    const bool is_discarded = stored[index].is_absent() && block.last_discard_version > version &&
                              fragment->seal > version;
    if (stored[index].version < version && !is_discarded &&
        context.view.get_layer_map(key.volume_id).resolve_layer(layer_id)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace kobalt
