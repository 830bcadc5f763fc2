#include "client/client.h"

#include "client/client_context.h"
#include "client/shared_volume.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

using VolumeCallback = Callback<std::unique_ptr<Volume>>;

constexpr Duration kSharingTimeout = std::chrono::seconds(30);

proto::AttachVolumeRequest make_attach_request(const std::string& name, proto::AttachMode mode) {
  proto::AttachVolumeRequest request;
  request.set_name(name);
  request.set_mode(mode);
  return request;
}

Callback<Attached> make_attach_completion(VolumeCallback callback) {
  return [callback = std::move(callback)](Result<Attached> attached) mutable {
    callback(attached.map([](Attached& value) { return std::move(value.volume); }));
  };
}

/// Returns a callback that makes a SharedVolume without an attachment.
Callback<proto::VolumeInfo> make_standby_completion(Attacher& attacher, VolumeCallback callback) {
  return [&attacher, callback = std::move(callback)](Result<proto::VolumeInfo> volume) mutable {
    const std::string& name = attacher.get_holder_name();
    if (volume && volume->holder() != name && volume->sharer() != name) {
      volume = make_error(ErrorCode::kFailedPrecondition,
                          "volume '{}' is attached to {}, not to {}", volume->name(),
                          volume->holder().empty() ? "no client" : volume->holder(), name);
    }
    callback(volume.map([&](const proto::VolumeInfo& info) {
      return std::make_unique<SharedVolume>(attacher, info, nullptr);
    }));
  };
}

}  // namespace

Client::Client(const RpcContext& context, ClientOptions options)
    : context_(std::make_unique<ClientContext>(context, options.monitor_addresses, options.tuning)),
      attacher_(
          std::make_unique<Attacher>(*context_, std::move(options.holder_name), options.lock_id)) {}

Client::~Client() = default;

void Client::attach_volume(const std::string& name, proto::AttachMode mode,
                           VolumeCallback callback) {
  attacher_->attach_volume(make_attach_request(name, mode),
                           make_attach_completion(std::move(callback)));
}

void Client::attach_changes(const std::string& name, const std::string& since_snapshot,
                            VolumeCallback callback) {
  proto::AttachVolumeRequest request = make_attach_request(name, proto::ATTACH_EXCLUSIVE);
  request.set_since_snapshot(since_snapshot);
  attacher_->attach_volume(std::move(request), make_attach_completion(std::move(callback)));
}

ClientStatistics Client::collect_statistics() const { return context_->meter.collect_statistics(); }

void Client::attach_shareable_volume(const std::string& name, proto::AttachMode mode,
                                     std::optional<std::uint64_t> known_sequence,
                                     VolumeCallback callback) {
  MonitorChannel& monitors = attacher_->get_monitors();
  if (mode == proto::ATTACH_TURN) {
    monitors.call_method(kJoinVolume, attacher_->build_sharing_request(name), kSharingTimeout,
                         make_standby_completion(*attacher_, std::move(callback)));
  } else if (mode == proto::ATTACH_RESUME) {
    proto::GetVolumeRequest request;
    request.set_name(name);
    monitors.call_method(kGetVolume, request, kSharingTimeout,
                         make_standby_completion(*attacher_, std::move(callback)));
  } else {
    proto::AttachVolumeRequest request = make_attach_request(name, mode);
    request.set_is_shareable(true);
    if (known_sequence) {
      request.set_known_sequence(*known_sequence);
    }
    attacher_->attach_volume(std::move(request), [this, callback = std::move(callback)](
                                                     Result<Attached> attached) mutable {
      callback(attached.map([&](Attached& value) {
        return std::make_unique<SharedVolume>(*attacher_, value.info, std::move(value.volume));
      }));
    });
  }
}

}  // namespace kobalt
