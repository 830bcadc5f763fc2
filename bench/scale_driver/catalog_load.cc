#include "catalog_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/units.h"
#include "protocol/messages/layer_codec.h"
#include "protocol/messages/monitor_methods.h"
#include "volume_commands.h"

namespace kobalt::scale {
namespace {

constexpr std::size_t kDepth = 128;
constexpr Duration kMonitorTimeout = std::chrono::seconds(60);
constexpr Duration kRenewalInterval = std::chrono::seconds(1);
constexpr Duration kProbeInterval = std::chrono::milliseconds(100);
constexpr const char* kProbeSnapshotName = "probe@latency";

void apply_settings(proto::Attachment& attachment, const proto::VolumeInfo& volume) {
  attachment.set_volume_id(volume.volume_id());
  attachment.set_generation(volume.generation());
  attachment.set_settings_revision(volume.settings_revision());
  attachment.set_settled_layer(volume.has_pending_snapshot() ? get_top_layer(volume.layers()) : 0);
}

}  // namespace

CatalogLoad::CatalogLoad(const RpcContext& context, std::vector<std::string> monitor_addresses)
    : context_(context),
      monitor_addresses_(std::move(monitor_addresses)),
      monitors_(context, monitor_addresses_),
      probe_timer_(context.loop) {}

void CatalogLoad::register_commands(CommandTable& commands) {
  commands["start_gateways"] = std::bind_front(&CatalogLoad::start_gateways, this);
  commands["rotate_snapshots"] = std::bind_front(&CatalogLoad::rotate_snapshots, this);
  commands["start_command_probe"] = [this](const Json&, Callback<Json> callback) {
    run_command_probe();
    callback(Json::object());
  };
  commands["take_catalog_statistics"] = [this](const Json&, Callback<Json> callback) {
    callback(take_statistics());
  };
}

void CatalogLoad::start_gateways(const Json& arguments, Callback<Json> callback) {
  while (gateways_.size() < arguments.at("gateway_count")) {
    gateways_.emplace_back(context_, monitor_addresses_);
  }
  const auto attach_volume = [this](std::size_t index, Callback<void> task_callback) {
    Gateway& gateway = gateways_[index % gateways_.size()];
    proto::AttachVolumeRequest request;
    request.set_name(get_volume_name(index));
    request.set_holder(fmt::format("gateway-{}", index % gateways_.size()));
    request.set_request_token(context_.loop.generate_random());
    request.set_known_epoch(std::numeric_limits<Epoch>::max());
    gateway.monitors.call_method(
        kAttachVolume, request, kMonitorTimeout,
        [this, &gateway, finish = std::move(task_callback)](const auto& reply) mutable {
          finish(reply.map([&](const proto::AttachVolumeReply& attached) {
            apply_settings(*gateway.renewal.add_attachments(), attached.volume());
            if (gateway.renewal.attachments_size() == 1) {
              gateway.timer.start(
                  Duration(context_.loop.generate_random() % kRenewalInterval.count()),
                  [this, &gateway] { renew_leases(gateway); });
            }
          }));
        });
  };
  run_tasks(arguments.at("attachment_count"), kDepth, attach_volume,
            make_empty_reply(std::move(callback)));
}

void CatalogLoad::renew_leases(Gateway& gateway) {
  gateway.monitors.call_method(
      kRenewLeases, gateway.renewal, kMonitorTimeout,
      [this, &gateway,
       start_time = context_.loop.get_time()](const Result<proto::RenewLeasesReply>& reply) {
        max_renewal_latency_ =
            std::max(max_renewal_latency_, context_.loop.get_time() - start_time);
        gateway.timer.start(kRenewalInterval, [this, &gateway] { renew_leases(gateway); });
        if (!reply) {
          return;
        }
        KOBALT_CHECK(reply->fenced().empty());
        ++renewal_count_;
        change_count_ += reply->changed_size();
        for (const proto::VolumeInfo& volume : reply->changed()) {
          apply_settings(*std::ranges::find(*gateway.renewal.mutable_attachments(),
                                            volume.volume_id(), &proto::Attachment::volume_id),
                         volume);
        }
      });
}

void CatalogLoad::rotate_snapshots(const Json& arguments, Callback<Json> callback) {
  const auto rotate_volume =
      [this, created = arguments.at("created").get<std::deque<std::string>>(),
       deleted = arguments.value("deleted", "")](std::size_t index, Callback<void> task_callback) {
        const std::string prefix = get_volume_name(index) + "@";
        create_snapshots(prefix, created,
                         [this, prefix, deleted,
                          finish = std::move(task_callback)](const Result<void>& result) mutable {
                           result && !deleted.empty()
                               ? send_command(kDeleteSnapshot, prefix + deleted, std::move(finish))
                               : finish(result);
                         });
      };
  const std::size_t volume_count = arguments.at("volume_count");
  const Duration interval = Duration(std::chrono::seconds(arguments.value("seconds", 0))) /
                            std::max<std::int64_t>(1, static_cast<std::int64_t>(volume_count));
  const auto schedule_volume = [this, rotate_volume, interval,
                                start_time = context_.loop.get_time()](
                                   std::size_t index, Callback<void> task_callback) {
    const TimePoint due_time = start_time + interval * static_cast<std::int64_t>(index);
    context_.loop.start_timer(std::max(due_time - context_.loop.get_time(), Duration()),
                              [rotate_volume, index, finish = std::move(task_callback)]() mutable {
                                rotate_volume(index, std::move(finish));
                              });
  };
  run_tasks(volume_count, arguments.value("depth", kDepth), schedule_volume,
            make_empty_reply(std::move(callback)));
}

void CatalogLoad::create_snapshots(const std::string& prefix, std::deque<std::string> names,
                                   Callback<void> callback) {
  if (names.empty()) {
    callback({});
    return;
  }
  const std::string name = prefix + names.front();
  names.pop_front();
  send_command(kCreateSnapshot, name,
               [this, prefix, names = std::move(names),
                callback = std::move(callback)](const Result<void>& result) mutable {
                 result ? create_snapshots(prefix, std::move(names), std::move(callback))
                        : callback(result);
               });
}

void CatalogLoad::send_command(Method<proto::SnapshotRequest, proto::VolumeInfo> method,
                               const std::string& name, Callback<void> callback) {
  proto::SnapshotRequest request;
  request.set_name(name);
  request.set_request_token(context_.loop.generate_random());
  request.set_created_unix_seconds(std::time(nullptr));
  monitors_.call_method(method, request, kMonitorTimeout,
                        [this, start_time = context_.loop.get_time(),
                         callback = std::move(callback)](const auto& reply) mutable {
                          max_command_latency_ =
                              std::max(max_command_latency_, context_.loop.get_time() - start_time);
                          callback(reply.map([](const proto::VolumeInfo&) {}));
                        });
}

void CatalogLoad::run_command_probe() {
  send_command(kCreateSnapshot, kProbeSnapshotName, [this](const Result<void>& created) {
    KOBALT_CHECK(created.has_value());
    send_command(kDeleteSnapshot, kProbeSnapshotName, [this](const Result<void>& deleted) {
      KOBALT_CHECK(deleted.has_value());
      probe_timer_.start(kProbeInterval, [this] { run_command_probe(); });
    });
  });
}

Json CatalogLoad::take_statistics() {
  return {{"max_command_seconds", convert_to_seconds(std::exchange(max_command_latency_, {}))},
          {"max_renewal_seconds", convert_to_seconds(std::exchange(max_renewal_latency_, {}))},
          {"renewal_count", std::exchange(renewal_count_, 0)},
          {"change_count", std::exchange(change_count_, 0)}};
}

}  // namespace kobalt::scale
