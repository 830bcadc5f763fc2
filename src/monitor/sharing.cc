#include "monitor/sharing.h"

#include "monitor/volume_record.h"

namespace kobalt {
namespace {

bool is_member(const proto::VolumeRecord& volume, const std::string& name) {
  return volume.holder() == name || volume.sharer() == name;
}

Result<void> add_member(proto::VolumeRecord& volume, const std::string& name) {
  if (is_member(volume, name)) {
    return {};
  }
  if (volume.holder().empty()) {
    volume.set_holder(name);
    return {};
  }
  if (!volume.sharer().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is already migrating between {} and {}; detach it from one of "
                      "them, with --force if that gateway is down",
                      volume.name(), volume.holder(), volume.sharer());
  }
  if (volume.is_attached() && !volume.is_shareable()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached to {}, which is not a gateway and cannot migrate it",
                      volume.name(), volume.holder());
  }
  volume.set_sharer(name);
  volume.set_sharing_revision(volume.settings_revision() + 1);
  return {};
}

Result<void> remove_member(proto::VolumeRecord& volume, const std::string& name) {
  if (volume.holder() == name) {
    if (volume.is_attached()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "volume '{}' is attached to {}; detach it there, or fence it with "
                        "`kobalt volume attach --force`",
                        volume.name(), name);
    }
    remove_holder(volume);
  } else if (volume.sharer() == name) {
    volume.clear_sharer();
    volume.set_is_turn_requested(false);
    // A holder that is not attached may have interrupted writes, and must see who wrote last.
    if (volume.is_attached()) {
      volume.set_writer(volume.holder());
    }
  }
  return {};
}

Result<proto::VolumeInfo> edit_members(ChangeDraft& draft, const proto::SharingRequest& request,
                                       decltype(add_member)& edit) {
  return validate_holder(request.holder()).and_then([&] {
    return update_volume(
        draft, request.name(), request.request_token(), request.known_sequence(),
        [&](proto::VolumeRecord& volume) { return edit(volume, request.holder()); });
  });
}

}  // namespace

Result<proto::VolumeInfo> join_volume(ChangeDraft& draft, const proto::SharingRequest& request) {
  return edit_members(draft, request, add_member);
}

Result<proto::VolumeInfo> leave_volume(ChangeDraft& draft, const proto::SharingRequest& request) {
  return edit_members(draft, request, remove_member);
}

Result<void> validate_turn(const proto::VolumeRecord& volume,
                           const proto::AttachVolumeRequest& request) {
  if (!is_member(volume, request.holder())) {
    return make_error(ErrorCode::kFailedPrecondition, "{} does not share volume '{}'",
                      request.holder(), volume.name());
  }
  if (request.known_generation() != volume.generation()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has generation={}, not {}",
                      volume.name(), volume.generation(), request.known_generation());
  }
  return {};
}

bool can_take_over(const proto::VolumeRecord& volume, LeaseTable& leases, TimePoint now) {
  // A holder that has not heard of the sharer would regard the takeover as permanent.
  return volume.applied_revision() >= volume.sharing_revision() &&
         leases.is_holder_silent(volume, now);
}

void assign_holder(proto::VolumeRecord& volume, const proto::AttachVolumeRequest& request) {
  if (request.mode() != proto::ATTACH_TURN) {
    volume.clear_sharer();
    volume.set_exclusive_generation(volume.generation());
  } else if (volume.sharer() == request.holder()) {
    volume.set_sharer(volume.holder());
  }
  if (volume.sharer().empty() || request.has_writes()) {
    volume.set_writer(request.holder());
  }
  volume.set_holder(request.holder());
  volume.set_lock_id(request.lock_id());
  volume.set_is_shareable(request.is_shareable());
  volume.set_is_turn_requested(false);
}

void remove_holder(proto::VolumeRecord& volume) {
  volume.set_holder(volume.sharer());
  volume.clear_sharer();
  volume.set_is_turn_requested(false);
}

}  // namespace kobalt
