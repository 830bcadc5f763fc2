#include "backup/frame_codec.h"

#include <openssl/evp.h>
#include <zstd.h>

#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;
constexpr int kCompressionLevel = 1;

enum class CipherDirection : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

/// Transforms the bytes between the frame's nonce and its tag in place, and writes or checks the
/// tag.
bool apply_cipher(CipherDirection direction, const Secret& key, std::uint32_t offset_bytes,
                  std::span<std::byte> frame) {
  auto* nonce = reinterpret_cast<unsigned char*>(frame.data());
  unsigned char* text = nonce + kNonceBytes;
  const int text_bytes = static_cast<int>(frame.size() - kNonceBytes - kTagBytes);
  unsigned char* tag = text + text_bytes;
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  const bool is_encrypting = direction == CipherDirection::kEncrypt;
  int size = 0;
  return EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr,
                           reinterpret_cast<const unsigned char*>(key.data()), nonce,
                           static_cast<int>(direction)) == 1 &&
         EVP_CipherUpdate(context.get(), nullptr, &size,
                          reinterpret_cast<const unsigned char*>(&offset_bytes),
                          sizeof(offset_bytes)) == 1 &&
         EVP_CipherUpdate(context.get(), text, &size, text, text_bytes) == 1 &&
         (is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context.get(), tag, &size) == 1 &&
         (!is_encrypting ||
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace

FrameCodec::FrameCodec(const Secret& repository_key, std::string object_key)
    : object_key_(std::move(object_key)),
      cipher_key_(derive_secret(repository_key, "backup object", to_byte_span(object_key_))) {}

void FrameCodec::append_frame(ByteSpan plaintext, std::string& object) const {
  KOBALT_CHECK(plaintext.size() <= kMaxPlaintextBytes);
  const std::size_t offset_bytes = object.size();
  const std::size_t capacity_bytes = ZSTD_compressBound(plaintext.size());
  object.resize(offset_bytes + kNonceBytes + capacity_bytes + kTagBytes);
  const std::size_t compressed_bytes =
      ZSTD_compress(&object[offset_bytes + kNonceBytes], capacity_bytes, plaintext.data(),
                    plaintext.size(), kCompressionLevel);
  KOBALT_CHECK(ZSTD_isError(compressed_bytes) == 0);
  object.resize(offset_bytes + kNonceBytes + compressed_bytes + kTagBytes);
  const auto frame = std::as_writable_bytes(std::span(object)).subspan(offset_bytes);
  generate_random_bytes(frame.first(kNonceBytes));
  const bool is_encrypted =
      apply_cipher(CipherDirection::kEncrypt, cipher_key_, offset_bytes, frame);
  KOBALT_CHECK(is_encrypted);
}

Result<Buffer> FrameCodec::decode_frame(ByteSpan frame, std::uint32_t offset_bytes) const {
  const auto make_damage_error = [&] {
    return make_error(ErrorCode::kCorrupted, "object {} is damaged at offset {}", object_key_,
                      offset_bytes);
  };
  if (frame.size() < kNonceBytes + kTagBytes) {
    return make_damage_error();
  }
  const Buffer copy = Buffer::copy_from(frame);
  if (!apply_cipher(CipherDirection::kDecrypt, cipher_key_, offset_bytes, copy.get_span())) {
    return make_damage_error();
  }
  const ByteSpan compressed =
      copy.get_span().subspan(kNonceBytes, frame.size() - kNonceBytes - kTagBytes);
  const std::uint64_t size_bytes = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size_bytes > kMaxPlaintextBytes) {
    return make_damage_error();
  }
  Buffer plaintext = Buffer::allocate(size_bytes);
  if (ZSTD_decompress(plaintext.data(), size_bytes, compressed.data(), compressed.size()) !=
      size_bytes) {
    return make_damage_error();
  }
  return plaintext;
}

}  // namespace kobalt
