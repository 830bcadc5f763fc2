#include "security/authenticated_stream.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/rpc/frame.h"
#include "security/tls/tls_stream.h"

namespace kobalt {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);

}  // namespace

AuthenticatedStream::AuthenticatedStream(AuthenticationContext& context,
                                         std::unique_ptr<Stream> transport, ConnectionSide side,
                                         RoleCheck role_check)
    : context_(context),
      transport_(std::move(transport)),
      side_(side),
      role_check_(std::move(role_check)),
      credential_(context.credential),
      own_hello_(create_hello(*credential_, context.mode)),
      list_(side == ConnectionSide::kListener ? &context.unverified_streams
                                              : &context.other_streams),
      list_position_(list_->insert(list_->end(), this)) {
  transport_->set_handler(*this);
  transport_->send_bytes(own_hello_);
}

AuthenticatedStream::~AuthenticatedStream() { list_->erase(list_position_); }

void AuthenticatedStream::send_bytes(ByteSpan bytes) {
  if (output_ != nullptr) {
    output_->send_bytes(bytes);
  } else {
    send_buffer(Buffer::copy_from(bytes));
  }
}

void AuthenticatedStream::send_buffer(Buffer buffer) {
  if (output_ != nullptr) {
    output_->send_buffer(std::move(buffer));
  } else if (state_ != State::kClosed) {
    unsent_bytes_ += buffer.size();
    unsent_buffers_.push_back(std::move(buffer));
  }
}

void AuthenticatedStream::confirm_receipt(std::uint64_t position) {
  if (tls_ != nullptr) {
    tls_->confirm_receipt(position);
  }
}

std::size_t AuthenticatedStream::get_queued_bytes() const {
  return output_ != nullptr ? output_->get_queued_bytes() : unsent_bytes_;
}

void AuthenticatedStream::close_with_error(const Error& error) {
  if (std::exchange(state_, State::kClosed) != State::kClosed) {
    output_ = nullptr;
    if (tls_ != nullptr) {
      // Ends a handshake that is running in the background.
      tls_->handle_close(error);
    }
    transport_->set_receive_paused(true);
    move_to_list(context_.other_streams);
    handler_->handle_close(error);
  }
}

void AuthenticatedStream::handle_bytes(ByteSpan bytes) {
  if (state_ == State::kAuthenticated) {
    handler_->handle_bytes(bytes);
    return;
  }
  if (const Result<void> advanced = advance_exchange(bytes); !advanced) {
    if (side_ == ConnectionSide::kListener) {
      report_refusal(advanced.error());
    }
    close_with_error(advanced.error());
    return;
  }
  if (state_ != State::kAuthenticated) {
    return;
  }
  move_to_list(context_.other_streams);
  if (context_.mode == SecurityMode::kTls) {
    tls_ = std::make_unique<TlsStream>(context_.loop, *context_.handshakes, *transport_, side_,
                                       keys_.tls_key, [this] { start_forwarding(*tls_); });
    tls_->set_handler(*this);
    tls_->handle_bytes(bytes);
    return;
  }
  start_forwarding(*transport_);
  if (!bytes.empty()) {
    handler_->handle_bytes(bytes);
  }
}

void AuthenticatedStream::handle_drain() {
  if (output_ != nullptr) {
    handler_->handle_drain();
  }
}

Result<void> AuthenticatedStream::advance_exchange(ByteSpan& bytes) {
  // The Handshake is validated alone, because the rest may differ in other versions and modes.
  if (state_ == State::kAwaitingHandshake &&
      fill_from_input(std::span(peer_hello_).first(sizeof(Handshake)), received_bytes_, bytes)) {
    if (auto valid = validate_handshake(peer_hello_, credential_->cluster_id, context_.mode);
        !valid) {
      return valid;
    }
    state_ = State::kAwaitingHello;
  }
  if (state_ == State::kAwaitingHello && fill_from_input(peer_hello_, received_bytes_, bytes)) {
    const Result<SessionKeys> keys =
        derive_session_keys(*credential_, side_, own_hello_, peer_hello_);
    if (!keys) {
      return forward_error(keys);
    }
    keys_ = *keys;
    transport_->send_bytes(keys_.own_proof);
    received_bytes_ = 0;
    state_ = State::kAwaitingProof;
  }
  if (state_ == State::kAwaitingProof && fill_from_input(peer_proof_, received_bytes_, bytes)) {
    if (!are_secrets_equal(peer_proof_, keys_.peer_proof)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "authentication failed: the local {} credential and the peer's {} "
                        "credential were not issued by the same authority",
                        get_role_name(credential_->role), get_role_name(keys_.peer_role));
    }
    if (!context_.credential->key_sets.contains(keys_.key_version)) {
      return make_error(ErrorCode::kPermissionDenied, "key version {} is retired",
                        keys_.key_version);
    }
    return role_check_(keys_).map([this] { state_ = State::kAuthenticated; });
  }
  return {};
}

void AuthenticatedStream::report_refusal(const Error& error) {
  if (context_.loop.get_time() >= context_.next_report_time) {
    context_.next_report_time = context_.loop.get_time() + kReportInterval;
    spdlog::warn("refused a connection: {}", error.message);
  }
}

void AuthenticatedStream::start_forwarding(Stream& output) {
  output_ = &output;
  for (Buffer& buffer : std::exchange(unsent_buffers_, {})) {
    output.send_buffer(std::move(buffer));
  }
}

void AuthenticatedStream::move_to_list(std::list<AuthenticatedStream*>& streams) {
  streams.splice(streams.end(), *list_, list_position_);
  list_ = &streams;
}

}  // namespace kobalt
