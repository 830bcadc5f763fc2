#include "simulation/server_node.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "simulation/violation.h"

namespace kobalt {

ServerNode::ServerNode(Environment& environment, ServerId server_id)
    : Node(environment, fmt::format("server-{}", server_id)), server_id_(server_id) {
  for (std::size_t index = 0; index < environment.parameters.disk_count; ++index) {
    disks_.emplace_back(environment.scheduler, environment.parameters.disk_size_bytes);
  }
  set_disk_conditions(environment.parameters.disk);
}

void ServerNode::stop_cleanly() {
  if (is_running() && !std::exchange(is_stopping_, true)) {
    spdlog::info("{} is asked to stop", get_host());
    get_loop().defer_task([this] { server_->stop_server(); });
  }
}

void ServerNode::set_disk_conditions(const DiskConditions& conditions) {
  for (SimulatedDisk& disk : disks_) {
    disk.get_conditions() = conditions;
  }
}

void ServerNode::wipe_disks() { std::ranges::for_each(disks_, &SimulatedDisk::wipe_contents); }

void ServerNode::start_components(const RpcContext& context) {
  const Environment& environment = get_environment();
  ServerOptions options = environment.parameters.server;
  options.server_id = server_id_;
  options.address = get_address();
  options.host = get_host();
  if (const std::size_t rack_count = environment.parameters.rack_count; rack_count > 0) {
    options.rack = fmt::format("rack-{}", server_id_ % rack_count);
  }
  options.monitor_addresses = environment.monitor_addresses;
  for (SimulatedDisk& disk : disks_) {
    options.disks.push_back({fmt::format("disk-{}", options.disks.size()),
                             [this, &disk] { return disk.open_device(get_loop()); }});
  }
  is_stopping_ = false;
  server_ = std::make_unique<Server>(context, std::move(options));
  server_->start_server([this](const Result<void>& result) { handle_exit(result); });
}

void ServerNode::destroy_components() {
  get_environment().scheduler.cancel_event(exit_event_id_);
  server_.reset();
}

void ServerNode::drop_volatile_caches() {
  for (SimulatedDisk& disk : disks_) {
    disk.lose_power();
  }
}

void ServerNode::handle_exit(const Result<void>& result) {
  if (!result) {
    report_violation("{} needs an operator: {}", get_host(), result.error().message);
  }
  exit_event_id_ = get_environment().scheduler.schedule_event({}, [this] { crash_process(); });
}

}  // namespace kobalt
