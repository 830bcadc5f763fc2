#include "server/holder_reports.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "protocol/messages/commit_methods.h"

namespace kobalt {

HolderReports::HolderReports(const ClusterView& view)
    : initial_end_revisions_(view.get_generations().list_end_revisions()),
      default_end_revision_(spans_recovery(0, view.get_epoch()) ? GenerationTable::kOpenEndRevision
                                                                : 0) {}

void HolderReports::record_report(const ClusterView& view, const Caller& caller,
                                  const proto::ReportDiskPositionsRequest& request) {
  for (const auto& held : request.held_volumes()) {
    const VolumeId volume_id = held.volume_id();
    if (view.may_write_volume(caller, volume_id) && held.generation() != 0 &&
        held.generation() == view.get_issued_generation(volume_id)) {
      const std::uint64_t end_revision =
          is_mutated("r10_snapshot_ends_verification")
              ? view.get_generations().get_volume_revision(volume_id)
              : view.get_generations().get_end_revision(volume_id, held.generation() - 1);
      first_holders_.try_emplace(volume_id, Holder{end_revision, held.generation()});
    }
  }
}

std::uint64_t HolderReports::get_required_revision(VolumeId volume_id,
                                                   std::uint64_t initial_end_revision) const {
  const Holder* holder = find_value(first_holders_, volume_id);
  if ((holder != nullptr && is_mutated("r10_later_holder_verifies")) ||
      (initial_end_revision != GenerationTable::kOpenEndRevision &&
       is_mutated("r10_later_detach_verifies"))) {
    return 0;
  }
  return holder == nullptr ? initial_end_revision
                           : std::min(initial_end_revision, holder->end_revision);
}

bool HolderReports::is_volume_verified(std::uint64_t settled_revision, VolumeId volume_id) const {
  const auto entry = std::ranges::lower_bound(initial_end_revisions_, volume_id, {},
                                              [](const auto& pair) { return pair.first; });
  const bool has_entry = entry != initial_end_revisions_.end() && entry->first == volume_id;
  return get_required_revision(volume_id, has_entry ? entry->second : default_end_revision_) <=
         settled_revision;
}

std::uint64_t HolderReports::compute_required_revision(const ClusterView& view) const {
  std::uint64_t revision = default_end_revision_;
  for (const auto& [volume_id, end_revision] : initial_end_revisions_) {
    if (revision == GenerationTable::kOpenEndRevision) {
      break;
    }
    if (end_revision > revision && !view.is_deleted(volume_id)) {
      revision = std::max(revision, get_required_revision(volume_id, end_revision));
    }
  }
  return revision;
}

bool HolderReports::is_generation_verified(VolumeId volume_id, Generation generation) const {
  const Holder* holder = find_value(first_holders_, volume_id);
  return holder != nullptr && generation == holder->generation;
}

}  // namespace kobalt
