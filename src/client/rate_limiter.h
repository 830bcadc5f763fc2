#pragma once

#include <cstdint>
#include <list>

#include "io/timer.h"
#include "protocol/volume.pb.h"

namespace kobalt {

/// Delays the operations of one volume, in order, to hold its limits. Time in which the volume
/// stayed below them is credited, up to the burst duration. The caller bounds the waiting ones.
class RateLimiter {
 public:
  explicit RateLimiter(EventLoop& loop) : loop_(loop), timer_(loop) {}

  /// Also applies to the operations that are waiting.
  void set_limits(const proto::VolumeLimits& limits);

  /// Runs `operation`, which transfers `size_bytes`, at once if the limits allow it.
  template <typename Function>
  void submit_operation(std::uint64_t size_bytes, Function operation) {
    if (waiting_.empty() && (!is_limited_ || try_charge(size_bytes))) {
      operation();
      return;
    }
    waiting_.push_back({size_bytes, std::move(operation)});
    schedule_release();
  }

 private:
  /// One limit, as the time until which the operations so far have used it up.
  struct Budget {
    double nanoseconds_per_unit = 0;
    TimePoint spent_until;
  };

  struct Operation {
    std::uint64_t size_bytes;
    Task task;
  };

  [[nodiscard]] Duration get_delay() const;
  bool try_charge(std::uint64_t size_bytes);
  void schedule_release();

  EventLoop& loop_;
  bool is_limited_ = false;
  Duration burst_{};
  Budget operations_;
  Budget bytes_;
  /// A list allocates nothing for the many volumes that never wait.
  std::list<Operation> waiting_;
  Timer timer_;
};

}  // namespace kobalt
