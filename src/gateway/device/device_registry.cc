#include "gateway/device/device_registry.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <map>

#include "base/check.h"
#include "io/child_process.h"
#include "protocol/messages/export_address.h"

namespace kobalt::device {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kIndexCount = 10'000;
/// At this interval the kernel looks for requests that it has sent on a replaced socket.
constexpr int kRepeatIntervalMilliseconds = 1000;
constexpr std::chrono::seconds kAttributeTimeout{20};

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
  const std::string value = std::to_string(kRepeatIntervalMilliseconds);
  if (read_attribute(path) == value) {
    return;
  }
  // The write may wait uninterruptibly for the device's requests. See run_flush_child.
  const auto deadline = std::chrono::steady_clock::now() + kAttributeTimeout;
  const Result<ProgramOutcome> outcome =
      run_program({"sh", "-c", R"(echo "$0" >"$1" & wait $!)", value, path}, [&]() -> Result<void> {
        if (std::chrono::steady_clock::now() > deadline) {
          return make_error(ErrorCode::kUnavailable, "timeout");
        }
        return {};
      });
  if (!outcome || outcome->exit_status != 0) {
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

bool DeviceRegistry::try_begin_resize() {
  const std::scoped_lock lock(claim_mutex_);
  resize_count_ += is_stopping_ ? 0 : 1;
  return !is_stopping_;
}

void DeviceRegistry::end_resize() {
  const std::scoped_lock lock(claim_mutex_);
  --resize_count_;
}

bool DeviceRegistry::try_stop_resizes() {
  const std::scoped_lock lock(claim_mutex_);
  is_stopping_ = true;
  return resize_count_ == 0;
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
  const std::uint32_t index_count = std::min(kIndexCount, count_supported_indexes());
  for (std::uint32_t count = 0; count < index_count; ++count) {
    const auto index =
        static_cast<std::uint32_t>(kFirstIndex + ((hash % index_count + count) % index_count));
    if (std::error_code error; fs::exists(get_sysfs_path(index), error)) {
      continue;
    }
    if (const Result<void> created = create_device(index, settings, socket);
        get_error_code(created) != ErrorCode::kInUse) {
      return created.map([&] { return index; });
    }
  }
  return make_error(ErrorCode::kFailedPrecondition, "all {} device indexes are in use",
                    index_count);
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

std::string get_write_log_path(const std::string& link_path) { return link_path + ".writes"; }

}  // namespace kobalt::device
