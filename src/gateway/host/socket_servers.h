#pragma once

#include "gateway/exports/export_server.h"
#include "gateway/host/server_resources.h"
#include "gateway/libvirt/virsh.h"
#include "io/linux_event_loop.h"

namespace kobalt {

/// Makes the servers of a real process.
class SocketServerFactory final : public ExportServerFactory {
 public:
  /// The references outlive the factory and its servers.
  SocketServerFactory(LinuxEventLoop& loop, ServerResources& resources);

  Result<void> check_tcp_address(const std::string& address) override;
  Result<void> check_protocol(proto::ExportProtocol protocol) override;
  std::unique_ptr<ExportServer> create_server(const proto::LocalExport& state, Volume& volume,
                                              ClientGate& gate) override;

 private:
  LinuxEventLoop& loop_;
  ServerResources& resources_;
  /// Shared by all NBD connections of the thread.
  Buffer receive_buffer_;
  libvirt::VirshPool virsh_pool_;
};

}  // namespace kobalt
