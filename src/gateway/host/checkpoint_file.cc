#include "gateway/host/checkpoint_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "config/text_file.h"
#include "io/file_descriptor.h"
#include "io/file_system.h"

namespace kobalt {
namespace {

/// A file system that reuses an inode's number gives it a new birth time.
std::optional<std::string> build_header(const std::filesystem::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return std::nullopt;
  }
  return fmt::format("{} {} {}\n", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace

Result<void> write_checkpoint_file(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".tmp";
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (std::optional<std::string> bytes =
          file.is_open() ? build_header(temporary_path) : std::nullopt) {
    bytes->append(content);
    if (::write(file.get_number(), bytes->data(), bytes->size()) == std::ssize(*bytes) &&
        std::rename(temporary_path.c_str(), path.c_str()) == 0) {
      return {};
    }
  }
  return make_system_error(ErrorCode::kIoError, "cannot write " + path.string());
}

std::optional<std::string> read_checkpoint_file(const std::filesystem::path& path) {
  const std::optional<std::string> header = build_header(path);
  const Result<std::string> bytes = read_text_file(path);
  return header && bytes && bytes->starts_with(*header) && is_in_memory_file_system(path)
             ? std::optional(bytes->substr(header->size()))
             : std::nullopt;
}

}  // namespace kobalt
