#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/lifetime.h"
#include "io/network.h"
#include "io/send_queue.h"
#include "security/tls/handshake_queue.h"

namespace kobalt {

/// Encrypts another stream with TLS 1.3. What is sent in one loop iteration shares records. Bytes
/// are encrypted only as fast as the transport takes them, so the backlog of a slow peer stays
/// shared with the other replicas' connections. An idle stream holds its keys and no buffer.
class TlsStream final : public Stream, public StreamHandler {
 public:
  /// Becomes the handler of `transport`. The references outlive the stream. `ready_handler` runs
  /// when the handshake is complete, and must not destroy the stream. Nothing may be sent before
  /// that.
  TlsStream(EventLoop& loop, HandshakeQueue& handshakes, Stream& transport, ConnectionSide side,
            const Secret& key, Task ready_handler);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  /// Sends `close_notify`, or the alert for an invalid input, if the transport has no backlog.
  ~TlsStream() override;

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }
  void send_bytes(ByteSpan bytes) override;
  void send_buffer(Buffer buffer) override;
  void confirm_receipt(std::uint64_t position) override { transport_.confirm_receipt(position); }
  [[nodiscard]] std::size_t get_queued_bytes() const override {
    return plaintext_.get_size_bytes() + transport_.get_queued_bytes();
  }
  void set_receive_paused(bool is_paused) override { transport_.set_receive_paused(is_paused); }
  [[nodiscard]] bool is_peer_closed() const override { return transport_.is_peer_closed(); }

  void handle_bytes(ByteSpan bytes) override;
  std::size_t produce_output(std::span<std::byte> space) override;
  [[nodiscard]] OutputPosition get_output_position() const override {
    return {submitted_bytes_ - plaintext_.get_size_bytes(), plaintext_.get_size_bytes()};
  }
  void handle_close(const Error& error) override;
  void handle_drain() override;

 private:
  void submit_handshake_step();
  void finish_handshake_step(Result<TlsHandshake::Step> step);
  void deliver_records(ByteSpan input);
  void schedule_flush();
  /// For a transport without Stream::request_output.
  void flush_plaintext();

  EventLoop& loop_;
  HandshakeQueue& handshakes_;
  Stream& transport_;
  Task ready_handler_;
  StreamHandler* handler_ = nullptr;
  /// Exactly one of these two is set.
  std::shared_ptr<TlsHandshake> handshake_;
  std::unique_ptr<RecordLayer> records_;
  /// Received during the handshake, and not given to a step yet.
  std::string handshake_input_;
  bool is_step_running_ = false;
  bool is_flush_scheduled_ = false;
  bool is_closed_ = false;
  SendQueue plaintext_;
  std::uint64_t submitted_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace kobalt
