#include "server/server_loops.h"

namespace kobalt {

ServerLoops::ConnectionRuntime::ConnectionRuntime(PooledLoop& loop, const ClusterRuntime& runtime,
                                                  const RpcContext& main_context,
                                                  std::size_t loop_count)
    : sockets(loop.get_loop()),
      authenticator(runtime.create_authenticator(loop.get_loop(), loop_count)),
      connection_loop{loop,
                      sockets,
                      {loop.get_loop(), sockets, main_context.cluster_id, authenticator.get(),
                       main_context.version, main_context.process_id, main_context.memory_budget}} {
}

ServerLoops::ServerLoops(LoopPool& pool, ClusterRuntime& runtime) : pool_(pool), runtime_(runtime) {
  runtime.add_observer([this] {
    for (ConnectionRuntime& remote : connection_runtimes_) {
      remote.connection_loop.loop.run_exclusively(
          [&] { remote.authenticator->replace_credential(runtime_.get_credential()); });
    }
  });
}

Result<std::vector<const ConnectionLoop*>> ServerLoops::add_connection_loops(
    std::size_t count, const RpcContext& main_context) {
  std::vector<const ConnectionLoop*> loops;
  while (loops.size() < count) {
    const Result<PooledLoop*> loop = pool_.add_loop();
    if (!loop) {
      return forward_error(loop);
    }
    loops.push_back(
        &connection_runtimes_.emplace_back(**loop, runtime_, main_context, count).connection_loop);
  }
  return loops;
}

Result<PooledLoop*> ServerLoops::get_disk_loop(const std::string& path) {
  if (const auto entry = loops_by_path_.find(path); entry != loops_by_path_.end()) {
    return entry->second;
  }
  const std::size_t index = loops_by_path_.size() % kMaxDiskLoopCount;
  if (index == disk_loops_.size()) {
    const Result<PooledLoop*> loop = pool_.add_loop();
    if (!loop) {
      return forward_error(loop);
    }
    disk_loops_.push_back(*loop);
  }
  return loops_by_path_[path] = disk_loops_[index];
}

LinuxEventLoop& ServerLoops::get_device_loop(const std::string& path) const {
  const auto entry = loops_by_path_.find(path);
  return entry != loops_by_path_.end() ? entry->second->get_loop() : runtime_.get_loop();
}

}  // namespace kobalt
