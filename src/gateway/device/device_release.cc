#include "gateway/device/device_release.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>

#include "config/text_file.h"
#include "gateway/device/sysfs.h"
#include "io/child_process.h"
#include "io/file_descriptor.h"

namespace kobalt::device {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kFlushTimeout{20};
constexpr int kInUseExitStatus = 2;

/// Returns their directories in sysfs.
std::vector<fs::path> list_device_and_partitions(std::uint32_t index) {
  std::vector<fs::path> directories = list_directory(get_sysfs_path(index));
  std::erase_if(directories, [](const fs::path& path) {
    std::error_code error;
    return !fs::exists(path / "partition", error);
  });
  directories.push_back(get_sysfs_path(index));
  return directories;
}

bool is_listed_as_source(const fs::path& table_path, const std::string& name) {
  return absl::StrContains("\n" + read_text_file(table_path).value_or(""), "\n/dev/" + name + " ");
}

bool is_mounted(const std::string& name) {
  const auto has_entry = [](const fs::path& directory, const fs::path& entry) {
    return std::ranges::any_of(list_directory(directory), [&](const fs::path& path) {
      std::error_code error;
      return fs::exists(path / entry, error);
    });
  };
  // /sys/fs also shows the mounts of other namespaces, but not those of every file system.
  return has_entry("/sys/fs", name) || has_entry("/sys/fs/btrfs", "devices/" + name) ||
         is_listed_as_source("/proc/self/mounts", name) || is_listed_as_source("/proc/swaps", name);
}

/// Returns the devices on top of the one with the sysfs `directory`.
std::vector<fs::path> list_holders(const fs::path& directory) {
  std::vector<fs::path> holders = list_directory(directory / "holders");
  // A loop device is no holder, and does not open its backing device exclusively.
  for (const fs::path& path : list_directory("/sys/block")) {
    if (read_attribute(path / "loop/backing_file") == "/dev" / directory.filename()) {
      holders.push_back(path);
    }
  }
  return holders;
}

/// `loop/backing_file` has the path that losetup was given, which may be a bind mount or a second
/// node, so this compares device numbers. It may block on the file system of any backing file.
Result<void> check_loop_devices(const std::string& device_path) {
  struct stat device_status{};
  if (::stat(device_path.c_str(), &device_status) != 0) {
    return make_system_error(ErrorCode::kIoError, "cannot read the number of " + device_path);
  }
  for (const fs::path& directory : list_directory("/sys/block")) {
    if (std::error_code error; !fs::exists(directory / "loop", error)) {
      continue;
    }
    const std::string loop_path = "/dev" / directory.filename();
    const FileDescriptor file(::open(loop_path.c_str(), O_RDONLY));
    loop_info64 loop_status{};
    if (file.is_open() && ::ioctl(file.get_number(), LOOP_GET_STATUS64, &loop_status) == 0 &&
        loop_status.lo_rdevice == device_status.st_rdev) {
      return make_error(ErrorCode::kInUse, "{} is part of {}; deactivate that first", device_path,
                        loop_path);
    }
  }
  return {};
}

Result<void> flush_and_check_claims(std::uint32_t index) {
  for (const fs::path& directory : list_device_and_partitions(index)) {
    const std::string path = "/dev" / directory.filename();
    if (Result<void> result = check_loop_devices(path); !result) {
      return result;
    }
    const FileDescriptor file(::open(path.c_str(), O_RDONLY));
    if (!file.is_open() && errno == EACCES) {
      ::sync();
    } else if (!file.is_open() || ::fsync(file.get_number()) != 0) {
      return make_system_error(ErrorCode::kIoError, "cannot write the cached data of " + path);
    }
  }
  // The claim of a partition also excludes that of its device.
  const std::string path = get_device_path(index);
  if (!FileDescriptor(::open(path.c_str(), O_RDONLY | O_EXCL)).is_open() && errno == EBUSY) {
    return make_error(ErrorCode::kInUse,
                      "{} is in exclusive use, as by a file system or a pool; end that first",
                      path);
  }
  return {};
}

}  // namespace

Result<void> check_device_unused(std::uint32_t index) {
  for (const fs::path& directory : list_device_and_partitions(index)) {
    const std::string name = directory.filename();
    if (is_mounted(name)) {
      return make_error(ErrorCode::kInUse, "/dev/{} is mounted; unmount it first", name);
    }
    if (const auto holders = list_holders(directory); !holders.empty()) {
      return make_error(ErrorCode::kInUse, "/dev/{} is part of /dev/{}; deactivate that first",
                        name, holders.front().filename().string());
    }
  }
  return {};
}

Result<void> flush_device(std::uint32_t index, const std::stop_token& stop_token) {
  const auto deadline = std::chrono::steady_clock::now() + kFlushTimeout;
  const auto check_progress = [&]() -> Result<void> {
    if (stop_token.stop_requested() || std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kInUse, "{} is still writing its cached data; try again",
                        get_device_path(index));
    }
    return {};
  };
  return run_program({"/proc/self/exe", std::string(kFlushChildOption), std::to_string(index)},
                     check_progress)
      .and_then([&](const ProgramOutcome& outcome) -> Result<void> {
        if (outcome.exit_status != 0) {
          return make_error(
              outcome.exit_status == kInUseExitStatus ? ErrorCode::kInUse : ErrorCode::kIoError,
              "cannot release {}: {}", get_device_path(index), outcome.error_output);
        }
        return {};
      });
}

int run_flush_child(std::string_view index_text) {
  std::uint32_t index = 0;
  if (!absl::SimpleAtoi(std::string(index_text), &index)) {
    fmt::print(stderr, "{} needs a device's index\n", kFlushChildOption);
    return EXIT_FAILURE;
  }
  // No signal interrupts fsync. In a thread of the gateway, it would keep a killed gateway's lock
  // from the successor that it waits for. A timeout can kill this process, which only waits.
  if (const pid_t pid = ::fork(); pid != 0) {
    int status = 0;
    return pid > 0 && ::waitpid(pid, &status, 0) == pid && WIFEXITED(status) ? WEXITSTATUS(status)
                                                                             : EXIT_FAILURE;
  }
  const Result<void> result = flush_and_check_claims(index);
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
    return result.error().code == ErrorCode::kInUse ? kInUseExitStatus : EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

}  // namespace kobalt::device
