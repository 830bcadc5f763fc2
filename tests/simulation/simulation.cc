#include "simulation/simulation.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/messages/disk_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "simulation/dead_server_operator.h"
#include "simulation/disk_encryption.h"
#include "simulation/hypervisor_fleet.h"
#include "simulation/recovery_steps.h"
#include "simulation/replica_comparison.h"
#include "simulation/vote_checker.h"
#include "simulation/wait_judge.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepairTimeout = 120s;

void wait_until_replicas_identical(Simulation& simulation) {
  absl::flat_hash_set<VolumeId> volume_ids(simulation.hidden_volume_ids.begin(),
                                           simulation.hidden_volume_ids.end());
  for (const Workload::VolumeSlot& slot : simulation.workload.get_volumes()) {
    volume_ids.insert(slot.volume_id);
  }
  if (simulation.fleet != nullptr) {
    volume_ids.insert(simulation.fleet->fetch_volume().volume_id());
  }
  // A comparison opens every disk, so it is repeated less often than Cluster::wait_until would.
  for (Duration delay = 1s;; delay *= 2) {
    simulation.scheduler.run_for(delay);
    const Result<void> result =
        compare_replicas(simulation.cluster, simulation.environment.parameters, volume_ids);
    if (result) {
      return;
    }
    spdlog::info("the replicas differ: {}", result.error().message);
    if (2 * delay > kRepairTimeout) {
      report_violation("the replicas did not converge: {}", result.error().message);
    }
  }
}

bool is_merely_full(const proto::ClusterStatus& status) {
  return status.is_fully_replicated() &&
         std::ranges::all_of(status.problems(), [](const std::string& problem) {
           // The drain of a faulty disk is a notice, which leaves the health ok.
           return absl::StrContains(problem, "% full") ||
                  absl::StrContains(problem, "is drained because");
         });
}

bool has_had_disk_fault(Cluster& cluster, ServerId server_id) {
  const auto has_had_fault = [](const SimulatedDisk& disk) {
    return disk.get_disruption_time() > Duration::zero() ||
           disk.get_counters().count_silent_faults() > 0;
  };
  return std::ranges::any_of(cluster.get_servers(), [&](ServerNode& server) {
    return server.get_server_id() == server_id &&
           std::ranges::any_of(server.get_disks(), has_had_fault);
  });
}

/// Does what the status advises for a disk that has had a fault, and that is not being drained.
void accept_unreliable_disks(Cluster& cluster) {
  const auto accept_disks = [&cluster](const Result<proto::ListDisksReply>& reply) {
    if (!reply) {
      return;
    }
    for (const proto::ListedDisk& disk : reply->disks()) {
      if (disk.state() == proto::DISK_STATE_UP && !disk.report().defect().empty() &&
          has_had_disk_fault(cluster, disk.server_id())) {
        proto::SetDiskGoalRequest request;
        request.set_disk_id(disk.report().disk_id());
        request.set_goal(proto::DISK_GOAL_USE);
        cluster.get_operator().send_request(kSetDiskGoal, request, [](const auto& /*reply*/) {});
      }
    }
  };
  cluster.get_operator().send_request(kListDisks, {}, accept_disks);
}

}  // namespace

Simulation::Simulation(Scheduler& simulation_scheduler, Parameters simulation_parameters)
    : scheduler(simulation_scheduler),
      random(scheduler.get_random()),
      environment{scheduler, std::move(simulation_parameters)},
      cluster(environment),
      workload(environment, cluster),
      vote_checker(std::make_unique<VoteChecker>(environment, cluster, workload)),
      wait_judge(std::make_unique<WaitJudge>(environment, cluster, workload)) {
  cluster.wait_until_healthy();
  const WorkloadParameters& parameters = environment.parameters.workload;
  for (std::size_t index = 0; index < parameters.volume_count; ++index) {
    workload.create_volume(parameters);
  }
}

Simulation::~Simulation() = default;

void Simulation::remove_faults() {
  spdlog::info("all faults end");
  workload.stop_load();
  workload.remove_faults();
  for (const auto& [server_id, copy] : server_copies) {
    copy->retire_node();
  }
  // A server that was stopping cleanly has to be started once it has.
  cluster.wait_until("every server runs", [this] {
    cluster.remove_faults();
    return std::ranges::none_of(cluster.get_servers(), &ServerNode::is_stopping);
  });
  override_quorum_of_wiped_servers(*this);
}

void Simulation::require_convergence() {
  DeadServerOperator dead_server_operator(*this);
  remove_faults();
  workload.wait_until_idle();
  const bool is_corruption_possible = workload.get_statistics().is_corruption_possible;
  if (is_corruption_possible) {
    // Only a client's seal resolves an interrupted write whose sole copy is corrupt (rule R11).
    workload.cover_volumes(OperationKind::kRead);
  }
  cluster.wait_until_healthy();
  if (is_corruption_possible) {
    cluster.run_scrub();
  }
  // Reading first tests the quorum paths on replicas that differ; repairing first tests repair.
  if (random.generate_bool(0.5)) {
    workload.cover_volumes(OperationKind::kRead);
  }
  wait_until_replicas_identical(*this);
  for (ServerNode& server : cluster.get_servers()) {
    for (const SimulatedDisk& disk : server.get_disks()) {
      if (find_cipher(disk, environment.parameters) != nullptr && shows_guest_data(disk)) {
        report_violation("an encrypted disk of {} shows a guest's data", server.get_host());
      }
    }
  }
  // A server that had only just restarted has reported its failed disks by now.
  cluster.wait_until_healthy();
  workload.cover_volumes(OperationKind::kRead);
  workload.cover_volumes(OperationKind::kWrite);
  cluster.wait_until("the health is ok, or only the fill of disks degrades it", [&] {
    const proto::ClusterStatus status = cluster.get_operator().execute_request(kGetStatus);
    if (status.is_fully_replicated() && status.health() != proto::HEALTH_OK) {
      accept_unreliable_disks(cluster);
    }
    return status.health() == proto::HEALTH_OK ||
           (workload.get_statistics().is_space_exhaustion_possible && is_merely_full(status));
  });
}

}  // namespace kobalt
