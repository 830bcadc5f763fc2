#include "monitor/catalog/command_validation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/map_lookup.h"
#include "base/units.h"
#include "monitor/catalog/origins.h"
#include "monitor/catalog/snapshot_groups.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

using Transition = ChangeDraft::VolumeTransition;

/// A change is one protobuf message, which must stay below 2 GiB.
constexpr std::uint64_t kMaxVolumeBytesPerChange = kGiB;
/// A disk stores an archive up to this share of its capacity. See SpacePurpose::kArchive.
constexpr std::uint64_t kArchiveLimitPercent = 98;
/// Each of the two slots grows to twice the size of a checkpoint, and a margin. See ArchiveFeed.
constexpr std::uint64_t kArchiveSizeFactor = 4;
constexpr std::uint64_t kArchiveMarginBytes = 128 * kKiB;

bool has_origin(const ChangeDraft& draft, const proto::VolumeRecord& clone) {
  const proto::VolumeRecord* parent = draft.find_volume(clone.origins(0).volume_id());
  const proto::SnapshotRecord* snapshot =
      parent == nullptr ? nullptr : find_origin_snapshot(*parent, clone.origins(0));
  return snapshot != nullptr && snapshot->info().clone_count() > 0;
}

bool keeps_origins(const proto::VolumeRecord& previous, const proto::VolumeRecord& next) {
  return std::ranges::all_of(previous.snapshots(), [&](const proto::SnapshotRecord& snapshot) {
    return snapshot.info().clone_count() == 0 ||
           std::ranges::any_of(next.snapshots(), [&](const proto::SnapshotRecord& kept) {
             return get_top_layer(kept.layers()) == get_top_layer(snapshot.layers());
           });
  });
}

bool is_name_shared(const ChangeDraft& draft, const proto::VolumeRecord& volume) {
  const VolumeId* owner_id = find_value(draft.get_state().get_volume_ids(), volume.name());
  const proto::VolumeRecord* owner = owner_id == nullptr ? nullptr : draft.find_volume(*owner_id);
  return owner != nullptr && owner->volume_id() != volume.volume_id() && !owner->has_trash() &&
         owner->name() == volume.name();
}

/// Returns what the transition does that it must not, or null.
const char* find_violation(const ChangeDraft& draft, const Transition& transition) {
  const auto& absent = proto::VolumeRecord::default_instance();
  const proto::VolumeRecord& previous =
      transition.previous == nullptr ? absent : *transition.previous;
  const proto::VolumeRecord& next = transition.next == nullptr ? absent : *transition.next;
  const auto is_broken = [&](VolumeId volume_id) {
    const proto::VolumeRecord* member = draft.find_volume(volume_id);
    return member != nullptr && member->has_snapshot_group() && !is_group_intact(draft, volume_id);
  };
  if (is_broken(next.volume_id()) ||
      (!next.has_snapshot_group() &&
       std::ranges::any_of(previous.snapshot_group().volume_ids(), is_broken))) {
    return "break the snapshot group of";
  }
  if (!keeps_origins(previous, next)) {
    return "delete a snapshot with clones of";
  }
  if (previous.origins().empty() && !next.origins().empty() && !has_origin(draft, next)) {
    return "omit the origin of";
  }
  if ((transition.next == nullptr && !previous.holder().empty()) ||
      (next.has_trash() && (!next.holder().empty() || next.has_snapshot_group()))) {
    return "remove, while it is in use,";
  }
  const bool takes_name = transition.next != nullptr && !next.has_trash() &&
                          (next.name() != previous.name() || previous.has_trash());
  return takes_name && is_name_shared(draft, next) ? "duplicate the name of" : nullptr;
}

Result<void> check_invariants(const ChangeDraft& draft,
                              const std::vector<Transition>& transitions) {
  if (!transitions.empty() && draft.get_volume_bytes() > kMaxVolumeBytesPerChange) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the command would rewrite {} of volume records, and the limit is {}",
                      format_size(draft.get_volume_bytes()), format_size(kMaxVolumeBytesPerChange));
  }
  for (const Transition& transition : transitions) {
    if (const char* violation = find_violation(draft, transition)) {
      const std::string message = fmt::format(
          "the leader has refused an inconsistent change, which would {} volume '{}'", violation,
          (transition.next == nullptr ? transition.previous : transition.next)->name());
      spdlog::error("{}", message);
      return make_error(ErrorCode::kFailedPrecondition, "{}", message);
    }
  }
  return {};
}

bool extends_catalog(const Transition& transition) {
  return transition.next != nullptr &&
         (transition.previous == nullptr ||
          transition.next->snapshots_size() > transition.previous->snapshots_size());
}

Result<void> check_archive_space(const ChangeDraft& draft, const ServerTracker& tracker) {
  const ClusterState& state = draft.get_state();
  const std::uint64_t needed_bytes =
      kArchiveSizeFactor * (state.estimate_checkpoint_bytes() + draft.get_volume_bytes()) +
      kArchiveMarginBytes;
  const auto lacks_space = [&](const proto::DiskState& disk) {
    return disk.capacity_bytes() != 0 &&
           disk.used_bytes() + needed_bytes > disk.capacity_bytes() / 100 * kArchiveLimitPercent;
  };
  const auto& witness_ids = state.get_commits().sets().witness_ids();
  const auto full_count = std::ranges::count_if(witness_ids, [&](ServerId server_id) {
    return state.get_map().servers.contains(server_id) &&
           std::ranges::any_of(tracker.get_view(server_id).heartbeat.disks(), lacks_space);
  });
  if (2 * full_count > witness_ids.size()) {
    return make_error(ErrorCode::kNoSpace,
                      "no volume or snapshot can be added, because the servers' copies of the "
                      "catalog need {} of free space on a disk; delete volumes or add servers",
                      format_size(needed_bytes));
  }
  return {};
}

}  // namespace

Result<void> validate_command(ChangeDraft& draft, const ServerTracker& tracker) {
  const std::vector<Transition> transitions = draft.list_command_transitions();
  Result<void> validity = check_invariants(draft, transitions).and_then([&] {
    return std::ranges::any_of(transitions, extends_catalog) ? check_archive_space(draft, tracker)
                                                             : Result<void>();
  });
  if (!validity) {
    draft.undo_command();
  }
  return validity;
}

}  // namespace kobalt
