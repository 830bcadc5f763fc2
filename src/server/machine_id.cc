#include "server/machine_id.h"

#include <absl/strings/ascii.h>
#include <sys/file.h>

#include <fstream>
#include <thread>

#include "config/text_file.h"
#include "io/file_stamp.h"
#include "io/shared_file.h"

namespace kobalt {
namespace {

constexpr Duration kLockPollInterval = std::chrono::milliseconds(10);

bool lock_file(const FileDescriptor& file, Duration timeout) {
  for (; ::flock(file.get_number(), LOCK_EX | LOCK_NB) != 0; timeout -= kLockPollInterval) {
    if (timeout <= Duration::zero()) {
      return false;
    }
    std::this_thread::sleep_for(kLockPollInterval);
  }
  return true;
}

/// Differs for any copy of the file.
std::string format_file_identity(const FileDescriptor& file) {
  const FileStamp stamp = read_file_stamp(file).value_or(FileStamp());
  return fmt::format("{}-{}.{}", stamp.inode, stamp.birth_time.tv_sec, stamp.birth_time.tv_nsec);
}

}  // namespace

std::string build_machine_id(const std::string& namespace_id) {
  return fmt::format("{}/{}",
                     std::string(absl::StripAsciiWhitespace(
                         read_text_file("/sys/class/dmi/id/product_uuid").value_or(""))),
                     namespace_id);
}

std::string read_network_namespace_id() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/ns/net", ignored).string();
}

NamespaceIdFile::NamespaceIdFile(const std::filesystem::path& path, std::string own_id,
                                 Duration lock_timeout)
    : id_(std::move(own_id)) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  Result<FileDescriptor> file = open_shared_file(path);
  if (!file) {
    return;
  }
  file_ = std::move(*file);
  const bool is_locked = lock_file(file_, lock_timeout);
  std::string file_identity;
  std::string stored_id;
  std::ifstream(path) >> file_identity >> stored_id;
  if (!is_locked) {
    // The holder may have inherited the id of this namespace.
    id_ += id_ == stored_id ? "-duplicate" : "";
  } else if (file_identity == format_file_identity(file_) && !stored_id.empty()) {
    id_ = stored_id;
  } else {
    std::ofstream(path) << fmt::format("{} {}\n", format_file_identity(file_), id_);
  }
}

}  // namespace kobalt
