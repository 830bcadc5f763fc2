#pragma once

#include <chrono>
#include <optional>

#include "base/lifetime.h"
#include "gateway/block/executor.h"
#include "gateway/device/device_registry.h"
#include "io/timer.h"

namespace kobalt::device {

/// Grows a device when none of its requests is stuck.
///
/// A resize on Linux 6.12 blocks new requests, and waits uninterruptibly for the others. Meanwhile
/// no device can get a socket, so only this process can answer them. It therefore starts after
/// several consecutive *barriers*, each of which ends when the requests before it have completed.
class DeviceResizer {
 public:
  /// The references outlive this object, and `registry` outlives `loop`.
  DeviceResizer(EventLoop& loop, DeviceRegistry& registry, const Executor& executor)
      : loop_(loop), registry_(registry), executor_(executor), poll_timer_(loop) {}

  /// Requires that the device has a socket. Does nothing if it has the size of `settings`.
  void request_growth(std::uint32_t index, const DeviceSettings& settings);
  /// The device's socket has ended. Drops a request whose resize has not started.
  void cancel_growth();
  /// Runs `task` when no resize is running, and starts none before the matching resume_growth.
  void pause_growth(Task task);
  void resume_growth() { --pause_count_; }

 private:
  struct Growth {
    std::uint32_t index = 0;
    DeviceSettings settings;
  };

  void poll_requests();
  [[nodiscard]] bool has_barrier_ended(std::uint32_t index) const;
  void start_resize(const Growth& growth);

  EventLoop& loop_;
  DeviceRegistry& registry_;
  const Executor& executor_;
  std::optional<Growth> growth_;
  /// The first request_growth on the present socket.
  std::optional<std::chrono::steady_clock::time_point> connection_time_;
  /// The executor's count of submitted requests at the start of the present barrier.
  std::uint64_t barrier_request_count_ = 0;
  int ended_barrier_count_ = 0;
  int pause_count_ = 0;
  bool is_resizing_ = false;
  std::vector<Task> paused_tasks_;
  Timer poll_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt::device
