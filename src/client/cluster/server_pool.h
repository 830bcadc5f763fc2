#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "client/cluster/cluster_model.h"
#include "client/cluster/map_fetch_policy.h"
#include "client/cluster/server_connection.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// One Client's connections to the monitors and to each server that it has used. It keeps the map
/// of its ClusterModel at the servers' epoch (rule R2).
class ServerPool final : private MapListener {
 public:
  /// `map_change_handler` runs after each change of the epoch.
  ServerPool(const RpcContext& rpc_context, const std::vector<std::string>& monitor_addresses,
             const ClientTuning& tuning, Task map_change_handler);

  [[nodiscard]] EventLoop& get_loop() const { return rpc_context_.loop; }
  [[nodiscard]] ClusterModel& get_cluster() { return cluster_; }
  [[nodiscard]] const ClientTuning& get_tuning() const { return cluster_.get_tuning(); }
  [[nodiscard]] const ClusterMap& get_map() const { return cluster_.get_map(); }
  [[nodiscard]] MonitorChannel& get_monitors() { return monitors_; }

  /// The server must have been in a map of this client. The result is never invalidated.
  [[nodiscard]] ServerConnection& get_server(ServerId server_id) {
    return server_id < servers_.size() && servers_[server_id] ? *servers_[server_id]
                                                              : add_server(server_id);
  }
  /// Indexed by server id, and null for a server that has not been used.
  [[nodiscard]] const auto& get_connections() const { return servers_; }

  /// `handler` runs after each change of the map that adds or changes a server's address, crosses a
  /// recovery or changes the founding.
  void set_address_handler(Task handler) { address_handler_ = std::move(handler); }

  /// Fails with kConflict if the update has another founding than the map, unless it is the whole
  /// map of an earlier one.
  Result<void> apply_map_update(std::string_view update, std::optional<std::uint64_t> founding_id);
  /// Looks for a newer map, at a bounded rate.
  void poll_map();
  /// Returns the next server in a rotation from a random start. Skips servers that are unresponsive
  /// or have a fetch pending, unless all do. The map must contain a server.
  [[nodiscard]] ServerId select_poll_source();

 private:
  void handle_acceptance(Epoch request_epoch) override;
  void handle_failure(ServerId server_id, ErrorCode error_code, Epoch request_epoch) override;
  void handle_map_reply(const proto::GetMapReply& reply) override;

  ServerConnection& add_server(ServerId server_id);
  [[nodiscard]] bool is_other_founding(std::optional<std::uint64_t> founding_id) const;
  Result<void> adopt_founding(std::string_view update, std::optional<std::uint64_t> founding_id);
  void handle_map_change(bool is_new_history);
  void fetch_from_server(ServerId server_id);
  /// Applies what the server has sent, and asks it to announce the epoch after a new one.
  void follow_server(ServerId server_id, const proto::GetMapReply& reply);
  void fetch_from_monitor();
  void return_to_epoch_of(ServerId server_id);
  [[nodiscard]] proto::GetMapRequest build_map_request() const;

  RpcContext rpc_context_;
  Task map_change_handler_;
  Task address_handler_;
  ClusterModel cluster_;
  MapFetchPolicy fetch_policy_;
  std::uint32_t poll_index_ = 0;
  /// Whether a server has answered a request with an epoch since the last call of kAwaitEpoch.
  bool is_active_ = false;
  std::string last_map_error_;
  MonitorChannel monitors_;
  /// Both are indexed by server id. An operation may need a server that has left the map.
  std::vector<std::string> addresses_;
  std::vector<std::unique_ptr<ServerConnection>> servers_;
};

}  // namespace kobalt
