#pragma once

#include "base/lifetime.h"
#include "simulation/simulation.h"

namespace kobalt {

/// Takes a copy of `random`, so that the other draws do not depend on the choice.
ClusterVersion choose_previous_release(Random random);

/// Gives the oldest release that a finalized cluster serves to the clients that have an older one.
void upgrade_unsupported_clients(Simulation& simulation);

/// Returns `parameters`, in one case of five changed so that the cluster starts on the previous
/// release.
Parameters choose_initial_release(Random& random, Parameters parameters);

/// Gives `node` another release, and restarts its process if that was running.
void switch_release(Node& node, ClusterVersion release);

/// While it exists, it upgrades the processes of a cluster that started on the previous release in
/// a random order, takes some back, and tries to finalize the upgrade. Clients may stay outdated.
/// Until the finalization, it requires that nothing new is stored.
class UpgradeSchedule {
 public:
  explicit UpgradeSchedule(Simulation& simulation);

 private:
  void schedule_step();
  void run_step();
  void switch_monitor(ClusterVersion release);

  Simulation& simulation_;
  Random& random_;
  Duration max_interval_{};
  Lifetime lifetime_;
};

}  // namespace kobalt
