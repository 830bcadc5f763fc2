#include "server/journal_file.h"

#include <fcntl.h>

#include <cstdio>
#include <fstream>
#include <sstream>

#include "io/file_descriptor.h"

namespace kobalt {
namespace {

/// Its first line is the boot id.
class LinuxJournalFile final : public JournalFile {
 public:
  explicit LinuxJournalFile(std::filesystem::path path)
      : path_(std::move(path)), replacement_path_(path_.string() + ".tmp") {
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id_;
  }

  [[nodiscard]] std::string read_content() const override {
    std::ifstream file(path_, std::ios::binary);
    std::ostringstream content;
    if (std::string line; std::getline(file, line) && line == boot_id_) {
      content << file.rdbuf();
    }
    return std::move(content).str();
  }

  Result<void> append_content(std::string_view bytes) override { return write_bytes(file_, bytes); }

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
    return {};
  }

  void remove_content() override {
    // A directory that has become read-only refuses only the unlink.
    if (::unlink(path_.c_str()) != 0) {
      std::ignore = ::truncate(path_.c_str(), 0);
    }
    ::unlink(replacement_path_.c_str());
    file_ = {};
    replacement_ = {};
  }

 private:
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
  std::string boot_id_;
  FileDescriptor file_;
  FileDescriptor replacement_;
};

}  // namespace

std::unique_ptr<JournalFile> JournalFile::create(std::filesystem::path path) {
  return std::make_unique<LinuxJournalFile>(std::move(path));
}

}  // namespace kobalt
