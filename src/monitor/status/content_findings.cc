#include "monitor/status/content_findings.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <iterator>
#include <vector>

#include "monitor/state/change_series.h"

namespace kobalt {
namespace {

void mark_snapshots(ChangeDraft& draft, const absl::flat_hash_set<VolumeId>& volume_ids) {
  const auto is_selected = [&](const auto& owner) {
    return volume_ids.contains(owner.volume_id());
  };
  const auto is_altered = [](const auto& snapshot) { return snapshot.info().is_altered(); };
  for (const auto& entry : draft.get_state().get_volumes()) {
    if (is_draft_full(draft)) {
      return;
    }
    const proto::VolumeRecord* found = draft.find_volume(entry.first);
    if (found == nullptr || std::ranges::all_of(found->snapshots(), is_altered) ||
        (!is_selected(*found) && std::ranges::none_of(found->origins(), is_selected))) {
      continue;
    }
    proto::VolumeRecord volume = *found;
    for (proto::SnapshotRecord& snapshot : *volume.mutable_snapshots()) {
      snapshot.mutable_info()->set_is_altered(true);
    }
    draft.put_volume(std::move(volume));
  }
}

}  // namespace

void ContentFindings::record_alterations(ChangeDraft& draft, const ServerTracker& tracker) {
  absl::btree_map<VolumeId, std::uint64_t> hashes;
  for (const auto& [server_id, entry] : draft.get_state().get_map().servers) {
    const proto::ScrubReport& report = tracker.get_view(server_id).heartbeat.scrub();
    for (const auto& [volume_id, block_count] : report.altered_block_counts()) {
      hashes[volume_id] += absl::HashOf(block_count);
    }
    for (const auto& finding : report.findings()) {
      if (finding.kind() != proto::BlockFinding::NO_GOOD_COPY) {
        hashes[finding.volume_id()] +=
            absl::HashOf(finding.kind(), finding.offset_bytes(), finding.size_bytes());
      }
    }
  }
  std::vector<std::pair<VolumeId, std::uint64_t>> changes;
  std::set_symmetric_difference(hashes.begin(), hashes.end(), hashes_.begin(), hashes_.end(),
                                std::back_inserter(changes));
  if (changes.empty()) {
    return;
  }
  absl::flat_hash_set<VolumeId> volume_ids;
  for (const auto& change : changes) {
    volume_ids.insert(change.first);
  }
  hashes_ = std::move(hashes);
  draft.invalidate_content_ids();
  mark_snapshots(draft, volume_ids);
  // The next call then finds a difference again, and continues.
  if (is_draft_full(draft)) {
    for (const VolumeId volume_id : volume_ids) {
      ++hashes_[volume_id];
    }
  }
}

}  // namespace kobalt
