#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// What a server stores of a partition of which it is or was a member. See
/// docs/internals/row-recovery.md.
struct ReplicaRecord {
  /// The latest serving row with the server or, once it has left, the first one without it.
  PartitionRow row;
  /// An epoch whose map had that row.
  Epoch epoch = 0;
  /// The server left for a row with another `forced_epoch`, so its copy may have writes that the
  /// members lack.
  bool is_divergent = false;

  friend bool operator==(const ReplicaRecord&, const ReplicaRecord&) = default;
};

using PartitionRecord = std::pair<PartitionId, ReplicaRecord>;
using ReplicaRecords = absl::btree_map<PartitionId, ReplicaRecord>;

/// Returns a *batch*. Requires that no record is later than `epoch`.
/// The records are sorted by partition id, and each id occurs once.
std::string encode_replica_records(std::span<const PartitionRecord> records, Epoch epoch);

/// Decodes one or more concatenated batches, of which later ones replace the records of earlier
/// ones. Fails with kCorrupted on any malformed input, and if a batch is later than `epoch`.
Result<ReplicaRecords> decode_replica_records(std::string_view bytes, Epoch epoch,
                                              std::size_t partition_count);

}  // namespace kobalt
