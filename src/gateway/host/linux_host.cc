#include "gateway/host/linux_host.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "config/process_stat.h"
#include "config/text_file.h"
#include "gateway/host/state_file.h"
#include "io/file_descriptor.h"
#include "io/file_system.h"
#include "protocol/messages/gateway_methods.h"
#include "security/secret.h"

namespace kobalt {
namespace {

constexpr const char* kVolumeExtension = ".volume";
constexpr const char* kSnapshotExtension = ".snapshot";
constexpr const char* kCheckpointExtension = ".checkpoint";
constexpr const char* kAddressFileName = "servers";
constexpr const char* kDuplicateMarkName = "duplicate";
constexpr const char* kRunningMarkName = "running";

template <typename State = proto::LocalExport>
std::optional<State> read_state(const std::filesystem::path& path) {
  const Result<std::string> bytes = read_text_file(path);
  State state;
  return bytes && state.ParseFromString(*bytes) ? std::optional(state) : std::nullopt;
}

std::vector<proto::LocalExport> read_states(const std::filesystem::path& directory,
                                            const char* extension) {
  std::vector<proto::LocalExport> states;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::optional<proto::LocalExport> state =
        entry.path().extension() == extension ? read_state(entry.path()) : std::nullopt;
    if (state) {
      states.push_back(*state);
    }
  }
  return states;
}

std::optional<proto::ExportCheckpoint> read_checkpoint(const std::filesystem::path& path) {
  const std::optional<std::string> bytes = read_checkpoint_file(path);
  proto::ExportCheckpoint checkpoint;
  return bytes && checkpoint.ParseFromString(*bytes) ? std::optional(checkpoint) : std::nullopt;
}

/// Release 0.2.0 also serves an export at its address of release 0.1.0, which a guest may still
/// use.
Result<void> check_no_legacy_address(const std::filesystem::path& state_directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(state_directory, error)) {
    const std::filesystem::path extension = entry.path().extension();
    const std::optional<proto::LocalExport> state =
        extension == kVolumeExtension || extension == kSnapshotExtension ? read_state(entry.path())
                                                                         : std::nullopt;
    if (state && !state->record().legacy_name().empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "'{}' still has its address of release 0.1.0; under release 0.2.0, migrate "
                        "its guest, or detach it and attach it again. If no guest uses that "
                        "address, delete {}",
                        state->name(), entry.path().string());
    }
  }
  return {};
}

/// Returns the process's comm, which it can change, and the file name of its executable, which
/// another user cannot read. A name that cannot be read is empty.
std::array<std::string, 2> read_program_names(const proto::ProcessId& process) {
  const std::filesystem::path directory = fmt::format("/proc/{}", process.pid());
  const std::string comm = read_text_file(directory / "comm").value_or("");
  std::error_code error;
  return {comm.substr(0, comm.find('\n')),
          std::filesystem::read_symlink(directory / "exe", error).filename().string()};
}

}  // namespace

Result<std::unique_ptr<LinuxHost>> LinuxHost::acquire_directory(
    const std::string& runtime_directory, const std::string& gateway_name) {
  if (gateway_name.empty() || gateway_name.starts_with('.') ||
      gateway_name.find('/') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the gateway name '{}' is empty, starts with '.' or contains '/'",
                      gateway_name);
  }
  auto host = std::make_unique<LinuxHost>();
  host->directory_ =
      std::filesystem::absolute(get_gateway_directory(runtime_directory, gateway_name));
  if (host->directory_.size() > kMaxGatewayDirectoryBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has {} bytes, and Unix sockets permit {}; shorten runtime_directory",
                      host->directory_, host->directory_.size(), kMaxGatewayDirectoryBytes);
  }
  if (!is_in_memory_file_system(host->directory_)) {
    spdlog::warn("a restart will need the monitors, because runtime_directory={} is not on tmpfs",
                 runtime_directory);
  }
  host->identity_.set_name(gateway_name);
  host->identity_.set_hardware_id(read_text_file("/sys/class/dmi/id/product_uuid").value_or(""));
  return host->lock_directory()
      .and_then([&] { return host->open_state_directory(); })
      .and_then([&] { return check_no_legacy_address(host->state_directory_); })
      .map([&] { return std::move(host); });
}

Result<void> LinuxHost::lock_directory() {
  std::error_code error;
  std::filesystem::create_directories(directory_, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory_, error.message());
  }
  const int descriptor = ::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  struct stat status{};
  if (descriptor < 0 || ::fstat(descriptor, &status) != 0) {
    return make_system_error(ErrorCode::kIoError, "cannot open " + directory_);
  }
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    ::close(descriptor);
    return make_error(ErrorCode::kAlreadyExists, "another gateway named {} is running in {}",
                      identity_.name(), directory_);
  }
  // One running kernel cannot reuse the number of an inode that a process holds open.
  return read_text_file("/proc/sys/kernel/random/boot_id").map([&](const std::string& boot_id) {
    const std::string lock = fmt::format("{} {} {}", boot_id, status.st_dev, status.st_ino);
    identity_.set_lock_id(XXH64(lock.data(), lock.size(), 0));
    identity_.set_boot_id(XXH64(boot_id.data(), boot_id.size(), 0));
  });
}

Result<void> LinuxHost::open_state_directory() {
  state_directory_ = directory_ + "/state";
  if (::mkdir(state_directory_.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error(ErrorCode::kIoError, "cannot create " + state_directory_.string());
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(
           std::filesystem::path(directory_).parent_path(), error)) {
    if (entry.path() != directory_ && !entry.is_symlink(error) && entry.is_directory(error)) {
      foreign_state_directories_.push_back(entry.path() / state_directory_.filename());
    }
  }
  const std::filesystem::path path = state_directory_ / "creation_time";
  if (absl::SimpleAtoi(read_text_file(path).value_or(""), &creation_time_)) {
    return {};
  }
  creation_time_ = read_process_stat(::getpid()).value_or(ProcessStat()).start_time;
  return write_text_file(path, std::to_string(creation_time_));
}

std::optional<proto::LocalExport> LinuxHost::load_export(const ExportKey& key) const {
  return read_state(get_state_path(key));
}

std::vector<proto::LocalExport> LinuxHost::load_foreign_exports(const ExportKey& key) const {
  std::vector<proto::LocalExport> states;
  for (const std::filesystem::path& directory : foreign_state_directories_) {
    if (auto state = read_state(directory / get_state_path(key).filename())) {
      states.push_back(std::move(*state));
    }
  }
  return states;
}

Result<void> LinuxHost::save_export(const proto::LocalExport& state) {
  return write_state_file(get_state_path(get_export_key(state)), state.SerializeAsString());
}

void LinuxHost::remove_export(const proto::LocalExport& state) {
  remove_state_file(get_state_path(get_export_key(state)));
}

std::vector<proto::LocalExport> LinuxHost::list_snapshot_exports() const {
  return read_states(state_directory_, kSnapshotExtension);
}

std::vector<proto::LocalExport> LinuxHost::list_volume_exports() const {
  return read_states(state_directory_, kVolumeExtension);
}

std::vector<ExportKey> LinuxHost::list_checkpoints() const {
  std::vector<ExportKey> keys;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(state_directory_, error)) {
    const auto checkpoint = entry.path().extension() == kCheckpointExtension
                                ? read_checkpoint(entry.path())
                                : std::nullopt;
    if (checkpoint && !checkpoint->attachment().volume().layers().bounds().empty()) {
      keys.push_back(get_export_key(checkpoint->attachment().volume()));
    }
  }
  return keys;
}

std::optional<proto::ExportCheckpoint> LinuxHost::load_checkpoint(const ExportKey& key) const {
  return read_checkpoint(get_checkpoint_path(key));
}

Result<void> LinuxHost::save_checkpoint(const ExportKey& key,
                                        const proto::ExportCheckpoint& checkpoint) {
  const auto write_or_remove = [&] {
    Result<void> saved = get_checkpoint_file(key).write_content(checkpoint.SerializeAsString());
    if (!saved) {
      remove_checkpoint(key);
    }
    return saved;
  };
  // On a full file system, the second attempt has the space of the removed file.
  return write_or_remove() ? Result<void>() : write_or_remove();
}

void LinuxHost::remove_checkpoint(const ExportKey& key) {
  get_checkpoint_file(key).remove_content();
  const std::scoped_lock lock(checkpoint_mutex_);
  checkpoint_files_.erase(key);
}

CheckpointFile& LinuxHost::get_checkpoint_file(const ExportKey& key) {
  const std::scoped_lock lock(checkpoint_mutex_);
  return checkpoint_files_.try_emplace(key, get_checkpoint_path(key)).first->second;
}

proto::ServerAddresses LinuxHost::load_server_addresses() const {
  return read_state<proto::ServerAddresses>(state_directory_ / kAddressFileName)
      .value_or(proto::ServerAddresses());
}

void LinuxHost::save_server_addresses(const proto::ServerAddresses& addresses) {
  const std::scoped_lock lock(address_mutex_);
  const std::pair rank(~addresses.founding_id(), addresses.epoch());
  if (rank <= address_rank_) {
    return;
  }
  address_rank_ = rank;
  if (const Result<void> saved =
          write_state_file(state_directory_ / kAddressFileName, addresses.SerializeAsString());
      !saved) {
    spdlog::warn("the servers' addresses are not saved: {}", saved.error().message);
    // The earlier file may be from before a recovery.
    remove_state_file(state_directory_ / kAddressFileName);
  }
}

bool LinuxHost::record_start() {
  const std::filesystem::path path = state_directory_ / kRunningMarkName;
  if (::access(path.c_str(), F_OK) == 0) {
    spdlog::warn("the previous process of gateway {} has crashed", identity_.name());
    return true;
  }
  if (const Result<void> saved = write_text_file(path, ""); !saved) {
    spdlog::error("{}", saved.error().message);
  }
  return false;
}

void LinuxHost::record_exit() { ::unlink((state_directory_ / kRunningMarkName).c_str()); }

bool LinuxHost::is_duplicate() const {
  return ::access((state_directory_ / kDuplicateMarkName).c_str(), F_OK) == 0;
}

void LinuxHost::mark_duplicate() {
  if (const Result<void> saved = write_text_file(state_directory_ / kDuplicateMarkName, "");
      !saved) {
    spdlog::error("{}", saved.error().message);
  }
}

bool LinuxHost::is_running(const proto::ProcessId& process) const {
  const auto pid = static_cast<pid_t>(process.pid());
  if (const std::optional<ProcessStat> status = read_process_stat(pid)) {
    return status->start_time == process.start_time() &&
           (!status->has_main_thread_exited() || status->has_other_threads);
  }
  // The read also fails when the gateway is out of descriptors.
  return pid == 0 || ::kill(pid, 0) == 0 || errno != ESRCH;
}

bool LinuxHost::keeps_sockets(const proto::ProcessId& process) const {
  const bool is_qemu = std::ranges::any_of(read_program_names(process), [](std::string_view name) {
    return name.starts_with("qemu-system-") || name.starts_with("qemu-kvm") || name == "kvm" ||
           name == "qemu-img" || name == "qemu-io";
  });
  // In this order, because another process may have got the pid.
  return is_qemu && is_running(process);
}

bool LinuxHost::is_export_proxy(const proto::ProcessId& process) const {
  return std::ranges::any_of(read_program_names(process), [](std::string_view name) {
    // The kernel truncates the comm of qemu-storage-daemon.
    return name == "qemu-nbd" || name.starts_with("qemu-storage-") || name == "nbdkit";
  });
}

bool LinuxHost::predates_directory(const proto::ProcessId& process) const {
  return process.pid() != 0 && process.start_time() < creation_time_;
}

std::uint64_t LinuxHost::generate_secret() {
  std::uint64_t secret = 0;
  while (secret == 0) {
    generate_random_bytes(std::as_writable_bytes(std::span(&secret, 1)));
  }
  return secret;
}

std::filesystem::path LinuxHost::get_state_path(const ExportKey& key) const {
  return state_directory_ /
         (key.snapshot_layer
              ? fmt::format("{}-{}{}", key.volume_id, *key.snapshot_layer, kSnapshotExtension)
              : fmt::format("{}{}", key.volume_id, kVolumeExtension));
}

std::filesystem::path LinuxHost::get_checkpoint_path(const ExportKey& key) const {
  return get_state_path(key).replace_extension(kCheckpointExtension);
}

std::optional<proto::ProcessId> identify_peer_process(int socket) {
  ucred peer{};
  socklen_t size_bytes = sizeof(peer);
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes);
  proto::ProcessId process;
  if (const std::optional<ProcessStat> status = read_process_stat(peer.pid)) {
    process.set_pid(peer.pid);
    process.set_start_time(status->start_time);
  } else if (::access(fmt::format("/proc/{}/stat", peer.pid).c_str(), R_OK) == 0) {
    return std::nullopt;
  }
  return process;
}

}  // namespace kobalt
