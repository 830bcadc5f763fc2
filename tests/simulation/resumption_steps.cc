#include "simulation/resumption_steps.h"

#include <algorithm>

#include "simulation/scenario_steps.h"

namespace kobalt {

using namespace std::chrono_literals;

Parameters enable_resumption(Parameters parameters) {
  parameters.server.trusts_flushes = false;
  // The monitors take a gateway for down if a shortened lease ends between two of its polls.
  parameters.monitor.lease_duration = MonitorOptions().lease_duration;
  return parameters;
}

Parameters generate_resumption_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters =
      enable_resumption(generate_one_partition_parameters(scheduler, server_count));
  parameters.monitor.rebuild_delay = 10min;
  return parameters;
}

void crash_monitors(Simulation& simulation) {
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
}

void restart_process(Node& node) {
  node.crash_process();
  node.start_process();
}

}  // namespace kobalt
