#pragma once

#include <optional>

#include "base/lifetime.h"
#include "gateway/vhost_user/request_runner.h"
#include "io/linux_event_loop.h"
#include "io/notifier.h"

namespace kobalt::vhost_user {

/// One queue as its front end controls it: the settings, the eventfds, and starting and stopping.
/// A queue that its guest has broken takes no more requests until it is started again.
class QueueService {
 public:
  QueueService(LinuxEventLoop& loop, const DeviceContext& context)
      : loop_(loop), context_(context), continuation_timer_(loop), poll_timer_(loop) {}

  /// Changes take effect at the next start.
  QueueSettings& get_settings() { return settings_; }

  /// Starts the queue unless it runs. The guest notifies the device through `kick`. If that is
  /// closed, the device polls the queue.
  Result<void> start_queue(FileDescriptor kick);
  /// The device interrupts the guest through `call`, which may be closed.
  void set_call(FileDescriptor call);
  /// The device signals `error`, which may be closed, when the queue breaks.
  void set_error(FileDescriptor error);
  void set_enabled(bool is_enabled);

  /// Takes no more requests. When the others are complete, it passes the index at which to continue
  /// to `completion`, which may destroy this object.
  void stop_queue(absl::AnyInvocable<void(std::uint16_t next_available_index)> completion);

  /// Runs serve_queue after the events of this loop iteration, which so share one interrupt.
  void schedule_service();

  [[nodiscard]] bool is_started() const { return is_started_; }
  [[nodiscard]] bool has_interrupted_requests() const {
    return queue_ && !is_broken_ && queue_->has_interrupted_requests();
  }

 private:
  void serve_queue();
  void check_invariants() const;
  void break_queue(const Error& error);
  void interrupt_guest() const;

  LinuxEventLoop& loop_;
  DeviceContext context_;
  QueueSettings settings_;
  std::optional<Notifier> kick_;
  FileDescriptor call_;
  FileDescriptor error_;
  /// These two are present from a successful start until the stop.
  std::optional<Virtqueue> queue_;
  std::optional<RequestRunner> runner_;
  bool is_started_ = false;
  bool is_enabled_ = false;
  bool is_broken_ = false;
  bool is_service_scheduled_ = false;
  absl::AnyInvocable<void(std::uint16_t)> stop_completion_;
  Timer continuation_timer_;
  Timer poll_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt::vhost_user
