#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "monitor/catalog/lease_table.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Returns the number of snapshots that may have a chunk in `partition_ids`, and marks them as
/// altered unless `is_dry_run`. The marking stops early if is_draft_full() becomes true.
std::uint32_t mark_altered_snapshots(ChangeDraft& draft, std::span<const PartitionId> partition_ids,
                                     bool is_dry_run);

/// Keeps attachments from using both the copies that an accepted loss gave up, whose servers may
/// still be running, and the row that replaces them. Before that row serves, each attachment has
/// confirmed that it uses no earlier epoch, or is fenced.
class SalvageFence {
 public:
  /// The references outlive this object.
  SalvageFence(const ClusterState& state, LeaseTable& leases) : state_(state), leases_(leases) {}

  /// Fences the holders that are silent or overdue. Returns whether the committed state has no
  /// unconfirmed attachment.
  bool fence_holders(ChangeDraft& draft, TimePoint now);
  /// Records the confirmations in `request`, and returns RenewLeasesReply.min_epoch.
  Epoch record_renewal(const proto::RenewLeasesRequest& request);

 private:
  void follow_salvages(TimePoint now);

  const ClusterState& state_;
  LeaseTable& leases_;
  Epoch min_epoch_ = 0;
  TimePoint deadline_;
  absl::btree_map<VolumeId, Generation> unconfirmed_generations_;
};

}  // namespace kobalt
