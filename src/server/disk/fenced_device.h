#pragma once

#include <chrono>
#include <string_view>
#include <vector>

#include "server/disk/watched_device.h"

namespace kobalt {

/// Keeps two machines from writing to one disk, as the device's lock does for two processes.
///
/// A machine that takes a disk over writes a *takeover mark* to its header, and waits for longer
/// than a write lease. A write needs such a lease, which a read that finds no foreign mark grants.
class FencedDevice final : public BlockDevice {
 public:
  static constexpr std::uint64_t kMarkOffsetBytes = kBlockBytes;
  static constexpr Duration kLeaseDuration = std::chrono::seconds(3);
  /// Allows for the clocks' rates, and for the writes that were submitted at the end of a lease.
  static constexpr Duration kTakeoverDelay = std::chrono::seconds(4);

  /// `machine_name` identifies this machine. After a foreign mark, `device` is disconnected and
  /// `takeover_handler` runs, which must not destroy this object.
  FencedDevice(EventLoop& loop, WatchedDevice& device, std::string_view machine_name,
               Task takeover_handler);

  /// Takes the disk over if it has a foreign mark, or in any case if `is_takeover`. Must precede
  /// the first write to a disk that this process has not used yet.
  void acquire_device(bool is_takeover, Callback<void> callback);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  [[nodiscard]] bool is_memory() const override { return device_.is_memory(); }
  [[nodiscard]] bool has_queue() const override { return device_.has_queue(); }
  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override {
    device_.read_blocks(offset_bytes, std::move(destination), std::move(callback));
  }
  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void flush_writes(Callback<void> callback) override { device_.flush_writes(std::move(callback)); }
  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override;

 private:
  /// An unreadable or damaged mark counts as none, so that one bad sector stops no disk.
  void find_foreign_mark(absl::AnyInvocable<void(bool)> callback);
  void write_mark(Callback<void> callback);
  /// Returns whether the lease is valid, and renews it well before its end.
  bool check_lease();
  void renew_lease(bool is_repetition);

  EventLoop& loop_;
  WatchedDevice& device_;
  Buffer own_mark_;
  Task takeover_handler_;
  TimePoint lease_end_time_ = TimePoint::min();
  bool is_renewing_ = false;
  /// The writes and discards that wait for the lease.
  std::vector<Task> waiting_tasks_;
  Timer takeover_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
