#pragma once

#include <absl/container/btree_map.h>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Follows the servers' findings after which a block may read differently.
class ContentFindings {
 public:
  /// If a finding has begun or ended since the last call, it discards the content ids, and marks
  /// the snapshots of that volume and of its clones as altered.
  void record_alterations(ChangeDraft& draft, const ServerTracker& tracker);

 private:
  /// The sum of the hashes of each volume's findings.
  absl::btree_map<VolumeId, std::uint64_t> hashes_;
};

}  // namespace kobalt
