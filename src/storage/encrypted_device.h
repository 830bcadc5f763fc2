#pragma once

#include <memory>

#include "io/block_device.h"

namespace kobalt {

/// Encrypts everything after a disk's header, which has no guest's data and identifies the disk and
/// its key. A block that was never written, or was discarded, reads as arbitrary bytes.
class EncryptedDevice final : public BlockDevice {
 public:
  /// `device` outlives this object.
  EncryptedDevice(BlockDevice& device, std::shared_ptr<BlockCipher> cipher)
      : device_(device), cipher_(std::move(cipher)) {}

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  [[nodiscard]] bool is_memory() const override { return device_.is_memory(); }
  [[nodiscard]] bool has_queue() const override { return device_.has_queue(); }
  [[nodiscard]] BlockCipher* get_cipher() const override { return cipher_.get(); }
  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override;
  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void flush_writes(Callback<void> callback) override { device_.flush_writes(std::move(callback)); }
  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override {
    device_.discard_blocks(offset_bytes, size_bytes, std::move(callback));
  }

 private:
  BlockDevice& device_;
  /// Shared with the pending reads.
  std::shared_ptr<BlockCipher> cipher_;
};

}  // namespace kobalt
