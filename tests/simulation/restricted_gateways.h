#pragma once

#include <string>

#include "simulation/simulation.h"

namespace kobalt {

/// Restarts the servers and the monitors, which then give every client node the role kGateway.
void restrict_clients(Simulation& simulation);

void permit_attach(Simulation& simulation, const std::string& name, const Node& node,
                   proto::AttachMode mode);

/// A scenario: the gateway loses a clone, and with it the origin that it is reading.
void lose_clone_during_origin_reads(Scheduler& scheduler);

/// A read that began before the end of a flatten succeeds without the grant of the origin.
void flatten_clone_during_origin_reads(Scheduler& scheduler);

/// A holder seals a replica that has missed the blocks of an earlier snapshot.
void seal_stale_replica_under_snapshot(Scheduler& scheduler);

}  // namespace kobalt
