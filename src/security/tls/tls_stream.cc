#include "security/tls/tls_stream.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

namespace kobalt {
namespace {

/// With the records' overhead this fits StreamHandler::kOutputSpaceBytes.
constexpr std::size_t kMaxFlushBytes = 15 * RecordLayer::kMaxPlaintextBytes;
/// Beyond this, the requests that follow a caller's handshake wait in the socket.
constexpr std::size_t kMaxHandshakeInputBytes = 4096;

}  // namespace

TlsStream::TlsStream(EventLoop& loop, HandshakeQueue& handshakes, Stream& transport,
                     ConnectionSide side, const Secret& key, Task ready_handler)
    : loop_(loop),
      handshakes_(handshakes),
      transport_(transport),
      ready_handler_(std::move(ready_handler)),
      handshake_(std::make_shared<TlsHandshake>(side, key)) {
  transport_.set_handler(*this);
  if (side == ConnectionSide::kCaller) {
    submit_handshake_step();
  }
}

TlsStream::~TlsStream() {
  // After discarded plaintext, `close_notify` would claim that the peer has received everything.
  if (records_ != nullptr && plaintext_.get_size_bytes() == 0) {
    transport_.send_final_bytes(records_->encrypt_final_alert().get_span());
  }
}

void TlsStream::send_bytes(ByteSpan bytes) {
  submitted_bytes_ += bytes.size();
  plaintext_.append_bytes(bytes);
  schedule_flush();
}

void TlsStream::send_buffer(Buffer buffer) {
  submitted_bytes_ += buffer.size();
  plaintext_.append_buffer(std::move(buffer));
  schedule_flush();
}

void TlsStream::handle_bytes(ByteSpan bytes) {
  if (is_closed_ || bytes.empty()) {
    return;
  }
  if (records_ == nullptr) {
    handshake_input_.append(to_string_view(bytes));
    if (!is_step_running_) {
      submit_handshake_step();
    } else if (handshake_input_.size() > kMaxHandshakeInputBytes) {
      transport_.set_receive_paused(true);
    }
    return;
  }
  deliver_records(bytes);
}

void TlsStream::deliver_records(ByteSpan input) {
  const auto token = lifetime_.get_token();
  // It takes one full record or several small ones, so the handler sees a large frame's header
  // before the frame's other records are decrypted.
  std::array<std::byte, 2 * RecordLayer::kMaxPlaintextBytes> local_space;  // NOLINT(*-member-init)
  for (bool is_first = true; !input.empty() && !token.expired() && !is_closed_;) {
    const Buffer space = handler_->get_receive_space(input.size());
    const ByteSpan plaintext = records_->decrypt_records(
        input, space.size() >= RecordLayer::kMinOutputBytes ? space.get_span() : local_space);
    if (const std::optional<Error>& reason = records_->get_close_reason()) {
      loop_.defer_task(lifetime_.guard([this, error = *reason] { handle_close(error); }));
    }
    if (!plaintext.empty()) {
      std::exchange(is_first, false) ? handler_->handle_bytes(plaintext)
                                     : handler_->handle_more_bytes(plaintext);
    }
  }
}

std::size_t TlsStream::produce_output(std::span<std::byte> space) {
  return is_closed_ ? 0 : records_->encrypt_records(plaintext_, kMaxFlushBytes, space);
}

void TlsStream::handle_close(const Error& error) {
  if (!std::exchange(is_closed_, true)) {
    handler_->handle_close(error);
  }
}

void TlsStream::handle_drain() {
  if (plaintext_.get_size_bytes() > 0) {
    schedule_flush();
  } else if (!is_closed_) {
    handler_->handle_drain();
  }
}

void TlsStream::submit_handshake_step() {
  is_step_running_ = true;
  handshakes_.submit_step(
      handshake_, std::exchange(handshake_input_, {}),
      lifetime_.guard(std::bind_front(&TlsStream::finish_handshake_step, this)));
}

void TlsStream::finish_handshake_step(Result<TlsHandshake::Step> step) {
  is_step_running_ = false;
  if (is_closed_) {
    return;
  }
  if (!step) {
    transport_.send_final_bytes(to_byte_span(handshake_->take_alert()));
    handle_close(step.error());
    return;
  }
  transport_.set_receive_paused(false);
  transport_.send_bytes(to_byte_span(step->output));
  if (step->records != nullptr) {
    handshake_.reset();
    records_ = std::move(step->records);
    std::exchange(ready_handler_, nullptr)();
  }
  handle_bytes(to_byte_span(step->unused_input + std::exchange(handshake_input_, {})));
}

void TlsStream::schedule_flush() {
  if (!is_closed_ && !transport_.request_output() && !std::exchange(is_flush_scheduled_, true)) {
    loop_.defer_task(lifetime_.guard([this] { flush_plaintext(); }));
  }
}

void TlsStream::flush_plaintext() {
  is_flush_scheduled_ = false;
  // Otherwise handle_drain continues.
  if (!is_closed_ && transport_.get_queued_bytes() < kMaxFlushBytes) {
    const Buffer output = Buffer::allocate(RecordLayer::get_max_ciphertext_bytes(
        std::min(plaintext_.get_size_bytes(), kMaxFlushBytes)));
    transport_.send_buffer(output.slice(0, produce_output(output.get_span())));
  }
}

}  // namespace kobalt
