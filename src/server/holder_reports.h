#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "protocol/caller.h"
#include "protocol/messages/server.pb.h"
#include "server/cluster_view.h"

namespace kobalt {

/// The volumes whose holders have reported to this process which log positions it acknowledged to
/// them. A disk that lacks one of those fails, so any other has all their writes (rule R10). A
/// volume that had no holder when the process began to serve needs no report.
class HolderReports {
 public:
  /// Requires that the process has admitted no request yet.
  explicit HolderReports(const ClusterView& view);

  /// Requires that the disks have been checked against the positions in `request`.
  void record_report(const ClusterView& view, const Caller& caller,
                     const proto::ReportDiskPositionsRequest& request);

  /// Returns whether a copy has every write to the volume that it acknowledged, if it has those of
  /// the attachments that had ended by `settled_revision`.
  [[nodiscard]] bool is_volume_verified(std::uint64_t settled_revision, VolumeId volume_id) const;
  /// Returns the lowest `settled_revision` that verifies every volume, or kOpenEndRevision.
  [[nodiscard]] std::uint64_t compute_required_revision(const ClusterView& view) const;
  /// Returns whether the disks have every write of `generation` that they acknowledged, except in a
  /// dropped commit.
  [[nodiscard]] bool is_generation_verified(VolumeId volume_id, Generation generation) const;

 private:
  struct Holder {
    /// A revision of the generation table by which the volume's earlier attachments had ended.
    std::uint64_t end_revision = 0;
    Generation generation = 0;
  };

  /// Returns the lowest settled revision that verifies a volume with `initial_end_revision`.
  [[nodiscard]] std::uint64_t get_required_revision(VolumeId volume_id,
                                                    std::uint64_t initial_end_revision) const;

  absl::flat_hash_map<VolumeId, Holder> first_holders_;
  /// As of the constructor.
  GenerationTable::EndRevisions initial_end_revisions_;
  /// A volume that had no entry then was never attached, unless a recovery has lost its record.
  std::uint64_t default_end_revision_;
};

}  // namespace kobalt
