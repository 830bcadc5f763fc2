#include "server/journal_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <fstream>
#include <sstream>

#include "io/file_stamp.h"

namespace kobalt {
namespace {

/// Has a fixed length, and differs after any write to the file and for any copy of it.
std::string format_stamp(const FileStamp& stamp) {
  return fmt::format("{:016x} {:016x} {:016x} {:08x}", stamp.inode, stamp.size_bytes,
                     stamp.change_time.tv_sec, stamp.change_time.tv_nsec);
}

/// Its first line is the boot id. A second file has its stamp as of the last write, because a
/// restored or truncated journal would otherwise be a valid one with an outdated view.
class LinuxJournalFile final : public JournalFile {
 public:
  explicit LinuxJournalFile(std::filesystem::path path)
      : path_(std::move(path)),
        replacement_path_(path_.string() + ".tmp"),
        stamp_path_(path_.parent_path() / ("stamp-" + path_.filename().string())) {
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id_;
  }

  [[nodiscard]] std::string read_content() const override {
    std::ifstream file(path_, std::ios::binary);
    std::ostringstream content;
    if (std::string line; std::getline(file, line) && line == boot_id_ && has_valid_stamp()) {
      content << file.rdbuf();
    }
    return std::move(content).str();
  }

  Result<void> append_content(std::string_view bytes) override {
    return write_bytes(file_, bytes).and_then([this] { return write_stamp(); });
  }

  Result<void> append_replacement(std::string_view bytes) override {
    if (replacement_.is_open()) {
      return write_bytes(replacement_, bytes);
    }
    std::error_code ignored;
    std::filesystem::create_directories(path_.parent_path(), ignored);
    replacement_ = FileDescriptor(::open(
        replacement_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
    if (!replacement_.is_open()) {
      return make_system_error(ErrorCode::kIoError, "cannot create " + replacement_path_.string());
    }
    return write_bytes(replacement_, boot_id_ + "\n").and_then([&] {
      return write_bytes(replacement_, bytes);
    });
  }

  Result<void> commit_replacement() override {
    if (std::rename(replacement_path_.c_str(), path_.c_str()) != 0) {
      return make_system_error(ErrorCode::kIoError, "cannot replace " + path_.string());
    }
    file_ = std::exchange(replacement_, {});
    stamp_file_ = FileDescriptor(
        ::open(stamp_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
    return stamp_file_.is_open()
               ? write_stamp()
               : make_system_error(ErrorCode::kIoError, "cannot create " + stamp_path_.string());
  }

  void remove_content() override {
    // A directory that has become read-only refuses only the unlink.
    if (::unlink(path_.c_str()) != 0) {
      std::ignore = ::truncate(path_.c_str(), 0);
    }
    ::unlink(replacement_path_.c_str());
    ::unlink(stamp_path_.c_str());
    stamp_file_ = {};
    file_ = {};
    replacement_ = {};
  }

 private:
  [[nodiscard]] bool has_valid_stamp() const {
    std::string stamp;
    std::getline(std::ifstream(stamp_path_), stamp);
    const FileDescriptor file(::open(path_.c_str(), O_PATH | O_CLOEXEC));
    if (const auto actual = read_file_stamp(file); actual && stamp == format_stamp(*actual)) {
      return true;
    }
    spdlog::warn("the server waits for its registration: {} is a copy, or has been modified",
                 path_.string());
    return false;
  }

  [[nodiscard]] Result<void> write_stamp() const {
    if (const std::optional<FileStamp> actual = read_file_stamp(file_)) {
      const std::string stamp = format_stamp(*actual);
      if (::pwrite(stamp_file_.get_number(), stamp.data(), stamp.size(), 0) == std::ssize(stamp)) {
        return {};
      }
    }
    return make_system_error(ErrorCode::kIoError, "cannot write " + stamp_path_.string());
  }

  [[nodiscard]] Result<void> write_bytes(const FileDescriptor& file, std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t size_bytes = ::write(file.get_number(), bytes.data(), bytes.size());
      if (size_bytes <= 0) {
        return make_system_error(ErrorCode::kIoError, "cannot write " + path_.string());
      }
      bytes.remove_prefix(static_cast<std::size_t>(size_bytes));
    }
    return {};
  }

  std::filesystem::path path_;
  std::filesystem::path replacement_path_;
  std::filesystem::path stamp_path_;
  std::string boot_id_;
  FileDescriptor file_;
  FileDescriptor replacement_;
  FileDescriptor stamp_file_;
};

}  // namespace

std::unique_ptr<JournalFile> JournalFile::create(std::filesystem::path path) {
  return std::make_unique<LinuxJournalFile>(std::move(path));
}

}  // namespace kobalt
