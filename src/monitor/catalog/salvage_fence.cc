#include "monitor/catalog/salvage_fence.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/mutation.h"
#include "monitor/catalog/attachments.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/state/change_series.h"

namespace kobalt {
namespace {

/// Bounds the time for which a search occupies the leader's event loop.
constexpr std::uint64_t kMaxLocatedChunkCount = 20'000'000;

/// Finds the volumes with a chunk in a set of partitions. Once it has located kMaxLocatedChunkCount
/// chunks, it assumes that every further chunk is in the set.
class ChunkLocator {
 public:
  ChunkLocator(const ClusterMap& map, std::span<const PartitionId> partition_ids)
      : map_(map), is_selected_(map.rows.size()), is_empty_(partition_ids.empty()) {
    for (const PartitionId partition_id : partition_ids) {
      is_selected_[partition_id] = true;
    }
  }

  bool is_affected(const proto::VolumeRecord& volume, std::uint64_t size_bytes, bool uses_origins) {
    const auto has_origin_chunk = [&](const proto::Origin& origin) {
      return has_chunk(origin.volume_id(), size_bytes);
    };
    return !is_empty_ &&
           (has_chunk(volume.volume_id(), size_bytes) ||
            (uses_origins && std::ranges::any_of(volume.origins(), has_origin_chunk)));
  }

 private:
  bool has_chunk(VolumeId volume_id, std::uint64_t size_bytes) {
    for (ChunkIndex& index = unselected_counts_[volume_id];
         std::uint64_t{index} * kChunkBytes < size_bytes; ++index) {
      if (++located_count_ > kMaxLocatedChunkCount ||
          is_selected_[map_.locate_chunk(volume_id, index)]) {
        return true;
      }
    }
    return false;
  }

  const ClusterMap& map_;
  std::vector<bool> is_selected_;
  bool is_empty_;
  /// The number of each volume's first chunks that are known to be outside the set.
  absl::flat_hash_map<VolumeId, ChunkIndex> unselected_counts_;
  std::uint64_t located_count_ = 0;
};

/// Also removes the holder, whose guest must not resume on content older than it has written.
void evict_holder(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume) {
  draft.log_action({"volume.fence", volume.name(), "of " + volume.holder(), volume.volume_id()});
  fence_generations(draft, leases, volume, volume.generation());
  volume = *draft.find_volume(volume.volume_id());
  remove_holder(draft, volume);
  draft.put_volume(std::move(volume));
}

}  // namespace

std::uint32_t mark_altered_snapshots(ChangeDraft& draft, std::span<const PartitionId> partition_ids,
                                     bool is_dry_run) {
  ChunkLocator locator(draft.get_state().get_map(), partition_ids);
  std::uint32_t altered_count = 0;
  for (const auto& [volume_id, committed] : draft.get_state().get_volumes()) {
    const proto::VolumeRecord* found = draft.find_volume(volume_id);
    if (found == nullptr || found->snapshots().empty()) {
      continue;
    }
    std::optional<proto::VolumeRecord> marked;
    for (int index = 0; index < found->snapshots_size(); ++index) {
      const proto::SnapshotRecord& snapshot = found->snapshots(index);
      if (!locator.is_affected(*found, snapshot.info().size_bytes(), snapshot.uses_origins())) {
        continue;
      }
      ++altered_count;
      if (!is_dry_run && !snapshot.info().is_altered()) {
        (marked ? *marked : marked.emplace(*found))
            .mutable_snapshots(index)
            ->mutable_info()
            ->set_is_altered(true);
      }
    }
    if (marked) {
      draft.put_volume(std::move(*marked));
    }
    if (!is_dry_run && is_draft_full(draft)) {
      break;
    }
  }
  return altered_count;
}

void SalvageFence::follow_salvages(TimePoint now) {
  Epoch latest_epoch = 0;
  std::vector<PartitionId> partition_ids;
  for (const auto& [partition_id, salvage] : state_.get_salvages()) {
    if (salvage.needs_fence() && !is_mutated("salvage_fences_nobody")) {
      latest_epoch = std::max(latest_epoch, salvage.begin_epoch());
      partition_ids.push_back(partition_id);
    }
  }
  if (latest_epoch <= min_epoch_) {
    return;
  }
  min_epoch_ = latest_epoch;
  // A holder needs one renewal to learn the epoch, and another to confirm it.
  deadline_ = now + 2 * leases_.get_lease_duration();
  ChunkLocator locator(state_.get_map(), partition_ids);
  for (const auto& [volume_id, volume] : state_.get_volumes()) {
    if (volume.is_attached() &&
        locator.is_affected(volume, volume.size_bytes(), volume.uses_origins())) {
      unconfirmed_generations_[volume_id] = volume.generation();
    }
  }
}

bool SalvageFence::fence_holders(ChangeDraft& draft, TimePoint now) {
  follow_salvages(now);
  const bool is_complete = unconfirmed_generations_.empty();
  absl::erase_if(unconfirmed_generations_, [&](const auto& entry) {
    const proto::VolumeRecord* volume = draft.find_volume(entry.first);
    return volume == nullptr || !volume->is_attached() || volume->generation() != entry.second;
  });
  for (const auto& [volume_id, generation] : unconfirmed_generations_) {
    const proto::VolumeRecord& volume = *draft.find_volume(volume_id);
    // An import would commit although the accepted loss has taken some of its writes.
    const bool is_importing = !check_no_import(volume);
    if (is_importing || now >= deadline_ || leases_.is_holder_silent(volume, now)) {
      evict_holder(draft, leases_, volume);
    }
  }
  return is_complete;
}

Epoch SalvageFence::record_renewal(const proto::RenewLeasesRequest& request) {
  for (const proto::Attachment& attachment : request.attachments()) {
    if (const auto entry = unconfirmed_generations_.find(attachment.volume_id());
        entry != unconfirmed_generations_.end() && entry->second == attachment.generation() &&
        attachment.min_epoch() >= min_epoch_) {
      unconfirmed_generations_.erase(entry);
    }
  }
  return unconfirmed_generations_.empty() ? 0 : min_epoch_;
}

}  // namespace kobalt
