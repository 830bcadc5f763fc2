#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>

#include "simulation/hypervisor_fleet.h"

namespace kobalt {

/// Reads and writes a few blocks of a fleet's volume through a gateway, across its restarts, and
/// checks each read. A write without a result may take effect until the next operation completes.
class ExportedGuest {
 public:
  static constexpr std::size_t kChunkCount = 3;
  static constexpr std::size_t kBlockCount = 2 * kChunkCount;

  /// Starts a gateway and attaches the volume there.
  explicit ExportedGuest(Simulation& simulation);

  [[nodiscard]] HypervisorFleet& get_fleet() { return fleet_; }
  [[nodiscard]] GatewayNode& get_gateway() const { return *client_.node; }
  [[nodiscard]] const ReconnectingClient& get_client() const { return client_; }
  [[nodiscard]] std::uint64_t get_success_count() const { return success_count_; }
  /// Attaches the volume to a new gateway by force, and returns the previous one's client.
  ReconnectingClient move_by_force();

  /// Starts an operation on each idle block with `probability`, if the gateway accepts a
  /// connection.
  void start_operations(OperationKind kind, double probability = 1);
  /// Returns whether every block completes such an operation within `timeout`.
  bool try_cover(OperationKind kind, Duration timeout);
  void require_cover(OperationKind kind);
  void create_snapshot();

 private:
  struct Block {
    std::uint64_t visible_value = 0;
    std::set<std::uint64_t> undecided_values;
    /// The value of the running write, or 0 for a read.
    std::optional<std::uint64_t> pending_value;
  };

  bool connect_client();
  [[nodiscard]] bool is_idle();
  void start_operation(std::size_t block_index, OperationKind kind);
  void finish_operation(std::size_t block_index, const Result<std::uint64_t>& value);

  Simulation& simulation_;
  std::array<Block, kBlockCount> blocks_;
  std::uint64_t last_value_ = 0;
  std::uint64_t success_count_ = 0;
  HypervisorFleet fleet_;
  ReconnectingClient client_;
};

}  // namespace kobalt
