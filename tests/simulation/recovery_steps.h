#pragma once

#include "monitor/state/cluster_state.h"
#include "protocol/messages/archive.pb.h"
#include "simulation/simulation.h"

namespace kobalt {

// What an operator does when etcd or the commit quorum is lost. These run the simulation.

/// `kobalt cluster recover`. Returns false if the state in etcd was current.
bool recover_cluster(Simulation& simulation, bool accepts_loss = false);

/// Waits for the offers, and sends one confirmed request.
proto::RecoverClusterReply confirm_recovery(Simulation& simulation, bool accepts_outdated_archive);

/// `kobalt volume accept --all`.
void accept_unverified_volumes(Simulation& simulation);

/// The first step of `kobalt cluster accept-loss --confirm-data-loss`.
void override_commit_quorum(Simulation& simulation);

/// Returns whether the servers other than `server_ids` are a commit quorum.
bool has_quorum_without(const ClusterState& state, const std::set<ServerId>& server_ids);

/// Runs override_commit_quorum if several servers have been wiped and the others are no commit
/// quorum.
void override_quorum_of_wiped_servers(Simulation& simulation);

/// Replays the log in etcd, including a commit that has not taken effect.
ClusterState read_etcd_state(Simulation& simulation);

}  // namespace kobalt
