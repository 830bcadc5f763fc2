#pragma once

#include "base/lifetime.h"
#include "gateway/device/device_registry.h"
#include "io/timer.h"

namespace kobalt::device {

/// Periodically disconnects the devices whose exports have ended without a detach, as when a volume
/// was taken while the gateway was down. Their requests would otherwise wait for good.
class DeviceSweeper {
 public:
  /// `registry` outlives `loop`.
  DeviceSweeper(EventLoop& loop, DeviceRegistry& registry)
      : loop_(loop), registry_(registry), timer_(loop) {}

  /// See DeviceRegistry::disconnect_unclaimed_devices for the requirements.
  void start_sweeping() {
    const auto schedule_next = [this] { timer_.start(kInterval, [this] { start_sweeping(); }); };
    if (registry_.needs_sweep()) {
      loop_.run_in_background([&registry = registry_] { registry.disconnect_unclaimed_devices(); },
                              sweep_.emplace().guard(schedule_next));
    } else {
      schedule_next();
    }
  }

  void stop_sweeping() {
    sweep_.reset();
    timer_.cancel();
  }

 private:
  static constexpr Duration kInterval = std::chrono::seconds(1);

  EventLoop& loop_;
  DeviceRegistry& registry_;
  Timer timer_;
  std::optional<Lifetime> sweep_;
};

}  // namespace kobalt::device
