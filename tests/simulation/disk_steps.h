#pragma once

#include "protocol/messages/disk_methods.h"
#include "simulation/simulation.h"

namespace kobalt {

// Steps of the scenarios about single disks.

/// Returns low-latency parameters with two disks per server and partitions on each.
Parameters generate_two_disk_parameters(Scheduler& scheduler, std::size_t server_count);

/// Returns what the monitors know of the disk at the server's path with `index`.
proto::ListedDisk fetch_disk(Simulation& simulation, const ServerNode& server, std::size_t index);
void wait_for_disk_state(Simulation& simulation, const ServerNode& server, std::size_t index,
                         proto::DiskStatusState state);
void set_disk_goal(Simulation& simulation, const ServerNode& server, std::size_t index,
                   proto::DiskGoal goal);

/// Does what `kobalt cluster accept-loss --confirm-data-loss` does.
proto::AcceptLossReply accept_loss(Simulation& simulation);
/// The same, without waiting for the merges.
proto::AcceptLossReply start_loss_acceptance(Simulation& simulation);
void discard_abandoned_copies(Simulation& simulation);

}  // namespace kobalt
