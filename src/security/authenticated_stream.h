#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "io/network.h"
#include "security/key_exchange.h"

namespace kobalt {

class AuthenticatedStream;
class HandshakeQueue;
class TlsStream;

/// What the AuthenticatedStreams of one event loop share. It outlives them.
struct AuthenticationContext {
  EventLoop& loop;
  std::shared_ptr<const Credential> credential;
  /// kAuthenticated or kTls, and the same in the whole cluster.
  SecurityMode mode;
  std::shared_ptr<HandshakeQueue> handshakes;
  /// The accepted connections without a valid proof, oldest first.
  std::list<AuthenticatedStream*> unverified_streams;
  std::list<AuthenticatedStream*> other_streams;
  /// No refusal is logged before this time.
  TimePoint next_report_time = TimePoint::min();
};

/// One end of a connection. It sends a hello at once and a proof after the peer's hello. Once it
/// has verified the peer's proof it forwards every call, through a TlsStream if the cluster uses
/// TLS. Until then its size does not depend on what the peer sends; its owner limits the time.
class AuthenticatedStream final : public Stream, private StreamHandler {
 public:
  /// Decides about the role that the peer has proved.
  using RoleCheck = absl::AnyInvocable<Result<void>(const SessionKeys&)>;

  AuthenticatedStream(AuthenticationContext& context, std::unique_ptr<Stream> transport,
                      ConnectionSide side, RoleCheck role_check);
  ~AuthenticatedStream() override;

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }
  void send_bytes(ByteSpan bytes) override;
  void send_buffer(Buffer buffer) override;
  void confirm_receipt(std::uint64_t position) override;
  [[nodiscard]] std::size_t get_queued_bytes() const override;
  void set_receive_paused(bool is_paused) override { transport_->set_receive_paused(is_paused); }
  [[nodiscard]] bool is_peer_closed() const override { return transport_->is_peer_closed(); }

  /// Returns 0 until the peer's hello has been accepted.
  [[nodiscard]] KeyVersion get_key_version() const { return keys_.key_version; }

  /// Stops receiving and tells the handler, which may destroy this stream. Until it does, the
  /// queued bytes are still sent.
  void close_with_error(const Error& error);

 private:
  enum class State : std::uint8_t {
    kAwaitingHandshake,
    kAwaitingHello,
    kAwaitingProof,
    kAuthenticated,
    kClosed,
  };

  void handle_bytes(ByteSpan bytes) override;
  /// Only `tls_` calls this, and so only while the stream is authenticated.
  void handle_more_bytes(ByteSpan bytes) override { handler_->handle_more_bytes(bytes); }
  Buffer get_receive_space(std::size_t pending_bytes) override {
    return state_ == State::kAuthenticated ? handler_->get_receive_space(pending_bytes) : Buffer();
  }
  void handle_close(const Error& error) override { close_with_error(error); }
  void handle_drain() override;

  /// Consumes the part of `bytes` that belongs to the peer's hello and proof.
  Result<void> advance_exchange(ByteSpan& bytes);
  /// Logs at most one refusal a second.
  void report_refusal(const Error& error);
  void start_forwarding(Stream& output);
  void move_to_list(std::list<AuthenticatedStream*>& streams);

  AuthenticationContext& context_;
  std::unique_ptr<Stream> transport_;
  std::unique_ptr<TlsStream> tls_;
  /// `transport_` or `tls_`; null until the connection can carry the handler's bytes.
  Stream* output_ = nullptr;
  StreamHandler* handler_ = nullptr;
  ConnectionSide side_;
  State state_ = State::kAwaitingHandshake;
  RoleCheck role_check_;
  /// What the handler sent while `output_` was null. Data is not copied, because megabytes of
  /// writes wait here for a peer that is paused.
  std::vector<Buffer> unsent_buffers_;
  std::size_t unsent_bytes_ = 0;

  std::shared_ptr<const Credential> credential_;
  Hello own_hello_;
  Hello peer_hello_{};
  Secret peer_proof_{};
  /// Of the message that `state_` awaits.
  std::size_t received_bytes_ = 0;
  SessionKeys keys_;

  /// The authenticator's list that holds this stream.
  std::list<AuthenticatedStream*>* list_;
  std::list<AuthenticatedStream*>::iterator list_position_;
};

}  // namespace kobalt
