#include "monitor/catalog.h"

#include "base/units.h"
#include "monitor/snapshots.h"
#include "protocol/layer_codec.h"

namespace kobalt {
namespace {

constexpr Duration kDefaultBurst = std::chrono::milliseconds(200);
/// Covers the lateness of timers, which would otherwise lower the rate.
constexpr Duration kMinBurst = std::chrono::milliseconds(10);
constexpr Duration kMaxBurst = std::chrono::hours(1);
constexpr std::uint64_t kMinBytesPerSecond = 64 * kKiB;

Result<void> validate_size(std::uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes % kBlockBytes != 0 || size_bytes > kMaxVolumeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume size of {} bytes is invalid: use a positive multiple of {} up to {}",
                      size_bytes, kBlockBytes, format_size(kMaxVolumeBytes));
  }
  return {};
}

Result<void> change_size(proto::VolumeRecord& volume, std::uint64_t size_bytes) {
  if (size_bytes < volume.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument, "volume '{}' has {} and cannot shrink to {}",
                      volume.name(), format_size(volume.size_bytes()), format_size(size_bytes));
  }
  volume.set_size_bytes(size_bytes);
  return validate_size(size_bytes);
}

Result<void> change_limits(proto::VolumeLimits& limits,
                           const proto::ChangeSettingsRequest& request) {
  if (request.has_iops()) {
    limits.set_iops(request.iops());
  }
  if (request.has_bytes_per_second()) {
    limits.set_bytes_per_second(request.bytes_per_second());
  }
  if (request.has_burst_nanoseconds()) {
    limits.set_burst_nanoseconds(request.burst_nanoseconds());
  } else if (limits.burst_nanoseconds() == 0) {
    limits.set_burst_nanoseconds(kDefaultBurst.count());
  }
  if (limits.bytes_per_second() != 0 && limits.bytes_per_second() < kMinBytesPerSecond) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a bandwidth of {} bytes per second is below the minimum of {}; add a unit, as in 200M",
        limits.bytes_per_second(), format_size(kMinBytesPerSecond));
  }
  if (const Duration burst(limits.burst_nanoseconds()); burst < kMinBurst || burst > kMaxBurst) {
    return make_error(ErrorCode::kInvalidArgument, "the burst must be between {} and {}",
                      format_duration(kMinBurst), format_duration(kMaxBurst));
  }
  return {};
}

}  // namespace

Result<proto::VolumeInfo> create_volume(ChangeDraft& draft,
                                        const proto::CreateVolumeRequest& request) {
  const Result<void> validity =
      validate_name(request.name()).and_then([&] { return validate_size(request.size_bytes()); });
  if (!validity) {
    return forward_error(validity);
  }
  if (const proto::VolumeRecord* existing = draft.find_volume(request.name())) {
    if (is_repetition(existing->create_token(), request.request_token())) {
      return describe_volume(*existing);
    }
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists; choose another name",
                      request.name());
  }
  proto::VolumeRecord volume;
  volume.set_volume_id(draft.allocate_volume_id());
  volume.set_name(request.name());
  volume.set_size_bytes(request.size_bytes());
  volume.set_is_clean(true);
  *volume.mutable_layers() = encode_layer_set(LayerSet(0));
  volume.set_create_token(request.request_token());
  record_command(draft, volume, 0);
  draft.put_volume(volume);
  return describe_volume(volume);
}

Result<proto::VolumeInfo> get_volume(const ChangeDraft& draft,
                                     const proto::GetVolumeRequest& request) {
  return load_volume(draft, request.name()).map(describe_volume);
}

Result<proto::VolumeInfo> change_settings(ChangeDraft& draft,
                                          const proto::ChangeSettingsRequest& request) {
  return update_volume(
      draft, request.name(), request.request_token(), request.known_sequence(),
      [&](proto::VolumeRecord& volume) {
        return change_size(volume,
                           request.has_size_bytes() ? request.size_bytes() : volume.size_bytes())
            .and_then([&] { return change_limits(*volume.mutable_limits(), request); });
      });
}

proto::ListVolumesReply list_volumes(const ClusterState& state,
                                     const proto::ListVolumesRequest& request) {
  proto::ListVolumesReply reply;
  const auto& volume_ids = state.get_volume_ids();
  for (auto entry = volume_ids.upper_bound(request.start_after()); entry != volume_ids.end();
       ++entry) {
    if (reply.volumes_size() == kMaxListedVolumes) {
      reply.set_has_more(true);
      break;
    }
    const proto::VolumeRecord& volume = state.get_volumes().at(entry->second);
    if (request.holder().empty() || request.holder() == volume.holder() ||
        request.holder() == volume.sharer()) {
      *reply.add_volumes() = describe_volume(volume);
    }
  }
  return reply;
}

Result<proto::Empty> delete_volume(ChangeDraft& draft, LeaseTable& leases,
                                   const proto::DeleteVolumeRequest& request) {
  // Checked first, so that a repetition cannot delete a new volume of the same name.
  if (request.request_token() != 0 && draft.has_delete_token(request.request_token())) {
    return {};
  }
  Result<proto::VolumeRecord> volume = load_volume(draft, request.name());
  const Result<void> validity = volume.and_then(check_detached).and_then([&] {
    return check_not_superseded(*volume, request.known_sequence());
  });
  if (!validity) {
    return forward_error(validity);
  }
  if (!volume->snapshots().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' has snapshots; see `kobalt snapshot list {0}` and delete them "
                      "first",
                      volume->name());
  }
  volume->set_uses_origins(false);
  release_unused_origins(draft, *volume);
  proto::VolumeRecord tombstone;
  tombstone.set_volume_id(volume->volume_id());
  tombstone.set_is_deleted(true);
  tombstone.set_revision(draft.allocate_revision());
  tombstone.set_delete_token(request.request_token());
  draft.put_volume(tombstone);
  leases.erase_volume(tombstone.volume_id());
  return {};
}

}  // namespace kobalt
