#include "config/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <fstream>

#include "io/file_descriptor.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20;

tl::unexpected<Error> make_file_error(std::string_view action, const std::filesystem::path& path) {
  return make_system_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                           fmt::format("cannot {} {}", action, path.string()));
}

Result<void> flush_parent_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(
      ::open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (::fsync(directory.get_number()) != 0) {
    return make_file_error("flush the directory of", path);
  }
  return {};
}

Result<void> create_parent_directories(const std::filesystem::path& path) {
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  if (std::filesystem::exists(parent)) {
    return {};
  }
  return create_parent_directories(parent).and_then([&] {
    std::filesystem::create_directory(parent);
    return flush_parent_directory(parent);
  });
}

/// `file` is the result of opening `temporary_path`.
Result<void> commit_file(const FileDescriptor& file, const std::string& temporary_path,
                         const std::filesystem::path& path, std::string_view text) {
  if (!file.is_open()) {
    return make_file_error("write", path);
  }
  if (::write(file.get_number(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(file.get_number()) != 0 || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const tl::unexpected<Error> error = make_file_error("write", path);
    ::unlink(temporary_path.c_str());
    return error;
  }
  return flush_parent_directory(path);
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 4096> buffer{};
  while (file && text.size() <= kMaxFileBytes) {
    file.read(buffer.data(), buffer.size());
    text.append(buffer.data(), static_cast<std::size_t>(file.gcount()));
  }
  if (text.size() > kMaxFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} exceeds the limit of {} bytes",
                      path.string(), kMaxFileBytes);
  }
  if (!file.eof()) {
    return make_file_error("read", path);
  }
  return text;
}

Result<void> write_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream file(temporary_path, std::ios::binary);
  file << text;
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("write", path);
  }
  return {};
}

Result<std::string> read_private_file(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) == 0 && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::kPermissionDenied,
                      "other users can access the secret file {0}; run `chmod 600 {0}`",
                      path.string());
  }
  return read_text_file(path);
}

Result<void> write_durable_file(const std::filesystem::path& path, std::string_view text) {
  constexpr mode_t kModeBeforeUmask = 0666;
  const std::string temporary_path = path.string() + ".tmp";
  return create_parent_directories(path).and_then([&] {
    const FileDescriptor file(
        ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, kModeBeforeUmask));
    return commit_file(file, temporary_path, path, text);
  });
}

Result<void> create_private_directory(const std::filesystem::path& path) {
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_file_error("create", path);
  }
  return flush_parent_directory(path);
}

Result<void> write_private_file(const std::filesystem::path& path, std::string_view text) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  return commit_file(file, temporary_path, path, text);
}

}  // namespace kobalt
