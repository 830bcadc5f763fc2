#include "dev/supervisor.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "dev/command_lines.h"
#include "dev/ports.h"

namespace kobalt {
namespace {

constexpr std::chrono::seconds kExitTimeout{20};
constexpr std::chrono::milliseconds kPollInterval{10};
constexpr std::size_t kLogExcerptLineCount = 5;

template <typename Predicate>
bool wait_until(Predicate is_satisfied, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_satisfied()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

std::string read_log_excerpt(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kLogExcerptLineCount) {
      lines.pop_front();
    }
  }
  std::string excerpt;
  for (const std::string& line : lines) {
    excerpt += "\n  " + line;
  }
  return excerpt;
}

}  // namespace

Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || flock(lock.get_number(), LOCK_EX) != 0) {
    return make_system_error(ErrorCode::kIoError,
                             "cannot open the cluster directory " + directory.string());
  }
  return lock;
}

ProcessStatus Supervisor::get_status(const ProcessSpec& process) const {
  return get_process_status(layout_.get_pid_path(process));
}

bool Supervisor::is_control_plane_running() const {
  const auto count_running = [this](Role role) {
    return std::ranges::count_if(layout_.select_processes(role), [this](const auto& process) {
      return get_status(process).state == ProcessState::kRunning;
    });
  };
  return count_running(Role::kMonitor) > 0 &&
         2 * count_running(Role::kEtcd) > layout_.settings.monitor_count;
}

Result<std::vector<ProcessSpec>> Supervisor::start_processes(
    std::vector<ProcessSpec> processes, const WriteProgressHandler& report_progress) const {
  const Result<FileDescriptor> lock = lock_cluster_directory(layout_.directory);
  if (!lock) {
    return forward_error(lock);
  }
  std::erase_if(processes, [this](const auto& process) { return get_status(process).is_alive(); });
  std::vector<DiskFileSpec> disks;
  for (const ProcessSpec& process : processes) {
    for (const std::string& path : layout_.get_disk_paths(process)) {
      disks.push_back({path, process.disk_bytes});
    }
  }
  Result<void> result = create_missing_disks(disks, layout_.settings.is_sparse, report_progress);
  for (const ProcessSpec& process : processes) {
    result = result.and_then([&] { return start_process(process); });
  }
  return result.map([&] { return processes; });
}

Result<void> Supervisor::start_process(const ProcessSpec& process) const {
  // The kernel closes the sockets of a killed process's io_uring shortly after the process exits.
  const auto is_released = [&] {
    return get_status(process).state == ProcessState::kStopped &&
           (process.port == 0 || is_port_free(layout_.ip_address, process.port));
  };
  if (!wait_until(is_released, kExitTimeout)) {
    return make_error(
        ErrorCode::kUnavailable,
        "cannot start {}: its address {} is in use; `ss -ltnp` shows by which process",
        process.get_name(), layout_.get_address(process.port));
  }
  const std::filesystem::path program_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const Result<void> spawned =
      spawn_process(make_command_line(layout_, process, program_directory),
                    layout_.get_log_path(process), layout_.get_pid_path(process));
  if (!spawned) {
    return make_error(spawned.error().code,
                      "{}; scripts/build.sh builds and installs what {} needs",
                      spawned.error().message, process.get_name());
  }
  return {};
}

Result<void> Supervisor::check_processes(const std::vector<ProcessSpec>& processes) const {
  for (const ProcessSpec& process : processes) {
    if (!get_status(process).is_alive()) {
      const std::filesystem::path log_path = layout_.get_log_path(process);
      return make_error(ErrorCode::kFailedPrecondition, "{} exited; its log {} ends with:{}",
                        process.get_name(), log_path.string(), read_log_excerpt(log_path));
    }
  }
  return {};
}

Result<void> Supervisor::stop_processes() const {
  const Result<FileDescriptor> lock = lock_cluster_directory(layout_.directory);
  if (!lock) {
    return forward_error(lock);
  }
  signal_processes(layout_.processes, SIGCONT);
  // A clean stop is recorded by a monitor, so it is impossible without one.
  const int daemon_signal = is_control_plane_running() ? SIGTERM : SIGKILL;
  for (const Role role :
       {Role::kBackup, Role::kGateway, Role::kServer, Role::kMonitor, Role::kEtcd}) {
    const std::vector<ProcessSpec> processes = layout_.select_processes(role);
    // On SIGTERM, etcd spends seconds on transferring the leadership to members that are stopping
    // too. Everything that it has acknowledged is durable.
    signal_processes(processes, role == Role::kEtcd ? SIGKILL : daemon_signal);
    if (wait_for_exit(processes)) {
      continue;
    }
    signal_processes(processes, SIGKILL);
    if (!wait_for_exit(processes)) {
      return make_error(ErrorCode::kTimeout,
                        "a {} did not exit after SIGKILL; `kobalt dev list` shows its pid",
                        get_role_name(role));
    }
  }
  return {};
}

void Supervisor::signal_processes(const std::vector<ProcessSpec>& processes,
                                  int signal_number) const {
  for (const ProcessSpec& process : processes) {
    signal_process(layout_.get_pid_path(process), signal_number);
  }
}

bool Supervisor::wait_for_exit(const std::vector<ProcessSpec>& processes) const {
  const auto is_stopped = [this](const ProcessSpec& process) {
    return get_status(process).state == ProcessState::kStopped;
  };
  return wait_until([&] { return std::ranges::all_of(processes, is_stopped); }, kExitTimeout);
}

}  // namespace kobalt
