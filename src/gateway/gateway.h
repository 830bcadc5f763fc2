#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "gateway/checkpoint_resumer.h"
#include "gateway/export_dispatcher.h"
#include "gateway/export_reconciler.h"
#include "gateway/leader_link.h"
#include "gateway/state_sweeper.h"
#include "protocol/probes/link_prober.h"
#include "protocol/rpc/rpc_server.h"

namespace kobalt {

/// Runs the commands from the control socket and from the leader. It resolves each name once, and
/// passes the operation to the worker that has the export, which handles all of its I/O.
class Gateway {
 public:
  /// `restoration_handler` is the completion of ExportReconciler. `host` and `dispatcher` outlive
  /// this object, and the dispatcher runs no callback after it is destroyed.
  Gateway(const RpcContext& context, GatewayOptions options, GatewayHost& host,
          ExportDispatcher& dispatcher, Callback<void> restoration_handler);

  Result<std::string> listen(const std::string& address) {
    return control_server_->listen(address);
  }

  /// See CheckpointResumer::set_service_handler.
  void set_resumption_handler(Task handler) { resumer_.set_service_handler(std::move(handler)); }

  /// Stops serving and ends every attachment, so that the next start resumes it without recovery.
  void suspend_exports(Task completion);

 private:
  using ExportCallback = Callback<proto::ExportInfo>;
  /// Returns whether the command that asked for an operation has ended.
  using AbandonmentCheck = std::function<bool()>;

  void register_methods();
  void run_command(const proto::GatewayCommand& command, ExportCallback callback);
  /// An abandoned command starts nothing, and an export that it has added is detached again.
  void attach_name(const proto::AttachExportRequest& request, AbandonmentCheck is_abandoned,
                   ExportCallback callback);
  void detach_name(const proto::DetachExportRequest& request, AbandonmentCheck is_abandoned,
                   ExportCallback callback);
  /// Like find_target, but it first removes the exports of deleted targets that had the name.
  /// `callback` also learns whether there were any. Fails with kConflict during another lookup of
  /// `name`, so that commands do not queue up while the monitors are unreachable.
  void resolve_name(const std::string& name,
                    absl::AnyInvocable<void(Result<proto::VolumeInfo>, bool)> callback);
  void remove_if_deleted(const ExportKey& key, const std::string& name, Callback<int> callback);

  void attach_target(const proto::VolumeInfo& target, const proto::AttachExportRequest& request,
                     ExportCallback callback);
  void detach_target(const proto::VolumeInfo& target, std::uint64_t start_sequence,
                     ExportCallback callback);
  void restore_target(const proto::VolumeInfo& target, Callback<void> callback);

  EventLoop& loop_;
  GatewayOptions options_;
  ExportDispatcher& dispatcher_;
  MonitorChannel monitors_;
  /// Null once the gateway is stopping.
  std::unique_ptr<RpcServer> control_server_;
  std::set<std::string> pending_lookups_;
  CheckpointResumer resumer_;
  ExportReconciler reconciler_;
  LeaderLink leader_link_;
  StateSweeper state_sweeper_;
  LinkProber link_prober_;
  Lifetime lifetime_;
};

}  // namespace kobalt
