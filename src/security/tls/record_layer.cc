#include "security/tls/record_layer.h"

#include <absl/container/inlined_vector.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "protocol/rpc/frame.h"

namespace kobalt {
namespace {

constexpr std::byte kApplicationData{SSL3_RT_APPLICATION_DATA};
constexpr std::byte kAlert{SSL3_RT_ALERT};
constexpr std::byte kHandshake{SSL3_RT_HANDSHAKE};
/// The outer content type and the legacy version. The body's size follows.
constexpr std::array kHeaderPrefix{kApplicationData, std::byte{3}, std::byte{3}};
constexpr std::size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
/// The header, the inner content type and the tag.
constexpr std::size_t kOverheadBytes = kHeaderBytes + 1 + RecordCipher::kTagBytes;
constexpr std::size_t kMaxRecordBytes = RecordLayer::kMaxPlaintextBytes + kOverheadBytes;

/// A KeyUpdate message that requests none from the peer, and its content type.
constexpr std::array kKeyUpdate{std::byte{SSL3_MT_KEY_UPDATE},
                                std::byte{0},
                                std::byte{0},
                                std::byte{1},
                                std::byte{0},
                                kHandshake};

std::size_t parse_big_endian(ByteSpan bytes) {
  std::size_t value = 0;
  for (const std::byte digit : bytes) {
    value = (value << 8) + std::to_integer<std::size_t>(digit);
  }
  return value;
}

}  // namespace

std::size_t RecordLayer::get_max_ciphertext_bytes(std::size_t plaintext_bytes) {
  const std::size_t record_count = (plaintext_bytes + kMaxPlaintextBytes - 1) / kMaxPlaintextBytes;
  return plaintext_bytes + ((record_count + 1) * kOverheadBytes) + kKeyUpdate.size();
}

std::size_t RecordLayer::encrypt_records(SendQueue& plaintext, std::size_t max_bytes,
                                         std::span<std::byte> output) {
  std::size_t remaining_bytes = std::min(max_bytes, plaintext.get_size_bytes());
  KOBALT_CHECK(get_max_ciphertext_bytes(remaining_bytes) <= output.size());
  std::size_t output_bytes = 0;
  if (std::exchange(is_update_requested_, false) || sender_.get_record_count() >= kRecordsPerKey) {
    output_bytes = encrypt_record(std::array{ByteSpan(kKeyUpdate)}, output.data());
    sender_.update_key();
  }
  while (remaining_bytes > 0) {
    const std::size_t record_bytes = std::min(remaining_bytes, kMaxPlaintextBytes);
    absl::InlinedVector<ByteSpan, 16> pieces;
    plaintext.visit_front(record_bytes, [&](ByteSpan piece) { pieces.push_back(piece); });
    pieces.emplace_back(&kApplicationData, 1);
    output_bytes += encrypt_record(pieces, output.data() + output_bytes);
    plaintext.consume_bytes(record_bytes);
    remaining_bytes -= record_bytes;
  }
  return output_bytes;
}

std::size_t RecordLayer::encrypt_record(std::span<const ByteSpan> pieces, std::byte* output) {
  std::size_t body_bytes = RecordCipher::kTagBytes;
  for (const ByteSpan piece : pieces) {
    body_bytes += piece.size();
  }
  copy_bytes(kHeaderPrefix, output);
  output[3] = static_cast<std::byte>(body_bytes >> 8);
  output[4] = static_cast<std::byte>(body_bytes);
  sender_.get_cipher().encrypt_record(sender_.take_nonce(), {output, kHeaderBytes}, pieces,
                                      output + kHeaderBytes);
  return kHeaderBytes + body_bytes;
}

Buffer RecordLayer::encrypt_final_alert() {
  const std::optional<std::byte> alert = std::exchange(final_alert_, std::nullopt);
  if (!alert) {
    return {};
  }
  const int level = *alert == std::byte{SSL_AD_CLOSE_NOTIFY} ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::array content{static_cast<std::byte>(level), *alert, kAlert};
  Buffer output = Buffer::allocate(kHeaderBytes + content.size() + RecordCipher::kTagBytes);
  encrypt_record(std::array{ByteSpan(content)}, output.data());
  return output;
}

ByteSpan RecordLayer::decrypt_records(ByteSpan& input, std::span<std::byte> output) {
  std::size_t output_bytes = 0;
  while (!input.empty() && !close_reason_ && output.size() - output_bytes >= kMinOutputBytes) {
    if (const ByteSpan record = take_record(input); !record.empty()) {
      output_bytes += decrypt_record(record, output.data() + output_bytes);
    }
  }
  if (partial_bytes_ == 0) {
    partial_record_ = {};
  }
  if (close_reason_) {
    input = {};
  }
  return output.first(output_bytes);
}

std::size_t RecordLayer::parse_record_size(ByteSpan bytes) {
  // The legacy version is ignored, but it is authenticated with the rest of the header.
  const std::size_t size_bytes =
      kHeaderBytes + parse_big_endian(bytes.subspan(kHeaderPrefix.size(), 2));
  if (bytes.front() != kApplicationData) {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE, "a record is not encrypted");
  } else if (size_bytes < kOverheadBytes) {
    reject_input(SSL_AD_BAD_RECORD_MAC, "a record is too short");
  } else if (size_bytes > kMaxRecordBytes) {
    reject_input(SSL_AD_RECORD_OVERFLOW, "a record is too long");
  }
  return close_reason_ ? 0 : size_bytes;
}

ByteSpan RecordLayer::take_record(ByteSpan& input) {
  if (partial_bytes_ == 0 && input.size() >= kHeaderBytes) {
    if (const std::size_t size_bytes = parse_record_size(input); size_bytes <= input.size()) {
      return std::exchange(input, input.subspan(size_bytes)).first(size_bytes);
    }
  }
  if (partial_record_.empty()) {
    partial_record_ = Buffer::allocate(kMaxRecordBytes);
  }
  const std::span<std::byte> storage = partial_record_.get_span();
  if (partial_bytes_ < kHeaderBytes &&
      !fill_from_input(storage.first(kHeaderBytes), partial_bytes_, input)) {
    return {};
  }
  const std::size_t size_bytes = parse_record_size(storage);
  const bool is_complete =
      size_bytes > 0 && fill_from_input(storage.first(size_bytes), partial_bytes_, input);
  return storage.first(is_complete ? std::exchange(partial_bytes_, 0) : 0);
}

std::size_t RecordLayer::decrypt_record(ByteSpan record, std::byte* output) {
  if (!receiver_.get_cipher().decrypt_record(receiver_.take_nonce(), record.first(kHeaderBytes),
                                             record.subspan(kHeaderBytes), output)) {
    reject_input(SSL_AD_BAD_RECORD_MAC, "a record is not authentic");
    return 0;
  }
  ByteSpan content(output, record.size() - kHeaderBytes - RecordCipher::kTagBytes);
  // Zeros after the content type are padding.
  while (content.size() > 1 && content.back() == std::byte{0}) {
    content = content.first(content.size() - 1);
  }
  const std::byte content_type = content.back();
  content = content.first(content.size() - 1);
  if (content_type == kApplicationData && message_header_bytes_ == 0) {
    return content.size();
  }
  if (content_type == kAlert) {
    handle_alert(content);
  } else if (content_type == kHandshake && !content.empty()) {
    handle_handshake_fragment(content);
  } else {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE, "a record has an unexpected content type");
  }
  return 0;
}

void RecordLayer::handle_alert(ByteSpan content) {
  if (content.size() != 2) {
    reject_input(SSL_AD_DECODE_ERROR, "an alert has an invalid size");
  } else if (const int alert = std::to_integer<int>(content[1]); alert == SSL_AD_CLOSE_NOTIFY) {
    close_reason_ = Error{ErrorCode::kUnavailable, "connection closed by the peer"};
  } else if (alert != SSL_AD_USER_CANCELLED) {
    reject_input(alert,
                 fmt::format("the peer sent the alert '{}'", SSL_alert_desc_string_long(alert)));
    final_alert_.reset();
  }
}

void RecordLayer::handle_handshake_fragment(ByteSpan fragment) {
  while (!fragment.empty() && !close_reason_ &&
         fill_from_input(message_header_, message_header_bytes_, fragment)) {
    const int message_type = std::to_integer<int>(message_header_.front());
    const std::size_t body_bytes = parse_big_endian(ByteSpan(message_header_).subspan(1));
    if (message_type == SSL3_MT_NEWSESSION_TICKET && side_ == ConnectionSide::kCaller) {
      // Sessions are never resumed.
      const std::size_t size_bytes = std::min(fragment.size(), body_bytes - skipped_ticket_bytes_);
      fragment = fragment.subspan(size_bytes);
      skipped_ticket_bytes_ += size_bytes;
      if (skipped_ticket_bytes_ == body_bytes) {
        skipped_ticket_bytes_ = message_header_bytes_ = 0;
      }
    } else if (message_type != SSL3_MT_KEY_UPDATE || body_bytes != 1 || fragment.size() > 1) {
      // A KeyUpdate must end its record, because the next one has another key.
      reject_input(SSL_AD_UNEXPECTED_MESSAGE, "the peer sent an unexpected handshake message");
    } else if (!fragment.empty() && fragment.front() > std::byte{SSL_KEY_UPDATE_REQUESTED}) {
      reject_input(SSL_AD_ILLEGAL_PARAMETER, "a KeyUpdate has an invalid request_update");
    } else if (!fragment.empty()) {
      is_update_requested_ |= fragment.front() == std::byte{SSL_KEY_UPDATE_REQUESTED};
      receiver_.update_key();
      message_header_bytes_ = 0;
      return;
    }
  }
}

void RecordLayer::reject_input(int alert, std::string_view cause) {
  close_reason_ = make_error(ErrorCode::kUnavailable, "TLS failed: {}", cause).value();
  final_alert_ = static_cast<std::byte>(alert);
}

}  // namespace kobalt
