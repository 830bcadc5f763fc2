#include "io/worker_pool.h"

#include <pthread.h>

#include <utility>

#include "io/cpu_affinity.h"

namespace kobalt {

void WorkerPool::submit_work(Task work) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(work));
  if (queue_.size() > idle_thread_count_ && threads_.size() < kMaxThreadCount) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_worker(stop_token); });
  }
  condition_.notify_one();
}

void WorkerPool::run_worker(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "kobalt-worker");
  unpin_thread();
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    condition_.wait(lock, stop_token, [this] { return !queue_.empty(); });
    --idle_thread_count_;
    if (stop_token.stop_requested()) {
      return;
    }
    Task work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    work();
  }
}

}  // namespace kobalt
