#include "protocol/rpc/inbound_connection.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/messages/upgrade_methods.h"
#include "protocol/rpc/negotiation.h"

namespace kobalt {

InboundConnection::InboundConnection(const RpcContext& context, Owner& owner,
                                     std::uint64_t connection_id, std::unique_ptr<Stream> stream)
    : context_(context),
      owner_(owner),
      caller_{.version = ClusterVersion::kVersion1, .connection_id = connection_id},
      is_authenticated_(context.authenticator == nullptr),
      close_timer_(context.loop) {
  if (!is_authenticated_) {
    stream =
        context.authenticator->secure_inbound_stream(std::move(stream), [this](const Caller& peer) {
          is_authenticated_ = true;
          caller_.role = peer.role;
          caller_.credential_id = peer.credential_id;
          caller_.key_version = peer.key_version;
        });
  }
  FrameHandler& handler = *this;
  stream_.emplace(context, std::move(stream), handler);
}

void InboundConnection::finish_request(const ReceivedRequest& request, FrameType type,
                                       std::uint16_t code, Message reply) {
  if (admission_) {
    admission_->release_request(request.size_bytes);
  }
  if (!stream_) {
    return;
  }
  --unanswered_count_;
  unanswered_bytes_ -= request.size_bytes;
  keepalive_state_ = KeepaliveState::kRecentlyActive;
  send_frame({type, code, request.request_id, context_.loop.get_time() - request.arrival_time},
             std::move(reply));
}

bool InboundConnection::maintain_keepalive() {
  const bool holds_partial_frame = stream_ && admission_ && admission_->has_partial_frame();
  if (holds_partial_frame && stream_->is_awaiting_bytes() &&
      ++stalled_interval_count_ > kMaxStalledIntervalCount) {
    admission_->refuse_partial_frame();
    stream_->discard_partial_frame();
  }
  const bool owes_reply = stream_ && (unanswered_count_ > 0 || is_receiving_);
  if (owes_reply && keepalive_state_ == KeepaliveState::kDue) {
    is_receiving_ = false;
    if (stream_->get_queued_bytes() == 0) {
      stream_->send_frame({FrameType::kKeepalive}, {});
    }
  }
  keepalive_state_ =
      owes_reply || holds_partial_frame ? KeepaliveState::kDue : KeepaliveState::kInactive;
  return keepalive_state_ != KeepaliveState::kInactive;
}

void InboundConnection::close_stream() {
  stream_.reset();
  close_timer_.cancel();
  if (admission_) {
    admission_->refuse_partial_frame();
    admission_->set_unsent_bytes(0);
  }
}

bool InboundConnection::check_liveness() {
  if (!stream_) {
    return false;
  }
  const bool is_stalled =
      !stream_->is_established() || stream_->is_awaiting_bytes() || stream_->get_queued_bytes() > 0;
  stalled_duration_ = is_stalled ? stalled_duration_ + kLivenessInterval : Duration::zero();
  idle_duration_ = unanswered_count_ == 0 ? idle_duration_ + kLivenessInterval : Duration::zero();
  return stalled_duration_ <= kStallTimeout && idle_duration_ <= kIdleTimeout;
}

void InboundConnection::handle_frame(Frame& frame) {
  if (frame.header.type != FrameType::kRequest) {
    handle_failure({ErrorCode::kProtocolError, "received a frame that is not a request"});
    return;
  }
  KOBALT_CHECK(is_authenticated_);
  if (frame.header.code == kNegotiate.id && caller_.version == ClusterVersion::kVersion1 &&
      !has_received_request_) {
    answer_negotiation(frame);
    return;
  }
  stalled_duration_ = idle_duration_ = Duration::zero();
  has_received_request_ = true;
  is_receiving_ = false;
  RequestAdmission* admission = get_admission();
  const std::optional<std::size_t> size_bytes =
      admission != nullptr ? admission->admit_request(frame)
                           : frame.message.metadata.size() + frame.message.data.size();
  is_busy_ = !size_bytes;
  if (is_busy_) {
    send_frame({FrameType::kError, static_cast<std::uint16_t>(ErrorCode::kOverloaded),
                frame.header.request_id},
               {to_byte_span("the server is busy: its request memory is in use")});
    return;
  }
  const TimePoint arrival_time = stream_->get_last_receive_time();
  const bool has_timeout = frame.header.duration != Duration::zero();
  const ReceivedRequest request{
      frame.header.request_id, *size_bytes, arrival_time,
      has_timeout ? arrival_time + frame.header.duration : TimePoint::max()};
  ++unanswered_count_;
  unanswered_bytes_ += request.size_bytes;
  activate_keepalives();
  update_backpressure();
  owner_.dispatch_request(frame.header.code, std::move(frame.message),
                          Responder(shared_from_this(), request));
}

void InboundConnection::handle_partial_frame(const PartialFrame& frame) {
  if (RequestAdmission* admission = get_admission();
      admission != nullptr && !admission->admit_partial_frame(frame)) {
    stream_->discard_partial_frame();
  }
  // A corrupted size would swallow the following requests, which the caller must see as silence.
  is_receiving_ = frame.is_verified;
  stalled_interval_count_ = 0;
  activate_keepalives();
}

void InboundConnection::answer_negotiation(const Frame& request) {
  // A frame that arrived in pieces may have been charged.
  if (admission_) {
    admission_->release_request(admission_->admit_request(request).value_or(0));
  }
  const PeerDescription peer = decode_negotiation(context_.version, request.message);
  caller_.version = peer.version;
  process_id_ = peer.process_id;
  stream_->set_version(peer.version);
  send_frame({FrameType::kReply, 0, request.header.request_id},
             {to_byte_span(encode_negotiation(context_.version, context_.process_id))});
}

void InboundConnection::activate_keepalives() {
  if (keepalive_state_ == KeepaliveState::kInactive) {
    keepalive_state_ = KeepaliveState::kRecentlyActive;
    owner_.start_keepalives(shared_from_this());
  }
}

void InboundConnection::send_frame(const FrameHeader& header, Message message) {
  stream_->send_frame(header, std::move(message));
  update_backpressure();
}

RequestAdmission* InboundConnection::get_admission() {
  if (!admission_ && context_.memory_budget != nullptr) {
    admission_.emplace(context_.memory_budget, process_id_);
  }
  return admission_ ? &*admission_ : nullptr;
}

void InboundConnection::handle_failure(const Error& error) {
  spdlog::trace("connection {} failed: {}", caller_.connection_id, error.message);
  if (error.code == ErrorCode::kPermissionDenied) {
    close_timer_.start(kRefusalCloseDelay,
                       [this] { owner_.remove_connection(caller_.connection_id); });
  } else {
    owner_.remove_connection(caller_.connection_id);
  }
}

void InboundConnection::handle_drain() {
  stalled_duration_ = Duration::zero();
  update_backpressure();
}

void InboundConnection::update_backpressure() {
  if (!stream_) {
    return;
  }
  const std::size_t queued_bytes = stream_->get_queued_bytes();
  if (admission_) {
    admission_->set_unsent_bytes(queued_bytes);
  }
  stream_->set_receive_paused(
      unanswered_count_ >= kMaxUnansweredCount || unanswered_bytes_ >= kMaxUnansweredBytes ||
      queued_bytes >= (is_busy_ ? kMaxQueuedBytesWhileBusy : kMaxQueuedBytes));
}

}  // namespace kobalt
