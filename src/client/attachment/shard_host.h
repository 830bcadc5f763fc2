#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "client/attachment/client_group.h"
#include "client/attachment/shard.h"

namespace kobalt {

/// One Client's membership in a ClientGroup. It runs the shards of other members' attachments, and
/// carries the messages of this member's routers.
class ShardHost {
 public:
  using RouterId = std::uint64_t;
  using ResultHandler = absl::AnyInvocable<void(ShardResults)>;

  /// The references outlive this object.
  ShardHost(ClientGroup& group, ClientGroup::Thread thread, OperationDriver::Pools& pools,
            ServerPool& servers);
  ShardHost(const ShardHost&) = delete;
  ShardHost& operator=(const ShardHost&) = delete;
  ~ShardHost() { group_.remove_member(member_index_); }

  [[nodiscard]] ClientGroup& get_group() const { return group_; }
  [[nodiscard]] std::size_t get_member_index() const { return member_index_; }

  /// When any volume of this member last got a helper.
  [[nodiscard]] TimePoint get_last_spread_time() const { return last_spread_time_; }
  void record_spread(TimePoint now) { last_spread_time_ = now; }

  RouterId add_router(ResultHandler handler);
  /// Later results are dropped. Must not be called inside the router's handler.
  void remove_router(RouterId router_id) { result_handlers_.erase(router_id); }

  /// The first batch for a member creates the router's shard there.
  void send_batch(RouterId router_id, std::size_t member_index, ShardBatch batch);
  /// Ends the shard as a crash would.
  void destroy_shard(RouterId router_id, std::size_t member_index);

 private:
  /// The index of the router's member, and the router's id there.
  using ShardKey = std::pair<std::size_t, RouterId>;

  void run_batch(ShardKey key, ShardBatch batch);
  void send_results(ShardKey key, ShardResults results);

  ClientGroup& group_;
  OperationDriver::Pools& pools_;
  ServerPool& servers_;
  std::size_t member_index_;
  TimePoint last_spread_time_ = TimePoint::min();
  RouterId last_router_id_ = 0;
  std::map<RouterId, ResultHandler> result_handlers_;
  std::map<ShardKey, Shard> shards_;
};

}  // namespace kobalt
