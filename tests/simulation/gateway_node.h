#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "gateway/gateway.h"
#include "simulation/node.h"

namespace kobalt {

/// A hypervisor with the product's gateway. Its runtime directory, its processes and its sockets
/// are simulated; a client calls the export's Volume in place of speaking a protocol.
class GatewayNode final : public Node, private GatewayHost, private ExportServerFactory {
 public:
  /// What an admitted client reaches. It is destroyed when the gateway closes the connection.
  struct Endpoint {
    Volume& volume;
    ClientGate& gate;
  };

  GatewayNode(Environment& environment, std::string host, std::string gateway_name,
              std::string hardware_id);
  ~GatewayNode() override { crash_process(); }

  [[nodiscard]] const std::string& get_name() const { return identity_.name(); }
  /// Returns whether the running process has finished resuming its volumes.
  [[nodiscard]] bool is_restored() const { return is_restored_; }
  [[nodiscard]] bool has_exports() const { return !dispatcher_->get_exports().empty(); }
  /// Ends the attachments as SIGTERM does, and then the process. Runs the simulation.
  void stop_cleanly();
  /// Requires that the gateway does not run. Losing power does this too.
  void delete_runtime_directory();

  proto::ProcessId start_client_process();
  void end_client_process(const proto::ProcessId& process) { pids_.erase(process.pid()); }
  [[nodiscard]] bool is_running(const proto::ProcessId& process) const override;
  using Node::is_running;
  [[nodiscard]] bool predates_directory(const proto::ProcessId& process) const override;

  /// `address` is what an attach has returned. The result is empty if the client is refused.
  std::weak_ptr<Endpoint> connect_client(const std::string& address, const proto::ClientId& client);

 private:
  class Server;

  void start_components(const RpcContext& context) override;
  void destroy_components() override;
  void drop_volatile_caches() override;

  [[nodiscard]] std::optional<proto::LocalExport> load_export(const ExportKey& key) const override;
  Result<void> save_export(const proto::LocalExport& state) override;
  void remove_export(const proto::LocalExport& state) override;
  [[nodiscard]] std::vector<proto::LocalExport> list_snapshot_exports() const override;
  [[nodiscard]] std::vector<ExportKey> list_checkpoints() const override;
  [[nodiscard]] std::optional<proto::ExportCheckpoint> load_checkpoint(
      const ExportKey& key) const override;
  Result<void> save_checkpoint(const ExportKey& key,
                               const proto::ExportCheckpoint& checkpoint) override;
  void remove_checkpoint(const ExportKey& key) override;
  [[nodiscard]] proto::ServerAddresses load_server_addresses() const override;
  void save_server_addresses(const proto::ServerAddresses& addresses) override;
  [[nodiscard]] bool is_duplicate() const override { return is_duplicate_; }
  void mark_duplicate() override { is_duplicate_ = true; }
  std::uint64_t generate_secret() override;

  Result<void> check_tcp_address(const std::string& /*address*/) override { return {}; }
  std::unique_ptr<ExportServer> create_server(const proto::LocalExport& state, Volume& volume,
                                              ClientGate& gate) override;

  proto::GatewayIdentity identity_;
  std::map<ExportKey, proto::LocalExport> saved_exports_;
  std::map<ExportKey, proto::ExportCheckpoint> checkpoints_;
  proto::ServerAddresses server_addresses_;
  bool is_duplicate_ = false;
  /// A pid is also its process's start time.
  std::uint32_t next_pid_ = 1;
  std::uint32_t directory_creation_time_ = 0;
  std::set<std::uint32_t> pids_;
  std::map<std::string, std::weak_ptr<Endpoint>> endpoints_;

  bool is_restored_ = false;
  std::optional<ExportTable> exports_;
  std::optional<ExportDispatcher> dispatcher_;
  std::optional<Gateway> gateway_;
};

}  // namespace kobalt
