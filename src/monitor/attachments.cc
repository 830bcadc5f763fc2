#include "monitor/attachments.h"

#include <algorithm>
#include <limits>

#include "base/mutation.h"
#include "monitor/sharing.h"
#include "monitor/snapshots.h"
#include "monitor/volume_record.h"
#include "protocol/layer_codec.h"

namespace kobalt {
namespace {

Result<void> validate_attach(const proto::VolumeRecord& volume,
                             const proto::AttachVolumeRequest& request) {
  if (Result<void> validity = validate_holder(request.holder()); !validity) {
    return validity;
  }
  if (volume.generation() == std::numeric_limits<Generation>::max()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has used its last generation",
                      volume.name());
  }
  if (has_recent_token(volume, request.request_token())) {
    return make_error(ErrorCode::kFenced,
                      "volume '{}' was attached, but a later attach has issued generation={}",
                      volume.name(), volume.generation());
  }
  if (request.mode() == proto::ATTACH_TURN) {
    return validate_turn(volume, request);
  }
  if (request.mode() == proto::ATTACH_RESUME) {
    if (volume.holder() != request.holder()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is attached to {}, not to {}",
                        volume.name(), volume.holder().empty() ? "no client" : volume.holder(),
                        request.holder());
    }
  } else if (request.mode() != proto::ATTACH_FORCE && !volume.holder().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached to {}; detach it there, share it with --migrate, or "
                      "fence it with --force",
                      volume.name(), volume.holder());
  }
  return {};
}

/// Returns whether a turn must wait for the holder's hand-over.
bool must_defer(const proto::VolumeRecord& volume, LeaseTable& leases,
                const proto::AttachVolumeRequest& request, TimePoint now) {
  return request.mode() == proto::ATTACH_TURN && volume.is_attached() &&
         volume.holder() != request.holder() && !can_take_over(volume, leases, now);
}

void issue_generation(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord& volume,
                      const proto::AttachVolumeRequest& request, TimePoint now) {
  // The sender holds the lock of the attachment that it names, so that one no longer reads.
  if (request.mode() == proto::ATTACH_TURN && request.lock_id() != 0 &&
      request.lock_id() == volume.lock_id()) {
    leases.release_lease(volume);
  }
  leases.fence_lease(volume, now);
  volume.set_has_fenced_lease(leases.get_lease_wait(volume, now) > Duration::zero());
  volume.set_generation(std::max(volume.generation() + 1, volume.min_next_generation()));
  volume.set_revision(draft.allocate_revision());
  assign_holder(volume, request);
  volume.set_is_attached(true);
  volume.set_applied_revision(volume.settings_revision());
  volume.set_was_clean(volume.is_clean());
  volume.set_is_clean(volume.is_clean() && is_mutated("r6_keep_clean_mark"));
  volume.set_attach_token(request.request_token());
  // The turns of a migration can follow each other fast enough to starve other commands.
  if (volume.sharer().empty()) {
    record_command(draft, volume, request.request_token());
  }
}

/// Returns null unless `generation` is the volume's latest and has not been detached.
const proto::VolumeRecord* find_attachment(const ChangeDraft& draft, VolumeId volume_id,
                                           Generation generation) {
  const proto::VolumeRecord* volume = draft.find_volume(volume_id);
  const bool is_current =
      volume != nullptr && volume->is_attached() &&
      (volume->generation() == generation || is_mutated("r8_skip_attachment_generation_check"));
  return is_current ? volume : nullptr;
}

}  // namespace

Result<proto::AttachVolumeReply> attach_volume(ChangeDraft& draft, LeaseTable& leases,
                                               const proto::AttachVolumeRequest& request,
                                               TimePoint now) {
  if (is_snapshot_name(request.name()) || !request.since_snapshot().empty()) {
    return attach_snapshot(draft, request);
  }
  Result<proto::VolumeRecord> found = load_volume(draft, request.name());
  if (!found) {
    return forward_error(found);
  }
  proto::VolumeRecord& volume = *found;
  proto::AttachVolumeReply reply;
  if (!is_repetition(volume.attach_token(), request.request_token())) {
    const Result<void> validity = validate_attach(volume, request).and_then([&] {
      return check_not_superseded(volume, request.known_sequence());
    });
    if (!validity) {
      return forward_error(validity);
    }
    if (must_defer(volume, leases, request, now)) {
      volume.set_is_turn_requested(true);
      draft.put_volume(volume);
      reply.set_is_deferred(true);
      return reply;
    }
    issue_generation(draft, leases, volume, request, now);
    draft.put_volume(volume);
  } else if (!volume.is_attached()) {
    return make_error(ErrorCode::kFenced, "generation={} of volume '{}' was already detached",
                      volume.generation(), volume.name());
  }
  *reply.mutable_volume() = describe_volume(volume);
  reply.set_was_clean(volume.was_clean());
  reply.set_lease_wait_nanoseconds(leases.get_lease_wait(volume, now).count());
  return reply;
}

void detach_volume(ChangeDraft& draft, LeaseTable& leases,
                   const proto::DetachVolumeRequest& request) {
  const proto::VolumeRecord* found =
      find_attachment(draft, request.volume_id(), request.generation());
  if (found == nullptr) {
    return;
  }
  proto::VolumeRecord volume = *found;
  leases.release_lease(volume);
  volume.set_is_attached(false);
  volume.set_is_clean(request.is_clean());
  if (request.is_clean()) {
    mark_snapshots_ready(volume, get_top_layer(volume.layers()));
  }
  if (!request.keeps_holder()) {
    remove_holder(volume);
    record_command(draft, volume, 0);
  }
  draft.put_volume(volume);
}

Result<proto::Empty> validate_generation(const ChangeDraft& draft, VolumeId volume_id,
                                         Generation generation) {
  if (draft.is_generation_unknown(volume_id, generation)) {
    return make_error(ErrorCode::kConflict,
                      "the catalog has not issued generation={} of volume_id={}", generation,
                      volume_id);
  }
  return {};
}

Result<proto::RenewLeasesReply> renew_leases(ChangeDraft& draft, LeaseTable& leases,
                                             const proto::RenewLeasesRequest& request,
                                             TimePoint now) {
  for (const proto::Attachment& attachment : request.attachments()) {
    if (const auto validity =
            validate_generation(draft, attachment.volume_id(), attachment.generation());
        !validity) {
      return forward_error(validity);
    }
  }
  proto::RenewLeasesReply reply;
  reply.set_lease_nanoseconds(leases.get_lease_duration().count());
  for (const proto::Attachment& attachment : request.attachments()) {
    if (const proto::VolumeRecord* volume =
            find_attachment(draft, attachment.volume_id(), attachment.generation())) {
      leases.renew_lease(*volume, now);
      record_holder_progress(draft, *volume, attachment);
      volume = draft.find_volume(attachment.volume_id());
      if (volume->settings_revision() != attachment.settings_revision()) {
        *reply.add_changed() = describe_volume(*volume);
      } else if (volume->applied_revision() != attachment.settings_revision()) {
        proto::VolumeRecord updated = *volume;
        updated.set_applied_revision(attachment.settings_revision());
        draft.put_volume(updated);
      }
    } else {
      *reply.add_fenced() = attachment;
    }
  }
  return reply;
}

}  // namespace kobalt
