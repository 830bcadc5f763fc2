#pragma once

#include <deque>
#include <string>
#include <vector>

#include "command.h"
#include "io/timer.h"
#include "protocol/messages/volume.pb.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt::scale {

/// The monitors' load in a large cluster: snapshot commands, and emulated gateways that hold leases
/// and complete snapshots, each over its own connection. No request reaches a server.
class CatalogLoad {
 public:
  CatalogLoad(const RpcContext& context, std::vector<std::string> monitor_addresses);

  void register_commands(CommandTable& commands);

 private:
  struct Gateway {
    Gateway(const RpcContext& context, const std::vector<std::string>& monitor_addresses)
        : monitors(context, monitor_addresses), timer(context.loop) {}

    MonitorChannel monitors;
    proto::RenewLeasesRequest renewal;
    Timer timer;
  };

  void start_gateways(const Json& arguments, Callback<Json> callback);
  void renew_leases(Gateway& gateway);
  /// For every volume, creates the snapshots "created" and deletes the snapshot "deleted", if
  /// given. No volume starts before its share of "seconds" has elapsed.
  void rotate_snapshots(const Json& arguments, Callback<Json> callback);
  void create_snapshots(const std::string& prefix, std::deque<std::string> names,
                        Callback<void> callback);
  void send_command(Method<proto::SnapshotRequest, proto::VolumeInfo> method,
                    const std::string& name, Callback<void> callback);
  /// Creates and deletes a snapshot of the volume "probe" for ever, to measure commands.
  void run_command_probe();
  /// Covers the time since the previous call.
  Json take_statistics();

  RpcContext context_;
  std::vector<std::string> monitor_addresses_;
  MonitorChannel monitors_;
  std::deque<Gateway> gateways_;
  Timer probe_timer_;
  Duration max_command_latency_{};
  Duration max_renewal_latency_{};
  std::uint64_t renewal_count_ = 0;
  std::uint64_t change_count_ = 0;
};

}  // namespace kobalt::scale
