#include "simulation/gateway_node.h"

#include <utility>

#include "protocol/messages/export_address.h"

namespace kobalt {

class GatewayNode::Server final : public ExportServer {
 public:
  Server(GatewayNode& node, Volume& volume, ClientGate& gate)
      : node_(node), endpoint_(std::make_shared<Endpoint>(Endpoint{volume, gate})) {}

  Result<void> listen_on_socket(const std::string& path) override {
    node_.endpoints_[format_nbd_unix_uri("", path)] = endpoint_;
    return {};
  }

  Result<void> listen_on_tcp(const std::string& address,
                             std::vector<std::string> export_names) override {
    for (const std::string& name : export_names) {
      node_.endpoints_[format_nbd_tcp_uri(name, address)] = endpoint_;
    }
    return {};
  }

  void stop_serving() override { endpoint_.reset(); }

 private:
  GatewayNode& node_;
  std::shared_ptr<Endpoint> endpoint_;
};

GatewayNode::GatewayNode(Environment& environment, std::string host, std::string gateway_name,
                         std::string hardware_id)
    : Node(environment, std::move(host)) {
  identity_.set_name(std::move(gateway_name));
  identity_.set_hardware_id(std::move(hardware_id));
  identity_.set_boot_id(std::hash<std::string>()(get_host()));
  delete_runtime_directory();
}

void GatewayNode::stop_cleanly() {
  if (!is_running()) {
    return;
  }
  Scheduler& scheduler = get_environment().scheduler;
  const Duration deadline = scheduler.get_time() + std::chrono::seconds(5);
  bool is_suspended = false;
  get_loop().defer_task([&] { gateway_->suspend_exports([&] { is_suspended = true; }); });
  while (!is_suspended && scheduler.get_time() < deadline) {
    scheduler.run_for(std::chrono::milliseconds(1));
  }
  crash_process();
}

void GatewayNode::delete_runtime_directory() {
  identity_.set_lock_id(get_environment().scheduler.get_random().generate_uint64());
  saved_exports_.clear();
  checkpoints_.clear();
  server_addresses_.Clear();
  is_duplicate_ = false;
  directory_creation_time_ = next_pid_;
}

proto::ProcessId GatewayNode::start_client_process() {
  proto::ProcessId process;
  process.set_pid(next_pid_);
  process.set_start_time(next_pid_);
  pids_.insert(next_pid_++);
  return process;
}

bool GatewayNode::is_running(const proto::ProcessId& process) const {
  return process.pid() == 0 || pids_.contains(process.pid());
}

bool GatewayNode::predates_directory(const proto::ProcessId& process) const {
  return process.pid() != 0 && process.start_time() < directory_creation_time_;
}

std::weak_ptr<GatewayNode::Endpoint> GatewayNode::connect_client(const std::string& address,
                                                                 const proto::ClientId& client) {
  const std::shared_ptr<Endpoint> endpoint = endpoints_[address].lock();
  return endpoint && endpoint->gate.admit_client(client) ? endpoint : nullptr;
}

void GatewayNode::start_components(const RpcContext& context) {
  const GatewayOptions options{.monitor_addresses = get_environment().monitor_addresses,
                               .identity = identity_,
                               .version = "simulated",
                               .socket_directory = "/run"};
  const TaskPoster post_task = [&loop = context.loop](Task task) {
    loop.defer_task(std::move(task));
  };
  GatewayHost& host = *this;
  ExportServerFactory& servers = *this;
  exports_.emplace(context, options, get_environment().parameters.client, host, servers);
  dispatcher_.emplace(post_task, std::vector<GatewayWorker>{{*exports_, post_task}});
  gateway_.emplace(context, options, host, *dispatcher_,
                   [this](const Result<void>& /*result*/) { is_restored_ = true; });
}

void GatewayNode::destroy_components() {
  is_restored_ = false;
  gateway_.reset();
  dispatcher_.reset();
  exports_.reset();
}

void GatewayNode::drop_volatile_caches() {
  pids_.clear();
  identity_.set_boot_id(identity_.boot_id() + 1);
  delete_runtime_directory();
}

std::optional<proto::LocalExport> GatewayNode::load_export(const ExportKey& key) const {
  return saved_exports_.contains(key) ? std::optional(saved_exports_.at(key)) : std::nullopt;
}

Result<void> GatewayNode::save_export(const proto::LocalExport& state) {
  saved_exports_[get_export_key(state)] = state;
  return {};
}

void GatewayNode::remove_export(const proto::LocalExport& state) {
  saved_exports_.erase(get_export_key(state));
}

std::vector<proto::LocalExport> GatewayNode::list_snapshot_exports() const {
  std::vector<proto::LocalExport> states;
  for (const auto& [key, state] : saved_exports_) {
    if (key.snapshot_layer) {
      states.push_back(state);
    }
  }
  return states;
}

std::vector<ExportKey> GatewayNode::list_checkpoints() const {
  std::vector<ExportKey> keys;
  keys.reserve(checkpoints_.size());
  for (const auto& [key, checkpoint] : checkpoints_) {
    keys.push_back(key);
  }
  return keys;
}

std::optional<proto::ExportCheckpoint> GatewayNode::load_checkpoint(const ExportKey& key) const {
  return checkpoints_.contains(key) ? std::optional(checkpoints_.at(key)) : std::nullopt;
}

Result<void> GatewayNode::save_checkpoint(const ExportKey& key,
                                          const proto::ExportCheckpoint& checkpoint) {
  checkpoints_[key] = checkpoint;
  return {};
}

void GatewayNode::remove_checkpoint(const ExportKey& key) { checkpoints_.erase(key); }

proto::ServerAddresses GatewayNode::load_server_addresses() const { return server_addresses_; }

void GatewayNode::save_server_addresses(const proto::ServerAddresses& addresses) {
  server_addresses_ = addresses;
}

std::uint64_t GatewayNode::generate_secret() { return get_loop().generate_random() | 1U; }

std::unique_ptr<ExportServer> GatewayNode::create_server(const proto::LocalExport& /*state*/,
                                                         Volume& volume, ClientGate& gate) {
  return std::make_unique<Server>(*this, volume, gate);
}

}  // namespace kobalt
