#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace kobalt {

/// The progress of a StreamHandler that encrypts its output, in bytes of plaintext.
struct OutputPosition {
  /// Since the start of the stream.
  std::uint64_t produced_bytes = 0;
  std::size_t pending_bytes = 0;
};

/// Receives the events of one Stream. It may destroy the stream inside any of these calls.
class StreamHandler {
 public:
  static constexpr std::size_t kOutputSpaceBytes = std::size_t{256} << 10;

  virtual ~StreamHandler() = default;

  /// `bytes` is valid only during the call.
  virtual void handle_bytes(ByteSpan bytes) = 0;
  /// Like handle_bytes, for bytes that were received together with those of the previous call.
  virtual void handle_more_bytes(ByteSpan bytes) { handle_bytes(bytes); }
  /// Returns the memory to which the handler would copy the next bytes, if it knows that already.
  /// The stream may produce them there, and pass that memory to handle_bytes. It holds about
  /// `pending_bytes` of input that it has not delivered yet.
  virtual Buffer get_receive_space(std::size_t /*pending_bytes*/) { return {}; }
  /// Follows Stream::request_output. Writes the next bytes to send to `space`, which has at least
  /// kOutputSpaceBytes, and returns their size. Must neither use nor destroy the stream.
  virtual std::size_t produce_output(std::span<std::byte> /*space*/) { return 0; }
  /// With this, the stream may leave large output in its memory until Stream::confirm_receipt.
  [[nodiscard]] virtual OutputPosition get_output_position() const { return {}; }
  /// The connection failed or the peer closed it. No event follows.
  virtual void handle_close(const Error& error) = 0;
  /// The send queue became empty.
  virtual void handle_drain() {}
};

/// A reliable, ordered byte stream. Destruction closes it and discards the send queue.
class Stream {
 public:
  virtual ~Stream() = default;

  /// Must be called before control returns to the loop. `handler` must outlive the stream.
  virtual void set_handler(StreamHandler& handler) = 0;

  /// Queues a copy of `bytes`. Everything queued in one loop iteration is sent together.
  virtual void send_bytes(ByteSpan bytes) = 0;
  /// Queues `buffer`, which must not be modified afterwards.
  virtual void send_buffer(Buffer buffer) = 0;
  /// Has the handler's produce_output called once, when the send queue is empty and directly before
  /// a send, so that its bytes are still in the processor's cache. handle_drain follows when they
  /// are sent. Returns false if the stream does not support that.
  virtual bool request_output() { return false; }
  /// States that the peer has read the first `position` bytes of the stream, as its reply proves.
  /// Those of produce_output count as in OutputPosition.
  virtual void confirm_receipt(std::uint64_t /*position*/) {}
  /// Sends `bytes` at once if nothing is queued and the operating system accepts them, and
  /// otherwise drops them. Only the stream's destruction may follow. The handler is not called.
  virtual void send_final_bytes(ByteSpan /*bytes*/) {}
  /// Returns the bytes that the operating system has not accepted yet. The caller bounds them.
  [[nodiscard]] virtual std::size_t get_queued_bytes() const = 0;

  /// Applies backpressure to the peer. Bytes that were already received may still be delivered.
  virtual void set_receive_paused(bool is_paused) = 0;

  /// Returns whether the peer is known to have closed its end, even if unread bytes remain or
  /// receiving is paused. A peer that only shut down its sending side counts as closed on TCP,
  /// which cannot distinguish the two. May cost system calls.
  [[nodiscard]] virtual bool is_peer_closed() const { return false; }
};

/// Destruction stops accepting connections.
class Listener {
 public:
  virtual ~Listener() = default;

  /// Returns the bound address, with the actual port if port 0 was requested.
  [[nodiscard]] virtual std::string get_address() const = 0;
};

/// An address is "HOST:PORT" for TCP or "unix:PATH" for a socket that only its owner can open.
class Network {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                                   AcceptHandler handler) = 0;

  /// Returns a stream that queues bytes until it is connected. Failure arrives as handle_close.
  virtual std::unique_ptr<Stream> connect(const std::string& address) = 0;
};

}  // namespace kobalt
