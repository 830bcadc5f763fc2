#include "server/service/space_service.h"

#include <algorithm>

#include "base/concurrent.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/space_usage_methods.h"

namespace kobalt {
namespace {

using PartitionIds = std::vector<PartitionId>;

/// Calls `query(store, partition_ids, callback)` for each disk that has some of the request's
/// partitions, and replies with `combine(values)`.
template <typename Value, typename Request, typename Query, typename Combine>
void query_disks(const ReplicaContext& context, const Request& request, Query query,
                 Combine combine, Responder responder) {
  DiskList disks;
  std::vector<PartitionIds> disk_partitions;
  for (const PartitionId partition_id : request.partition_ids()) {
    if (!context.partitions.is_member(partition_id) ||
        context.partitions.get_recovery(partition_id) != RecoveryState::kNone) {
      responder.send_error(
          {ErrorCode::kRecovering, fmt::format("server {} has no complete copy of partition_id={}",
                                               context.options.server_id, partition_id)});
      return;
    }
    Disk* disk = &context.partitions.get_disk(partition_id);
    const std::size_t index = std::ranges::find(disks, disk) - disks.begin();
    if (index == disks.size()) {
      disks.push_back(disk);
      disk_partitions.emplace_back();
    }
    disk_partitions[index].push_back(partition_id);
  }
  collect_concurrently<Value>(
      disks.size(),
      [&](std::size_t index, Callback<Value> finish) {
        query(disks[index]->get_store(), std::move(disk_partitions[index]),
              Callback<Value>(context.lifetime.guard(std::move(finish))));
      },
      [combine, responder = std::move(responder)](const auto& values) mutable {
        responder.send_result(values.map(combine));
      });
}

proto::MeasureVolumesReply sum_volumes(bool needs_layers,
                                       const std::vector<std::vector<VolumeUsage>>& disk_lists) {
  std::vector<std::span<const VolumeUsage>> remainders(disk_lists.begin(), disk_lists.end());
  const auto get_next_id = [](const auto& remainder) { return remainder.front().volume_id; };
  proto::MeasureVolumesReply reply;
  for (VolumeId previous_id = 0;;) {
    std::erase_if(remainders, std::ranges::empty);
    if (remainders.empty()) {
      return reply;
    }
    const VolumeId volume_id = get_next_id(std::ranges::min(remainders, {}, get_next_id));
    std::uint64_t block_count = 0;
    LayerId highest_layer_id = 0;
    for (std::span<const VolumeUsage>& remainder : remainders) {
      if (get_next_id(remainder) == volume_id) {
        block_count += remainder.front().data_block_count;
        highest_layer_id = std::max(highest_layer_id, remainder.front().highest_layer_id);
        remainder = remainder.subspan(1);
      }
    }
    reply.add_volume_id_deltas(volume_id - std::exchange(previous_id, volume_id));
    reply.add_block_counts(block_count);
    if (needs_layers) {
      reply.add_highest_layer_ids(highest_layer_id);
    }
  }
}

void measure_volumes(const ReplicaContext& context, const proto::MeasureVolumesRequest& request,
                     Responder responder) {
  query_disks<std::vector<VolumeUsage>>(context, request, std::mem_fn(&DiskStore::measure_volumes),
                                        std::bind_front(sum_volumes, request.needs_layers()),
                                        std::move(responder));
}

void measure_exclusive_data(const ReplicaContext& context,
                            const proto::MeasureExclusiveDataRequest& request,
                            Responder responder) {
  using BlockCounts = std::vector<std::uint64_t>;
  if (std::cmp_greater(request.views_size(), kMaxViewCount)) {
    responder.send_error(
        {ErrorCode::kInvalidArgument,
         fmt::format("view_count={} exceeds {}", request.views_size(), kMaxViewCount)});
    return;
  }
  std::vector<LayerSet> views(request.views_size());
  std::ranges::transform(request.views(), views.begin(), decode_layer_set);
  const auto query = [&](DiskStore& store, PartitionIds partition_ids,
                         Callback<BlockCounts> finish) {
    store.measure_exclusive_data(request.volume_id(), views, std::move(partition_ids),
                                 std::move(finish));
  };
  const auto sum_counts = [view_count =
                               request.views_size()](const std::vector<BlockCounts>& disk_counts) {
    proto::MeasureExclusiveDataReply reply;
    auto& sums = *reply.mutable_block_counts();
    sums.Resize(view_count, 0);
    for (const BlockCounts& counts : disk_counts) {
      std::ranges::transform(counts, sums, sums.begin(), std::plus());
    }
    return reply;
  };
  query_disks<BlockCounts>(context, request, query, sum_counts, std::move(responder));
}

}  // namespace

void register_space_methods(const ReplicaContext& context, RpcServer& rpc_server) {
  rpc_server.register_method(kMeasureVolumes, std::bind_front(measure_volumes, std::cref(context)));
  rpc_server.register_method(kMeasureExclusiveData,
                             std::bind_front(measure_exclusive_data, std::cref(context)));
}

}  // namespace kobalt
