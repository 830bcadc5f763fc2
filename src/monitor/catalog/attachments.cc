#include "monitor/catalog/attachments.h"

#include <algorithm>
#include <limits>

#include "base/mutation.h"
#include "monitor/catalog/export_sessions.h"
#include "monitor/catalog/imports.h"
#include "monitor/catalog/sharing.h"
#include "monitor/catalog/snapshots.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/export_address.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

Result<void> validate_attach(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                             const proto::AttachVolumeRequest& request) {
  if (Result<void> validity = validate_holder(request.holder()); !validity) {
    return validity;
  }
  if (Result<void> validity = check_verified(volume); !validity) {
    return validity;
  }
  if (Result<void> validity = check_import_hidden(volume, request); !validity) {
    return validity;
  }
  if (request.export_settings().protocol() == proto::PROTOCOL_DEVICE &&
      !draft.is_enabled(Feature::kKernelDevices)) {
    return check_enabled(draft, Feature::kKernelDevices, "--protocol device");
  }
  proto::ExportRecord scratch_record;
  if (Result<void> validity = apply_export_settings(scratch_record, request.export_settings());
      !validity) {
    return validity;
  }
  if (volume.generation() == std::numeric_limits<Generation>::max()) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' has used its last generation",
                      volume.name());
  }
  if (has_taken_effect(draft, volume, request.request_token())) {
    return make_error(ErrorCode::kFenced,
                      "volume '{}' was attached, but a later attach has issued generation={}",
                      volume.name(), volume.generation());
  }
  if (const proto::ExportRecord* record = find_export_session(volume, request.holder());
      record != nullptr && request.mode() != proto::ATTACH_FORCE &&
      !has_lock(*record, request.lock_id())) {
    return make_error(ErrorCode::kInUse, "volume '{}' is attached to another gateway named {}",
                      volume.name(), request.holder());
  }
  if (request.mode() == proto::ATTACH_HANDOVER) {
    return validate_handover(volume, request);
  }
  if (request.mode() == proto::ATTACH_RESUME) {
    if (volume.holder() != request.holder()) {
      return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is attached to {}, not to {}",
                        volume.name(), volume.holder().empty() ? "no client" : volume.holder(),
                        request.holder());
    }
  } else if (request.mode() != proto::ATTACH_FORCE && !volume.holder().empty()) {
    return make_error(ErrorCode::kInUse,
                      "volume '{}' is attached to {}; detach it there, share it with --migrate, or "
                      "fence it with --force",
                      volume.name(), volume.holder());
  }
  return {};
}

/// Returns whether a standby must wait for the holder's handover.
bool must_defer(const proto::VolumeRecord& volume, LeaseTable& leases,
                const proto::AttachVolumeRequest& request, TimePoint now) {
  return request.mode() == proto::ATTACH_HANDOVER && volume.is_attached() &&
         volume.holder() != request.holder() && !leases.is_holder_silent(volume, now);
}

/// Fences the present attachment. `has_holder_ended` if that can submit no further write.
void advance_generation(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord& volume,
                        bool has_holder_ended, TimePoint now) {
  // The state that a recovery has lost may have had any holder.
  const bool is_takeover = !has_holder_ended || volume.min_next_generation() > volume.generation();
  const std::uint64_t earlier_revision = volume.is_clean() ? 0 : get_takeover_revision(volume);
  abort_import(draft, volume);
  leases.fence_lease(volume, now);
  volume.set_has_fenced_lease(leases.get_lease_wait(volume, now) > Duration::zero());
  volume.set_generation(std::max(volume.generation() + 1, volume.min_next_generation()));
  volume.set_revision(draft.allocate_revision());
  volume.set_takeover_revision(is_takeover ? volume.revision() : earlier_revision);
}

/// A gateway closes its export before it detaches, so it has resumed the volume since.
bool is_detach_cancelled(const proto::VolumeRecord& volume) {
  const proto::ExportRecord* record = find_export_session(volume, volume.holder());
  return record != nullptr && record->phase() == proto::PHASE_OPEN;
}

void issue_generation(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord& volume,
                      const proto::AttachVolumeRequest& request, TimePoint now) {
  // The sender holds the lock of the attachment that it names, so that one no longer reads.
  const bool is_successor = request.mode() == proto::ATTACH_HANDOVER && request.lock_id() != 0 &&
                            request.lock_id() == volume.lock_id();
  if (is_successor) {
    leases.release_lease(volume);
  }
  if (request.mode() == proto::ATTACH_FORCE && volume.is_attached()) {
    draft.log_action({"volume.fence", volume.name(), "of " + volume.holder(), volume.volume_id()});
  }
  advance_generation(draft, leases, volume, is_successor || !volume.is_attached(), now);
  assign_holder(draft, volume, request);
  volume.set_is_attached(true);
  volume.set_applied_revision(volume.settings_revision());
  volume.set_was_clean(volume.is_clean());
  volume.set_is_clean(volume.is_clean() && is_mutated("r6_keep_clean_mark"));
  volume.set_attach_token(request.request_token());
  // The handovers of a migration can follow each other fast enough to starve other commands.
  if (volume.standby().empty()) {
    record_command(draft, volume, request.request_token());
  }
}

/// A new leader would otherwise assume that the fenced lease runs again, and delay the next attach.
void forget_expired_lease(ChangeDraft& draft, LeaseTable& leases, const proto::VolumeRecord& volume,
                          TimePoint now) {
  if (volume.has_fenced_lease() && leases.get_lease_wait(volume, now) == Duration::zero()) {
    proto::VolumeRecord updated = volume;
    updated.set_has_fenced_lease(false);
    draft.put_volume(std::move(updated));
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

std::uint64_t get_takeover_revision(const proto::VolumeRecord& volume) {
  return volume.has_takeover_revision() ? volume.takeover_revision() : volume.revision();
}

Result<proto::AttachVolumeReply> attach_volume(ChangeDraft& draft, LeaseTable& leases,
                                               const proto::AttachVolumeRequest& request,
                                               TimePoint now) {
  if (is_snapshot_name(request.name()) || request.snapshot_id() != 0 ||
      !request.since_snapshot().empty()) {
    return attach_snapshot(draft, request);
  }
  Result<proto::VolumeRecord> found = load_volume(draft, request.name(), request.volume_id());
  if (!found) {
    return forward_error(found);
  }
  proto::VolumeRecord& volume = *found;
  proto::AttachVolumeReply reply;
  if (!is_repetition(volume.attach_token(), request.request_token())) {
    const Result<void> validity = validate_attach(draft, volume, request).and_then([&] {
      return check_not_superseded(draft, volume, request.known_sequence());
    });
    if (!validity) {
      return forward_error(validity);
    }
    if (must_defer(volume, leases, request, now)) {
      volume.set_is_handover_requested(true);
      draft.put_volume(volume);
      reply.set_is_deferred(true);
      return reply;
    }
    issue_generation(draft, leases, volume, request, now);
    if (request.has_export_settings() && volume.standby().empty()) {
      // validate_attach has accepted the settings.
      std::ignore = record_export_settings(volume, request.holder(), request.lock_id(),
                                           request.export_settings());
    }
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
  if (request.probed_generation() != 0) {
    // Only a change needs the commit quorum.
    if (const auto* probed =
            find_attachment(draft, request.volume_id(), request.probed_generation())) {
      draft.put_volume(proto::VolumeRecord(*probed));
    }
    return;
  }
  const proto::VolumeRecord* found =
      find_attachment(draft, request.volume_id(), request.generation());
  if (found == nullptr) {
    return;
  }
  proto::VolumeRecord volume = *found;
  leases.release_lease(volume);
  volume.set_is_attached(false);
  volume.set_is_clean(request.is_clean());
  abort_import(draft, volume);
  if (request.is_clean()) {
    mark_snapshots_ready(volume, get_top_layer(volume.layers()));
  }
  if (!request.keeps_holder() && !is_detach_cancelled(volume)) {
    remove_holder(draft, volume);
    record_command(draft, volume, 0);
  }
  draft.put_volume(volume);
}

Result<proto::VolumeInfo> release_volume(ChangeDraft& draft, LeaseTable& leases,
                                         const proto::SharingRequest& request, TimePoint now) {
  const Result<proto::VolumeRecord> found = load_volume(draft, request.name(), request.volume_id());
  if (!found || !found->is_attached() || found->holder() != request.holder() ||
      found->generation() == std::numeric_limits<Generation>::max() ||
      !leases.is_holder_silent(*found, now)) {
    return leave_volume(draft, request);
  }
  const auto command =
      VolumeCommand::from_request(request, "volume.fence", "of " + request.holder());
  return update_volume(draft, command, [&](auto& volume) {
    advance_generation(draft, leases, volume, /*has_holder_ended=*/false, now);
    volume.set_is_attached(false);
    remove_holder(draft, volume);
    return Result<void>();
  });
}

Result<proto::VolumeInfo> release_ended_holder(ChangeDraft& draft, LeaseTable& leases,
                                               const proto::SharingRequest& request,
                                               TimePoint now) {
  // A repetition says nothing about a holder that has attached since.
  const Result<proto::VolumeRecord> found = load_volume(draft, request.name(), request.volume_id());
  const bool is_repeated = found && has_taken_effect(draft, *found, request.request_token());
  if (found && !is_repeated && !found->is_clean() && get_takeover_revision(*found) != 0 &&
      !is_member(*found, request.holder()) && found->writer() != request.holder()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' was last attached to {}, not to {}. Use --machine-is-off with "
                      "that gateway, and only if no earlier holder can run any more",
                      found->name(), found->holder().empty() ? found->writer() : found->holder(),
                      request.holder());
  }
  return release_volume(draft, leases, request, now).map([&](proto::VolumeInfo info) {
    if (!is_repeated) {
      proto::VolumeRecord volume = *draft.find_volume(info.volume_id());
      volume.set_takeover_revision(0);
      draft.put_volume(std::move(volume));
    }
    return info;
  });
}

void fence_generations(ChangeDraft& draft, LeaseTable& leases, proto::VolumeRecord volume,
                       Generation generation) {
  volume.set_min_next_generation(std::max(volume.min_next_generation(), generation + 1));
  advance_generation(draft, leases, volume, /*has_holder_ended=*/false, {});
  volume.set_exclusive_generation(volume.generation());
  volume.set_has_fenced_lease(true);
  volume.set_is_attached(false);
  volume.clear_standby();
  draft.put_volume(std::move(volume));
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
  // In a short loop of their own, the cache misses of the lookups overlap.
  for (const proto::Attachment& attachment : request.attachments()) {
    if (const auto* volume =
            find_attachment(draft, attachment.volume_id(), attachment.generation())) {
      leases.renew_lease(*volume, now);
    }
  }
  proto::RenewLeasesReply reply;
  reply.set_lease_nanoseconds(leases.get_lease_duration().count());
  for (const proto::Attachment& attachment : request.attachments()) {
    if (const proto::VolumeRecord* volume =
            find_attachment(draft, attachment.volume_id(), attachment.generation())) {
      record_holder_progress(draft, *volume, attachment);
      forget_expired_lease(draft, leases, *draft.find_volume(attachment.volume_id()), now);
      volume = draft.find_volume(attachment.volume_id());
      if (volume->settings_revision() != attachment.settings_revision()) {
        *reply.add_changed() = describe_volume(*volume);
      } else if (volume->applied_revision() != attachment.settings_revision()) {
        proto::VolumeRecord updated = *volume;
        updated.set_applied_revision(attachment.settings_revision());
        draft.put_volume(std::move(updated));
      }
    } else {
      *reply.add_fenced() = attachment;
    }
  }
  return reply;
}

}  // namespace kobalt
