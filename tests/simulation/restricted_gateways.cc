#include "simulation/restricted_gateways.h"

#include "protocol/gateway_id.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/server_methods.h"
#include "server/service/client_digest.h"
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

void permit_attach(Simulation& simulation, const std::string& name, const Node& node,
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

void seal_stale_replica_under_snapshot(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_one_partition_parameters(scheduler, kReplicaCount));
  restrict_clients(simulation);
  const std::string name = get_first_volume(simulation).volume.get_name();
  const auto [stale, absent, third] = shuffle_replicas(simulation);
  for (const MethodId method_id : {kWriteBlocks, kRelayWrite, kAwaitWrite}) {
    stale->set_loss_probability(method_id, 1);
  }
  lose_requests(simulation.cluster.get_servers(), kGetPartitionDigests.id);
  const ClientNode& client = simulation.workload.get_clients().front();
  std::unique_ptr<Volume> volume = attach_by_force(simulation, name, client);
  const Buffer block = Buffer::copy_from(to_byte_span(std::string(kBlockBytes, 'a')));
  KOBALT_CHECK(
      run_until_result<void>(scheduler, [&](auto done) { volume->write_data(0, block, done); }));
  KOBALT_CHECK(run_until_result<void>(scheduler, [&](auto done) { volume->detach_volume(done); }));
  proto::SnapshotRequest snapshot;
  snapshot.set_name(name + "@first");
  simulation.cluster.get_operator().execute_request(kCreateSnapshot, snapshot);

  OperatorNode forger(simulation.environment, "client-forger");
  forger.start_process();
  permit_attach(simulation, name, forger, proto::ATTACH_EXCLUSIVE);
  proto::AttachVolumeRequest attach;
  attach.set_name(name);
  attach.set_holder(forger.get_host());
  const proto::AttachVolumeReply attached = forger.execute_request(kAttachVolume, attach);
  scheduler.run_for(2s);
  proto::SealChunkRequest seal;
  proto::ClientHeader& header = *seal.mutable_header();
  header.set_epoch(stale->find_context()->view.get_epoch());
  header.set_founding_id(attached.founding_id());
  header.set_volume_id(attached.volume().volume_id());
  header.set_generation(attached.volume().generation());
  header.set_server_id(stale->get_server_id());
  seal.set_sequence(1);
  seal.set_expected_digest(get_empty_digest(stale->find_context()->view, header.volume_id()));
  const std::unique_ptr<RpcChannel> channel = forger.open_channel(stale->get_address());
  const auto sealed = run_until_result<proto::DiskPosition>(
      scheduler, [&](auto done) { channel->call_method(kSealChunk, seal, 5s, done); });
  require_condition(sealed || sealed.error().code == ErrorCode::kConflict, "the seal is admitted");
  simulation.remove_faults();
  simulation.cluster.run_scrub();

  // A correct holder can still seal, which it must without the third replica.
  absent->crash_process();
  volume = attach_by_force(simulation, name, client);
  const Result<Buffer> data = run_until_result<Buffer>(
      scheduler, [&](auto done) { volume->read_data(0, kBlockBytes, done); });
  require_condition(data && std::ranges::equal(data->get_span(), block.get_span()),
                    "the block of the snapshot is unchanged");
}

}  // namespace kobalt
