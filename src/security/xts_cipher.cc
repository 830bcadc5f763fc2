#include "security/xts_cipher.h"

#include <gcrypt.h>

#include <cstring>

#include "base/byte_codec.h"
#include "base/types.h"

namespace kobalt {
namespace {

void convert_blocks(decltype(&gcry_cipher_encrypt) convert, gcry_cipher_hd_t handle,
                    std::uint64_t offset_bytes, ByteSpan source, std::span<std::byte> destination) {
  KOBALT_CHECK((offset_bytes | source.size()) % kBlockBytes == 0 &&
               source.size() == destination.size());
  std::array<std::byte, 16> tweak{};
  for (std::size_t start = 0; start < source.size(); start += kBlockBytes) {
    SpanWriter(tweak).write_fixed<std::uint64_t>((offset_bytes + start) / kBlockBytes);
    const bool is_converted =
        gcry_cipher_setiv(handle, tweak.data(), tweak.size()) == 0 &&
        convert(handle, &destination[start], kBlockBytes, &source[start], kBlockBytes) == 0;
    KOBALT_CHECK(is_converted);
  }
}

}  // namespace

XtsCipher::XtsCipher(const Secret& disk_key) {
  // This call initializes the library.
  static const bool kIsInitialized = gcry_check_version(nullptr) != nullptr;
  std::array keys{derive_secret(disk_key, "disk data key"),
                  derive_secret(disk_key, "disk tweak key")};
  const bool is_ready =
      kIsInitialized &&
      gcry_cipher_open(&handle_, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_XTS, 0) == 0 &&
      gcry_cipher_setkey(handle_, keys.data(), sizeof(keys)) == 0;
  KOBALT_CHECK(is_ready);
  ::explicit_bzero(keys.data(), sizeof(keys));
}

XtsCipher::~XtsCipher() { gcry_cipher_close(handle_); }

void XtsCipher::encrypt_blocks(std::uint64_t offset_bytes, ByteSpan source,
                               std::span<std::byte> destination) {
  convert_blocks(gcry_cipher_encrypt, handle_, offset_bytes, source, destination);
}

void XtsCipher::decrypt_blocks(std::uint64_t offset_bytes, ByteSpan source,
                               std::span<std::byte> destination) {
  convert_blocks(gcry_cipher_decrypt, handle_, offset_bytes, source, destination);
}

}  // namespace kobalt
