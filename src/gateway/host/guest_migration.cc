#include "gateway/host/guest_migration.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <system_error>

#include "config/process_stat.h"
#include "config/text_file.h"

namespace kobalt {
namespace {

bool has_migration_thread(const proto::ProcessId& process) {
  const std::optional<ProcessStat> status = read_process_stat(static_cast<pid_t>(process.pid()));
  if (!status || status->start_time != process.start_time()) {
    return false;
  }
  // The process may exit meanwhile, so no step may throw.
  std::error_code error;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process.pid()), error);
       task != std::filesystem::directory_iterator(); task.increment(error)) {
    if (read_text_file(task->path() / "comm").value_or("") == "live_migration\n") {
      return true;
    }
  }
  return false;
}

}  // namespace

bool has_migrating_guest(const proto::ClientRecords& clients) {
  return std::ranges::any_of(clients.processes(), [](const proto::ProcessRecord& record) {
    return record.has_guest() && !record.is_revoked() && has_migration_thread(record.process());
  });
}

}  // namespace kobalt
