#pragma once

#include <set>
#include <string>

#include "gateway/export_dispatcher.h"
#include "gateway/export_reconciler.h"
#include "io/timer.h"

namespace kobalt {

/// Rule R14: serves the exports of the previous process from their checkpoints, if the monitors
/// have not restored them soon after the gateway's start.
class CheckpointResumer {
 public:
  /// The references outlive this object, and run no callback after it is destroyed.
  CheckpointResumer(EventLoop& loop, MonitorChannel& monitors, const GatewayHost& host,
                    ExportDispatcher& dispatcher, std::string gateway_name,
                    ExportReconciler::ResumeFunction resume_export);

  /// `handler` runs when some checkpoints are served and none waits, before finish_resumption.
  void set_service_handler(Task handler) { service_handler_ = std::move(handler); }

  /// Called once the monitors have opened every export that they list for this gateway. Drops each
  /// other one once their catalog has its generation, which that of a restored etcd may lack.
  void finish_resumption();

 private:
  void serve_checkpoints();
  void confirm_exports();
  void query_catalog(const ExportKey& key);
  void handle_catalog_reply(const ExportKey& key, const Result<proto::WatchVolumeReply>& reply);
  void drop_export(const ExportKey& key);
  void schedule_confirmation(const ExportKey& key);

  MonitorChannel& monitors_;
  const GatewayHost& host_;
  ExportDispatcher& dispatcher_;
  std::string gateway_name_;
  ExportReconciler::ResumeFunction resume_export_;
  /// The previous process's checkpoints that have neither been served nor found invalid.
  std::set<ExportKey> waiting_keys_;
  /// Those whose export may be provisional.
  std::set<ExportKey> tried_keys_;
  Task service_handler_ = [] {};
  Timer timer_;
};

}  // namespace kobalt
