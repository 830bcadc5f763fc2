#pragma once

#include "protocol/messages/probe_methods.h"
#include "server/heartbeat_sender.h"
#include "server/registrar.h"
#include "server/service/map_service.h"
#include "server/service/replica_services.h"

namespace kobalt {

/// Everything that serves or repairs replicas, from a server's first registration until it stops.
/// Disks leave and return meanwhile, and no connection closes for that.
class ReplicaHost {
 public:
  /// What outlives the host.
  struct Environment {
    const RpcContext& rpc;
    const ServerOptions& options;
    DiskSet& disks;
    Registrar& registrar;
    MonitorChannel& monitors;
    ArchiveUploader& uploader;
    ClusterView& view;
    proto::ServerCounters& counters;
    IoRecorder& recorder;
  };

  using EvictionHandler = absl::AnyInvocable<void(const Error&)>;

  /// `eviction_handler` runs if another process registered under this server's id, or the server
  /// was removed. It must not destroy the host synchronously.
  ReplicaHost(const Environment& environment, const RegisteredIncarnation& registration,
              EvictionHandler eviction_handler);
  ~ReplicaHost();

  Result<void> start_serving();
  /// Refuses every further request, at once.
  void stop_serving() { context_.is_stopping = true; }

  /// Called after each later registration, and whenever a disk may have closed.
  void follow_registration(Incarnation incarnation);
  void follow_disks() { disk_controller_.follow_disks(); }

  [[nodiscard]] const ReplicaContext& get_context() const { return context_; }
  [[nodiscard]] bool is_recovering() const { return partitions_.has_recovering_partition(); }
  [[nodiscard]] proto::StopServerRequest build_stop_request() const;
  void add_suspect_peers(proto::LinkReport& report) const;

 private:
  void register_control_methods();
  void handle_new_epoch();
  void follow_map();
  void verify_copies();
  void check_disk_positions(const proto::ReportDiskPositionsRequest& request, const Caller& caller);

  EvictionHandler eviction_handler_;
  DiskSet& disks_;
  Registrar& registrar_;
  DiskAssignment assignment_;
  PartitionTable partitions_;
  PeerPool peers_;
  BackgroundScheduler background_;
  MismatchTally mismatches_;
  UndecidedWrites undecided_writes_;
  Lifetime lifetime_;
  ReplicaContext context_;
  RpcServer rpc_server_;
  MapService map_service_;
  ReplicaServices services_;
  GarbageCollector garbage_collector_;
  DiskController disk_controller_;
  HeartbeatSender heartbeat_sender_;
  Timer verification_timer_;
};

}  // namespace kobalt
