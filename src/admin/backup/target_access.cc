#include "admin/backup/target_access.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <thread>
#include <utility>

#include "backup/object_store.h"

namespace kobalt {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
/// A target whose check takes longer counts as inaccessible.
constexpr Duration kCheckTimeout = std::chrono::seconds(5);
/// Those of ProtectSystem=full.
constexpr std::array kReadOnlyDirectories = {"/usr/", "/boot/", "/efi/", "/etc/"};

/// Returns whether read_secret_file would accept the file.
bool is_usable_secret(const std::string& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0 &&
         ::access(path.c_str(), R_OK) == 0;
}

std::future<proto::BackupTargetAccess> start_check(const proto::BackupTarget& target) {
  // The future of std::async would wait for the thread in its destructor.
  std::packaged_task<proto::BackupTargetAccess()> task(
      [target] { return check_target_access(target); });
  std::future<proto::BackupTargetAccess> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace

proto::BackupTargetAccess check_target_access(const proto::BackupTarget& target) {
  if (!is_usable_secret(target.key_path())) {
    return proto::BACKUP_ACCESS_NONE;
  }
  if (!target.url().starts_with(kDirectoryScheme)) {
    return is_usable_secret(target.credentials_path()) ? proto::BACKUP_ACCESS_WRITE
                                                       : proto::BACKUP_ACCESS_NONE;
  }
  const std::string directory = target.url().substr(kDirectoryScheme.size());
  if (::access((directory + "/" + kDescriptorKey).c_str(), R_OK) != 0) {
    return proto::BACKUP_ACCESS_NONE;
  }
  return ::access(directory.c_str(), W_OK) == 0 ? proto::BACKUP_ACCESS_WRITE
                                                : proto::BACKUP_ACCESS_READ;
}

Result<void> check_new_directory(const proto::BackupTarget& target) {
  if (!target.url().starts_with(kDirectoryScheme)) {
    return {};
  }
  std::error_code ignored;
  const std::filesystem::path descriptor_path =
      std::filesystem::weakly_canonical(target.url().substr(kDirectoryScheme.size()), ignored) /
      kDescriptorKey;
  for (const char* directory : kReadOnlyDirectories) {
    if (descriptor_path.native().starts_with(directory) &&
        !std::filesystem::exists(descriptor_path, ignored)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is refused: the backup worker's service cannot write below {}; use a "
                        "directory below /srv or /var",
                        target.url(), directory);
    }
  }
  return {};
}

void TargetAccessTable::update_targets(
    const google::protobuf::RepeatedPtrField<proto::BackupTarget>& targets) {
  const TimePoint now = TimePoint::clock::now();
  std::map<std::string, Entry> previous_entries = std::exchange(entries_, {});
  for (const proto::BackupTarget& target : targets) {
    Entry& entry = entries_[target.name()] = std::move(previous_entries[target.name()]);
    const std::optional<proto::BackupTargetAccess> previous_access = entry.access;
    if (!entry.check.valid()) {
      if (now - entry.start_time >= kCheckInterval) {
        entry.check = start_check(target);
        entry.start_time = now;
      }
    } else if (entry.check.wait_for(Duration::zero()) == std::future_status::ready) {
      entry.access = entry.check.get();
    } else if (now - entry.start_time >= kCheckTimeout) {
      entry.access = proto::BACKUP_ACCESS_NONE;
    }
    if (entry.access != previous_access && entry.access != proto::BACKUP_ACCESS_WRITE) {
      spdlog::warn("this worker cannot {} target '{}', and leaves such jobs to those that can",
                   entry.access == proto::BACKUP_ACCESS_READ ? "write the directory of"
                                                             : "read the files of",
                   target.name());
    }
  }
}

std::map<std::string, proto::BackupTargetAccess> TargetAccessTable::list_access() const {
  std::map<std::string, proto::BackupTargetAccess> access_by_name;
  for (const auto& [name, entry] : entries_) {
    if (entry.access) {
      access_by_name[name] = *entry.access;
    }
  }
  return access_by_name;
}

}  // namespace kobalt
