#pragma once

#include <spdlog/spdlog.h>

#include <map>

#include "gateway/host/guest_migration.h"
#include "gateway/host/kept_channels.h"
#include "gateway/host/server_resources.h"
#include "gateway/host/socket_listeners.h"
#include "gateway/libvirt/device_restarter.h"
#include "gateway/vhost_user/server.h"
#include "protocol/messages/export_address.h"

namespace kobalt {

/// Serves an export as a vhost-user-blk device. A front end reconnects by itself, and its memory
/// has the state of its queues, so a running one is not passed to the next gateway process.
/// An idle one is, because QEMU 7.2 mishandles a disconnect while its device is not started.
class VhostSocketServer final : public ExportServer {
 public:
  VhostSocketServer(LinuxEventLoop& loop, ServerResources& resources,
                    libvirt::VirshPool& virsh_pool, const proto::LocalExport& state, Volume& volume,
                    ClientGate& gate)
      : loop_(loop),
        virsh_pool_(virsh_pool),
        watches_guests_(resources.watches_guests),
        handoff_(resources.handoff),
        keeper_(resources.keeper),
        channels_(keeper_, handoff_),
        state_(state),
        inherited_clients_(state.clients()),
        server_(loop, volume, gate, {state.name(), get_serial(state)}, resources.request_memory),
        listeners_(loop, resources.socket_group,
                   [this](FileDescriptor socket, const proto::ClientId& client) {
                     server_.accept_connection(std::move(socket), client,
                                               channels_.duplicate_channel(client));
                     watch_for_silence(client);
                   }),
        listen_timer_(loop) {
    state_.clear_clients();
    server_.set_idle_handler(std::bind_front(&VhostSocketServer::keep_connection, this));
    for (SuspendedConnection& connection : handoff_.take_connections(state_)) {
      if (connection.session.is_back_end_channel()) {
        channels_.add_channel(connection.session, connection.socket);
        continue;
      }
      server_.resume_connection({std::move(connection.socket),
                                 std::move(connection.back_end_channel),
                                 connection.session.client(), connection.session.output(),
                                 connection.session.is_silent()});
      watch_for_silence(connection.session.client());
    }
  }

  Result<void> listen_on_socket(const std::string& path) override {
    // QEMU 7.2 accepts a migration while it is disconnected, and crashes if it connects during it.
    if (!has_migrating_guest(inherited_clients_)) {
      return listeners_.listen_on_socket(path);
    }
    spdlog::warn("volume {}: not listening until its guest's migration or save has ended",
                 state_.name());
    listen_after_migration(path);
    return {};
  }
  /// apply_export_settings allows no TCP address with this protocol.
  Result<void> listen_on_tcp(const std::string& /*address*/,
                             std::vector<std::string> /*export_names*/) override {
    return {};
  }
  void stop_serving() override {
    listen_timer_.cancel();
    restarters_.clear();
    listeners_.close_listeners();
    server_.close_connections();
    channels_.release_channels(is_suspended_);
  }
  void suspend_serving() override {
    is_suspended_ = true;
    stop_serving();
  }

 private:
  static constexpr Duration kMigrationPollInterval = std::chrono::milliseconds(250);

  /// A snapshot's access token derives from its identity, and distinguishes it from its volume.
  static std::string get_serial(const proto::LocalExport& state) {
    return format_disk_serial(state.has_snapshot_layer() ? state.access_token()
                                                         : state.volume_id());
  }

  void listen_after_migration(const std::string& path) {
    listen_timer_.start(kMigrationPollInterval, [this, path] {
      if (has_migrating_guest(inherited_clients_) || !listeners_.listen_on_socket(path)) {
        listen_after_migration(path);
      }
    });
  }

  void watch_for_silence(const proto::ClientId& client) {
    const std::uint32_t pid = client.process().pid();
    std::erase_if(restarters_, [&](const auto& entry) {
      return entry.first == pid || !server_.has_silent_connection(entry.first);
    });
    if (watches_guests_ && pid != 0) {
      restarters_.try_emplace(pid, loop_, virsh_pool_, pid, state_.name(),
                              [this, pid] { return server_.has_silent_connection(pid); });
    }
  }

  Task keep_connection(vhost_user::IdleConnection idle) {
    SuspendedConnection connection{std::move(idle.socket), {}, std::move(idle.back_end_channel)};
    *connection.session.mutable_export_state() = state_;
    *connection.session.mutable_client() = idle.client;
    connection.session.set_output(std::move(idle.pending_reply));
    connection.session.set_is_silent(idle.is_silent);
    channels_.add_channel(connection.session, connection.back_end_channel);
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

  EventLoop& loop_;
  libvirt::VirshPool& virsh_pool_;
  bool watches_guests_;
  ConnectionHandoff& handoff_;
  ConnectionKeeper& keeper_;
  KeptChannels channels_;
  bool is_suspended_ = false;
  proto::LocalExport state_;
  proto::ClientRecords inherited_clients_;
  vhost_user::Server server_;
  SocketListeners listeners_;
  Timer listen_timer_;
  /// By pid.
  std::map<std::uint32_t, libvirt::DeviceRestarter> restarters_;
};

}  // namespace kobalt
