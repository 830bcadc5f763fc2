#include "client/volume/attacher.h"

#include "base/mutation.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kAttachTimeout = std::chrono::seconds(30);

}  // namespace

void Attacher::attach_volume(proto::AttachVolumeRequest request, Callback<Attached> callback,
                             Task grant_handler) {
  request.set_holder(holder_name_);
  request.set_lock_id(lock_id_);
  request.set_request_token(get_loop().generate_random());
  send_request(std::move(request), std::move(callback), std::move(grant_handler));
}

void Attacher::send_request(proto::AttachVolumeRequest request, Callback<Attached> callback,
                            Task grant_handler) {
  request.set_known_epoch(context_.servers.get_map().epoch);
  if (!context_.servers.get_map().servers.empty()) {
    request.set_founding_id(context_.servers.get_cluster().get_founding_id().value_or(0));
  }
  get_monitors().call_method(
      kAttachVolume, request, kAttachTimeout,
      [this, request, grant_handler = std::move(grant_handler),
       callback = std::move(callback)](const Result<proto::AttachVolumeReply>& reply) mutable {
        if (reply && context_.servers.get_map().epoch < request.known_epoch()) {
          // The client has returned to an earlier epoch (rule R2), to which the update does not
          // apply.
          send_request(std::move(request), std::move(callback), std::move(grant_handler));
          return;
        }
        const Result<void> accepted = reply ? accept_reply(*reply) : forward_error(reply);
        if (!accepted) {
          callback(forward_error(accepted));
          return;
        }
        if (grant_handler) {
          grant_handler();
        }
        get_loop().start_timer(
            Duration(is_mutated("r8_skip_lease_wait") ? 0 : reply->lease_wait_nanoseconds()),
            lifetime_.guard(
                [this, info = reply->volume(),
                 grant = AttachmentGrant{.is_clean = reply->was_clean(),
                                         .first_epoch = is_mutated("r3_return_before_first_epoch")
                                                            ? 0
                                                            : context_.servers.get_map().epoch,
                                         .has_unfenced_server = reply->has_unfenced_server(),
                                         .founding_id = reply->founding_id()},
                 callback = std::move(callback)]() mutable {
                  start_attachment(info, grant, std::move(callback));
                }));
      });
}

void Attacher::continue_attachment(const proto::AttachmentCheckpoint& checkpoint,
                                   Callback<Attached> callback) {
  const bool is_snapshot = checkpoint.volume().generation() == 0;
  KOBALT_CHECK(!context_.servers.get_map().rows.empty() &&
               (is_snapshot || checkpoint.restart_count() > 0));
  start_attachment(checkpoint.volume(),
                   {.is_clean = is_snapshot || is_mutated("r14_continue_as_clean"),
                    .first_epoch = checkpoint.first_epoch(),
                    .has_unfenced_server = checkpoint.has_unfenced_server(),
                    .restart_count = checkpoint.restart_count(),
                    .min_epoch = checkpoint.min_epoch(),
                    .founding_id = checkpoint.founding_id()},
                   std::move(callback));
}

void Attacher::start_attachment(const proto::VolumeInfo& info, AttachmentGrant grant,
                                Callback<Attached> callback) {
  auto volume = std::make_unique<AttachedVolume>(context_, info, grant);
  if (!grant.has_unfenced_server || !info.has_pending_snapshot()) {
    callback(Attached{std::move(volume), info});
    return;
  }
  const auto waiting =
      waiting_attachments_.insert(waiting_attachments_.end(), {std::move(volume), info});
  waiting->volume->set_settings_handler([waiting](const proto::VolumeInfo& changed) {
    waiting->info = changed;
    return true;
  });
  auto finish = lifetime_.guard([this, waiting, callback = std::move(callback)]() mutable {
    Attached attached = std::move(*waiting);
    waiting_attachments_.erase(waiting);
    attached.volume->set_settings_handler(nullptr);
    callback(std::move(attached));
  });
  // The callback may destroy the volume.
  waiting->volume->call_when_writable(
      [this, finish = std::move(finish)]() mutable { get_loop().defer_task(std::move(finish)); });
}

Result<void> Attacher::accept_reply(const proto::AttachVolumeReply& reply) {
  if (reply.is_deferred()) {
    return make_error(ErrorCode::kConflict, "the holder has been asked to hand the volume over");
  }
  return context_.servers.apply_map_update(reply.map_update(), find_founding_id(reply))
      .and_then([&]() -> Result<void> {
        if (context_.servers.get_map().rows.empty() || reply.volume().layers().bounds().empty()) {
          return make_error(ErrorCode::kProtocolError,
                            "the monitor attached volume '{}' without a map or layers",
                            reply.volume().name());
        }
        return {};
      });
}

proto::SharingRequest Attacher::build_sharing_request(const std::string& name) const {
  proto::SharingRequest request;
  request.set_name(name);
  request.set_lock_id(lock_id_);
  request.set_holder(holder_name_);
  request.set_request_token(get_loop().generate_random());
  return request;
}

EventLoop& Attacher::get_loop() const { return context_.servers.get_loop(); }

MonitorChannel& Attacher::get_monitors() const { return context_.servers.get_monitors(); }

}  // namespace kobalt
