// A scenario for the attachment records.
#include "protocol/messages/access_methods.h"
#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/monitor_methods.h"
#include "simulation/gateway_scenarios.h"
#include "simulation/hypervisor_fleet.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

void stop_gateway(Simulation& simulation, GatewayNode& node) {
  simulation.random.generate_bool(0.5) ? node.lose_power() : node.crash_process();
  // The leader then fails the gateway's commands, and does not send them again.
  simulation.scheduler.run_for(10s);
}

void interrupt_attach(Simulation& simulation, HypervisorFleet& fleet, GatewayNode& node) {
  proto::CallGatewayRequest request;
  request.set_gateway_name(node.get_name());
  *request.mutable_command() =
      fleet.make_attach(simulation.random.choose_value(
                            {proto::ATTACH_EXCLUSIVE, proto::ATTACH_FORCE, proto::ATTACH_HANDOVER}),
                        true);
  simulation.cluster.get_operator().send_request(kCallGateway, request,
                                                 [](const auto& /*result*/) {});
  while (fleet.fetch_volume().holder().empty()) {
    simulation.scheduler.run_for(100us);
  }
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    stop_gateway(simulation, node);
    fleet.start_gateway(node);
    require_condition(fleet.fetch_volume().address().starts_with("nbd://"),
                      "a restart completes an attach with its settings");
  }
}

void release_snapshot(Simulation& simulation, HypervisorFleet& fleet, GatewayNode& node) {
  proto::SnapshotRequest creation;
  creation.set_name(fleet.fetch_volume().name() + "@first");
  creation.set_request_token(simulation.random.generate_uint64());
  simulation.cluster.get_operator().execute_request(kCreateSnapshot, creation);
  proto::GatewayCommand attach = fleet.make_attach(proto::ATTACH_EXCLUSIVE, true);
  attach.mutable_attach()->set_volume_name(creation.name());
  std::string address;
  simulation.cluster.wait_until("the snapshot is attached", [&] {
    address = fleet.run_command(node, attach);
    return !address.empty();
  });
  stop_gateway(simulation, node);
  fleet.start_gateway(node);
  require_condition(!node.connect_client(address, {}).expired(), "a snapshot keeps its address");

  if (simulation.random.generate_bool(0.5)) {
    stop_gateway(simulation, node);
  }
  proto::GatewayAccessRequest release;
  release.set_name(creation.name());
  release.set_gateway_name(node.get_name());
  release.set_is_forced(true);
  simulation.cluster.get_operator().send_request(kEndSnapshotAccess, release,
                                                 [](const auto& /*result*/) {});
  simulation.scheduler.run_for(10s);
  fleet.start_gateway(node);
  require_condition(node.connect_client(address, {}).expired(), "an export ends with its record");
}

}  // namespace

void converge_on_attachment_records(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, 3));
  HypervisorFleet fleet(simulation);
  GatewayNode& node = fleet.add_node("gateway", "uuid");
  fleet.start_gateway(node);
  interrupt_attach(simulation, fleet, node);
  release_snapshot(simulation, fleet, node);
}

}  // namespace kobalt
