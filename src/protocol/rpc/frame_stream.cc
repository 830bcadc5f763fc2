#include "protocol/rpc/frame_stream.h"

#include <utility>

namespace kobalt {
namespace {

// A connection that receives more than kOverloadRequestCount requests at once then delivers them in
// small batches, until it has caught up. Large ones fall out of the processor's caches, so that an
// overloaded server would lose half of its capacity (journal/repair.md).
constexpr std::size_t kOverloadRequestCount = 128;
constexpr std::size_t kOverloadBatchSize = 16;

}  // namespace

FrameStream::FrameStream(const RpcContext& context, std::unique_ptr<Stream> stream,
                         FrameHandler& handler)
    : loop_(context.loop),
      cluster_id_(context.cluster_id),
      stream_(std::move(stream)),
      handler_(&handler) {
  stream_->set_handler(*this);
  stream_->send_bytes(encode_handshake(cluster_id_));
}

void FrameStream::send_frame(const FrameHeader& header, Message message) {
  const EncodedFrameHeader encoded_header = encode_frame_header(header, message, version_);
  send_position_ += encoded_header.size() + message.metadata.size() + message.data.size();
  stream_->send_bytes(encoded_header);
  if (!message.metadata.empty()) {
    stream_->send_bytes(message.metadata);
  }
  if (!message.data.empty()) {
    stream_->send_buffer(std::move(message.data));
  }
}

void FrameStream::set_receive_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) {
    return;
  }
  if (is_paused || backlog_.empty()) {
    stream_->set_receive_paused(is_paused);
  } else {
    loop_.defer_task(lifetime_.guard([this] { deliver_backlog(); }));
  }
}

void FrameStream::handle_bytes(ByteSpan bytes) {
  last_receive_time_ = loop_.get_time();
  if (backlog_.empty()) {
    is_overloaded_ = std::exchange(request_count_, 0) >
                     (is_overloaded_ ? 2 * kOverloadBatchSize : kOverloadRequestCount);
    batch_end_count_ = kOverloadBatchSize;
  }
  handle_more_bytes(bytes);
}

void FrameStream::handle_more_bytes(ByteSpan bytes) {
  if (state_ == State::kAwaitingHandshake &&
      fill_from_input(peer_handshake_, handshake_filled_bytes_, bytes)) {
    if (auto valid = validate_handshake(peer_handshake_, cluster_id_); !valid) {
      report_failure(valid.error());
      return;
    }
    state_ = State::kEstablished;
  }
  if (!is_established()) {
    return;
  }
  if (backlog_.empty()) {
    deliver_frames(bytes);
  } else {
    backlog_.insert(backlog_.end(), bytes.begin(), bytes.end());
  }
}

void FrameStream::handle_close(const Error& error) {
  const bool is_refused = error.code == ErrorCode::kPermissionDenied;
  report_failure({is_refused ? error.code : ErrorCode::kUnavailable, error.message});
}

void FrameStream::deliver_frames(ByteSpan bytes) {
  const auto token = lifetime_.get_token();
  while (!bytes.empty() && !token.expired()) {
    if (is_paused_ || (is_overloaded_ && request_count_ >= batch_end_count_)) {
      postpone_bytes(bytes);
      return;
    }
    Frame frame;
    const Result<bool> is_complete = decoder_.decode_frame(bytes, frame);
    if (!is_complete) {
      report_failure(is_complete.error());
      return;
    }
    if (*is_complete) {
      request_count_ += frame.header.type == FrameType::kRequest ? 1 : 0;
      handler_->handle_frame(frame);
    } else if (const std::optional<PartialFrame> partial = decoder_.get_partial_frame()) {
      handler_->handle_partial_frame(*partial);
    }
  }
}

void FrameStream::postpone_bytes(ByteSpan bytes) {
  backlog_.assign(bytes.begin(), bytes.end());
  if (!is_paused_) {
    stream_->set_receive_paused(true);
    loop_.start_timer(Duration::zero(), lifetime_.guard([this] { deliver_backlog(); }));
  }
}

void FrameStream::deliver_backlog() {
  if (is_paused_ || !is_established()) {
    return;
  }
  stream_->set_receive_paused(false);
  batch_end_count_ = request_count_ + kOverloadBatchSize;
  deliver_frames(std::exchange(backlog_, {}));
}

void FrameStream::report_failure(const Error& error) {
  state_ = State::kFailed;
  handler_->handle_failure(error);
}

}  // namespace kobalt
