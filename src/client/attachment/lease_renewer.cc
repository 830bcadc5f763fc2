#include "client/attachment/lease_renewer.h"

#include <algorithm>
#include <array>

#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr Duration kRenewalTimeout = std::chrono::seconds(2);
/// Also the delay in which new attachments are collected for their first renewal.
constexpr Duration kMinRenewalInterval = std::chrono::milliseconds(50);
constexpr Duration kRetryInterval = std::chrono::milliseconds(500);
constexpr int kRenewalsPerLease = 3;
/// The last tenth of a lease is not used, in case this clock is slower than the monitor's.
constexpr int kDriftMarginDivisor = 10;

}  // namespace

LeaseRenewer::LeaseRenewer(EventLoop& loop, MonitorChannel& monitors, ClientMeter& meter)
    : loop_(loop), monitors_(monitors), meter_(meter), timer_(loop) {}

void LeaseRenewer::add_holder(AttachmentKey key, LeaseHolder& holder) {
  attachments_.insert_or_assign(key, &holder);
  if (in_flight_count_ == 0 && !timer_.is_pending()) {
    schedule_renewal(kMinRenewalInterval);
  }
}

void LeaseRenewer::renew_early() {
  if (in_flight_count_ > 0) {
    next_delay_ = kMinRenewalInterval;
  } else {
    timer_.start(Duration::zero(), [this] { send_renewal(); });
  }
}

void LeaseRenewer::schedule_renewal(Duration delay) {
  timer_.start(std::max(delay, kMinRenewalInterval), [this] { send_renewal(); });
}

void LeaseRenewer::send_renewal() {
  if (attachments_.empty()) {
    return;
  }
  proto::RenewLeasesRequest request;
  for (const auto& [key, attachment] : attachments_) {
    *request.add_attachments() = attachment->build_renewal();
  }
  *request.mutable_samples() = meter_.take_samples();
  next_delay_ = Duration::max();
  send_request(request);
}

void LeaseRenewer::send_request(const proto::RenewLeasesRequest& request) {
  ++in_flight_count_;
  monitors_.call_method(
      kRenewLeases, request, kRenewalTimeout,
      [this, request, send_time = loop_.get_time()](const Result<proto::RenewLeasesReply>& reply) {
        if (reply) {
          handle_renewal(request, send_time, *reply);
        } else if (reply.error().code == ErrorCode::kConflict && request.attachments_size() > 1) {
          split_request(request);
        } else {
          next_delay_ = std::min(next_delay_, kRetryInterval);
        }
        if (--in_flight_count_ == 0) {
          schedule_renewal(next_delay_);
        }
      });
}

void LeaseRenewer::split_request(const proto::RenewLeasesRequest& request) {
  std::array<proto::RenewLeasesRequest, 2> halves;
  for (int index = 0; index < request.attachments_size(); ++index) {
    *halves[index % halves.size()].add_attachments() = request.attachments(index);
  }
  // The monitors replace a volume's samples with each renewal, and have counted the other samples.
  for (const proto::VolumeSamples& samples : request.samples().volumes()) {
    const auto position = std::ranges::lower_bound(request.attachments(), samples.volume_id(), {},
                                                   &proto::Attachment::volume_id);
    *halves[(position - request.attachments().begin()) % halves.size()]
         .mutable_samples()
         ->add_volumes() = samples;
  }
  for (const proto::RenewLeasesRequest& half : halves) {
    send_request(half);
  }
}

void LeaseRenewer::handle_renewal(const proto::RenewLeasesRequest& request, TimePoint send_time,
                                  const proto::RenewLeasesReply& reply) {
  const Duration lease_duration(reply.lease_nanoseconds());
  next_delay_ = std::min(next_delay_, lease_duration / kRenewalsPerLease);
  for (const proto::Attachment& fenced : reply.fenced()) {
    if (LeaseHolder* attachment = find_attachment(fenced)) {
      attachment->fence_attachment();
    }
  }
  // Fenced attachments have been removed, and those added since the request get no lease from it.
  const TimePoint expiry_time = send_time + lease_duration - lease_duration / kDriftMarginDivisor;
  for (const proto::Attachment& renewed : request.attachments()) {
    if (LeaseHolder* attachment = find_attachment(renewed)) {
      if (attachment->raise_min_epoch(reply.min_epoch())) {
        next_delay_ = kMinRenewalInterval;
      }
      attachment->extend_lease(send_time, expiry_time);
    }
  }
  for (const proto::VolumeInfo& volume : reply.changed()) {
    if (LeaseHolder* attachment = find_attachment(volume)) {
      attachment->apply_settings(volume);
      // The writes that a new snapshot waits for are usually acknowledged by then.
      next_delay_ = kMinRenewalInterval;
    }
  }
}

template <typename Encoded>
LeaseHolder* LeaseRenewer::find_attachment(const Encoded& encoded) const {
  const auto position = attachments_.find({encoded.volume_id(), encoded.generation()});
  return position == attachments_.end() ? nullptr : position->second;
}

}  // namespace kobalt
