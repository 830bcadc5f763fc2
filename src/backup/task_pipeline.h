#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <future>
#include <type_traits>

#include "base/result.h"

namespace kobalt {

/// The number of requests that one step of a backup job has in flight.
inline constexpr std::size_t kBackupConcurrency = 8;

/// Runs up to kBackupConcurrency tasks on threads of their own, and consumes their results on the
/// calling thread, in the order of submission. The destructor waits for the running tasks.
template <typename T>
class TaskPipeline {
 public:
  using Consumer = absl::AnyInvocable<Result<void>(T)>;

  explicit TaskPipeline(Consumer consumer) : consumer_(std::move(consumer)) {}

  /// `task` returns Result<T>. May consume an earlier result, and returns its error.
  template <typename Function>
  Result<void> add_task(Function task) {
    return consume_results(kBackupConcurrency - 1).map([&] {
      tasks_.push_back(std::async(std::launch::async, std::move(task)));
    });
  }

  Result<void> consume_results(std::size_t max_remaining_count = 0) {
    Result<void> result;
    while (result && tasks_.size() > max_remaining_count) {
      result = tasks_.front().get().and_then(consumer_);
      tasks_.pop_front();
    }
    return result;
  }

 private:
  Consumer consumer_;
  std::deque<std::future<Result<T>>> tasks_;
};

/// Calls `produce` for the items in parallel, and `consume` for its values in their order.
template <typename Items, typename Produce, typename Consume>
Result<void> process_in_parallel(const Items& items, Produce produce, Consume consume) {
  TaskPipeline<typename decltype(produce(*items.begin()))::value_type> pipeline(std::move(consume));
  for (const auto& item : items) {
    if (Result<void> added = pipeline.add_task([&] { return produce(item); }); !added) {
      return added;
    }
  }
  return pipeline.consume_results();
}

}  // namespace kobalt
