#include "simulation/hypervisor_fleet.h"

#include <spdlog/spdlog.h>

#include "protocol/messages/gateway_methods.h"
#include "protocol/messages/rename_methods.h"

namespace kobalt {

HypervisorFleet::HypervisorFleet(Simulation& simulation, std::uint64_t size_bytes)
    : simulation_(simulation) {
  simulation_.cluster.get_operator().create_volume(volume_name_, size_bytes);
}

GatewayNode& HypervisorFleet::add_node(const std::string& gateway_name,
                                       const std::string& hardware_id) {
  GatewayNode& node =
      nodes_.emplace_back(simulation_.environment, fmt::format("hypervisor-{}", nodes_.size() + 1),
                          gateway_name, hardware_id);
  node.start_process();
  return node;
}

void HypervisorFleet::start_gateway(GatewayNode& node) {
  node.start_process();
  simulation_.cluster.wait_until("the gateway has resumed its volumes",
                                 [&] { return node.is_restored(); });
}

proto::VolumeInfo HypervisorFleet::fetch_volume() {
  return simulation_.cluster.get_operator().fetch_volume(volume_name_);
}

void HypervisorFleet::rename_volume() {
  proto::RenameVolumeRequest request;
  request.set_volume_id(fetch_volume().volume_id());
  request.set_request_token(simulation_.random.generate_uint64());
  volume_name_ = fmt::format("exported-{}", request.request_token());
  request.set_new_name(volume_name_);
  simulation_.cluster.get_operator().execute_request(kRenameVolume, request);
}

void HypervisorFleet::replace_volume() {
  proto::DeleteVolumeRequest request;
  request.set_name(volume_name_);
  request.set_request_token(simulation_.random.generate_uint64());
  simulation_.cluster.get_operator().execute_request(kDeleteVolume, request);
  simulation_.cluster.get_operator().create_volume(volume_name_, kChunkBytes);
}

proto::GatewayCommand HypervisorFleet::make_attach(proto::AttachMode mode, bool has_tcp) const {
  proto::GatewayCommand command;
  command.mutable_attach()->set_volume_name(volume_name_);
  command.mutable_attach()->set_mode(mode);
  command.mutable_attach()->set_tcp_address(has_tcp ? "hypervisor:10809" : "");
  return command;
}

proto::GatewayCommand HypervisorFleet::make_detach() const {
  proto::GatewayCommand command;
  command.mutable_detach()->set_volume_name(volume_name_);
  return command;
}

std::string HypervisorFleet::run_command(const GatewayNode& node,
                                         const proto::GatewayCommand& command) {
  proto::CallGatewayRequest request;
  request.set_gateway_name(node.get_name());
  *request.mutable_command() = command;
  request.mutable_command()->set_command_id(simulation_.random.generate_uint64());
  const proto::GatewayCommandResult result =
      simulation_.cluster.get_operator().execute_request(kCallGateway, request);
  spdlog::info("{} on {} with mode={}: {}{}", command.has_attach() ? "attach" : "detach",
               node.get_name(), static_cast<int>(command.attach().mode()),
               result.export_info().address(), result.error_message());
  return result.export_info().address();
}

void HypervisorFleet::release_volume(const GatewayNode& node) {
  proto::SharingRequest request;
  request.set_name(volume_name_);
  request.set_holder(node.get_name());
  request.set_request_token(simulation_.random.generate_uint64());
  simulation_.cluster.wait_until("the holder's lease has expired", [&] {
    return run_until_result<proto::VolumeInfo>(simulation_.scheduler,
                                               [&](auto callback) {
                                                 simulation_.cluster.get_operator().send_request(
                                                     kReleaseVolume, request, callback);
                                               })
        .has_value();
  });
}

ReconnectingClient HypervisorFleet::start_client(GatewayNode& node, const std::string& address) {
  ReconnectingClient client{.node = &node, .address = address};
  if (address.starts_with("nbd+unix:")) {
    *client.id.mutable_process() = node.start_client_process();
  }
  return client;
}

bool HypervisorFleet::try_write(ReconnectingClient& client) {
  if (client.connection.expired()) {
    client.connection = client.node->connect_client(client.address, client.id);
  }
  return !client.connection.expired() &&
         run_until_result<void>(simulation_.scheduler, [&](auto callback) {
           client.connection.lock()->volume.write_data(0, Buffer::allocate_zeroed(kBlockBytes),
                                                       callback);
         });
}

}  // namespace kobalt
