#include "admin/volumes.h"

#include <algorithm>

#include "admin/polling.h"
#include "protocol/messages/limit_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// Several lease renewals.
constexpr Duration kHolderTimeout = std::chrono::seconds(10);

}  // namespace

Result<proto::VolumeInfo> create_volume(Session& session, const std::string& name,
                                        std::uint64_t size_bytes) {
  auto request = session.make_request<proto::CreateVolumeRequest>(name);
  request.set_size_bytes(size_bytes);
  return session.call_monitor(kCreateVolume, request);
}

Result<proto::VolumeInfo> ensure_volume(Session& session, const std::string& name,
                                        std::uint64_t size_bytes) {
  Result<proto::VolumeInfo> volume = create_volume(session, name, size_bytes);
  // A repetition gets kNotFound if its request token did not create the volume of that name.
  if (const auto code = get_error_code(volume);
      code != ErrorCode::kAlreadyExists && code != ErrorCode::kNotFound) {
    return volume;
  }
  Result<proto::VolumeInfo> existing = session.fetch_volume(name);
  if (existing && existing->size_bytes() != size_bytes) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists with {} bytes, not {}",
                      name, existing->size_bytes(), size_bytes);
  }
  if (existing && !existing->origins().empty()) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists as a clone of {}",
                      name, existing->origins(0).name());
  }
  return get_error_code(existing) == ErrorCode::kNotFound ? volume : existing;
}

Result<void> delete_volume(Session& session, const std::string& name, bool is_deferred) {
  auto request = session.make_request<proto::DeleteVolumeRequest>(name);
  request.set_is_deferred(is_deferred);
  return session.call_monitor(kDeleteVolume, request).map(kIgnoreReply);
}

Result<proto::VolumeInfo> fetch_volume_with_usage(Session& session, const std::string& name) {
  auto request = session.make_request<proto::GetVolumeRequest>(name);
  request.set_needs_usage(true);
  return session.call_monitor(kGetVolume, request);
}

Result<void> check_gateway_known(Session& session, const std::string& gateway_name) {
  // Such a credential lists only its own gateway's volumes, and no gateways.
  if (session.get_runtime().get_credential().role == PeerRole::kGateway) {
    return {};
  }
  return session.call_monitor(kListGateways, {})
      .and_then([&](const proto::GatewayList& list) -> Result<void> {
        if (std::ranges::count(list.gateways(), gateway_name, &proto::GatewayInfo::name) == 0) {
          return make_error(
              ErrorCode::kNotFound,
              "gateway '{}' is unknown, and holds no volume; see `kobalt gateway list`",
              gateway_name);
        }
        return {};
      });
}

Result<void> visit_volumes(Session& session, VolumeVisitor visitor,
                           proto::ListVolumesRequest request) {
  if (session.get_runtime().get_credential().role == PeerRole::kGateway) {
    request.set_holder(session.get_config().gateway_name);
  }
  for (bool has_more = true; has_more;) {
    const Result<proto::ListVolumesReply> reply = session.call_monitor(kListVolumes, request);
    if (!reply) {
      return forward_error(reply);
    }
    for (const proto::VolumeInfo& volume : reply->volumes()) {
      visitor(volume);
      request.set_start_after(volume.name());
      // A measurement takes seconds to fail, which each further page would repeat.
      request.set_needs_usage(volume.has_used_bytes());
    }
    has_more = reply->has_more();
  }
  return {};
}

Result<proto::VolumeInfo> change_settings(Session& session,
                                          const proto::ChangeSettingsRequest& request) {
  return session.call_monitor(kChangeSettings, request).map([&](proto::VolumeInfo volume) {
    wait_for_settings(session, request.name());
    return volume;
  });
}

void wait_for_settings(Session& session, const std::string& name) {
  std::string holder = "the holder";
  const Result<void> applied =
      poll_condition(session.get_front_end(), "the holder", kHolderTimeout, [&](Duration) {
        return session.fetch_volume(name).map([&](const proto::VolumeInfo& volume) {
          holder = volume.holder();
          return volume.is_holder_behind() ? PendingWork(holder) : PendingWork();
        });
      });
  if (!applied) {
    session.get_front_end().show_warning(
        fmt::format("The change is recorded, but {} has not confirmed it yet.", holder));
  }
}

Result<proto::VolumeLimits> update_default_limits(Session& session,
                                                  const proto::ChangeSettingsRequest& request) {
  return request.has_iops() || request.has_bytes_per_second() || request.has_burst_nanoseconds()
             ? session.call_monitor(kChangeDefaultLimits, request)
             : session.call_monitor(kGetDefaultLimits, {});
}

}  // namespace kobalt
