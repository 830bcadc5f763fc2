#include "security/tls/handshake_queue.h"

#include <utility>
#include <vector>

#include "base/fork_guard.h"

namespace kobalt {
namespace {

/// The cores that a storm of connections may take.
constexpr int kMaxRunningBatchCount = 2;
/// Spreads the cost of waking a thread, and then the loop.
constexpr std::size_t kMaxBatchSize = 16;
/// A connection that closes does not report the end of its handshake.
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);

struct Job {
  std::shared_ptr<TlsHandshake> handshake;
  std::string input;
  Result<TlsHandshake::Step> result;
};

}  // namespace

void HandshakeQueue::submit_step(const std::shared_ptr<TlsHandshake>& handshake, std::string input,
                                 Callback<TlsHandshake::Step> callback) {
  std::deque<Entry>& first_queue =
      handshake->get_side() == ConnectionSide::kListener ? accepted_ : starting_;
  (handshake->has_started() ? continuing_ : first_queue)
      .push_back({handshake, std::move(input), std::move(callback)});
  start_batches();
}

void HandshakeQueue::admit_accepted_handshakes() {
  const TimePoint now = loop_.get_time();
  std::erase_if(open_handshakes_, [&](const OpenHandshake& open) {
    return open.handshake.expired() || now - open.start_time >= kOpenTimeout;
  });
  for (; !accepted_.empty() && open_handshakes_.size() < kMaxOpenCount; accepted_.pop_front()) {
    if (!accepted_.front().handshake.expired()) {
      open_handshakes_.push_back({accepted_.front().handshake, now});
      starting_.push_back(std::move(accepted_.front()));
    }
  }
  if (!accepted_.empty() && !retry_timer_.is_pending()) {
    retry_timer_.start(kRetryDelay, [this] { start_batches(); });
  }
}

void HandshakeQueue::start_batches() {
  admit_accepted_handshakes();
  while (running_batch_count_ < kMaxRunningBatchCount &&
         !(continuing_.empty() && starting_.empty())) {
    start_batch();
  }
}

void HandshakeQueue::start_batch() {
  auto jobs = std::make_shared<std::vector<Job>>();
  std::vector<Callback<TlsHandshake::Step>> callbacks;
  for (std::deque<Entry>* queue : {&continuing_, &starting_}) {
    for (; !queue->empty() && jobs->size() < kMaxBatchSize; queue->pop_front()) {
      if (std::shared_ptr<TlsHandshake> handshake = queue->front().handshake.lock()) {
        jobs->push_back({std::move(handshake), std::move(queue->front().input)});
        callbacks.push_back(std::move(queue->front().callback));
      }
    }
  }
  ++running_batch_count_;
  loop_.run_in_background(
      [jobs] {
        const ForkGuard guard;
        for (Job& job : *jobs) {
          job.result = std::exchange(job.handshake, nullptr)->run_step(job.input);
        }
      },
      lifetime_.guard([this, jobs, callbacks = std::move(callbacks)]() mutable {
        for (std::size_t index = 0; index < jobs->size(); ++index) {
          callbacks[index](std::move((*jobs)[index].result));
        }
        --running_batch_count_;
        start_batches();
      }));
}

}  // namespace kobalt
