#include "monitor/catalog/catalog.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/mutation.h"
#include "base/units.h"
#include "protocol/messages/layer_codec.h"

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

std::string describe_settings(const proto::ChangeSettingsRequest& request) {
  std::vector<std::string> settings;
  if (request.has_size_bytes()) {
    settings.push_back("size " + format_size(request.size_bytes()));
  }
  if (request.has_iops()) {
    settings.push_back(fmt::format("iops {}", request.iops()));
  }
  if (request.has_bytes_per_second()) {
    settings.push_back("bandwidth " + format_size(request.bytes_per_second()));
  }
  if (request.has_burst_nanoseconds()) {
    settings.push_back(fmt::format("burst {}ms", request.burst_nanoseconds() / 1'000'000));
  }
  return fmt::to_string(fmt::join(settings, ", "));
}

}  // namespace

std::optional<Result<proto::VolumeInfo>> find_creation(const ChangeDraft& draft,
                                                       const std::string& name,
                                                       std::uint64_t request_token) {
  const proto::VolumeRecord* volume = draft.find_volume(name);
  if (volume != nullptr && is_repetition(volume->create_token(), request_token)) {
    return describe_volume(draft, *volume);
  }
  if (draft.has_command(request_token) && !is_mutated("identity_repeat_creation")) {
    return make_error(ErrorCode::kNotFound,
                      "volume {} was created, and another command has deleted or renamed it",
                      quote_text(name));
  }
  return std::nullopt;
}

Result<proto::VolumeInfo> create_volume(ChangeDraft& draft,
                                        const proto::CreateVolumeRequest& request) {
  if (auto outcome = find_creation(draft, request.name(), request.request_token())) {
    return std::move(*outcome);
  }
  return add_volume(draft, request).map([&](proto::VolumeInfo volume) {
    draft.log_action({"volume.create", volume.name(), "size " + format_size(volume.size_bytes()),
                      volume.volume_id()});
    return volume;
  });
}

Result<proto::VolumeInfo> add_volume(ChangeDraft& draft,
                                     const proto::CreateVolumeRequest& request) {
  const Result<void> validity =
      validate_name(request.name())
          .and_then([&] { return validate_size(request.size_bytes()); })
          .and_then([&] {
            return request.importer().empty()
                       ? Result<void>()
                       : validate_holder(request.importer()).and_then([&] {
                           return check_enabled(draft, Feature::kAtomicImport, "an import");
                         });
          })
          .and_then([&] {
            return request.has_known_sequence()
                       ? check_within_journal(draft, request.known_sequence())
                       : Result<void>();
          });
  if (!validity) {
    return forward_error(validity);
  }
  if (const Result<void> available = check_name_available(draft, request.name()); !available) {
    return forward_error(available);
  }
  const ClusterState& state = draft.get_state();
  // If the state still has the name, this draft releases it.
  const std::uint64_t release_sequence = state.get_volume_ids().contains(request.name())
                                             ? draft.get_next_sequence()
                                             : state.get_name_release_sequence(request.name());
  if (const Result<void> current = check_not_superseded("the name " + quote_text(request.name()),
                                                        release_sequence, request.known_sequence());
      !current && request.has_known_sequence()) {
    return forward_error(current);
  }
  proto::VolumeRecord volume;
  volume.set_volume_id(draft.allocate_volume_id());
  volume.set_name(request.name());
  volume.set_size_bytes(request.size_bytes());
  volume.set_is_clean(true);
  volume.set_importer(request.importer());
  if (const proto::VolumeLimits& limits = draft.get_default_limits(); limits.ByteSizeLong() > 0) {
    *volume.mutable_limits() = limits;
  }
  *volume.mutable_layers() = encode_layer_set(LayerSet(0));
  volume.set_create_token(request.request_token());
  record_command(draft, volume, request.request_token());
  draft.put_volume(volume);
  return describe_volume(draft, volume);
}

Result<proto::VolumeInfo> get_volume(const ChangeDraft& draft, LeaseTable& leases,
                                     const proto::GetVolumeRequest& request, TimePoint now) {
  return load_volume(draft, request.name(), request.volume_id()).map([&](const auto& volume) {
    proto::VolumeInfo info = describe_volume(draft, volume);
    info.set_is_holder_silent(!info.holder().empty() && leases.is_holder_silent(volume, now));
    for (const proto::ExportRecord& record : volume.exports()) {
      if (record.phase() != proto::PHASE_ENDED) {
        (*info.mutable_session_ids())[record.gateway().name()] = record.first_session_id();
        (*info.mutable_attach_tokens())[record.gateway().name()] = record.attach_token();
      }
    }
    return info;
  });
}

Result<proto::VolumeInfo> change_settings(ChangeDraft& draft,
                                          const proto::ChangeSettingsRequest& request) {
  const char* action = request.has_size_bytes() ? "volume.resize" : "volume.limit";
  return update_volume(
      draft, VolumeCommand::from_request(request, action, describe_settings(request)),
      [&](proto::VolumeRecord& volume) {
        return change_size(volume,
                           request.has_size_bytes() ? request.size_bytes() : volume.size_bytes())
            .and_then([&] { return change_limits(*volume.mutable_limits(), request); });
      });
}

Result<proto::VolumeLimits> change_default_limits(ChangeDraft& draft,
                                                  const proto::ChangeSettingsRequest& request) {
  proto::VolumeLimits limits = draft.get_default_limits();
  if (draft.has_command(request.request_token())) {
    return limits;
  }
  return change_limits(limits, request).map([&] {
    draft.add_command(request.request_token());
    draft.set_default_limits(limits);
    draft.log_action({"cluster.default-limit", "cluster", describe_settings(request)});
    return limits;
  });
}

proto::ListVolumesReply list_volumes(const ClusterState& state,
                                     const proto::ListVolumesRequest& request) {
  const ChangeDraft draft(state);
  proto::ListVolumesReply reply;
  const int max_count = request.max_count() == 0
                            ? kMaxListedVolumes
                            : std::min<std::uint32_t>(request.max_count(), kMaxListedVolumes);
  const auto& volume_ids = state.get_volume_ids();
  std::size_t size_bytes = 0;
  for (auto entry = volume_ids.upper_bound(request.start_after()); entry != volume_ids.end();
       ++entry) {
    if (reply.volumes_size() == max_count || size_bytes >= kMaxListedBytes) {
      reply.set_has_more(true);
      break;
    }
    const proto::VolumeRecord& volume = state.get_volumes().at(entry->second);
    if (request.holder().empty() || request.holder() == volume.holder() ||
        request.holder() == volume.standby()) {
      size_bytes += (*reply.add_volumes() = describe_volume(draft, volume)).ByteSizeLong();
    }
  }
  return reply;
}

}  // namespace kobalt
