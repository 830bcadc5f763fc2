#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "protocol/caller.h"
#include "protocol/messages/server.pb.h"
#include "server/cluster_view.h"

namespace kobalt {

/// The writes that this process has refused for lack of space, and that their client has reported
/// as stored on a quorum. A merge may omit their data (rule R6). Forgetting one only causes a wait.
class AcknowledgedWrites {
 public:
  static constexpr std::size_t kMaxEntryCount = 1 << 19;

  /// Ignores the writes of volumes that `caller` may not write.
  void record_hint(const ClusterView& view, const Caller& caller,
                   const proto::HintRepairRequest& request);
  void record_write(const ChunkKey& key, Version version, bool covers_lower_versions);

  [[nodiscard]] bool contains(const ChunkKey& key, Version version) const;

 private:
  /// The value is `covers_lower_versions`, which only the first entry of a chunk can have.
  absl::btree_map<std::pair<ChunkKey, Version>, bool> writes_;
};

}  // namespace kobalt
