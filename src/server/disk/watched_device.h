#pragma once

#include <memory>

#include "base/lifetime.h"
#include "base/slot_table.h"
#include "io/block_device.h"
#include "io/timer.h"

namespace kobalt {

/// Measures the latency of a device and detects that it hangs. It reads an idle device once a
/// second, so both work without load.
class WatchedDevice final : public BlockDevice {
 public:
  /// Neither may destroy the device.
  struct Handlers {
    absl::AnyInvocable<void(const Error&)> handle_hang;
    /// A read of the idle device has failed.
    Task handle_probe_error = [] {};
  };

  /// The device hangs if it completes nothing for `timeout`, or one operation takes four times as
  /// long. It is then disconnected.
  WatchedDevice(EventLoop& loop, std::unique_ptr<BlockDevice> device, Duration timeout,
                Handlers handlers);

  [[nodiscard]] std::uint64_t get_size_bytes() const override { return device_->get_size_bytes(); }
  [[nodiscard]] bool is_memory() const override { return device_->is_memory(); }
  [[nodiscard]] bool has_queue() const override { return device_->has_queue(); }
  void read_blocks(std::uint64_t offset_bytes, Buffer destination,
                   Callback<void> callback) override;
  void write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) override;
  void flush_writes(Callback<void> callback) override;
  void discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                      Callback<void> callback) override;

  /// Fails every outstanding and later operation with kIoError.
  void disconnect_device();
  [[nodiscard]] bool is_disconnected() const { return is_disconnected_; }

  /// Whether the underlying device has completed everything, so that no old write can still land.
  [[nodiscard]] bool is_idle() const { return operations_.get_used_count() == 0; }

  /// Returns the recent time of a small read or write. Queueing does not add to it, so a busy
  /// device does not appear slower than an idle one. Nor do repeated stalls of the event loop.
  [[nodiscard]] Duration get_latency() const { return latency_; }
  /// Returns the time since the device last completed an operation without an error.
  [[nodiscard]] Duration get_silence() const { return loop_.get_time() - completion_time_; }

 private:
  struct Operation {
    /// Null once the operation has been completed or failed.
    Callback<void> callback;
    TimePoint start_time;
    Duration start_running_time{};
    /// In small operations. 0 for a flush or a discard.
    std::uint32_t cost = 0;
    bool found_device_idle = false;
  };

  struct TimeSum {
    Duration time{};
    std::uint32_t cost = 0;

    [[nodiscard]] Duration get_mean() const { return cost == 0 ? Duration() : time / cost; }
  };

  /// Returns the callback for the underlying device, or null if that is disconnected.
  Callback<void> track_operation(std::size_t size_bytes, Callback<void> callback);
  void finish_operation(std::size_t index, Result<void> result);
  void fail_operation(Callback<void> callback);
  void check_progress();
  /// Returns the loop's time without the stalls that `stall_timer_` has seen.
  [[nodiscard]] TimePoint get_unstalled_time() const;
  void watch_for_stall();

  EventLoop& loop_;
  std::unique_ptr<BlockDevice> device_;
  Duration timeout_;
  Handlers handlers_;
  bool is_disconnected_ = false;

  SlotTable<Operation> operations_;
  /// Advances by one interval per check, so that a pause of the process is not taken for a hang.
  Duration running_time_{};
  /// When the device last completed an operation or stopped being idle, on both clocks.
  TimePoint progress_time_;
  Duration progress_running_time_{};
  TimePoint completion_time_ = loop_.get_time();

  /// Since the last check: the time for which the device was busy, and that of the operations that
  /// did not queue. The first underestimates a parallel device, and a busy one has none of the
  /// second.
  TimeSum busy_sum_;
  TimeSum unqueued_sum_;
  Duration latency_{};
  Timer check_timer_;

  /// Runs while the device is busy, for some time after it has appeared slow.
  Timer stall_timer_;
  TimePoint stall_timer_due_time_;
  /// On the clock of `running_time_`.
  Duration stall_watch_end_time_{};
  Duration total_stall_time_{};
  Lifetime lifetime_;
};

}  // namespace kobalt
