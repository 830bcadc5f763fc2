#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "protocol/frame_stream.h"

namespace kobalt {

class RpcServer;

/// One accepted connection of an RpcServer. Its Responders keep it in memory after it is closed.
class InboundConnection final : public std::enable_shared_from_this<InboundConnection>,
                                private FrameHandler {
 public:
  /// The connection stops reading while it is at one of these limits.
  static constexpr std::size_t kMaxUnansweredCount = 4096;
  static constexpr std::size_t kMaxUnansweredBytes = std::size_t{64} << 20;
  static constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20;

  static constexpr Duration kKeepaliveInterval = std::chrono::milliseconds(200);
  static constexpr Duration kLivenessInterval = std::chrono::seconds(5);
  /// For a peer that does not complete its handshake or a frame, or does not read its replies.
  static constexpr Duration kStallTimeout = std::chrono::seconds(30);
  /// Longer than a client keeps an idle connection, so only the connections of dead peers reach it.
  static constexpr Duration kIdleTimeout = std::chrono::seconds(120);

  InboundConnection(RpcServer& server, std::uint64_t connection_id, std::unique_ptr<Stream> stream);

  void finish_request(const FrameHeader& header, Message reply, std::size_t request_bytes);

  /// Called every kKeepaliveInterval from a request on, until it returns false. Sends a keepalive
  /// if a request has waited for a whole interval in which the connection sent nothing.
  bool maintain_keepalive();

  /// Called every kLivenessInterval. Returns false if the connection has timed out. It counts calls
  /// and not time, so that a pause of this process does not time the peer out.
  bool check_liveness();

  /// Closes the stream. The connection does not use its server afterwards.
  void close_stream() { stream_.reset(); }

 private:
  enum class KeepaliveState : std::uint8_t { kInactive, kRecentlyActive, kDue };

  void handle_frame(Frame& frame) override;
  void handle_failure(const Error& error) override;
  void handle_drain() override;

  void update_backpressure();

  RpcServer& server_;
  std::uint64_t connection_id_;
  /// Set before the first frame, unless the server has no authenticator.
  std::optional<PeerRole> peer_role_;
  std::optional<FrameStream> stream_;
  std::size_t unanswered_count_ = 0;
  std::size_t unanswered_bytes_ = 0;
  KeepaliveState keepalive_state_ = KeepaliveState::kInactive;
  Duration stalled_duration_{};
  Duration idle_duration_{};
};

}  // namespace kobalt
