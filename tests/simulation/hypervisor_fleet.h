#pragma once

#include <deque>
#include <memory>
#include <string>

#include "simulation/gateway_node.h"
#include "simulation/simulation.h"

namespace kobalt {

/// A client with one address, to which it reconnects for as long as it runs, as QEMU does.
struct ReconnectingClient {
  GatewayNode* node = nullptr;
  proto::ClientId id;
  std::string address;
  std::weak_ptr<GatewayNode::Endpoint> connection;
};

/// Gateways that export one volume, which is not part of the simulation's workload. The functions
/// that wait run the simulation.
class HypervisorFleet {
 public:
  /// Creates the volume.
  explicit HypervisorFleet(Simulation& simulation, std::uint64_t size_bytes = kChunkBytes);

  /// Starts the gateway, and does not wait for it.
  GatewayNode& add_node(const std::string& gateway_name, const std::string& hardware_id);
  [[nodiscard]] std::deque<GatewayNode>& get_nodes() { return nodes_; }
  /// Starts the gateway unless it runs, and waits until it has resumed its volumes.
  void start_gateway(GatewayNode& node);

  proto::VolumeInfo fetch_volume();
  void rename_volume();
  /// Deletes the detached volume, and creates another of the same name.
  void replace_volume();

  [[nodiscard]] proto::GatewayCommand make_attach(proto::AttachMode mode, bool has_tcp) const;
  [[nodiscard]] proto::GatewayCommand make_detach() const;
  /// Sends the command through the leader. Returns the address of an attach that succeeds.
  std::string run_command(const GatewayNode& node, const proto::GatewayCommand& command);
  /// Like `kobalt volume detach --force`.
  void release_volume(const GatewayNode& node);

  static ReconnectingClient start_client(GatewayNode& node, const std::string& address);
  /// Connects if need be, and returns whether a write succeeds.
  bool try_write(ReconnectingClient& client);

 private:
  Simulation& simulation_;
  std::string volume_name_ = "exported";
  std::deque<GatewayNode> nodes_;
};

}  // namespace kobalt
