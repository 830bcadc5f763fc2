#include "gateway/device/device_resizer.h"

#include <spdlog/spdlog.h>

namespace kobalt::device {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kRetryDelay = std::chrono::seconds(1);
/// A request may become stuck while an earlier one delays a barrier.
constexpr int kBarrierCount = 3;
/// By then the kernel has repeated the requests of its previous socket.
constexpr Duration kRepeatTimeout = std::chrono::seconds(3);

}  // namespace

void DeviceResizer::request_growth(std::uint32_t index, const DeviceSettings& settings) {
  connection_time_ = connection_time_.value_or(std::chrono::steady_clock::now());
  if (read_device_size_bytes(index) >= settings.size_bytes) {
    return;
  }
  growth_ = {index, settings};
  if (!poll_timer_.is_pending()) {
    barrier_request_count_ = executor_.get_submitted_count();
    ended_barrier_count_ = 0;
    poll_timer_.start(kPollInterval, [this] { poll_requests(); });
  }
}

void DeviceResizer::cancel_growth() {
  growth_.reset();
  connection_time_.reset();
  ended_barrier_count_ = 0;
}

void DeviceResizer::pause_growth(Task task) {
  ++pause_count_;
  if (is_resizing_) {
    paused_tasks_.push_back(std::move(task));
  } else {
    task();
  }
}

void DeviceResizer::poll_requests() {
  Volume& volume = executor_.get_volume();
  if (is_resizing_) {
    // The rate limit must not prolong the time in which the device is blocked.
    volume.admit_waiting_operations();
  } else if (!growth_ || volume.is_fenced() ||
             read_device_size_bytes(growth_->index) >= growth_->settings.size_bytes) {
    growth_.reset();
    return;
  } else if (executor_.has_completed_requests(barrier_request_count_)) {
    const bool may_resize = pause_count_ == 0 && has_barrier_ended(growth_->index);
    ended_barrier_count_ = may_resize ? ended_barrier_count_ + 1 : 0;
    barrier_request_count_ = executor_.get_submitted_count();
    if (ended_barrier_count_ == kBarrierCount - 1) {
      // No barrier checks the requests that arrive during the last one, so the rate limit must not
      // prolong it.
      volume.admit_waiting_operations();
    } else if (ended_barrier_count_ == kBarrierCount) {
      ended_barrier_count_ = 0;
      if (registry_.try_begin_resize()) {
        start_resize(*growth_);
      }
    }
  }
  poll_timer_.start(kPollInterval, [this] { poll_requests(); });
}

// The executor lacks the requests that wait for memory, or for their repetition.
bool DeviceResizer::has_barrier_ended(std::uint32_t index) const {
  return count_in_flight_requests(index) == 0 ||
         (executor_.get_submitted_count() > barrier_request_count_ && connection_time_ &&
          std::chrono::steady_clock::now() > *connection_time_ + kRepeatTimeout);
}

void DeviceResizer::start_resize(const Growth& growth) {
  is_resizing_ = true;
  const auto result = std::make_shared<Result<void>>();
  loop_.run_in_background(
      [&registry = registry_, result, growth] {
        *result = resize_device(growth.index, growth.settings);
        registry.end_resize();
      },
      lifetime_.guard([this, result] {
        is_resizing_ = false;
        ended_barrier_count_ = 0;
        if (!*result) {
          spdlog::error("{}", result->error().message);
          poll_timer_.start(kRetryDelay, [this] { poll_requests(); });
        }
        for (Task& task : std::exchange(paused_tasks_, {})) {
          task();
        }
      }));
}

}  // namespace kobalt::device
