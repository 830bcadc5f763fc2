#pragma once

#include "simulation/hypervisor_fleet.h"

namespace kobalt {

/// A gateway that exports a volume to a client, and another machine with the same gateway name,
/// which Faults::start_duplicate_gateway starts for as long as this object exists.
class DuplicateGateways {
 public:
  /// Runs the simulation until the client is served.
  explicit DuplicateGateways(Simulation& simulation);
  DuplicateGateways(const DuplicateGateways&) = delete;
  DuplicateGateways& operator=(const DuplicateGateways&) = delete;
  ~DuplicateGateways() { simulation_.fleet = nullptr; }

  /// Requires that the client is still served, and that the duplicate has no volume. The faults
  /// must have ended. If an override of the commit quorum has fenced the volume, the operator
  /// attaches it again.
  void verify_exports();

 private:
  void attach_on_original();

  Simulation& simulation_;
  HypervisorFleet fleet_;
  ReconnectingClient client_;
  int outdated_override_count_ = 0;
};

}  // namespace kobalt
