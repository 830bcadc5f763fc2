#pragma once

#include <set>

#include "gateway/export_dispatcher.h"
#include "io/timer.h"

namespace kobalt {

/// Rule R14: serves the exports of the previous process from their checkpoints, if the monitors
/// have not restored them soon after the gateway's start.
class CheckpointResumer {
 public:
  /// The references outlive this object, and `dispatcher` runs no callback after it is destroyed.
  CheckpointResumer(EventLoop& loop, const GatewayHost& host, ExportDispatcher& dispatcher);

  /// `handler` runs when some checkpoints are served and none waits, before finish_resumption.
  void set_service_handler(Task handler) { service_handler_ = std::move(handler); }

  /// Called once the monitors have opened every export of this gateway. Drops the other ones.
  void finish_resumption();

 private:
  void serve_checkpoints();

  ExportDispatcher& dispatcher_;
  /// The previous process's checkpoints that have neither been served nor found invalid.
  std::set<ExportKey> waiting_keys_;
  /// Those whose export may be provisional.
  std::set<ExportKey> tried_keys_;
  Task service_handler_ = [] {};
  Timer timer_;
};

}  // namespace kobalt
