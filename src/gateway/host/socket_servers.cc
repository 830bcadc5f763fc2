#include "gateway/host/socket_servers.h"

#include "gateway/device/device_server.h"
#include "gateway/host/nbd_socket_server.h"
#include "gateway/host/vhost_socket_server.h"

namespace kobalt {

SocketServerFactory::SocketServerFactory(LinuxEventLoop& loop, ServerResources& resources)
    : loop_(loop),
      resources_(resources),
      receive_buffer_(Buffer::allocate(nbd::kReceiveBufferBytes)),
      virsh_pool_(loop) {}

Result<void> SocketServerFactory::check_tcp_address(const std::string& address) {
  return SocketListeners(loop_, std::nullopt, nullptr).listen_on_tcp(address);
}

Result<void> SocketServerFactory::check_protocol(proto::ExportProtocol protocol) {
  return protocol == proto::PROTOCOL_DEVICE ? device::check_nbd_driver() : Result<void>();
}

std::unique_ptr<ExportServer> SocketServerFactory::create_server(const proto::LocalExport& state,
                                                                 Volume& volume, ClientGate& gate) {
  if (state.record().protocol() == proto::PROTOCOL_VHOST_USER) {
    return std::make_unique<VhostSocketServer>(loop_, resources_, virsh_pool_, state, volume, gate);
  }
  if (state.record().protocol() == proto::PROTOCOL_DEVICE) {
    return std::make_unique<device::DeviceServer>(loop_, resources_, receive_buffer_, state,
                                                  volume);
  }
  return std::make_unique<NbdSocketServer>(loop_, resources_, virsh_pool_, receive_buffer_, state,
                                           volume, gate);
}

}  // namespace kobalt
