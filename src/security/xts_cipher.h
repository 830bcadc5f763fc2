#pragma once

#include "io/block_cipher.h"
#include "security/secret.h"

struct gcry_cipher_handle;

namespace kobalt {

/// AES-256-XTS with one data unit per 4 KiB block, and the block's number as its tweak. Each 16
/// bytes decrypt by themselves, so the sectors of a torn write have their old or new content.
class XtsCipher final : public BlockCipher {
 public:
  explicit XtsCipher(const Secret& disk_key);
  XtsCipher(const XtsCipher&) = delete;
  XtsCipher& operator=(const XtsCipher&) = delete;
  ~XtsCipher() override;

  void encrypt_blocks(std::uint64_t offset_bytes, ByteSpan source,
                      std::span<std::byte> destination) override;
  void decrypt_blocks(std::uint64_t offset_bytes, ByteSpan source,
                      std::span<std::byte> destination) override;

 private:
  gcry_cipher_handle* handle_ = nullptr;
};

}  // namespace kobalt
