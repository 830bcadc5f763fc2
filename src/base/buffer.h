#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace kobalt {

using ByteSpan = std::span<const std::byte>;

/// Use this instead of std::ranges::copy, which libstdc++ 12 compiles to a loop over single bytes
/// when the source is const.
inline void copy_bytes(ByteSpan source, std::byte* destination) {
  std::copy_n(source.data(), source.size(), destination);
}

[[nodiscard]] inline ByteSpan to_byte_span(std::string_view text) {
  return std::as_bytes(std::span(text));
}

[[nodiscard]] inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// A reference-counted view of pooled memory. Copies share the bytes, and may belong to different
/// threads. Each thread caches free memory in front of a pool that all of them share.
class Buffer {
 public:
  /// Event loops call trim_pool at this interval.
  static constexpr std::chrono::seconds kTrimInterval{10};

  Buffer() = default;
  Buffer(const Buffer& other)
      : allocation_(other.allocation_), data_(other.data_), size_(other.size_) {
    if (allocation_ != nullptr) {
      allocation_->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
  }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(const Buffer& other) {
    Buffer(other).swap(*this);
    return *this;
  }
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer(std::move(other)).swap(*this);
    return *this;
  }
  ~Buffer() {
    if (allocation_ != nullptr) {
      release_reference(allocation_);
    }
  }

  /// Returns uninitialized memory, aligned to 4096 bytes if `size_bytes` is at least 4096.
  static Buffer allocate(std::size_t size_bytes);
  static Buffer allocate_zeroed(std::size_t size_bytes);
  static Buffer copy_from(ByteSpan bytes);

  /// Moves this thread's cache to the shared pool, so that other threads use it while this sleeps.
  static void flush_thread_cache();

  /// Frees the memory that stayed unused, in this thread's cache or in the shared pool, since the
  /// previous call. The cache holds at most 4 MiB, and the pool 56 MiB per thread.
  static void trim_pool();

  /// Reserves 16 MiB, and makes later allocations of over a block share transparent huge pages.
  /// Each is then physically contiguous, and one DMA segment of direct I/O, not one per block.
  static void enable_huge_pages();

  /// Returns a view of a subrange that shares this allocation.
  [[nodiscard]] Buffer slice(std::size_t offset_bytes, std::size_t size_bytes) const {
    KOBALT_CHECK(offset_bytes <= size_ && size_bytes <= size_ - offset_bytes);
    Buffer view(*this);
    view.data_ += offset_bytes;
    view.size_ = size_bytes;
    return view;
  }

  [[nodiscard]] std::byte* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::span<std::byte> get_span() const { return {data_, size_}; }

 private:
  class Pool;

  struct Allocation {
    std::atomic<std::uint32_t> reference_count;
  };

  static void release_reference(Allocation* allocation);

  void swap(Buffer& other) noexcept {
    std::swap(allocation_, other.allocation_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  Allocation* allocation_ = nullptr;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace kobalt
