#include "server/holder_reports.h"

#include "base/map_lookup.h"
#include "base/mutation.h"

namespace kobalt {

void HolderReports::record_report(const ClusterView& view, const Caller& caller,
                                  const proto::ReportDiskPositionsRequest& request) {
  for (const auto& held : request.held_volumes()) {
    const VolumeId volume_id = held.volume_id();
    if (view.may_write_volume(caller, volume_id) && held.generation() != 0 &&
        held.generation() == view.get_issued_generation(volume_id)) {
      first_holders_.try_emplace(
          volume_id,
          Holder{view.get_generations().get_volume_revision(volume_id), held.generation()});
    }
  }
}

bool HolderReports::is_volume_verified(const proto::DiskRecord& record, VolumeId volume_id) const {
  const Holder* holder = find_value(first_holders_, volume_id);
  return holder != nullptr && (holder->attach_revision <= record.settled_generation_revision() ||
                               is_mutated("r10_later_holder_verifies"));
}

bool HolderReports::is_generation_verified(VolumeId volume_id, Generation generation) const {
  const Holder* holder = find_value(first_holders_, volume_id);
  return holder != nullptr && generation == holder->generation;
}

}  // namespace kobalt
