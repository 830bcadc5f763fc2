#include "storage/encrypted_device.h"

#include <algorithm>

#include "storage/format/layout.h"

namespace kobalt {
namespace {

std::size_t count_header_bytes(std::uint64_t offset_bytes, const Buffer& buffer) {
  constexpr std::uint64_t kHeaderBytes = storage::Geometry::kHeaderBlocks * kBlockBytes;
  return std::min(kHeaderBytes - std::min(offset_bytes, kHeaderBytes), buffer.size());
}

}  // namespace

void EncryptedDevice::read_blocks(std::uint64_t offset_bytes, Buffer destination,
                                  Callback<void> callback) {
  auto decrypt = [cipher = cipher_, offset_bytes, destination,
                  callback = std::move(callback)](Result<void> result) mutable {
    if (result) {
      const std::size_t header_bytes = count_header_bytes(offset_bytes, destination);
      const std::span<std::byte> blocks = destination.get_span().subspan(header_bytes);
      cipher->decrypt_blocks(offset_bytes + header_bytes, blocks, blocks);
    }
    callback(std::move(result));
  };
  device_.read_blocks(offset_bytes, std::move(destination), std::move(decrypt));
}

void EncryptedDevice::write_blocks(std::uint64_t offset_bytes, Buffer data,
                                   Callback<void> callback) {
  // Caches and repeated writes share `data`.
  Buffer stored = Buffer::allocate(data.size());
  const std::size_t header_bytes = count_header_bytes(offset_bytes, data);
  copy_bytes(data.get_span().first(header_bytes), stored.data());
  cipher_->encrypt_blocks(offset_bytes + header_bytes, data.get_span().subspan(header_bytes),
                          stored.get_span().subspan(header_bytes));
  device_.write_blocks(offset_bytes, std::move(stored), std::move(callback));
}

}  // namespace kobalt
