#pragma once

#include <chrono>

#include "io/block_device.h"
#include "io/event_loop.h"

namespace kobalt {

struct DeviceCounters {
  std::uint64_t read_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t write_count = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t flush_count = 0;
};

/// Counts the operations of a device.
class MeasuredDevice final : public BlockDevice {
 public:
  MeasuredDevice(EventLoop& loop, BlockDevice& device) : loop_(loop), device_(device) {}

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  [[nodiscard]] bool is_memory() const override { return device_.is_memory(); }
  [[nodiscard]] bool has_queue() const override { return device_.has_queue(); }

  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override {
    ++counters.read_count;
    counters.read_bytes += destination.size();
    device_.read_blocks(offset_bytes, destination, std::move(callback));
  }

  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override {
    ++counters.write_count;
    counters.written_bytes += data.size();
    if (is_dropped && is_dropped(data)) {
      loop_.defer_task([callback = std::move(callback)]() mutable { callback({}); });
      return;
    }
    device_.write_blocks(offset_bytes, data, std::move(callback));
  }

  void flush_writes(Callback<void> callback) override {
    ++counters.flush_count;
    device_.flush_writes(std::move(callback));
  }

  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override {
    device_.discard_blocks(offset_bytes, size_bytes, std::move(callback));
  }

  DeviceCounters counters;
  /// Writes for which this holds succeed without being stored, so that a small machine can hold the
  /// metadata of a large disk.
  absl::AnyInvocable<bool(const Buffer&)> is_dropped;

 private:
  EventLoop& loop_;
  BlockDevice& device_;
};

}  // namespace kobalt
