#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "io/timer.h"
#include "protocol/rpc/frame_stream.h"
#include "protocol/rpc/request_admission.h"
#include "protocol/rpc/responder.h"

namespace kobalt {

/// One accepted connection of an RpcServer. Its Responders keep it in memory after it is closed.
class InboundConnection final : public std::enable_shared_from_this<InboundConnection>,
                                public ReplySink,
                                private FrameHandler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual void dispatch_request(MethodId method_id, Message request, Responder responder) = 0;
    /// Requests calls of maintain_keepalive.
    virtual void start_keepalives(std::shared_ptr<InboundConnection> connection) = 0;
    /// Calls close_stream.
    virtual void remove_connection(std::uint64_t connection_id) = 0;
  };

  /// The connection stops reading while it is at one of these limits.
  static constexpr std::size_t kMaxUnansweredCount = 4096;
  static constexpr std::size_t kMaxUnansweredBytes = std::size_t{64} << 20;
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;
  /// The same while its requests are refused, which bounds the refusals that it does not read.
  static constexpr std::size_t kMaxQueuedBytesWhileBusy = std::size_t{16} << 10;

  /// A refused peer needs this end's handshake to report the cause, and closing could discard it.
  static constexpr Duration kRefusalCloseDelay = std::chrono::milliseconds(20);
  /// A partial frame that makes no progress for this many keepalive intervals loses its memory.
  static constexpr int kMaxStalledIntervalCount = 10;
  static constexpr Duration kLivenessInterval = std::chrono::seconds(5);
  /// For a peer that does not complete its handshake or a frame, or does not read its replies.
  static constexpr Duration kStallTimeout = std::chrono::seconds(30);
  /// Longer than a client keeps an idle connection, so only the connections of dead peers reach it.
  static constexpr Duration kIdleTimeout = std::chrono::seconds(120);

  /// The references are valid until close_stream.
  InboundConnection(const RpcContext& context, Owner& owner, std::uint64_t connection_id,
                    std::unique_ptr<Stream> stream);

  [[nodiscard]] const Caller& get_caller() const override { return caller_; }
  [[nodiscard]] bool is_closed() const override { return !stream_; }
  void finish_request(const ReceivedRequest& request, FrameType type, std::uint16_t code,
                      Message reply) override;

  /// Called every keepalive interval from a request on, until it returns false. Sends a keepalive
  /// if a request has waited, or kept arriving, for a whole interval in which the connection sent
  /// nothing.
  bool maintain_keepalive();

  /// Called every kLivenessInterval. Returns false if the connection has timed out. It counts calls
  /// and not time, so that a pause of this process does not time the peer out.
  bool check_liveness();

  /// Closes the stream. The connection does not use its owner afterwards.
  void close_stream();

 private:
  enum class KeepaliveState : std::uint8_t { kInactive, kRecentlyActive, kDue };

  void handle_frame(Frame& frame) override;
  void handle_partial_frame(const PartialFrame& frame) override;
  void handle_failure(const Error& error) override;
  void handle_drain() override;

  void answer_negotiation(const Frame& request);
  void activate_keepalives();
  void send_frame(const FrameHeader& header, Message message);
  /// Returns null if the context has no memory budget.
  RequestAdmission* get_admission();
  void update_backpressure();

  const RpcContext& context_;
  Owner& owner_;
  Caller caller_;
  bool is_authenticated_;
  bool has_received_request_ = false;
  std::optional<FrameStream> stream_;
  std::uint64_t process_id_ = 0;
  std::optional<RequestAdmission> admission_;
  /// The last request was refused.
  bool is_busy_ = false;
  /// A part of a frame with a verified header has arrived since the last keepalive.
  bool is_receiving_ = false;
  int stalled_interval_count_ = 0;
  std::size_t unanswered_count_ = 0;
  std::size_t unanswered_bytes_ = 0;
  KeepaliveState keepalive_state_ = KeepaliveState::kInactive;
  Duration stalled_duration_{};
  Duration idle_duration_{};
  Timer close_timer_;
};

}  // namespace kobalt
