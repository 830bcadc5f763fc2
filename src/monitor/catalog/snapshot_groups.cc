#include "monitor/catalog/snapshot_groups.h"

#include <algorithm>
#include <vector>

#include "base/mutation.h"
#include "monitor/catalog/snapshots.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/snapshot_group_methods.h"

namespace kobalt {
namespace {

using Members = std::vector<proto::VolumeRecord>;

Members load_members(const ChangeDraft& draft, VolumeId member_id) {
  Members members;
  for (const VolumeId volume_id : draft.find_volume(member_id)->snapshot_group().volume_ids()) {
    members.push_back(*draft.find_volume(volume_id));
  }
  return members;
}

proto::SnapshotRecord& get_group_snapshot(proto::VolumeRecord& volume) {
  return *volume.mutable_snapshots()->rbegin();
}

/// Each holder learns of the change at its next lease renewal.
void put_members(ChangeDraft& draft, Members& members) {
  for (proto::VolumeRecord& volume : members) {
    volume.set_settings_revision(volume.settings_revision() + 1);
    draft.put_volume(volume);
  }
}

void close_group(ChangeDraft& draft, Members& members) {
  for (proto::VolumeRecord& volume : members) {
    volume.clear_snapshot_group();
    if (volume.is_clean()) {
      mark_snapshots_ready(volume, get_top_layer(volume.layers()));
    }
  }
  put_members(draft, members);
}

/// Requires that no attachment knows the top layer of any member.
void begin_attempt(ChangeDraft& draft, Members& members) {
  if (std::ranges::none_of(members, &proto::VolumeRecord::is_attached)) {
    close_group(draft, members);
    return;
  }
  proto::SnapshotGroupRecord group;
  group.set_attempt_id(draft.get_next_sequence());
  for (const proto::VolumeRecord& volume : members) {
    group.add_volume_ids(volume.volume_id());
  }
  for (proto::VolumeRecord& volume : members) {
    group.set_generation(volume.generation());
    group.set_is_attached(volume.is_attached());
    group.set_settings_revision(volume.settings_revision() + 1);
    *volume.mutable_snapshot_group() = group;
  }
  put_members(draft, members);
}

Result<void> validate_member(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                             const Members& others, std::uint64_t known_sequence) {
  if (std::ranges::count(others, volume.volume_id(), &proto::VolumeRecord::volume_id) > 0) {
    return make_error(ErrorCode::kInvalidArgument, "volume '{}' is named more than once",
                      volume.name());
  }
  return check_not_superseded(draft, volume, known_sequence)
      .and_then([&] { return check_verified(volume); })
      .and_then([&] { return check_ungrouped(volume); });
}

/// Loads the record itself, because releasing another member's origin may have edited it.
void abort_member(ChangeDraft& draft, VolumeId volume_id, const std::string& reason) {
  Members single{*draft.find_volume(volume_id)};
  if (proto::VolumeRecord& volume = single.front(); !volume.snapshots().empty()) {
    draft.log_action({"snapshot.abort",
                      volume.name() + "@" + get_group_snapshot(volume).info().name(), reason,
                      volume.volume_id()});
    remove_snapshot(draft, volume, volume.snapshots_size() - 1);
  }
  close_group(draft, single);
}

}  // namespace

Result<proto::CreateSnapshotGroupReply> create_snapshot_group(
    ChangeDraft& draft, const proto::CreateSnapshotGroupRequest& request) {
  if (request.names_size() > kMaxGroupSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "one point in time covers at most {} volumes, not {}", kMaxGroupSize,
                      request.names_size());
  }
  const bool is_repeated = draft.has_command(request.request_token());
  Members members;
  for (const std::string& full_name : request.names()) {
    const Result<SnapshotName> name = parse_snapshot_name(full_name);
    const int index = static_cast<int>(members.size());
    const VolumeId volume_id = index < request.volume_ids_size() ? request.volume_ids(index) : 0;
    Result<proto::VolumeRecord> volume = name.and_then(
        [&](const auto& parsed) { return load_volume(draft, parsed.volume, volume_id); });
    const Result<void> added = volume.and_then([&](proto::VolumeRecord& loaded) {
      return is_repeated
                 ? Result<void>()
                 : validate_member(draft, loaded, members, request.known_sequence()).and_then([&] {
                     return add_snapshot(loaded, name->snapshot, request.created_unix_seconds());
                   });
    });
    if (!added) {
      return forward_error(added);
    }
    members.push_back(std::move(*volume));
  }
  if (!is_repeated) {
    for (proto::VolumeRecord& volume : members) {
      proto::SnapshotInfo& snapshot = *get_group_snapshot(volume).mutable_info();
      snapshot.set_group_id(request.request_token());
      snapshot.set_is_ready(false);
      record_command(draft, volume, request.request_token());
      draft.log_action({"snapshot.create", volume.name() + "@" + snapshot.name(),
                        format_group_detail(snapshot.group_id()), volume.volume_id()});
    }
    begin_attempt(draft, members);
  }
  proto::CreateSnapshotGroupReply reply;
  for (const proto::VolumeRecord& volume : members) {
    *reply.add_volumes() = describe_volume(volume);
  }
  return reply;
}

bool is_group_intact(const ChangeDraft& draft, VolumeId member_id) {
  const proto::VolumeRecord* member = draft.find_volume(member_id);
  if (member == nullptr) {
    return false;
  }
  const proto::SnapshotGroupRecord& group = member->snapshot_group();
  return std::ranges::count(group.volume_ids(), member_id) == 1 &&
         std::ranges::all_of(group.volume_ids(), [&](VolumeId volume_id) {
           const proto::VolumeRecord* volume = draft.find_volume(volume_id);
           return volume != nullptr && !volume->snapshots().empty() &&
                  volume->snapshot_group().attempt_id() == group.attempt_id();
         });
}

void abort_broken_groups(ChangeDraft& draft) {
  for (const VolumeId volume_id : draft.get_state().get_catalog_totals().grouped_volume_ids) {
    if (const proto::VolumeRecord* volume = draft.find_volume(volume_id);
        volume != nullptr && volume->has_snapshot_group() && !is_group_intact(draft, volume_id)) {
      abort_member(draft, volume_id, "another volume of the group was deleted");
    }
  }
}

bool is_attempt_valid(const ChangeDraft& draft, VolumeId member_id) {
  if (!is_group_intact(draft, member_id)) {
    return false;
  }
  // A new attachment writes to the top layer at once, because its predecessor may have.
  return is_mutated("group_ignore_new_attachment") ||
         std::ranges::all_of(draft.find_volume(member_id)->snapshot_group().volume_ids(),
                             [&](VolumeId volume_id) {
                               const proto::VolumeRecord& volume = *draft.find_volume(volume_id);
                               const proto::SnapshotGroupRecord& group = volume.snapshot_group();
                               return group.generation() == volume.generation() &&
                                      group.is_attached() == volume.is_attached() &&
                                      group.settings_revision() == volume.settings_revision();
                             });
}

void restart_snapshot_group(ChangeDraft& draft, VolumeId member_id) {
  Members members = load_members(draft, member_id);
  for (proto::VolumeRecord& volume : members) {
    proto::SnapshotRecord& snapshot = get_group_snapshot(volume);
    *snapshot.mutable_layers() = volume.layers();
    snapshot.mutable_info()->set_size_bytes(volume.size_bytes());
    // The layer extends the last range, so it cannot exceed the limit of ranges.
    KOBALT_CHECK(start_layer(volume, snapshot.layers()).has_value());
    update_layer_map(volume, draft.allocate_revision());
  }
  begin_attempt(draft, members);
}

void complete_snapshot_group(ChangeDraft& draft, VolumeId member_id) {
  Members members = load_members(draft, member_id);
  close_group(draft, members);
}

void abort_snapshot_group(ChangeDraft& draft, VolumeId member_id, const std::string& reason) {
  for (const proto::VolumeRecord& member : load_members(draft, member_id)) {
    abort_member(draft, member.volume_id(), reason);
  }
}

}  // namespace kobalt
