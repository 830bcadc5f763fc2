#include "simulation/duplicate_gateways.h"

#include <utility>

#include "simulation/scenario_steps.h"

namespace kobalt {

DuplicateGateways::DuplicateGateways(Simulation& simulation)
    : simulation_(simulation), fleet_(simulation) {
  fleet_.start_gateway(fleet_.add_node("gateway", "uuid-1"));
  attach_on_original();
  fleet_.add_node("gateway", "uuid-2").crash_process();
  simulation.fleet = &fleet_;
}

void DuplicateGateways::attach_on_original() {
  GatewayNode& original = fleet_.get_nodes().front();
  // Only a forced attach succeeds again after its reply was lost.
  std::string address;
  simulation_.cluster.wait_until("the gateway has attached the volume", [&] {
    address = fleet_.run_command(original, fleet_.make_attach(proto::ATTACH_FORCE, false));
    return !address.empty();
  });
  client_ = HypervisorFleet::start_client(original, address);
  require_condition(fleet_.try_write(client_), "the original gateway serves its volume");
}

void DuplicateGateways::verify_exports() {
  for (GatewayNode& node : fleet_.get_nodes()) {
    node.set_paused(false);
    fleet_.start_gateway(node);
  }
  require_condition(!fleet_.get_nodes().back().has_exports(), "the duplicate gets no volume");
  const bool was_overridden =
      std::exchange(outdated_override_count_, simulation_.outdated_override_count) !=
      simulation_.outdated_override_count;
  if (!fleet_.try_write(client_)) {
    require_condition(was_overridden, "the original gateway keeps its volume");
    // An attach is refused while two running gateways have the name.
    fleet_.get_nodes().back().crash_process();
    attach_on_original();
  }
}

}  // namespace kobalt
