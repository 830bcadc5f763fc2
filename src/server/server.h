#pragma once

#include <memory>

#include "base/result.h"
#include "protocol/probes/link_prober.h"
#include "protocol/rpc/monitor_channel.h"
#include "server/archive/commit_voter.h"
#include "server/incarnation_resumer.h"
#include "server/replica_host.h"
#include "server/server_options.h"
#include "server/startup_guard.h"

namespace kobalt {

/// One storage server. It registers a new incarnation at startup and whenever a disk
/// joins, returns or is released. Destroying it without stop_server is equivalent to a crash.
class Server {
 public:
  /// Requires between 1 and kMaxDiskCount disks.
  Server(const RpcContext& context, ServerOptions options);

  /// Opens the disks, registers and serves. `exit_callback` runs after stop_server has finished, or
  /// with an error that needs an operator, such as a disk of another cluster.
  void start_server(Callback<void> exit_callback);

  /// Stops serving and records a clean stop if a monitor is reachable.
  void stop_server();

  /// Returns the Prometheus text format.
  [[nodiscard]] std::string format_metrics() const;
  /// Returns null unless the server is registered.
  [[nodiscard]] const ReplicaContext* find_context() const {
    return host_ ? &host_->get_context() : nullptr;
  }

 private:
  void handle_registration(const Result<RegisteredIncarnation>& registration);
  void handle_resumption(const proto::Registration& registration);
  void start_host(const RegisteredIncarnation& registration);
  void handle_disk_change();
  /// Tells the monitors of the stop, and exits.
  void report_stop(proto::StopServerRequest request, bool is_recovering);
  void exit_unrecorded(const Error& error);
  void exit_server(Result<void> result);
  /// Exits, through close_disks if the monitors record a release.
  void release_disks(const proto::StopServerRequest& request);
  /// Closes the disks, and exits. If their operations complete by `deadline`, it first tells the
  /// monitors that another machine may open them.
  void close_disks(proto::StopServerRequest request, TimePoint deadline);

  RpcContext context_;
  ServerOptions options_;
  bool is_exiting_ = false;
  Callback<void> exit_callback_;
  proto::ServerCounters counters_;
  IoRecorder recorder_;
  MonitorChannel monitors_;
  ClusterView view_;
  DiskSet disks_;
  StartupGuard startup_guard_;
  ArchiveUploader uploader_;
  CommitVoter commit_voter_;
  Registrar registrar_;
  ViewJournal journal_;
  IncarnationResumer resumer_;
  /// On the heap, so that AddressSanitizer detects a callback that runs after its destruction.
  std::unique_ptr<ReplicaHost> host_;
  LinkProber link_prober_;
  Timer exit_timer_;
};

}  // namespace kobalt
