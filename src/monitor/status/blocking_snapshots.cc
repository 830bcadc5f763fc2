#include "monitor/status/blocking_snapshots.h"

#include <fmt/format.h>

#include <vector>

#include "monitor/catalog/attachments.h"
#include "monitor/status/findings.h"

namespace kobalt {

void add_blocking_snapshots(const ClusterState& state, const UpdateDistributor& distributor,
                            proto::ClusterStatus& status) {
  if (status.partitions().stalled() == 0) {
    return;
  }
  std::vector<proto::Finding> findings;
  for (const VolumeId volume_id : state.get_catalog_totals().pending_snapshot_volume_ids) {
    const proto::VolumeRecord& volume = state.get_volumes().at(volume_id);
    if (volume.is_clean()) {
      continue;
    }
    for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
      if (!snapshot.info().is_ready() &&
          distributor.has_unfenced_server(get_takeover_revision(volume))) {
        findings.push_back(make_finding(
            "attach_waits", "volume " + volume.name(),
            fmt::format("was taken from its holder, so an attach waits until every chunk has a "
                        "quorum; to end that, run `kobalt snapshot delete {}@{}`",
                        volume.name(), snapshot.info().name())));
      }
    }
  }
  add_findings(findings, status);
}

}  // namespace kobalt
