#pragma once

#include "gateway/host/server_resources.h"
#include "gateway/host/socket_listeners.h"
#include "gateway/libvirt/guest_watcher.h"
#include "gateway/nbd/nbd_server.h"
#include "io/socket_stream.h"

namespace kobalt {

/// Serves an export over NBD on real sockets. It continues the connections of the previous gateway
/// process, and if it is destroyed after suspend_serving, it leaves its own to the next.
class NbdSocketServer final : public ExportServer {
 public:
  /// All servers of a loop may share `receive_buffer`, of nbd::kReceiveBufferBytes.
  NbdSocketServer(LinuxEventLoop& loop, ServerResources& resources, libvirt::VirshPool& virsh_pool,
                  Buffer receive_buffer, proto::LocalExport state, Volume& volume,
                  ClientGate& gate);
  ~NbdSocketServer() override;

  Result<void> listen_on_socket(const std::string& path) override;
  Result<void> listen_on_tcp(const std::string& address,
                             std::vector<std::string> export_names) override;
  void stop_serving() override;
  void wait_for_final_writes(Task completion) override;
  void suspend_serving() override;

 private:
  std::unique_ptr<SocketStream> make_stream(FileDescriptor socket, const proto::ClientId& client);
  /// Closes the connections of vanished clients, and probes the others after a migration,
  /// periodically while a connection exists.
  void schedule_silence_check();
  void probe_clients();
  /// Keeps the Unix socket listening after a crash. A QEMU whose connection is refused would try
  /// again only after 1 s, and then at doubling intervals.
  void keep_listener();
  void close_listeners();

  LinuxEventLoop& loop_;
  ConnectionHandoff& handoff_;
  ConnectionKeeper& keeper_;
  Buffer receive_buffer_;
  proto::LocalExport state_;
  nbd::Server server_;
  SocketListeners listeners_;
  /// Open from the constructor until listen_on_socket.
  FileDescriptor inherited_listener_;
  /// Set while the keeper has a copy of the listener.
  Task kept_listener_removal_;
  Timer silence_timer_;
  Timer probe_timer_;
  std::optional<libvirt::GuestWatcher> guest_watcher_;
  bool is_suspended_ = false;
};

}  // namespace kobalt
