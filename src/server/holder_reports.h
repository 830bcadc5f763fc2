#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "protocol/caller.h"
#include "protocol/messages/server.pb.h"
#include "server/cluster_view.h"
#include "server/disk_record.pb.h"

namespace kobalt {

/// The volumes whose holders have reported to this process which log positions it acknowledged to
/// them. A disk that lacks one of those fails, so any other has all their writes (rule R10).
class HolderReports {
 public:
  /// Requires that the disks have been checked against the positions in `request`.
  void record_report(const ClusterView& view, const Caller& caller,
                     const proto::ReportDiskPositionsRequest& request);

  /// Returns whether the disk with `record` has every write to the volume that it acknowledged. The
  /// record must cover those of the earlier holders.
  [[nodiscard]] bool is_volume_verified(const proto::DiskRecord& record, VolumeId volume_id) const;
  /// Returns whether the disks have every write of `generation` that they acknowledged, except in a
  /// dropped commit.
  [[nodiscard]] bool is_generation_verified(VolumeId volume_id, Generation generation) const;

 private:
  struct Holder {
    /// A revision of the generation table by which it had attached the volume.
    std::uint64_t attach_revision = 0;
    Generation generation = 0;
  };

  absl::flat_hash_map<VolumeId, Holder> first_holders_;
};

}  // namespace kobalt
