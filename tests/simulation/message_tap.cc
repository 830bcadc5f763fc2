#include "simulation/message_tap.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/byte_codec.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/rpc/frame.h"
#include "protocol/rpc/handshake.h"
#include "simulation/violation.h"

namespace kobalt {
namespace {

/// Splits one direction of a connection into frames.
class FrameSplitter {
 public:
  template <typename Visitor>
  void visit_frames(ByteSpan bytes, Visitor visitor) {
    fill_from_input(handshake_, handshake_filled_bytes_, bytes);
    while (!bytes.empty()) {
      Frame frame;
      const Result<bool> is_complete = decoder_.decode_frame(bytes, frame);
      if (!is_complete) {
        report_violation("a process sent an invalid frame: {}", is_complete.error().message);
      }
      if (*is_complete) {
        visitor(frame);
      }
    }
  }

 private:
  Handshake handshake_{};
  std::size_t handshake_filled_bytes_ = 0;
  FrameDecoder decoder_;
};

}  // namespace

class MessageTap::TappedStream final : public Stream, private StreamHandler {
 public:
  TappedStream(MessageTap& tap, std::unique_ptr<Stream> stream)
      : tap_(tap), stream_(std::move(stream)) {}

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    stream_->set_handler(*this);
  }

  void send_bytes(ByteSpan bytes) override {
    replies_.visit_frames(bytes, [this](const Frame& frame) {
      if (frame.header.type == FrameType::kKeepalive) {
        return;
      }
      const auto request = pending_requests_.extract(frame.header.request_id);
      if (request.empty()) {
        report_violation("request_id={} was answered twice", frame.header.request_id);
      }
      spdlog::trace("answers request_id={} method_id={} with error_code={}",
                    frame.header.request_id, request.mapped().method_id,
                    frame.header.type == FrameType::kReply ? 0 : frame.header.code);
      if (frame.header.type == FrameType::kReply) {
        tap_.observe_success(request.mapped());
      }
    });
    stream_->send_bytes(bytes);
  }

  void send_buffer(Buffer buffer) override { send_bytes(buffer.get_span()); }
  [[nodiscard]] std::size_t get_queued_bytes() const override {
    return stream_->get_queued_bytes();
  }
  void set_receive_paused(bool is_paused) override { stream_->set_receive_paused(is_paused); }

 private:
  void handle_bytes(ByteSpan bytes) override {
    bool is_lost = false;
    requests_.visit_frames(bytes, [&](const Frame& frame) {
      spdlog::trace("receives request_id={} method_id={}", frame.header.request_id,
                    frame.header.code);
      is_lost |= tap_.filter_(frame.header.code);
      pending_requests_[frame.header.request_id] =
          tap_.observe_request(frame.header.code, frame.message);
    });
    if (is_lost) {
      stream_->set_receive_paused(true);
      handler_->handle_close({ErrorCode::kUnavailable, "injected loss of a request"});
    } else {
      handler_->handle_bytes(bytes);
    }
  }

  void handle_close(const Error& error) override { handler_->handle_close(error); }
  void handle_drain() override { handler_->handle_drain(); }

  MessageTap& tap_;
  std::unique_ptr<Stream> stream_;
  StreamHandler* handler_ = nullptr;
  FrameSplitter requests_;
  FrameSplitter replies_;
  absl::flat_hash_map<std::uint64_t, Request> pending_requests_;
};

Result<std::unique_ptr<Listener>> MessageTap::listen(const std::string& address,
                                                     AcceptHandler handler) {
  return network_.listen(
      address, [this, handler = std::move(handler)](std::unique_ptr<Stream> stream) mutable {
        handler(std::make_unique<TappedStream>(*this, std::move(stream)));
      });
}

MessageTap::Request MessageTap::observe_request(MethodId method_id, const Message& message) {
  observer_(method_id, false);
  if (request_observer_) {
    request_observer_(method_id, message);
  }
  if (method_id == kGetPartitionDigests.id) {
    proto::GetPartitionDigestsRequest request;
    KOBALT_CHECK(request.ParseFromString(std::string(to_string_view(message.metadata))));
    const Epoch epoch = request.header().epoch();
    return {.method_id = method_id, .epoch = epoch, .must_be_refused = epoch < served_epoch_};
  }
  if (method_id != kWriteBlocks && method_id != kReadBlocks && method_id != kReadVersions) {
    return {method_id};
  }
  const Result<BlockRequest> request = decode_block_request(message);
  if (!request) {
    report_violation("a client sent an invalid request: {}", request.error().message);
  }
  const BlockRequestHeader& header = request->header;
  const bool is_snapshot_read = method_id != kWriteBlocks && header.generation == 0;
  return {method_id, header.epoch, header.key.volume_id, header.generation,
          (method_id == kWriteBlocks && header.epoch < served_epoch_) ||
              (header.generation < served_generations_[header.key.volume_id] && !is_snapshot_read)};
}

void MessageTap::observe_success(const Request& request) {
  observer_(request.method_id, true);
  Generation& served_generation = served_generations_[request.volume_id];
  if (request.must_be_refused) {
    report_violation(
        "a server accepted method_id={} with epoch={} generation={} after it had served epoch={} "
        "generation={}",
        request.method_id, request.epoch, request.generation, served_epoch_, served_generation);
  }
  served_epoch_ = std::max(served_epoch_, request.epoch);
  served_generation = std::max(served_generation, request.generation);
}

}  // namespace kobalt
