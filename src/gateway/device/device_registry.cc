#include "gateway/device/device_registry.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <map>
#include <vector>

#include "base/check.h"
#include "config/text_file.h"
#include "io/child_process.h"
#include "protocol/messages/export_address.h"

namespace kobalt::device {
namespace {

namespace fs = std::filesystem;

/// The udev rule and LVM's filter recognize the devices by these indexes, before they are
/// configured.
constexpr std::uint32_t kFirstIndex = 10'000;
constexpr std::uint32_t kIndexCount = 10'000;
/// At this interval the kernel looks for requests that it has sent on a replaced socket.
constexpr int kRepeatIntervalMilliseconds = 1000;
constexpr std::uint64_t kSysfsSectorBytes = 512;
constexpr std::chrono::seconds kFlushTimeout{20};

fs::path get_sysfs_path(std::uint32_t index) { return fmt::format("/sys/block/nbd{}", index); }

std::string read_attribute(const fs::path& path) {
  return std::string(absl::StripTrailingAsciiWhitespace(read_text_file(path).value_or("")));
}

std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

/// Returns the indexes of the devices whose identifiers start with `prefix`, by identifier.
std::map<std::string, std::uint32_t> list_devices(const std::string& prefix) {
  std::map<std::string, std::uint32_t> indexes;
  for (const fs::path& path : list_directory("/sys/block")) {
    const std::string name = path.filename();
    if (std::uint32_t index = 0;
        name.starts_with("nbd") && absl::SimpleAtoi(name.substr(3), &index)) {
      if (std::string identifier = read_attribute(path / "backend");
          identifier.starts_with(prefix)) {
        indexes.emplace(std::move(identifier), index);
      }
    }
  }
  return indexes;
}

void set_repeat_interval(std::uint32_t index) {
  const fs::path path = get_sysfs_path(index) / "queue/io_timeout";
  if (read_attribute(path) != std::to_string(kRepeatIntervalMilliseconds) &&
      !(std::ofstream(path) << kRepeatIntervalMilliseconds << std::flush)) {
    spdlog::warn("cannot write {}, so a restart may delay requests by 30 s", path.string());
  }
}

void remove_link_and_device(const std::string& identifier, std::uint32_t index) {
  // The identifier ends with the link's absolute path, which a later session may have reused.
  const fs::path link_path = identifier.substr(std::min(identifier.find('/'), identifier.size()));
  if (std::error_code error; fs::read_symlink(link_path, error) == get_device_path(index)) {
    fs::remove(link_path, error);
    fs::remove(get_write_log_path(link_path), error);
  }
  if (const Result<void> disconnected = disconnect_device(index); !disconnected) {
    spdlog::warn("{}", disconnected.error().message);
  }
}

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

}  // namespace

DeviceRegistry::DeviceRegistry(std::string_view owner)
    : identifier_prefix_(fmt::format("kobalt:{:016x}:", XXH64(owner.data(), owner.size(), 0))) {}

std::string DeviceRegistry::format_identifier(const proto::LocalExport& state) const {
  // A snapshot has no session id, and a volume no attach sequence.
  return fmt::format("{}{}:{}:{}", identifier_prefix_, state.record().session_id(),
                     state.attach_sequence(),
                     get_export_socket_path(state.access_token(), state.record()));
}

void DeviceRegistry::add_claim(const std::string& identifier) {
  const std::scoped_lock lock(claim_mutex_);
  claims_.insert(identifier);
}

void DeviceRegistry::remove_claim(const std::string& identifier) {
  const std::scoped_lock lock(claim_mutex_);
  KOBALT_CHECK(!claims_.extract(identifier).empty());
  needs_sweep_ = true;
}

bool DeviceRegistry::has_claim(const std::string& identifier) const {
  const std::scoped_lock lock(claim_mutex_);
  return claims_.contains(identifier);
}

std::optional<std::uint32_t> DeviceRegistry::find_device(const std::string& identifier) const {
  const auto devices = list_devices(identifier_prefix_);
  const auto found = devices.find(identifier);
  return found == devices.end() ? std::nullopt : std::optional(found->second);
}

Result<std::uint32_t> DeviceRegistry::connect_device(const DeviceSettings& settings, int socket) {
  return check_nbd_driver()
      .and_then([&] { return connect_or_create(settings, socket); })
      .map([](std::uint32_t index) {
        set_repeat_interval(index);
        return index;
      });
}

Result<std::uint32_t> DeviceRegistry::connect_or_create(const DeviceSettings& settings,
                                                        int socket) {
  const std::scoped_lock lock(driver_mutex_);
  if (!has_claim(settings.identifier)) {
    return make_error(ErrorCode::kUnavailable, "the export has ended");
  }
  if (const std::optional<std::uint32_t> index = find_device(settings.identifier)) {
    return replace_device_socket(*index, settings, socket).map([&] { return *index; });
  }
  // A program that has resolved an old link is then unlikely to find another volume there.
  const std::uint64_t hash = XXH64(settings.identifier.data(), settings.identifier.size(), 0);
  for (std::uint32_t count = 0; count < kIndexCount; ++count) {
    const auto index =
        static_cast<std::uint32_t>(kFirstIndex + ((hash % kIndexCount + count) % kIndexCount));
    if (std::error_code error; fs::exists(get_sysfs_path(index), error)) {
      continue;
    }
    if (const Result<void> created = create_device(index, settings, socket);
        get_error_code(created) != ErrorCode::kInUse) {
      return created.map([&] { return index; });
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "all {} device indexes are in use",
                    kIndexCount);
}

void DeviceRegistry::remove_device(const std::string& identifier) {
  const std::scoped_lock lock(driver_mutex_);
  if (const auto index = find_device(identifier); index && !has_claim(identifier)) {
    remove_link_and_device(identifier, *index);
  }
}

void DeviceRegistry::disconnect_unclaimed_devices() {
  const std::scoped_lock lock(driver_mutex_);
  needs_sweep_ = false;
  // An export that is being replaced by one of the same session has no claim for a moment.
  const std::set<std::string> previous_identifiers = std::exchange(unclaimed_identifiers_, {});
  for (const auto& [identifier, index] : list_devices(identifier_prefix_)) {
    if (has_claim(identifier)) {
      continue;
    }
    if (previous_identifiers.contains(identifier)) {
      spdlog::info("disconnecting {}, whose attachment has ended", get_device_path(index));
      remove_link_and_device(identifier, index);
    } else {
      unclaimed_identifiers_.insert(identifier);
      needs_sweep_ = true;
    }
  }
}

std::string get_device_path(std::uint32_t index) { return fmt::format("/dev/nbd{}", index); }

std::string get_write_log_path(const std::string& link_path) { return link_path + ".writes"; }

std::size_t count_in_flight_writes(std::uint32_t index) {
  std::size_t read_count = 0;
  std::size_t write_count = 0;
  std::ifstream(get_sysfs_path(index) / "inflight") >> read_count >> write_count;
  return write_count;
}

Result<void> grow_device(std::uint32_t index, const DeviceSettings& settings) {
  std::uint64_t sector_count = 0;
  const bool is_large_enough =
      absl::SimpleAtoi(read_attribute(get_sysfs_path(index) / "size"), &sector_count) &&
      sector_count * kSysfsSectorBytes >= settings.size_bytes;
  return is_large_enough ? Result<void>() : resize_device(index, settings);
}

Result<void> check_device_unused(std::uint32_t index) {
  std::error_code error;
  for (const fs::path& directory : list_device_and_partitions(index)) {
    const std::string name = directory.filename();
    // /sys/fs also shows the mounts of other namespaces, but not those of every file system.
    const bool is_mounted =
        std::ranges::any_of(list_directory("/sys/fs"),
                            [&](const fs::path& path) { return fs::exists(path / name, error); }) ||
        is_listed_as_source("/proc/self/mounts", name) || is_listed_as_source("/proc/swaps", name);
    if (is_mounted) {
      return make_error(ErrorCode::kInUse, "/dev/{} is mounted; unmount it first", name);
    }
    if (const auto holders = list_directory(directory / "holders"); !holders.empty()) {
      return make_error(ErrorCode::kInUse, "/dev/{} is part of /dev/{}; deactivate that first",
                        name, holders.front().filename().string());
    }
  }
  return {};
}

Result<void> flush_device(std::uint32_t index, const std::stop_token& stop_token) {
  // No signal interrupts fsync. In a thread of the gateway, it would keep a killed gateway's lock
  // from the successor that it waits for. The shell is a child that a timeout can kill.
  std::vector<std::string> arguments{"sh", "-c", R"(sync "$@" & wait $!)", "sh"};
  for (const fs::path& directory : list_device_and_partitions(index)) {
    arguments.push_back("/dev/" + directory.filename().string());
  }
  const auto deadline = std::chrono::steady_clock::now() + kFlushTimeout;
  const auto check_progress = [&]() -> Result<void> {
    if (stop_token.stop_requested() || std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kInUse, "{} is still writing its cached data; try again",
                        get_device_path(index));
    }
    return {};
  };
  return run_program(std::move(arguments), check_progress)
      .and_then([&](const ProgramOutcome& outcome) -> Result<void> {
        if (outcome.exit_status != 0) {
          return make_error(ErrorCode::kIoError, "cannot write the cached data of {}: {}",
                            get_device_path(index), outcome.error_output);
        }
        return {};
      });
}

}  // namespace kobalt::device
