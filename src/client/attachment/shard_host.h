#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "client/attachment/client_group.h"
#include "client/attachment/shard.h"
#include "client/attachment/spread_policy.h"

namespace kobalt {

/// One Client's membership in a ClientGroup. It runs the shards of other members' attachments, and
/// carries the messages of this member's routers.
class ShardHost {
 public:
  using RouterId = std::uint64_t;
  using ResultHandler = absl::AnyInvocable<void(ShardResults)>;

  /// The references outlive this object.
  ShardHost(ClientGroup& group, const ClientGroup::Thread& thread, OperationDriver::Pools& pools,
            ServerPool& servers);
  ShardHost(const ShardHost&) = delete;
  ShardHost& operator=(const ShardHost&) = delete;
  ~ShardHost() { group_.remove_member(member_index_); }

  [[nodiscard]] ClientGroup& get_group() const { return group_; }
  [[nodiscard]] std::size_t get_member_index() const { return member_index_; }

  /// Returns the member that should serve a chunk of a busy volume in SpreadMode::kByLoad.
  [[nodiscard]] std::size_t select_thread(VolumeId volume_id, ChunkIndex chunk_index,
                                          TimePoint now) {
    if (now >= update_time_ + SpreadPolicy::kInterval) {
      update_policy(now);
    }
    return policy_.select_thread(volume_id, chunk_index);
  }

  RouterId add_router(ResultHandler handler);
  /// Later results are dropped. Must not be called inside the router's handler.
  void remove_router(RouterId router_id);

  /// The first batch for a member creates the router's shard there. Adds the map if it is due.
  void send_batch(RouterId router_id, std::size_t member_index, ShardBatch batch);
  /// Ends the shard as a crash would.
  void destroy_shard(RouterId router_id, std::size_t member_index);

 private:
  /// The index of the router's member, and the router's id there.
  using ShardKey = std::pair<std::size_t, RouterId>;

  /// The founding id and the epoch of a map.
  using MapVersion = std::pair<std::optional<std::uint64_t>, Epoch>;

  void update_policy(TimePoint now);
  void run_batch(ShardKey key, ShardBatch batch);
  void send_results(ShardKey key, ShardResults results);

  ClientGroup& group_;
  OperationDriver::Pools& pools_;
  ServerPool& servers_;
  std::function<double(TimePoint)> measure_idle_cores_;
  std::size_t member_index_;
  SpreadPolicy policy_;
  TimePoint update_time_;
  std::vector<std::optional<ClientGroup::Sample>> samples_;
  /// By member index.
  std::map<std::size_t, MapVersion> sent_maps_;
  RouterId last_router_id_ = 0;
  std::map<RouterId, ResultHandler> result_handlers_;
  std::map<ShardKey, Shard> shards_;
};

}  // namespace kobalt
