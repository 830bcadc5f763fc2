#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "gateway/exports/export_table.h"

namespace kobalt {

/// Queues a task for one event loop. Callable from any thread.
using TaskPoster = std::function<void(Task)>;

/// One thread that serves volumes. Only tasks passed to `post_task` may use `exports`.
struct GatewayWorker {
  ExportTable& exports;
  TaskPoster post_task;
};

/// Returns how many of `thread_count` threads take volumes. Each has its own connection to every
/// server and uses a core under load, so more of them make smaller batches and can displace other
/// programs. The other threads work only as the helpers of a SpreadPolicy.
std::size_t count_home_threads(std::size_t thread_count, std::size_t core_count);

/// Assigns each export to one worker, and runs operations there. Every callback runs on the loop of
/// the dispatcher. The workers must stop before it is destroyed.
class ExportDispatcher {
 public:
  using Operation = absl::AnyInvocable<void(ExportTable&, Callback<proto::ExportInfo>)>;

  ExportDispatcher(TaskPoster post_task, std::vector<GatewayWorker> workers);

  /// Fails with kConflict if another operation on the export is running.
  void run_operation(const ExportKey& key, Operation operation,
                     Callback<proto::ExportInfo> callback);

  /// Fails `callback` asynchronously, as run_operation does for a busy export.
  void refuse_operation(Callback<proto::ExportInfo> callback);

  /// See ExportTable. Later operations fail.
  void suspend_exports(Task completion);
  void list_exports(absl::AnyInvocable<void(std::vector<proto::ExportInfo>)> callback);
  void collect_statistics(absl::AnyInvocable<void(const ClientStatistics&)> callback);

  /// Returns each export as its last operation left it.
  [[nodiscard]] const std::map<ExportKey, proto::ExportInfo>& get_exports() const {
    return exports_;
  }

 private:
  struct Assignment {
    std::size_t worker_index = 0;
    /// An operation is running. Otherwise the worker has the export.
    bool is_busy = false;
  };

  /// Runs `query` on every worker's thread and then `callback`, which never fails.
  template <typename Value>
  void query_workers(Value (ExportTable::*query)() const, Callback<std::vector<Value>> callback);
  Assignment& assign_worker(const ExportKey& key);
  void finish_operation(const ExportKey& key, const std::optional<proto::ExportInfo>& info);

  TaskPoster post_task_;
  std::vector<GatewayWorker> workers_;
  std::map<ExportKey, Assignment> assignments_;
  std::map<ExportKey, proto::ExportInfo> exports_;
  /// The number of assignments of each worker that takes any.
  std::vector<std::size_t> volume_counts_;
  bool is_suspended_ = false;
};

}  // namespace kobalt
