#include "gateway/exports/target_lookup.h"

#include <limits>
#include <utility>

#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

/// A nonzero id in `key` replaces its part of `name`.
void request_target(MonitorChannel& monitors, const ExportKey& key, const std::string& name,
                    Callback<proto::VolumeInfo> callback) {
  if (!is_snapshot_name(name)) {
    proto::GetVolumeRequest request;
    request.set_name(name);
    request.set_volume_id(key.volume_id);
    monitors.call_method(kGetVolume, request, kGatewayRequestTimeout, std::move(callback));
    return;
  }
  // The monitors record no attachment of a snapshot. With this epoch they send no map either.
  proto::AttachVolumeRequest request = build_attach_request(key, name);
  request.set_known_epoch(std::numeric_limits<Epoch>::max());
  monitors.call_method(
      kAttachVolume, request, kGatewayRequestTimeout,
      [callback = std::move(callback)](const Result<proto::AttachVolumeReply>& reply) mutable {
        callback(reply.map([](const auto& value) { return value.volume(); }));
      });
}

}  // namespace

proto::AttachVolumeRequest build_attach_request(const ExportKey& key, const std::string& name) {
  proto::AttachVolumeRequest request;
  request.set_name(name);
  request.set_volume_id(key.volume_id);
  request.set_snapshot_id(key.snapshot_layer ? *key.snapshot_layer + 1 : 0);
  return request;
}

void find_target(MonitorChannel& monitors, const std::string& name,
                 Callback<proto::VolumeInfo> callback) {
  request_target(monitors, {}, name, std::move(callback));
}

void find_target(MonitorChannel& monitors, const ExportKey& key, const std::string& former_name,
                 Callback<proto::VolumeInfo> callback) {
  request_target(
      monitors, key, former_name,
      [key, former_name, callback = std::move(callback)](Result<proto::VolumeInfo> target) mutable {
        if (target && get_export_key(*target) != key) {
          target = make_error(ErrorCode::kNotFound, "'{}' was replaced", former_name);
        }
        callback(std::move(target));
      });
}

}  // namespace kobalt
