#include "dev/backup_workers.h"

#include "dev/supervisor.h"

namespace kobalt {

Result<void> start_dev_backup_worker(const std::filesystem::path& config_path) {
  const std::filesystem::path directory = std::filesystem::absolute(config_path).parent_path();
  Result<DevLayout> layout = load_layout(directory);
  if (get_error_code(layout) == ErrorCode::kNotFound) {
    return {};
  }
  std::vector<ProcessSpec> added;
  const auto add_worker = [&](const FileDescriptor& /*lock*/) -> Result<void> {
    layout = load_layout(directory);
    if (!layout || !layout->select_processes(Role::kBackup).empty()) {
      return layout.map([](const DevLayout& /*loaded*/) {});
    }
    added.push_back({.role = Role::kBackup, .number = 1});
    layout->processes.push_back(added.front());
    return save_layout(*layout);
  };
  const Result<void> saved = lock_cluster_directory(directory).and_then(add_worker);
  return saved.and_then([&] {
    return Supervisor(*layout)
        .start_processes(added,
                         [](std::uint64_t /*written_bytes*/, std::uint64_t /*total_bytes*/) {})
        .map([](const std::vector<ProcessSpec>& /*started*/) {});
  });
}

}  // namespace kobalt
