#pragma once

#include <map>
#include <memory>
#include <set>

#include "simulation/cluster.h"
#include "simulation/node.h"
#include "simulation/workload.h"

namespace kobalt {

class HypervisorFleet;
class VoteChecker;
class WaitJudge;

/// A cluster with its workload.
struct Simulation {
  /// Runs until the cluster is healthy and the volumes exist.
  Simulation(Scheduler& simulation_scheduler, Parameters simulation_parameters);
  ~Simulation();

  /// Stops the load, and runs until every process has been started.
  void remove_faults();

  /// Removes every fault, and requires that all pending operations complete, the
  /// cluster becomes healthy, the replicas become identical without an operator's help, and every
  /// block reads back and accepts a write.
  void require_convergence();

  Scheduler& scheduler;
  Random& random;
  Environment environment;
  Cluster cluster;
  Workload workload;
  std::unique_ptr<VoteChecker> vote_checker;
  std::unique_ptr<WaitJudge> wait_judge;
  /// Not empty once a random fault has wiped two servers at once, which can end the commit quorum.
  std::set<ServerId> wiped_server_ids;
  /// Rises when a leader warns that an override of the commit quorum will fence every attachment.
  int outdated_override_count = 0;
  /// The machines that random faults have given a copy of a server's disks.
  std::map<ServerId, std::unique_ptr<ServerNode>> server_copies;
  /// The deleted volumes whose data must remain for their clones.
  std::set<VolumeId> hidden_volume_ids;
  /// See DuplicateGateways.
  HypervisorFleet* fleet = nullptr;
  /// Whether a random fault may rename a volume of the workload at present.
  bool may_reuse_name = false;
};

}  // namespace kobalt
