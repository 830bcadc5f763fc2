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
  LostChangeFinder(const RpcContext& context, const ClusterState& state, SpaceMeter& space_meter);

  /// Fails with kStaleMonitors while the server must send its archive before it may replace it.
  [[nodiscard]] Result<void> check_archive_replaceable(const proto::CommitReport& report) const;
  proto::OfferArchiveReply handle_offer(const proto::OfferArchiveRequest& offer);
  void record_heartbeat(ServerId server_id) { deletions_.record_heartbeat(server_id); }
  /// Takes over one received archive, or else repeats lost deletions. `draft` has no edit yet.
  void restore_lost_changes(ChangeDraft& draft, LeaseTable& leases);
  /// Fails with kUnavailable while something that a running server has sent is not restored yet.
  [[nodiscard]] Result<void> check_complete() const;

  void add_to_status(proto::ClusterStatus& status) const;

 private:
  /// Returns the index of the LostRange that contains `sequence`.
  [[nodiscard]] std::optional<int> find_range(std::uint64_t sequence) const;
  void start_survey();
  /// Measures the first unverified volume whose id exceeds `previous_id`, and then the others.
  void measure_next_volume(VolumeId previous_id);

  const ClusterState& state_;
  SpaceMeter& space_meter_;
  DeletionCollector deletions_;
  std::map<std::uint32_t, ArchiveDownload> downloads_;
  /// By the sequence of their last change. Each stays until its adoption has taken effect.
  std::map<std::uint64_t, ClusterState> archives_;
  absl::btree_set<std::uint32_t> unreadable_server_ids_;
  absl::btree_set<VolumeId> unknown_volume_ids_;
  absl::btree_set<VolumeId> changed_volume_ids_;
  Timer survey_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
