#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "monitor/catalog/lease_table.h"
#include "monitor/commit/archive_download.h"
#include "monitor/commit/deletion_collector.h"
#include "monitor/space/space_meter.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Finds on the servers what a recovery from an outdated state has lost: later archives, whose
/// records it takes over, deletions, which it repeats, and data that the catalog does not explain,
/// which it reports.
class LostChangeFinder {
 public:
  /// The references outlive the finder.
  LostChangeFinder(const RpcContext& context, const ClusterState& state,
                   const ServerTracker& tracker, SpaceMeter& space_meter);

  /// Fails with kStaleMonitors while the server must send its archive before it may replace it.
  [[nodiscard]] Result<void> check_archive_replaceable(const proto::CommitReport& report) const;
  proto::OfferArchiveReply handle_offer(const proto::OfferArchiveRequest& offer);
  void record_heartbeat(ServerId server_id, std::uint64_t archive_sequence);
  /// Takes over one received archive, or else repeats lost deletions. `draft` has no edit yet.
  void restore_lost_changes(ChangeDraft& draft, LeaseTable& leases);
  /// Fails with kUnavailable while something that a running server has is not restored yet.
  [[nodiscard]] Result<void> check_complete() const;

  [[nodiscard]] bool has_pending_archive() const { return !archives_.empty(); }

  void add_to_status(proto::ClusterStatus& status) const;

 private:
  struct LaterArchive {
    std::uint64_t sequence = 0;
    /// The tracker's running time until which the server counts as sending it.
    Duration deadline{0};
  };

  /// Returns the index of the LostRange that contains `sequence`.
  [[nodiscard]] std::optional<int> find_range(std::uint64_t sequence) const;
  void start_survey();
  void record_layers(const SpaceMeter::HighestLayers& layers);
  /// Continues with `unmeasured_volume_ids_`, and then schedules the next survey.
  void measure_next_volume();

  const ClusterState& state_;
  const ServerTracker& tracker_;
  SpaceMeter& space_meter_;
  DeletionCollector deletions_;
  std::map<std::uint32_t, ArchiveDownload> downloads_;
  /// By the sequence of their last change. Each stays until its adoption has taken effect.
  std::map<std::uint64_t, ClusterState> archives_;
  std::map<std::uint32_t, LaterArchive> later_archives_;
  absl::btree_set<std::uint32_t> unreadable_server_ids_;
  absl::btree_set<VolumeId> unknown_volume_ids_;
  absl::btree_set<VolumeId> changed_volume_ids_;
  /// The volumes of the running survey for which a server has reported no layer.
  absl::btree_set<VolumeId> unmeasured_volume_ids_;
  Duration survey_start_time_{0};
  bool is_survey_complete_ = false;
  Timer survey_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
