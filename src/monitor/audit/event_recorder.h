#pragma once

#include <functional>
#include <vector>

#include "monitor/audit/condition_tracker.h"
#include "monitor/commit/transaction_pipeline.h"
#include "monitor/status/status_service.h"

namespace kobalt {

/// Writes to the audit log what changes no record. That needs no commit quorum, because the events
/// of an outage matter most. The servers archive them with the next change of a volume or the map.
class EventRecorder {
 public:
  /// The references outlive the recorder.
  struct Sources {
    const ClusterState& state;
    const ServerTracker& tracker;
    StatusService& status;
    const MonitorOptions& options;
    /// Returns the status that operators see, which has more findings than that of `status`.
    std::function<proto::ClusterStatus()> get_status;
  };

  /// See ConditionTracker for `term_id`.
  EventRecorder(Sources sources, TransactionPipeline& pipeline, std::uint64_t term_id)
      : sources_(std::move(sources)),
        pipeline_(pipeline),
        conditions_(sources_.state, sources_.tracker, term_id) {}

  /// Returns the author of what the leader decides by itself.
  [[nodiscard]] AuditAuthor make_cluster_author() const;
  /// Returns the author of what `request` changes.
  [[nodiscard]] AuditAuthor make_author(const Caller& caller,
                                        const google::protobuf::MessageLite& request) const;

  /// Called periodically, after the status service has advanced.
  void advance_time();
  /// Has no effect until the upgrade is finalized.
  void record_event(proto::AuditEntry event);

 private:
  [[nodiscard]] bool can_record() const {
    return !sources_.state.needs_migration() && !pipeline_.is_marked_stale();
  }
  void update_conditions();

  Sources sources_;
  TransactionPipeline& pipeline_;
  ConditionTracker conditions_;
  /// A reading of the tracker's running time.
  Duration next_update_time_{};
  /// While this is not empty, an operation is in the pipeline.
  std::vector<proto::AuditEntry> unsaved_events_;
};

}  // namespace kobalt
