#include "server/disk/blank_device_check.h"

#include <algorithm>
#include <utility>

#include "base/concurrent.h"
#include "base/units.h"

namespace kobalt {
namespace {

/// A rotating disk reads that many in about 5 s.
constexpr std::uint64_t kMaxSampleCount = 1024;
constexpr std::uint64_t kConcurrentSampleCount = 32;
constexpr std::uint64_t kDiscardBytes = kGiB;

/// Some drives return ones for a block that was never written.
bool is_unwritten(ByteSpan block) {
  return std::cmp_equal(std::ranges::count(block, std::byte{0}), block.size()) ||
         std::cmp_equal(std::ranges::count(block, std::byte{0xff}), block.size());
}

}  // namespace

BlankDeviceCheck::BlankDeviceCheck(BlockDevice& device, Callback<bool> callback)
    : device_(device),
      callback_(std::move(callback)),
      size_bytes_(device.get_size_bytes() / kBlockBytes * kBlockBytes),
      sample_count_(std::min(kMaxSampleCount, size_bytes_ / kMiB)) {
  read_samples();
}

void BlankDeviceCheck::read_samples() {
  const std::uint64_t count = std::min(kConcurrentSampleCount, sample_count_ - next_sample_index_);
  const auto read_sample = [this](std::size_t /*index*/, Callback<void> finish) {
    // The samples are densest at the start, which a disk that was little used has filled first.
    const double fraction =
        static_cast<double>(++next_sample_index_) / static_cast<double>(sample_count_ + 1);
    const auto offset_bytes =
        kMiB + static_cast<std::uint64_t>(fraction * fraction * fraction *
                                          static_cast<double>(size_bytes_ - kMiB));
    const Buffer block = Buffer::allocate(kBlockBytes);
    device_.read_blocks(offset_bytes / kBlockBytes * kBlockBytes, block,
                        lifetime_.guard([this, block, finish = std::move(finish)](
                                            const Result<void>& read) mutable {
                          has_data_ |= read && !is_unwritten(block.get_span());
                          finish({});
                        }));
  };
  run_concurrently(count, read_sample, [this](const Result<void>& /*result*/) {
    if (has_data_) {
      callback_(true);
    } else {
      next_sample_index_ < sample_count_ ? read_samples() : discard_from(kMiB);
    }
  });
}

void BlankDeviceCheck::discard_from(std::uint64_t offset_bytes) {
  const std::uint64_t end_bytes = std::min(offset_bytes + kDiscardBytes, size_bytes_);
  device_.discard_blocks(offset_bytes, end_bytes - offset_bytes,
                         lifetime_.guard([this, end_bytes](const Result<void>& discarded) {
                           discarded&& end_bytes < size_bytes_ ? discard_from(end_bytes)
                                                               : callback_(false);
                         }));
}

}  // namespace kobalt
