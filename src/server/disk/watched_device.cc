#include "server/disk/watched_device.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace kobalt {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr int kOperationTimeoutFactor = 4;
/// A transfer of this size takes a disk about as long as a small operation.
constexpr std::size_t kBytesPerCost = 256 * kKiB;
/// Both are below the latency at which the monitors call a disk slow.
constexpr Duration kSuspiciousLatency = std::chrono::milliseconds(12);
constexpr Duration kStallTimerInterval = std::chrono::milliseconds(4);
constexpr Duration kStallWatchDuration = std::chrono::seconds(60);

}  // namespace

WatchedDevice::WatchedDevice(EventLoop& loop, std::unique_ptr<BlockDevice> device, Duration timeout,
                             Handlers handlers)
    : loop_(loop),
      device_(std::move(device)),
      timeout_(timeout),
      handlers_(std::move(handlers)),
      check_timer_(loop),
      stall_timer_(loop) {
  check_timer_.start(kCheckInterval, [this] { check_progress(); });
}

void WatchedDevice::read_blocks(std::uint64_t offset_bytes, Buffer destination,
                                Callback<void> callback) {
  if (Callback<void> tracked = track_operation(destination.size(), std::move(callback))) {
    device_->read_blocks(offset_bytes, std::move(destination), std::move(tracked));
  }
}

void WatchedDevice::write_blocks(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) {
  if (Callback<void> tracked = track_operation(data.size(), std::move(callback))) {
    device_->write_blocks(offset_bytes, std::move(data), std::move(tracked));
  }
}

void WatchedDevice::flush_writes(Callback<void> callback) {
  if (Callback<void> tracked = track_operation(0, std::move(callback))) {
    device_->flush_writes(std::move(tracked));
  }
}

void WatchedDevice::discard_blocks(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                                   Callback<void> callback) {
  if (Callback<void> tracked = track_operation(0, std::move(callback))) {
    device_->discard_blocks(offset_bytes, size_bytes, std::move(tracked));
  }
}

void WatchedDevice::disconnect_device() {
  is_disconnected_ = true;
  check_timer_.cancel();
  for (Operation& operation : operations_.get_slots()) {
    if (operation.callback) {
      fail_operation(std::exchange(operation.callback, nullptr));
    }
  }
}

void WatchedDevice::fail_operation(Callback<void> callback) {
  loop_.defer_task(lifetime_.guard([callback = std::move(callback)]() mutable {
    callback(make_error(ErrorCode::kIoError, "the device is disconnected"));
  }));
}

Callback<void> WatchedDevice::track_operation(std::size_t size_bytes, Callback<void> callback) {
  if (is_disconnected_) {
    fail_operation(std::move(callback));
    return nullptr;
  }
  const bool was_idle = is_idle();
  if (was_idle) {
    progress_time_ = get_unstalled_time();
    progress_running_time_ = running_time_;
  }
  const auto cost = static_cast<std::uint32_t>((size_bytes + kBytesPerCost - 1) / kBytesPerCost);
  const std::size_t index = operations_.add_value(
      {std::move(callback), get_unstalled_time(), running_time_, cost, was_idle});
  watch_for_stall();
  return [this, index](Result<void> result) { finish_operation(index, std::move(result)); };
}

void WatchedDevice::finish_operation(std::size_t index, Result<void> result) {
  Operation operation = operations_.take_value(index);
  const TimePoint now = get_unstalled_time();
  if (operation.cost > 0) {
    busy_sum_.time += now - progress_time_;
    busy_sum_.cost += operation.cost;
    if (operation.found_device_idle) {
      unqueued_sum_.time += now - operation.start_time;
      unqueued_sum_.cost += operation.cost;
    }
  }
  if (result) {
    completion_time_ = loop_.get_time();
  }
  progress_time_ = now;
  progress_running_time_ = running_time_;
  if (operation.callback) {
    operation.callback(std::move(result));
  }
}

TimePoint WatchedDevice::get_unstalled_time() const {
  const TimePoint now = loop_.get_time();
  return (stall_timer_.is_pending() ? std::min(now, stall_timer_due_time_) : now) -
         total_stall_time_;
}

void WatchedDevice::watch_for_stall() {
  if (running_time_ < stall_watch_end_time_ && !stall_timer_.is_pending() && !is_idle() &&
      !is_disconnected_) {
    stall_timer_due_time_ = loop_.get_time() + kStallTimerInterval;
    stall_timer_.start(kStallTimerInterval, [this] {
      total_stall_time_ += std::max(loop_.get_time() - stall_timer_due_time_, Duration());
      watch_for_stall();
    });
  }
}

void WatchedDevice::check_progress() {
  running_time_ += kCheckInterval;
  const Duration stall_time = is_idle() ? Duration() : running_time_ - progress_running_time_;
  if (stall_time > timeout_ ||
      std::ranges::any_of(operations_.get_slots(), [&](const Operation& operation) {
        return operation.callback &&
               running_time_ - operation.start_running_time > kOperationTimeoutFactor * timeout_;
      })) {
    disconnect_device();
    handlers_.handle_hang({ErrorCode::kTimeout, fmt::format("an operation did not complete in {}",
                                                            format_duration(timeout_))});
    return;
  }
  if (busy_sum_.cost > 0) {
    latency_ = std::max(std::exchange(busy_sum_, {}).get_mean(),
                        std::exchange(unqueued_sum_, {}).get_mean());
  }
  if (latency_ > kSuspiciousLatency) {
    stall_watch_end_time_ = running_time_ + kStallWatchDuration;
  }
  latency_ = std::max(latency_, stall_time - kCheckInterval);
  if (is_idle() && get_size_bytes() >= kBlockBytes) {
    read_blocks(0, Buffer::allocate(kBlockBytes), [this](const Result<void>& result) {
      if (!result) {
        handlers_.handle_probe_error();
      }
    });
  }
  check_timer_.start(kCheckInterval, [this] { check_progress(); });
}

}  // namespace kobalt
