#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "base/types.h"
#include "client/meter/client_meter.h"
#include "io/timer.h"
#include "protocol/messages/volume.pb.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// An attachment, as its lease renewals see it.
class LeaseHolder {
 public:
  [[nodiscard]] virtual proto::Attachment build_renewal() const = 0;
  virtual void extend_lease(TimePoint start_time, TimePoint expiry_time) = 0;
  /// Returns whether `epoch` is higher than before.
  virtual bool raise_min_epoch(Epoch epoch) = 0;
  virtual void apply_settings(const proto::VolumeInfo& volume) = 0;
  /// Must call LeaseRenewer::remove_holder.
  virtual void fence_attachment() = 0;

 protected:
  ~LeaseHolder() = default;
};

/// Renews the leases of all attachments of one Client in one request, and fences those that the
/// monitors report as superseded (rules R3 and R8). The renewals also carry each volume's settings
/// and statistics.
class LeaseRenewer {
 public:
  using AttachmentKey = std::pair<VolumeId, Generation>;

  LeaseRenewer(EventLoop& loop, MonitorChannel& monitors, ClientMeter& meter);

  void add_holder(AttachmentKey key, LeaseHolder& holder);
  /// Has no effect if the attachment was removed before.
  void remove_holder(AttachmentKey key) { attachments_.erase(key); }
  /// Sends the next renewal now, or soon after the one that is in flight.
  void renew_early();

 private:
  void schedule_renewal(Duration delay);
  void send_renewal();
  void send_request(const proto::RenewLeasesRequest& request);
  /// Repeats a refused request as two halves, because one volume may have caused the refusal.
  void split_request(const proto::RenewLeasesRequest& request);
  void handle_renewal(const proto::RenewLeasesRequest& request, TimePoint send_time,
                      const proto::RenewLeasesReply& reply);
  /// Returns null if the attachment was removed.
  template <typename Encoded>
  [[nodiscard]] LeaseHolder* find_attachment(const Encoded& encoded) const;

  EventLoop& loop_;
  MonitorChannel& monitors_;
  ClientMeter& meter_;
  absl::btree_map<AttachmentKey, LeaseHolder*> attachments_;
  std::size_t in_flight_count_ = 0;
  /// The shortest delay that a reply of the current renewal has asked for.
  Duration next_delay_{};
  Timer timer_;
};

}  // namespace kobalt
