#pragma once

#include "gateway/host/server_resources.h"
#include "gateway/host/socket_listeners.h"
#include "gateway/vhost_user/server.h"
#include "protocol/messages/export_address.h"

namespace kobalt {

/// Serves an export as a vhost-user-blk device. A front end reconnects by itself, and its memory
/// has the state of its queues, so a running one is not passed to the next gateway process.
/// An idle one is, because QEMU 7.2 mishandles a disconnect while its guest does not run.
class VhostSocketServer final : public ExportServer {
 public:
  VhostSocketServer(LinuxEventLoop& loop, ServerResources& resources,
                    const proto::LocalExport& state, Volume& volume, ClientGate& gate)
      : handoff_(resources.handoff),
        state_(state),
        server_(loop, volume, gate, {state.name(), get_serial(state)}, resources.request_memory),
        listeners_(loop, resources.socket_group,
                   std::bind_front(&vhost_user::Server::accept_connection, &server_)) {
    state_.clear_clients();
    for (SuspendedConnection& connection : handoff_.take_connections(state_)) {
      server_.resume_connection({std::move(connection.socket),
                                 std::move(connection.back_end_channel),
                                 connection.session.client()});
    }
  }

  Result<void> listen_on_socket(const std::string& path) override {
    return listeners_.listen_on_socket(path);
  }
  /// apply_export_settings allows no TCP address with this protocol.
  Result<void> listen_on_tcp(const std::string& /*address*/,
                             std::vector<std::string> /*export_names*/) override {
    return {};
  }
  void stop_serving() override {
    listeners_.close_listeners();
    server_.close_connections();
  }
  void suspend_serving() override {
    for (vhost_user::IdleConnection& connection : server_.copy_idle_connections()) {
      proto::NbdSession session;
      *session.mutable_export_state() = state_;
      *session.mutable_client() = connection.client;
      handoff_.add_connection({std::move(connection.socket), std::move(session),
                               std::move(connection.back_end_channel)});
    }
    stop_serving();
  }

 private:
  /// A snapshot's access token derives from its identity, and distinguishes it from its volume.
  static std::string get_serial(const proto::LocalExport& state) {
    return format_disk_serial(state.has_snapshot_layer() ? state.access_token()
                                                         : state.volume_id());
  }

  ConnectionHandoff& handoff_;
  proto::LocalExport state_;
  vhost_user::Server server_;
  SocketListeners listeners_;
};

}  // namespace kobalt
