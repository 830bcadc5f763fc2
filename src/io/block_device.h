#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/result.h"
#include "io/block_cipher.h"

namespace kobalt {

/// Asynchronous access to one disk with a volatile write cache and 512-byte atomicity. Offsets,
/// sizes and buffer addresses are multiples of 4096. Concurrent operations are unordered. The
/// device keeps a reference to each buffer until its operation ends, even if it is destroyed first.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;

  /// Returns true if a read is only a copy, so that caching the data would gain nothing.
  [[nodiscard]] virtual bool is_memory() const { return false; }

  /// Returns null unless the device encrypts its blocks.
  [[nodiscard]] virtual BlockCipher* get_cipher() const { return nullptr; }
  /// Returns false if operations are executed as they are submitted, so that none waits for
  /// another.
  [[nodiscard]] virtual bool has_queue() const { return true; }

  /// Fills `destination`.
  virtual void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                           Callback<void> callback) = 0;

  /// A power loss before a subsequent flush completes may drop any subset of the write's sectors.
  virtual void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) = 0;

  /// Makes durable every write that completed successfully before this call. After a flush error,
  /// the contents of unflushed blocks are unspecified.
  virtual void flush_writes(Callback<void> callback) = 0;

  /// Releases the storage of unused blocks, whose contents are unspecified afterwards. Fails with
  /// kUnsupported on a device that never does that.
  virtual void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                              Callback<void> callback) = 0;
};

}  // namespace kobalt
