#include "security/tls/record_layer.h"

#include <absl/container/inlined_vector.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <string>
#include <utility>

#include "protocol/rpc/frame.h"
#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

constexpr std::byte kApplicationData{SSL3_RT_APPLICATION_DATA};
constexpr std::byte kHandshake{SSL3_RT_HANDSHAKE};
/// The outer content type and the legacy version. The body's size follows.
constexpr std::array kHeaderPrefix{kApplicationData, std::byte{3}, std::byte{3}};
constexpr std::size_t kHeaderBytes = SSL3_RT_HEADER_LENGTH;
/// The header, the inner content type and the tag.
constexpr std::size_t kOverheadBytes = kHeaderBytes + 1 + RecordCipher::kTagBytes;
constexpr std::size_t kMaxRecordBytes = RecordLayer::kMaxPlaintextBytes + kOverheadBytes;

/// Returns a KeyUpdate message and its content type.
constexpr std::array<std::byte, 6> make_key_update(bool is_request) {
  return {std::byte{SSL3_MT_KEY_UPDATE},      std::byte{0}, std::byte{0}, std::byte{1},
          static_cast<std::byte>(is_request), kHandshake};
}

/// HKDF-Expand-Label with an empty context.
template <typename Output>
Output expand_label(Secret& secret, std::string label) {
  // It is never destroyed, because an application may use libkobalt while it exits.
  // NOLINTNEXTLINE(*-non-const-global-variables)
  static EVP_KDF* const kKdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kKdf));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  Output output{};
  KOBALT_CHECK(context &&
               EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(output.data()),
                              output.size(), parameters.data()) == 1);
  return output;
}

tl::unexpected<Error> make_record_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "TLS failed: {}", cause);
}

/// Returns the size of the whole record whose header `bytes` begin with.
Result<std::size_t> parse_record_size(ByteSpan bytes) {
  const std::size_t size_bytes = kHeaderBytes + (std::to_integer<std::size_t>(bytes[3]) << 8) +
                                 std::to_integer<std::size_t>(bytes[4]);
  if (!std::ranges::equal(bytes.first(kHeaderPrefix.size()), kHeaderPrefix) ||
      size_bytes < kOverheadBytes || size_bytes > kMaxRecordBytes) {
    return make_record_error("invalid record header");
  }
  return size_bytes;
}

}  // namespace

RecordLayer::TrafficKey::TrafficKey(const Secret& secret, CipherFactory create_cipher)
    : secret_(secret), create_cipher_(create_cipher) {
  derive_key();
}

RecordLayer::TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

RecordCipher::Nonce RecordLayer::TrafficKey::take_nonce() {
  RecordCipher::Nonce nonce = initialization_vector_;
  auto position = nonce.rbegin();
  for (std::uint64_t sequence = record_count_++; sequence != 0; sequence >>= 8) {
    *position++ ^= static_cast<std::byte>(sequence);
  }
  return nonce;
}

void RecordLayer::TrafficKey::update_key() {
  secret_ = expand_label<Secret>(secret_, "traffic upd");
  derive_key();
}

void RecordLayer::TrafficKey::derive_key() {
  auto key = expand_label<RecordCipher::Key>(secret_, "key");
  cipher_ = create_cipher_(key);
  OPENSSL_cleanse(key.data(), key.size());
  initialization_vector_ = expand_label<RecordCipher::Nonce>(secret_, "iv");
  record_count_ = 0;
}

Buffer RecordLayer::encrypt_records(SendQueue& plaintext, std::size_t max_bytes) {
  static constexpr auto kKeyUpdate = make_key_update(false);
  std::size_t remaining_bytes = std::min(max_bytes, plaintext.get_size_bytes());
  const std::size_t record_count = (remaining_bytes + kMaxPlaintextBytes - 1) / kMaxPlaintextBytes;
  const Buffer output =
      Buffer::allocate(remaining_bytes + ((record_count + 1) * kOverheadBytes) + kKeyUpdate.size());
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
  return output.slice(0, output_bytes);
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

Result<Buffer> RecordLayer::decrypt_records(ByteSpan input) {
  const Buffer output = Buffer::allocate(partial_bytes_ + input.size());
  std::size_t output_bytes = 0;
  while (!input.empty()) {
    const Result<std::size_t> data_bytes = take_record(input).and_then([&](ByteSpan record) {
      return record.empty() ? 0 : decrypt_record(record, output.data() + output_bytes);
    });
    if (!data_bytes) {
      return forward_error(data_bytes);
    }
    output_bytes += *data_bytes;
  }
  if (partial_bytes_ == 0) {
    partial_record_ = {};
  }
  return output.slice(0, output_bytes);
}

Result<ByteSpan> RecordLayer::take_record(ByteSpan& input) {
  if (partial_bytes_ == 0 && input.size() >= kHeaderBytes) {
    if (const Result<std::size_t> size_bytes = parse_record_size(input);
        size_bytes && *size_bytes <= input.size()) {
      return std::exchange(input, input.subspan(*size_bytes)).first(*size_bytes);
    }
  }
  if (partial_record_.empty()) {
    partial_record_ = Buffer::allocate(kMaxRecordBytes);
  }
  const std::span<std::byte> storage = partial_record_.get_span();
  if (partial_bytes_ < kHeaderBytes &&
      !fill_from_input(storage.first(kHeaderBytes), partial_bytes_, input)) {
    return ByteSpan();
  }
  return parse_record_size(storage).map([&](std::size_t size_bytes) {
    const bool is_complete = fill_from_input(storage.first(size_bytes), partial_bytes_, input);
    return ByteSpan(storage.first(is_complete ? std::exchange(partial_bytes_, 0) : 0));
  });
}

Result<std::size_t> RecordLayer::decrypt_record(ByteSpan record, std::byte* output) {
  if (!receiver_.get_cipher().decrypt_record(receiver_.take_nonce(), record.first(kHeaderBytes),
                                             record.subspan(kHeaderBytes), output)) {
    return make_record_error("a record is not authentic");
  }
  ByteSpan content(output, record.size() - kHeaderBytes - RecordCipher::kTagBytes);
  // Zeros after the content type are padding.
  while (content.size() > 1 && content.back() == std::byte{0}) {
    content = content.first(content.size() - 1);
  }
  if (content.back() == kApplicationData) {
    return content.size() - 1;
  }
  for (const bool is_request : {false, true}) {
    if (std::ranges::equal(content, make_key_update(is_request))) {
      receiver_.update_key();
      is_update_requested_ |= is_request;
      return 0;
    }
  }
  return make_record_error("the peer sent an alert or an unexpected message");
}

}  // namespace kobalt
