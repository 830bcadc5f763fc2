#include "gateway/vhost_user/queue_service.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace kobalt::vhost_user {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(1);
constexpr Duration kLimitPollInterval = std::chrono::milliseconds(10);

}  // namespace

Result<void> QueueService::start_queue(FileDescriptor kick) {
  if (!queue_) {
    is_broken_ = false;
    if (Result<Virtqueue> queue = Virtqueue::start_queue(context_.memory, settings_)) {
      runner_.emplace(loop_, context_, queue_.emplace(std::move(*queue)),
                      [this] { schedule_service(); });
    } else {
      break_queue(queue.error());
    }
  }
  // The guest may have added requests while no gateway was running.
  schedule_service();
  is_started_ = true;
  if (!kick.is_open()) {
    kick_.reset();
    return {};
  }
  // Edge-triggered, so that the counter never has to be read.
  return kick_.emplace(loop_.get_poller(), [this] { schedule_service(); })
      .watch_descriptor(std::move(kick), EPOLLIN | EPOLLET);
}

void QueueService::set_call(FileDescriptor call) {
  call_ = std::move(call);
  ::fcntl(call_.get_number(), F_SETFL, O_NONBLOCK);
  // The front end may never read the previous eventfd again.
  if (queue_) {
    interrupt_guest();
  }
}

void QueueService::set_error(FileDescriptor error) {
  error_ = std::move(error);
  ::fcntl(error_.get_number(), F_SETFL, O_NONBLOCK);
}

void QueueService::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  schedule_service();
}

void QueueService::stop_queue(absl::AnyInvocable<void(std::uint16_t)> completion) {
  stop_completion_ = std::move(completion);
  is_started_ = false;
  kick_.reset();
  schedule_service();
}

void QueueService::schedule_service() {
  if (!std::exchange(is_service_scheduled_, true)) {
    loop_.defer_task(lifetime_.guard([this] { serve_queue(); }));
  }
}

void QueueService::serve_queue() {
  is_service_scheduled_ = false;
  check_invariants();
  if (queue_) {
    // The front end is blocked during a stop, so the requests then pass the rate limit. New ones
    // stay in the ring until the limit has made up for that, or a guest could evade it by resets.
    Volume& volume = context_.executor.get_volume();
    const bool is_suspended = stop_completion_ || volume.has_limit_debt();
    const bool is_taking = is_enabled_ && (!is_suspended || queue_->has_repeated_requests());
    const Result<bool> has_more = runner_->start_requests(is_taking && !is_broken_);
    if (stop_completion_ && !runner_->is_idle()) {
      volume.admit_waiting_operations();
    }
    if (queue_->publish_completions()) {
      interrupt_guest();
    }
    if (queue_->take_missed_notification()) {
      schedule_service();
    }
    runner_->release_completed_writes();
    if (!has_more) {
      break_queue(has_more.error());
      // The requests that were taken before still run.
      schedule_service();
    } else if (*has_more) {
      continuation_timer_.start({}, [this] { schedule_service(); });
      return;
    } else if (is_taking && !is_broken_ && (!kick_ || queue_->needs_polling())) {
      poll_timer_.start(kPollInterval, [this] { schedule_service(); });
    } else if (is_suspended) {
      poll_timer_.start(kLimitPollInterval, [this] { schedule_service(); });
    }
  }
  if (context_.memory.has_faulted()) {
    context_.fault_handler();
  }
  if (stop_completion_ && (!runner_ || runner_->is_idle())) {
    if (queue_) {
      settings_.next_available_index = queue_->get_next_available_index();
    }
    runner_.reset();
    queue_.reset();
    std::exchange(stop_completion_, nullptr)(settings_.next_available_index);
  }
}

void QueueService::check_invariants() const {
  KOBALT_CHECK(queue_.has_value() == runner_.has_value());
  KOBALT_CHECK(is_started_ ? queue_ || is_broken_ : !kick_);
}

void QueueService::break_queue(const Error& error) {
  if (!context_.memory.has_faulted()) {
    spdlog::warn("volume {}: the guest has broken queue {}: {}", context_.identity.name,
                 settings_.addresses.queue_index, error.message);
    if (error_.is_open()) {
      ::eventfd_write(error_.get_number(), 1);
    }
  }
  is_broken_ = true;
}

void QueueService::interrupt_guest() const {
  if (call_.is_open()) {
    ::eventfd_write(call_.get_number(), 1);
  }
}

}  // namespace kobalt::vhost_user
