#include "client/attachment/shard_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kobalt {

ShardHost::ShardHost(ClientGroup& group, const ClientGroup::Thread& thread,
                     OperationDriver::Pools& pools, ServerPool& servers)
    : group_(group),
      pools_(pools),
      servers_(servers),
      measure_idle_cores_(thread.measure_idle_cores),
      member_index_(group.add_member(thread, *this, servers.get_cluster().get_ledger())),
      policy_(member_index_, thread.core_count) {
  servers.get_cluster().set_group_ledger_source([&group] { return group.list_ledgers(); });
}

void ShardHost::update_policy(TimePoint now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(update_time_, now);
  const auto previous_samples = std::exchange(samples_, group_.sample_members());
  if (previous_samples.size() != samples_.size()) {
    return;
  }
  std::vector<SpreadPolicy::ThreadState> threads(samples_.size(), {.load = 1});
  for (std::size_t index = 0; index < threads.size(); ++index) {
    const std::optional<ClientGroup::Sample>& previous = previous_samples[index];
    if (const std::optional<ClientGroup::Sample>& last = samples_[index]; last && previous) {
      threads[index] = {(last->busy_time - previous->busy_time) / elapsed, last->has_volumes};
    }
  }
  const std::size_t previous_count = policy_.count_slots(member_index_);
  policy_.update_slots(threads, [&] { return measure_idle_cores_(now); });
  if (const std::size_t count = policy_.count_slots(member_index_); count != previous_count) {
    spdlog::debug("thread {} serves slot_count={} of its {} at load={:.2f}", member_index_, count,
                  SpreadPolicy::kSlotCount, threads[member_index_].load);
  }
}

ShardHost::RouterId ShardHost::add_router(ResultHandler handler) {
  result_handlers_.emplace(++last_router_id_, std::move(handler));
  group_.set_has_volumes(member_index_, true);
  return last_router_id_;
}

void ShardHost::remove_router(RouterId router_id) {
  result_handlers_.erase(router_id);
  group_.set_has_volumes(member_index_, !result_handlers_.empty());
}

void ShardHost::send_batch(RouterId router_id, std::size_t member_index, ShardBatch batch) {
  ClusterModel& cluster = servers_.get_cluster();
  if (const MapVersion version(cluster.get_founding_id(), cluster.get_epoch());
      std::ranges::any_of(batch.operations, &ShardOperation::has_moved) &&
      std::exchange(sent_maps_[member_index], version) != version) {
    batch.map_update = cluster.get_map_history().encode_update(0);
    batch.founding_id = version.first;
  }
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
