#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "client/cluster/disk_positions.h"
#include "protocol/messages/server.pb.h"

namespace kobalt {

/// Rule R10: the attachments of one Client, and the log positions that servers acknowledged to it.
/// Only that Client changes it. Any thread may call build_report, because the members of a
/// ClientGroup write each other's volumes, and so report each other's positions.
class PositionLedger {
 public:
  using List = std::vector<std::shared_ptr<const PositionLedger>>;

  /// Takes no lock, except for the first position of a disk in an incarnation.
  void record_position(ServerId server_id, const DiskPosition& position);
  void add_attachment(VolumeId volume_id, Generation generation);
  void remove_attachment(VolumeId volume_id, Generation generation);

  static proto::ReportDiskPositionsRequest build_report(const List& ledgers, ServerId server_id);

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<ServerId, DiskPositions> positions_;
  absl::btree_set<std::pair<VolumeId, Generation>> attachments_;
};

}  // namespace kobalt
