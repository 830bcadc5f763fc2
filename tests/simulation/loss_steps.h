#pragma once

#include "simulation/simulation.h"

namespace kobalt {

/// Accepts the loss of two replicas that are cut off with the current guest and keep serving it,
/// while the other nodes restart at random. Requires one partition and seven servers.
void accept_loss_beside_live_majority(Simulation& simulation);

}  // namespace kobalt
