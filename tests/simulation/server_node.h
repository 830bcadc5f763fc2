#pragma once

#include <deque>
#include <memory>

#include "server/server.h"
#include "sim/simulated_disk.h"
#include "simulation/node.h"

namespace kobalt {

class ServerNode final : public Node {
 public:
  ServerNode(Environment& environment, ServerId server_id);
  ~ServerNode() override { crash_process(); }

  [[nodiscard]] ServerId get_server_id() const { return server_id_; }
  [[nodiscard]] std::deque<SimulatedDisk>& get_disks() { return disks_; }

  /// Asks the server to stop, as SIGTERM does. The process ends when it has.
  void stop_cleanly();
  [[nodiscard]] bool is_stopping() const { return is_running() && is_stopping_; }
  void set_disk_conditions(const DiskConditions& conditions);
  void wipe_disks();

 private:
  void start_components(const RpcContext& context) override;
  void destroy_components() override;
  void drop_volatile_caches() override;
  void handle_exit(const Result<void>& result);

  ServerId server_id_;
  std::deque<SimulatedDisk> disks_;
  std::unique_ptr<Server> server_;
  bool is_stopping_ = false;
  Scheduler::EventId exit_event_id_ = 0;
};

}  // namespace kobalt
