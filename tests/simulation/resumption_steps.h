#pragma once

#include "simulation/simulation.h"

namespace kobalt {

/// Longer than any process takes to resume.
inline constexpr Duration kResumptionTimeout = std::chrono::seconds(12);

/// Gives the servers their position files and view journals.
Parameters enable_resumption(Parameters parameters);

/// Returns such parameters with one partition, and a rebuild delay of 10 minutes.
Parameters generate_resumption_parameters(Scheduler& scheduler,
                                          std::size_t server_count = kReplicaCount);

void crash_monitors(Simulation& simulation);
void restart_process(Node& node);

}  // namespace kobalt
