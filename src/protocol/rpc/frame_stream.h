#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "protocol/rpc/frame.h"
#include "protocol/rpc/handshake.h"
#include "protocol/rpc/rpc_context.h"

namespace kobalt {

/// Receives the events of one FrameStream. It may destroy the stream inside any of these calls.
class FrameHandler {
 public:
  virtual ~FrameHandler() = default;

  virtual void handle_frame(Frame& frame) = 0;
  /// More of the frame's body has arrived. Must not destroy the stream.
  virtual void handle_partial_frame(const PartialFrame& /*frame*/) {}
  /// The connection failed, or the peer violated the protocol. No frame follows. After a refused
  /// handshake, which is kPermissionDenied, the connection is still open and may fail once more.
  virtual void handle_failure(const Error& error) = 0;
  virtual void handle_drain() {}
};

/// Either end of one connection: exchanges handshakes, and then frames.
class FrameStream final : private StreamHandler {
 public:
  FrameStream(const RpcContext& context, std::unique_ptr<Stream> stream, FrameHandler& handler);

  /// `message` must pass validate_message_size.
  void send_frame(const FrameHeader& header, Message message);
  /// Returns the position in the stream at which the last sent frame ends.
  [[nodiscard]] std::uint64_t get_send_position() const { return send_position_; }
  /// See Stream::confirm_receipt.
  void confirm_receipt(std::uint64_t position) { stream_->confirm_receipt(position); }

  void set_handler(FrameHandler& handler) { handler_ = &handler; }

  /// Requires a partial frame. See FrameDecoder.
  void discard_partial_frame() { decoder_.discard_partial_frame(); }

  /// Selects the header of the frames that are sent from now on.
  void set_version(ClusterVersion version) { version_ = version; }
  [[nodiscard]] ClusterVersion get_version() const { return version_; }

  /// No frame is delivered while paused.
  void set_receive_paused(bool is_paused);

  [[nodiscard]] std::size_t get_queued_bytes() const { return stream_->get_queued_bytes(); }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  /// Returns whether the peer has sent a valid handshake, and nothing invalid since.
  [[nodiscard]] bool is_established() const { return state_ == State::kEstablished; }
  /// Returns whether the peer has yet to send the rest of a frame.
  [[nodiscard]] bool is_awaiting_bytes() const {
    return !is_paused_ && decoder_.has_partial_frame();
  }

 private:
  enum class State : std::uint8_t { kAwaitingHandshake, kEstablished, kFailed };

  void handle_bytes(ByteSpan bytes) override;
  void handle_more_bytes(ByteSpan bytes) override;
  Buffer get_receive_space(std::size_t pending_bytes) override {
    return backlog_.empty() && !is_paused_ && is_established()
               ? decoder_.get_receive_space(pending_bytes)
               : Buffer();
  }
  void handle_close(const Error& error) override;
  void handle_drain() override { handler_->handle_drain(); }

  void deliver_frames(ByteSpan bytes);
  /// Keeps `bytes` until the pause ends, or else until the next iteration of the loop.
  void postpone_bytes(ByteSpan bytes);
  void deliver_backlog();
  void report_failure(const Error& error);

  EventLoop& loop_;
  ClusterId cluster_id_;
  std::unique_ptr<Stream> stream_;
  FrameHandler* handler_;
  State state_ = State::kAwaitingHandshake;
  ClusterVersion version_ = ClusterVersion::kVersion1;
  bool is_paused_ = false;
  bool is_overloaded_ = false;
  /// The requests delivered from the bytes that were received last.
  std::size_t request_count_ = 0;
  /// The `request_count_` at which an overloaded connection yields to the loop.
  std::size_t batch_end_count_ = 0;
  TimePoint last_receive_time_ = TimePoint::min();
  std::uint64_t send_position_ = sizeof(Handshake);
  Handshake peer_handshake_{};
  std::size_t handshake_filled_bytes_ = 0;
  FrameDecoder decoder_;
  /// Bytes that arrived before a pause took effect. `stream_` stays paused while there are any.
  std::vector<std::byte> backlog_;
  Lifetime lifetime_;
};

}  // namespace kobalt
