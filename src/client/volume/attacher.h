#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <string>

#include "base/lifetime.h"
#include "client/volume/attached_volume.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

struct Attached {
  std::unique_ptr<AttachedVolume> volume;
  /// The volume as the monitors last described it to the attachment.
  proto::VolumeInfo info;
};

/// Obtains attachments from the monitors in the name of one holder.
class Attacher {
 public:
  /// `context` outlives this object. See ClientOptions for the other arguments.
  Attacher(ClientContext& context, std::string holder_name, std::uint64_t lock_id)
      : context_(context), holder_name_(std::move(holder_name)), lock_id_(lock_id) {}

  /// Fills in the fields that identify the sender. Completes once every earlier lease on the volume
  /// has been released or has expired (rule R8), and Attachment::call_when_writable allows it.
  /// Fails with kConflict if a handover is deferred. `grant_handler` runs when the monitors have
  /// granted the attachment, before that sends any request.
  void attach_volume(proto::AttachVolumeRequest request, Callback<Attached> callback,
                     Task grant_handler = nullptr);

  /// Rule R14: continues the attachment of `checkpoint` without the monitors. Requires a map. For a
  /// snapshot, it completes inside the call.
  void continue_attachment(const proto::AttachmentCheckpoint& checkpoint,
                           Callback<Attached> callback);

  [[nodiscard]] proto::SharingRequest build_sharing_request(const std::string& name) const;
  [[nodiscard]] const std::string& get_holder_name() const { return holder_name_; }
  [[nodiscard]] EventLoop& get_loop() const;
  [[nodiscard]] MonitorChannel& get_monitors() const;
  [[nodiscard]] ServerPool& get_servers() const { return context_.servers; }
  [[nodiscard]] ClientMeter& get_meter() const { return context_.meter; }

 private:
  void send_request(proto::AttachVolumeRequest request, Callback<Attached> callback,
                    Task grant_handler);
  void start_attachment(const proto::VolumeInfo& info, AttachmentGrant grant,
                        Callback<Attached> callback);
  [[nodiscard]] Result<void> accept_reply(const proto::AttachVolumeReply& reply);

  ClientContext& context_;
  std::string holder_name_;
  std::uint64_t lock_id_;
  /// The attachments that may not write yet.
  std::list<Attached> waiting_attachments_;
  Lifetime lifetime_;
};

}  // namespace kobalt
