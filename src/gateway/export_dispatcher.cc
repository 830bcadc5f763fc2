#include "gateway/export_dispatcher.h"

#include <algorithm>
#include <utility>

#include "base/concurrent.h"
#include "io/cpu_affinity.h"

namespace kobalt {

std::size_t count_home_threads(std::size_t thread_count, std::size_t core_count) {
  constexpr std::size_t kMinHomeThreadCount = 3;
  constexpr std::size_t kThreadsPerHomeThread = 4;
  constexpr std::size_t kCoresPerHomeThread = 8;
  return std::max(std::min(thread_count, kMinHomeThreadCount),
                  std::min(thread_count / kThreadsPerHomeThread, core_count / kCoresPerHomeThread));
}

ExportDispatcher::ExportDispatcher(TaskPoster post_task, std::vector<GatewayWorker> workers)
    : post_task_(std::move(post_task)),
      workers_(std::move(workers)),
      volume_counts_(count_home_threads(workers_.size(), count_allowed_cores())) {}

void ExportDispatcher::run_operation(const ExportKey& key, Operation operation,
                                     Callback<proto::ExportInfo> callback) {
  if (const auto found = assignments_.find(key);
      is_suspended_ || (found != assignments_.end() && found->second.is_busy)) {
    refuse_operation(std::move(callback));
    return;
  }
  Assignment& assignment = assign_worker(key);
  assignment.is_busy = true;
  GatewayWorker& worker = workers_[assignment.worker_index];
  Callback<proto::ExportInfo> completion = [this, &worker, key, callback = std::move(callback)](
                                               Result<proto::ExportInfo> result) mutable {
    post_task_([this, key, info = worker.exports.describe_export(key), result = std::move(result),
                callback = std::move(callback)]() mutable {
      finish_operation(key, info);
      callback(std::move(result));
    });
  };
  worker.post_task(
      [&worker, operation = std::move(operation), completion = std::move(completion)]() mutable {
        operation(worker.exports, std::move(completion));
      });
}

void ExportDispatcher::refuse_operation(Callback<proto::ExportInfo> callback) {
  const auto refusal =
      is_suspended_
          ? make_error(ErrorCode::kUnavailable, "the gateway is stopping")
          : make_error(ErrorCode::kConflict,
                       "the gateway is still attaching or detaching the volume; try again");
  post_task_([callback = std::move(callback), refusal]() mutable { callback(refusal); });
}

void ExportDispatcher::suspend_exports(Task completion) {
  is_suspended_ = true;
  const auto suspend_worker = [&](std::size_t index, Callback<void> finish) {
    GatewayWorker& worker = workers_[index];
    worker.post_task([this, &worker, finish = std::move(finish)]() mutable {
      worker.exports.suspend_exports([this, finish = std::move(finish)]() mutable {
        post_task_([finish = std::move(finish)]() mutable { finish({}); });
      });
    });
  };
  run_concurrently(workers_.size(), suspend_worker,
                   [completion = std::move(completion)](const Result<void>& /*result*/) mutable {
                     completion();
                   });
}

template <typename Value>
void ExportDispatcher::query_workers(Value (ExportTable::*query)() const,
                                     Callback<std::vector<Value>> callback) {
  const auto query_worker = [&](std::size_t index, Callback<Value> finish) {
    GatewayWorker& worker = workers_[index];
    worker.post_task([this, &worker, query, finish = std::move(finish)]() mutable {
      post_task_([value = (worker.exports.*query)(), finish = std::move(finish)]() mutable {
        finish(std::move(value));
      });
    });
  };
  collect_concurrently<Value>(workers_.size(), query_worker, std::move(callback));
}

void ExportDispatcher::list_exports(
    absl::AnyInvocable<void(std::vector<proto::ExportInfo>)> callback) {
  query_workers<std::vector<proto::ExportInfo>>(
      &ExportTable::list_exports, [callback = std::move(callback)](const auto& lists) mutable {
        std::vector<proto::ExportInfo> infos;
        for (const std::vector<proto::ExportInfo>& list : *lists) {
          infos.insert(infos.end(), list.begin(), list.end());
        }
        std::ranges::sort(infos, {}, &proto::ExportInfo::volume_name);
        callback(std::move(infos));
      });
}

void ExportDispatcher::collect_statistics(
    absl::AnyInvocable<void(const ClientStatistics&)> callback) {
  query_workers<ClientStatistics>(&ExportTable::collect_statistics,
                                  [callback = std::move(callback)](const auto& parts) mutable {
                                    ClientStatistics sum;
                                    for (const ClientStatistics& part : *parts) {
                                      sum.merge_from(part);
                                    }
                                    callback(sum);
                                  });
}

ExportDispatcher::Assignment& ExportDispatcher::assign_worker(const ExportKey& key) {
  const auto [found, is_new] = assignments_.try_emplace(key);
  if (is_new) {
    const auto least_loaded = std::ranges::min_element(volume_counts_);
    ++*least_loaded;
    found->second.worker_index = static_cast<std::size_t>(least_loaded - volume_counts_.begin());
  }
  return found->second;
}

void ExportDispatcher::finish_operation(const ExportKey& key,
                                        const std::optional<proto::ExportInfo>& info) {
  Assignment& assignment = assignments_.at(key);
  assignment.is_busy = false;
  if (info) {
    exports_[key] = *info;
  } else {
    --volume_counts_[assignment.worker_index];
    assignments_.erase(key);
    exports_.erase(key);
  }
}

}  // namespace kobalt
