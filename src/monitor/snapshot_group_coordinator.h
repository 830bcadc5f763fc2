#pragma once

#include <map>
#include <optional>

#include "monitor/catalog/lease_table.h"
#include "monitor/commit/transaction_pipeline.h"
#include "monitor/servers/server_tracker.h"
#include "protocol/messages/snapshot_group.pb.h"
#include "protocol/rpc/responder.h"

namespace kobalt {

/// Drives the open groups of catalog/snapshot_groups.h: it is the barrier of their attachments, and
/// completes, restarts or aborts them. Guests wait for the barrier, so it works from memory. That
/// is safe on a deposed leader too, because a reply only repeats what the attachments have
/// reported.
class SnapshotGroupCoordinator {
 public:
  /// The references outlive this object.
  SnapshotGroupCoordinator(const ClusterState& state, const ServerTracker& tracker,
                           TransactionPipeline& pipeline)
      : state_(state), tracker_(tracker), pipeline_(pipeline) {}

  /// See kAwaitSnapshotGroup.
  void handle_report(const proto::GroupStageReport& report, Responder responder);
  /// Called periodically, with a draft that has edited no group.
  void advance_groups(ChangeDraft& draft, LeaseTable& leases, TimePoint time);
  void handle_commit();

 private:
  struct Member {
    /// Unset until the attachment reports.
    std::optional<proto::GroupStage> stage;
    std::optional<Responder> responder;
  };

  /// The committed attempt of one group. The times are readings of the tracker's running time.
  struct Attempt {
    [[nodiscard]] bool has_reached(proto::GroupStage stage) const;

    std::uint64_t group_id = 0;
    std::uint64_t attempt_id = 0;
    Duration group_start_time{};
    Duration start_time{};
    /// Only the volumes that were attached when it began.
    std::map<VolumeId, Member> members;
  };

  /// `volume` is in an intact group of the committed state.
  Attempt& get_attempt(const proto::VolumeRecord& volume);
  void submit_completion(VolumeId volume_id, std::uint64_t attempt_id);
  [[nodiscard]] std::string describe_failure(const Attempt& attempt, LeaseTable& leases,
                                             TimePoint time) const;

  const ClusterState& state_;
  const ServerTracker& tracker_;
  TransactionPipeline& pipeline_;
  /// By the first volume of the group.
  std::map<VolumeId, Attempt> attempts_;
};

}  // namespace kobalt
