#include "api/session_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace kobalt {
namespace {

/// A session follows new keys and monitors only while its loop runs, so an idle one is closed.
constexpr Duration kIdleTimeout = ClusterRuntime::kReloadInterval;

class WorkerFrontEnd final : public FrontEnd {
 public:
  explicit WorkerFrontEnd(std::stop_token stop_token) : stop_token_(std::move(stop_token)) {}

  void show_progress(std::string_view /*text*/) override {}
  void clear_progress() override {}
  void show_warning(std::string_view text) override { spdlog::debug("API: {}", text); }

  Result<Subscription> watch_cancellation(LinuxEventLoop& loop, Task handler) override {
    return std::make_shared<Watcher>(stop_token_, loop, std::move(handler));
  }

 private:
  struct Watcher {
    Watcher(const std::stop_token& stop_token, LinuxEventLoop& loop, Task handler)
        : callback(stop_token, [&loop, task = Task(lifetime.guard(std::move(handler)))]() mutable {
            loop.post_task(std::move(task));
          }) {}

    Lifetime lifetime;
    std::stop_callback<Task> callback;
  };

  std::stop_token stop_token_;
};

}  // namespace

SessionPool::~SessionPool() {
  for (std::jthread& thread : threads_) {
    thread.request_stop();
  }
}

void SessionPool::submit_work(Work work, std::string group_name) {
  std::unique_lock lock(mutex_);
  if (queue_.size() == kMaxQueuedCount) {
    lock.unlock();
    work(make_error(ErrorCode::kOverloaded, "{} requests are waiting already", kMaxQueuedCount));
    return;
  }
  queue_.push_back({std::move(work), TimePoint::clock::now(), std::move(group_name)});
  if (queue_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_worker(stop_token); });
  }
  condition_.notify_one();
}

void SessionPool::refuse_overdue_work(Duration max_delay) {
  std::vector<Work> overdue;
  {
    const std::scoped_lock lock(mutex_);
    const TimePoint now = TimePoint::clock::now();
    for (; !queue_.empty() && now - queue_.front().submit_time > max_delay; queue_.pop_front()) {
      overdue.push_back(std::move(queue_.front().work));
    }
  }
  for (Work& work : overdue) {
    work(make_error(ErrorCode::kOverloaded, "the request has waited {} for earlier ones",
                    format_duration(max_delay)));
  }
}

void SessionPool::set_monitor_addresses(std::vector<std::string> addresses) {
  const std::scoped_lock lock(mutex_);
  config_.monitor_addresses = std::move(addresses);
}

void SessionPool::run_worker(const std::stop_token& stop_token) {
  WorkerFrontEnd front_end(stop_token);
  Result<std::unique_ptr<Session>> session;
  while (!stop_token.stop_requested()) {
    std::optional<QueuedWork> queued = wait_for_work(stop_token);
    if (!queued) {
      session = nullptr;
      continue;
    }
    if (!session || *session == nullptr) {
      session = open_session(front_end);
    }
    queued->work(session.map([](const std::unique_ptr<Session>& opened) { return opened.get(); }));
    finish_work(queued->group_name);
  }
}

std::optional<SessionPool::QueuedWork> SessionPool::wait_for_work(
    const std::stop_token& stop_token) {
  const auto find_runnable = [this] {
    return std::ranges::find_if(queue_, [this](const QueuedWork& queued) {
      return running_group_names_.count(queued.group_name) < max_group_thread_count_;
    });
  };
  std::unique_lock lock(mutex_);
  ++idle_thread_count_;
  condition_.wait_for(lock, stop_token, kIdleTimeout,
                      [&] { return find_runnable() != queue_.end(); });
  --idle_thread_count_;
  const auto runnable = find_runnable();
  if (runnable == queue_.end() || stop_token.stop_requested()) {
    return std::nullopt;
  }
  QueuedWork queued = std::move(*runnable);
  queue_.erase(runnable);
  running_group_names_.insert(queued.group_name);
  return queued;
}

void SessionPool::finish_work(const std::string& group_name) {
  const std::scoped_lock lock(mutex_);
  running_group_names_.erase(running_group_names_.find(group_name));
  // This thread may take earlier work than that which has become runnable.
  if (!queue_.empty()) {
    condition_.notify_one();
  }
}

Result<std::unique_ptr<Session>> SessionPool::open_session(FrontEnd& front_end) {
  std::unique_lock lock(mutex_);
  const ClusterConfig config = config_;
  lock.unlock();
  return ClusterRuntime::create(config, {PeerRole::kApi})
      .map([&](std::unique_ptr<ClusterRuntime> runtime) {
        return std::make_unique<Session>(front_end, config, std::move(runtime));
      });
}

}  // namespace kobalt
