#include "server/journal_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "io/file_stamp.h"

namespace kobalt {
namespace {

/// Has a fixed length, and differs after any write to the file and for any copy of it.
std::string format_stamp(const FileStamp& stamp) {
  return fmt::format("{:016x} {:016x} {:016x} {:08x}", stamp.inode, stamp.size_bytes,
                     stamp.change_time.tv_sec, stamp.change_time.tv_nsec);
}

/// Announces a write or a rename, whose change time is not known before it has happened.
struct PendingChange {
  /// A restore of the files comes later than this after the announcement.
  static constexpr std::uint64_t kMaxDelaySeconds = 1;

  std::uint64_t inode = 0;
  std::uint64_t min_size_bytes = 0;
  std::int64_t time_seconds = 0;

  [[nodiscard]] bool explains_stamp(const FileStamp& stamp) const {
    return stamp.inode == inode && stamp.size_bytes >= min_size_bytes &&
           std::cmp_less_equal(std::abs(stamp.change_time.tv_sec - time_seconds), kMaxDelaySeconds);
  }
};

PendingChange announce_change(const FileStamp& stamp) {
  return {stamp.inode, stamp.size_bytes, std::time(nullptr)};
}

/// Its first line is the boot id. A second file has its stamp as of the last write, because a
/// restored or truncated journal would otherwise be a valid one with an outdated view. The second
/// line of that file is the PendingChange, which covers a crash between a change and its stamp.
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
    if (std::string line; !std::getline(file, line) || line != boot_id_) {
      return "";
    }
    if (find_valid_stamp()) {
      content << file.rdbuf();
    } else {
      spdlog::warn("the server waits for its registration: {} is a copy, or has been modified",
                   path_.string());
    }
    return std::move(content).str();
  }

  Result<void> append_content(std::string_view bytes) override {
    return write_stamp(stamp_, announce_change(stamp_))
        .and_then([&] { return write_bytes(file_, bytes); })
        .and_then([this] { return update_stamp(); });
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
    const FileStamp previous_stamp = find_valid_stamp().value_or(FileStamp());
    stamp_file_ = FileDescriptor(
        ::open(stamp_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
    if (!stamp_file_.is_open()) {
      return make_system_error(ErrorCode::kIoError, "cannot create " + stamp_path_.string());
    }
    const FileStamp replacement_stamp = read_file_stamp(replacement_).value_or(FileStamp());
    return write_stamp(previous_stamp, announce_change(replacement_stamp))
        .and_then([this]() -> Result<void> {
          if (std::rename(replacement_path_.c_str(), path_.c_str()) != 0) {
            return make_system_error(ErrorCode::kIoError, "cannot replace " + path_.string());
          }
          file_ = std::exchange(replacement_, {});
          return update_stamp();
        });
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
  /// Returns the journal's stamp, unless the stamp file contradicts it.
  [[nodiscard]] std::optional<FileStamp> find_valid_stamp() const {
    std::ifstream stamp_file(stamp_path_);
    std::string expected;
    std::getline(stamp_file, expected);
    PendingChange pending;
    stamp_file >> std::hex >> pending.inode >> pending.min_size_bytes >> pending.time_seconds;
    const std::optional<FileStamp> actual =
        read_file_stamp(FileDescriptor(::open(path_.c_str(), O_PATH | O_CLOEXEC)));
    return actual && (expected == format_stamp(*actual) || pending.explains_stamp(*actual))
               ? actual
               : std::nullopt;
  }

  Result<void> update_stamp() {
    const std::optional<FileStamp> actual = read_file_stamp(file_);
    if (!actual) {
      return make_system_error(ErrorCode::kIoError, "cannot read the stamp of " + path_.string());
    }
    stamp_ = *actual;
    return write_stamp(stamp_, {});
  }

  [[nodiscard]] Result<void> write_stamp(const FileStamp& stamp,
                                         const PendingChange& pending) const {
    const std::string text =
        fmt::format("{}\n{:016x} {:016x} {:016x}", format_stamp(stamp), pending.inode,
                    pending.min_size_bytes, pending.time_seconds);
    if (::pwrite(stamp_file_.get_number(), text.data(), text.size(), 0) != std::ssize(text)) {
      return make_system_error(ErrorCode::kIoError, "cannot write " + stamp_path_.string());
    }
    return {};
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
  /// Of `file_`, after its last change by this object.
  FileStamp stamp_;
  FileDescriptor replacement_;
  FileDescriptor stamp_file_;
};

}  // namespace

std::unique_ptr<JournalFile> JournalFile::create(std::filesystem::path path) {
  return std::make_unique<LinuxJournalFile>(std::move(path));
}

}  // namespace kobalt
