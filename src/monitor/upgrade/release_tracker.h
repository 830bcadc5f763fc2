#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "monitor/servers/server_tracker.h"
#include "protocol/messages/upgrade.pb.h"
#include "protocol/messages/volume.pb.h"
#include "protocol/versions.h"

namespace kobalt {

/// Knows which release each monitor, server and gateway runs, and decides when the upgrade may be
/// finalized. It exists only in the leader's memory, so a new leader restarts the delay. Free of
/// I/O.
class ReleaseTracker {
 public:
  /// The references outlive this object.
  ReleaseTracker(const ClusterState& state, const ServerTracker& servers,
                 const MonitorOptions& options);

  void record_server(ServerId server_id, ClusterVersion version) {
    server_versions_[server_id] = version;
  }
  void record_gateway(const std::string& name, ClusterVersion version) {
    gateways_[name] = {version, servers_.get_running_time()};
  }
  /// Called for each renewal of a lease, which is the only sign of a `libkobalt` holder.
  void record_holder(const proto::RenewLeasesRequest& request, ClusterVersion version);
  /// Called for each attach of a snapshot, which its reader repeats every few seconds.
  void record_snapshot_reader(VolumeId volume_id, ClusterVersion version) {
    if (version < kMinFinalizedClientVersion && state_.get_volumes().contains(volume_id)) {
      unsupported_reader_times_[volume_id] = servers_.get_running_time();
    }
  }
  /// Forgets the monitors for which `is_removed` returns true.
  void forget_monitors(absl::FunctionRef<bool(const std::string&)> is_removed) {
    absl::erase_if(monitors_, [&](const auto& entry) { return is_removed(entry.first); });
  }
  /// `version` is empty if the monitor did not answer.
  void record_monitor(const std::string& address, std::optional<ClusterVersion> version);

  /// Returns whether the automatic finalization is due. Call it periodically. The delay restarts
  /// while a process was last seen with the previous release, or not at all. One that is merely
  /// down postpones the finalization until it returns or is replaced.
  bool advance_delay();

  [[nodiscard]] proto::UpgradeStatus build_status() const;
  /// Fails with kFailedPrecondition and the remedy if `request` must be refused.
  [[nodiscard]] Result<void> check_request(const proto::FinalizeUpgradeRequest& request) const;
  /// Fails with kFailedPrecondition while a running client below kMinFinalizedClientVersion holds a
  /// volume. `operation` begins the message.
  [[nodiscard]] Result<void> check_holders_supported(std::string_view operation) const;

 private:
  struct Process {
    /// The last one seen.
    std::optional<ClusterVersion> version;
    bool is_up = false;
  };

  struct GatewayPoll {
    ClusterVersion version = kCurrentVersion;
    Duration running_time{};
  };

  /// Calls `visit(role, id, process)` for each monitor, each server that is up or not replaced, and
  /// each gateway that is up or holds a volume, and each other holder of an unsupported release.
  template <typename Visitor>
  void visit_processes(Visitor visit) const;
  [[nodiscard]] bool is_every_process_upgraded() const;
  [[nodiscard]] absl::btree_set<std::string> list_unsupported_holders() const;

  const ClusterState& state_;
  const ServerTracker& servers_;
  Duration delay_;
  absl::btree_map<std::string, Process> monitors_;
  absl::flat_hash_map<ServerId, ClusterVersion> server_versions_;
  absl::btree_map<std::string, GatewayPoll> gateways_;
  /// When a client below kMinFinalizedClientVersion last renewed each volume's lease.
  absl::flat_hash_map<VolumeId, Duration> unsupported_renewal_times_;
  /// When such a client last looked up a snapshot of each volume.
  absl::flat_hash_map<VolumeId, Duration> unsupported_reader_times_;
  /// A reading of the ServerTracker's running time.
  Duration finalization_time_;
};

}  // namespace kobalt
