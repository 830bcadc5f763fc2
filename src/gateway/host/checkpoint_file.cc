#include "gateway/host/checkpoint_file.h"

#include <fcntl.h>

#include <cstdio>
#include <tuple>

#include "config/text_file.h"
#include "io/file_stamp.h"
#include "io/file_system.h"

namespace kobalt {
namespace {

std::optional<std::string> build_header(const FileDescriptor& file) {
  const std::optional<FileStamp> stamp = file.is_open() ? read_file_stamp(file) : std::nullopt;
  if (!stamp) {
    return std::nullopt;
  }
  return fmt::format("{} {} {}\n", stamp->inode, stamp->birth_time.tv_sec,
                     stamp->birth_time.tv_nsec);
}

void discard_file(const std::string& path) {
  std::ignore = ::truncate(path.c_str(), 0);
  ::unlink(path.c_str());
}

}  // namespace

Result<void> CheckpointFile::write_content(std::string_view content) {
  const std::string temporary_path = path_.string() + ".tmp";
  const std::string superseded_path = get_superseded_path();
  discard_file(temporary_path);
  // A crash may have left it, even as a link to the present file.
  if (std::error_code error; std::filesystem::equivalent(superseded_path, path_, error)) {
    ::unlink(superseded_path.c_str());
  }
  discard_file(superseded_path);
  FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (std::optional<std::string> bytes = build_header(file)) {
    bytes->append(content);
    if (::write(file.get_number(), bytes->data(), bytes->size()) == std::ssize(*bytes) &&
        (::link(path_.c_str(), superseded_path.c_str()) == 0 || errno == ENOENT) &&
        std::rename(temporary_path.c_str(), path_.c_str()) == 0) {
      discard_superseded_file();
      file_ = std::move(file);
      return {};
    }
  }
  return make_system_error(ErrorCode::kIoError, "cannot write " + path_.string());
}

void CheckpointFile::remove_content() {
  discard_superseded_file();
  discard_file(path_.string() + ".tmp");
  discard_file(path_);
}

void CheckpointFile::discard_superseded_file() {
  discard_file(get_superseded_path());
  if (const FileDescriptor file = std::exchange(file_, {}); file.is_open()) {
    std::ignore = ::ftruncate(file.get_number(), 0);
  }
}

std::optional<std::string> read_checkpoint_file(const std::filesystem::path& path) {
  const std::optional<std::string> header =
      build_header(FileDescriptor(::open(path.c_str(), O_PATH | O_CLOEXEC)));
  const Result<std::string> bytes = read_text_file(path);
  return header && bytes && bytes->starts_with(*header) && is_in_memory_file_system(path)
             ? std::optional(bytes->substr(header->size()))
             : std::nullopt;
}

}  // namespace kobalt
