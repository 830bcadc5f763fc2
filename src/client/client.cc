#include "client/client.h"

#include "client/cluster/map_bootstrap.h"
#include "client/migration/shared_volume.h"
#include "client/volume/client_context.h"
#include "protocol/messages/monitor_methods.h"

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
    if (volume && volume->holder() != name && volume->standby() != name) {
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
    : rpc_context_(context),
      context_(std::make_unique<ClientContext>(context, options.monitor_addresses, options.tuning,
                                               std::move(options.origin_cache))),
      attacher_(
          std::make_unique<Attacher>(*context_, std::move(options.holder_name), options.lock_id)) {
  context_->holder_name = attacher_->get_holder_name();
  context_->servers.get_cluster().get_saturation_detector().set_source(
      options.thread.read_busy_time);
  if (options.group != nullptr) {
    context_->shard_host.emplace(*options.group, std::move(options.thread), context_->operations,
                                 context_->servers);
  }
}

Client::~Client() = default;

void Client::attach_volume(const std::string& name, proto::AttachMode mode,
                           VolumeCallback callback) {
  attacher_->attach_volume(make_attach_request(name, mode),
                           make_attach_completion(std::move(callback)));
}

void Client::attach_volume(proto::AttachVolumeRequest request, Callback<DescribedVolume> callback) {
  attacher_->attach_volume(
      std::move(request), [callback = std::move(callback)](Result<Attached> attached) mutable {
        callback(attached.map(
            [](Attached& value) { return DescribedVolume{std::move(value.volume), value.info}; }));
      });
}

std::unique_ptr<Volume> Client::resume_volume(const proto::VolumeInfo& volume) {
  return std::make_unique<SharedVolume>(*attacher_, volume, nullptr);
}

void Client::set_address_handler(std::function<void(const proto::ServerAddresses&)> handler) {
  context_->servers.set_address_handler([this, handler = std::move(handler)] {
    const ClusterMap& map = context_->servers.get_map();
    proto::ServerAddresses addresses;
    addresses.set_epoch(map.epoch);
    addresses.set_founding_id(context_->servers.get_cluster().get_founding_id().value_or(0));
    for (const auto& [server_id, entry] : map.servers) {
      if (!entry.address.empty()) {
        addresses.add_addresses(entry.address);
      }
    }
    handler(addresses);
  });
}

bool Client::poll_server_map(const proto::ServerAddresses& addresses) {
  if (!map_bootstrap_ && !addresses.addresses().empty()) {
    map_bootstrap_ = std::make_unique<MapBootstrap>(rpc_context_, context_->servers, addresses);
  }
  return map_bootstrap_ && map_bootstrap_->poll_map();
}

std::unique_ptr<Volume> Client::continue_snapshot(const proto::AttachmentCheckpoint& checkpoint) {
  std::unique_ptr<Volume> snapshot;
  attacher_->continue_attachment(
      checkpoint, [&](Result<Attached> attached) { snapshot = std::move(attached->volume); });
  KOBALT_CHECK(snapshot != nullptr);
  return snapshot;
}

void Client::refresh_settings() { context_->leases.renew_early(); }

void Client::exclude_pauses_from_timeouts() {
  attacher_->get_monitors().exclude_pauses_from_timeouts();
}

ClientStatistics Client::collect_statistics() const { return context_->meter.collect_statistics(); }

void Client::attach_shareable_volume(const std::string& name, proto::AttachMode mode,
                                     std::optional<std::uint64_t> known_sequence,
                                     VolumeCallback callback, VolumeId volume_id,
                                     const proto::ExportSettings* export_settings) {
  MonitorChannel& monitors = attacher_->get_monitors();
  if (mode == proto::ATTACH_HANDOVER) {
    proto::SharingRequest request = attacher_->build_sharing_request(name);
    request.set_volume_id(volume_id);
    if (export_settings != nullptr) {
      *request.mutable_export_settings() = *export_settings;
    }
    monitors.call_method(kJoinVolume, request, kSharingTimeout,
                         make_standby_completion(*attacher_, std::move(callback)));
  } else if (mode == proto::ATTACH_RESUME) {
    proto::GetVolumeRequest request;
    request.set_name(name);
    request.set_volume_id(volume_id);
    monitors.call_method(kGetVolume, request, kSharingTimeout,
                         make_standby_completion(*attacher_, std::move(callback)));
  } else {
    proto::AttachVolumeRequest request = make_attach_request(name, mode);
    request.set_volume_id(volume_id);
    request.set_is_shareable(true);
    if (export_settings != nullptr) {
      *request.mutable_export_settings() = *export_settings;
    }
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
