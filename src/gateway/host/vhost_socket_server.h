#pragma once

#include "gateway/host/server_resources.h"
#include "gateway/host/socket_listeners.h"
#include "gateway/vhost_user/server.h"
#include "protocol/messages/export_address.h"

namespace kobalt {

/// Serves an export as a vhost-user-blk device. A front end reconnects by itself, and its memory
/// has the state of its queues, so a running one is not passed to the next gateway process.
/// An idle one is, because QEMU 7.2 mishandles a disconnect while its device is not started.
class VhostSocketServer final : public ExportServer {
 public:
  VhostSocketServer(LinuxEventLoop& loop, ServerResources& resources,
                    const proto::LocalExport& state, Volume& volume, ClientGate& gate)
      : handoff_(resources.handoff),
        keeper_(resources.keeper),
        state_(state),
        server_(loop, volume, gate, {state.name(), get_serial(state)}, resources.request_memory),
        listeners_(loop, resources.socket_group,
                   std::bind_front(&vhost_user::Server::accept_connection, &server_)) {
    state_.clear_clients();
    server_.set_idle_handler(std::bind_front(&VhostSocketServer::keep_connection, this));
    for (SuspendedConnection& connection : handoff_.take_connections(state_)) {
      server_.resume_connection({std::move(connection.socket),
                                 std::move(connection.back_end_channel),
                                 connection.session.client(), connection.session.output()});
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
    is_suspended_ = true;
    stop_serving();
  }

 private:
  /// A snapshot's access token derives from its identity, and distinguishes it from its volume.
  static std::string get_serial(const proto::LocalExport& state) {
    return format_disk_serial(state.has_snapshot_layer() ? state.access_token()
                                                         : state.volume_id());
  }

  Task keep_connection(vhost_user::IdleConnection idle) {
    SuspendedConnection connection{std::move(idle.socket), {}, std::move(idle.back_end_channel)};
    *connection.session.mutable_export_state() = state_;
    *connection.session.mutable_client() = idle.client;
    connection.session.set_output(std::move(idle.pending_reply));
    keeper_.add_connection(connection);
    return [this, connection = std::move(connection)]() mutable {
      // The keeper's child may have failed, or have received the same signal.
      if (is_suspended_) {
        handoff_.add_connection(std::move(connection));
      } else {
        connection.remove_kept_copy();
      }
    };
  }

  ConnectionHandoff& handoff_;
  ConnectionKeeper& keeper_;
  bool is_suspended_ = false;
  proto::LocalExport state_;
  vhost_user::Server server_;
  SocketListeners listeners_;
};

}  // namespace kobalt
