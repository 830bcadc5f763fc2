#include "simulation/restricted_gateways.h"

#include "protocol/gateway_id.h"
#include "protocol/messages/access_methods.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Derives each caller's role and credential from the name of its host.
class HostAuthenticator final : public Authenticator {
 public:
  explicit HostAuthenticator(const SimulatedNetwork& network) : network_(network) {}

  std::unique_ptr<Stream> secure_outbound_stream(std::unique_ptr<Stream> stream,
                                                 PeerRole /*listener_role*/) override {
    return stream;
  }

  std::unique_ptr<Stream> secure_inbound_stream(std::unique_ptr<Stream> stream,
                                                CallerHandler caller_handler) override {
    const std::string& host = network_.get_connecting_host();
    Caller caller;
    if (host.starts_with("client")) {
      caller = {PeerRole::kGateway, compute_gateway_id(host)};
    } else if (host.starts_with("server")) {
      caller.role = PeerRole::kServer;
    } else if (host.starts_with("monitor")) {
      caller.role = PeerRole::kMonitor;
    }
    caller_handler(caller);
    return stream;
  }

 private:
  const SimulatedNetwork& network_;
};

std::unique_ptr<Volume> attach_by_force(Simulation& simulation, const std::string& name,
                                        const ClientNode& node) {
  permit_attach(simulation, name, node, proto::ATTACH_FORCE);
  std::unique_ptr<Volume> volume;
  node.get_client().attach_volume(name, proto::ATTACH_FORCE,
                                  [&](auto attached) { volume = std::move(attached).value(); });
  simulation.cluster.wait_until("the volume is attached", [&] { return volume != nullptr; });
  return volume;
}

/// The clone's name is "clone".
void create_empty_clone(Simulation& simulation, std::uint64_t size_bytes) {
  OperatorNode& operator_node = simulation.cluster.get_operator();
  operator_node.create_volume("template", size_bytes);
  proto::SnapshotRequest request;
  request.set_name("template@first");
  request.set_clone_name("clone");
  operator_node.execute_request(kCreateSnapshot, request);
  operator_node.execute_request(kCloneSnapshot, request);
}

}  // namespace

void restrict_clients(Simulation& simulation) {
  Environment& environment = simulation.environment;
  environment.authenticator = std::make_unique<HostAuthenticator>(environment.network);
  std::ranges::for_each(simulation.cluster.get_servers(), &Node::crash_process);
  std::ranges::for_each(simulation.cluster.get_monitors(), &Node::crash_process);
  simulation.remove_faults();
  simulation.cluster.wait_until_healthy();
}

void permit_attach(Simulation& simulation, const std::string& name, const ClientNode& node,
                   proto::AttachMode mode) {
  proto::GatewayAccessRequest request;
  request.set_name(name);
  request.set_gateway_name(node.get_host());
  request.set_mode(mode);
  simulation.cluster.get_operator().execute_request(kPermitAttach, request);
}

void lose_clone_during_origin_reads(Scheduler& scheduler) {
  constexpr std::uint64_t kReadCount = 200;
  Parameters parameters = generate_low_latency_parameters(scheduler, 4);
  parameters.workload.client_count = 2;
  Simulation simulation(scheduler, parameters);
  restrict_clients(simulation);
  create_empty_clone(simulation, kReadCount * kChunkBytes);

  const std::deque<ClientNode>& nodes = simulation.workload.get_clients();
  std::uint64_t completed_count = 0;
  const std::unique_ptr<Volume> lost = attach_by_force(simulation, "clone", nodes[0]);
  scheduler.run_for(1s);
  for (std::uint64_t index = 0; index < kReadCount; ++index) {
    lost->read_data(index * kChunkBytes, kBlockBytes, [&](const auto&) { ++completed_count; });
    scheduler.run_for(50us);
  }
  simulation.environment.network.set_host_isolated(nodes[0].get_host(), true);
  attach_by_force(simulation, "clone", nodes[1]);
  simulation.environment.network.set_host_isolated(nodes[0].get_host(), false);
  simulation.cluster.wait_until("every read has ended",
                                [&] { return completed_count == kReadCount; });

  const std::unique_ptr<Volume> regained = attach_by_force(simulation, "clone", nodes[0]);
  const Result<Buffer> data = run_until_result<Buffer>(scheduler, [&](auto callback) {
    regained->read_data(kChunkBytes - kBlockBytes, kBlockBytes, callback);
  });
  require_condition(data.has_value(), "the next attachment reads the origin again");
}

void flatten_clone_during_origin_reads(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_low_latency_parameters(scheduler, 4));
  restrict_clients(simulation);
  create_empty_clone(simulation, kChunkBytes);
  const std::unique_ptr<Volume> clone =
      attach_by_force(simulation, "clone", simulation.workload.get_clients().front());
  // The flatten of an empty clone needs only a listing.
  lose_requests(simulation.cluster.get_servers(), kReadBlocks);
  bool has_read_succeeded = false;
  clone->read_data(0, kBlockBytes,
                   [&](const auto& data) { has_read_succeeded = data.has_value(); });
  proto::SnapshotRequest request;
  request.set_name("clone");
  simulation.cluster.get_operator().execute_request(kFlattenVolume, request);
  scheduler.run_for(10s);
  require_condition(simulation.cluster.get_operator().fetch_volume("clone").origins().empty(),
                    "the clone is flattened");
  simulation.remove_faults();
  simulation.cluster.wait_until("the read has succeeded", [&] { return has_read_succeeded; });
}

}  // namespace kobalt
