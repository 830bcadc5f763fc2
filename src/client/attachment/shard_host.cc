#include "client/attachment/shard_host.h"

namespace kobalt {

ShardHost::ShardHost(ClientGroup& group, ClientGroup::Thread thread, OperationDriver::Pools& pools,
                     ServerPool& servers)
    : group_(group),
      pools_(pools),
      servers_(servers),
      member_index_(
          group.add_member(std::move(thread), *this, servers.get_cluster().get_ledger())) {
  servers.get_cluster().set_group_ledger_source([&group] { return group.list_ledgers(); });
}

ShardHost::RouterId ShardHost::add_router(ResultHandler handler) {
  result_handlers_.emplace(++last_router_id_, std::move(handler));
  return last_router_id_;
}

void ShardHost::send_batch(RouterId router_id, std::size_t member_index, ShardBatch batch) {
  group_.post_task(member_index,
                   [key = ShardKey(member_index_, router_id), batch = std::move(batch)](
                       ShardHost& host) mutable { host.run_batch(key, std::move(batch)); });
}

void ShardHost::destroy_shard(RouterId router_id, std::size_t member_index) {
  group_.post_task(member_index, [key = ShardKey(member_index_, router_id)](ShardHost& host) {
    host.shards_.erase(key);
  });
}

void ShardHost::run_batch(ShardKey key, ShardBatch batch) {
  const auto [shard, is_new] =
      shards_.try_emplace(key, pools_, servers_, batch.attachment,
                          std::bind_front(&ShardHost::send_results, this, key));
  shard->second.run_batch(std::move(batch));
}

void ShardHost::send_results(ShardKey key, ShardResults results) {
  group_.post_task(key.first, [key, results = std::move(results)](ShardHost& host) mutable {
    if (const auto handler = host.result_handlers_.find(key.second);
        handler != host.result_handlers_.end()) {
      handler->second(std::move(results));
    }
  });
}

}  // namespace kobalt
