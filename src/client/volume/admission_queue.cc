#include "client/volume/admission_queue.h"

namespace kobalt {

void AdmissionQueue::set_limits(const proto::VolumeLimits& limits) {
  rate_limit_.set_limits(limits);
  schedule_admission();
}

void AdmissionQueue::finish_work(const Ticket& ticket) {
  --running_count_;
  is_stall_suspected_ = false;
  const bool was_full = depth_limit_.is_full();
  depth_limit_.remove_depth(ticket.work.depth, ticket.interval);
  if (was_full && !depth_limit_.is_full()) {
    schedule_admission();
  }
}

void AdmissionQueue::exempt_waiting_work() {
  if (rate_limit_.get_admission_time() > loop_.get_time()) {
    exempt_count_ = waiting_.size();
    schedule_admission();
  }
}

void AdmissionQueue::schedule_admission() {
  if (waiting_.empty()) {
    return;
  }
  const TimePoint now = loop_.get_time();
  limit_delay_end_time_ =
      std::max(std::min(limit_delay_end_time_, now), rate_limit_.get_admission_time());
  timer_.start(std::max(get_admission_time(now), now) - now, [this] { admit_waiting_work(); });
}

void AdmissionQueue::admit_waiting_work() {
  const TimePoint now = loop_.get_time();
  while (!waiting_.empty() && get_admission_time(now) <= now) {
    WaitingWork waiting = std::move(waiting_.front());
    waiting_.pop_front();
    const Ticket ticket = admit_work(waiting.work, waiting.submit_time, now);
    if (exempt_count_ > 0) {
      --exempt_count_;
      debt_end_time_ = rate_limit_.get_admission_time();
    }
    waiting.start(ticket);
  }
  schedule_admission();
}

}  // namespace kobalt
