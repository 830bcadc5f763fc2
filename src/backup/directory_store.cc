#include "backup/directory_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "transfer/descriptor_io.h"

namespace kobalt {
namespace {

using Path = std::filesystem::path;

tl::unexpected<Error> make_file_error(std::string_view action, const Path& path) {
  const ErrorCode code = errno == ENOENT                      ? ErrorCode::kNotFound
                         : errno == ENOSPC || errno == EDQUOT ? ErrorCode::kNoSpace
                                                              : ErrorCode::kIoError;
  return make_system_error(code, fmt::format("cannot {} {}", action, path.string()));
}

/// A `lock_operation` of 0 takes no lock.
Result<FileDescriptor> open_directory(const Path& path, int lock_operation = 0) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() ||
      (lock_operation != 0 && ::flock(directory.get_number(), lock_operation) != 0)) {
    return make_file_error("open", path);
  }
  return directory;
}

Result<void> flush_directory(const Path& path) {
  return open_directory(path).and_then([&](const FileDescriptor& directory) -> Result<void> {
    return ::fsync(directory.get_number()) == 0 ? Result<void>() : make_file_error("flush", path);
  });
}

Result<void> create_directory_durably(const Path& path) {
  if (::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  return create_directory_durably(path.parent_path()).and_then([&]() -> Result<void> {
    if (::mkdir(path.c_str(), 0777) != 0 && errno != EEXIST) {
      return make_file_error("create", path);
    }
    return flush_directory(path.parent_path());
  });
}

Result<void> write_flushed_file(const Path& path, ByteSpan data) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
  if (!file.is_open()) {
    return make_file_error("create", path);
  }
  return write_at_offset(file, path, 0, data).and_then([&]() -> Result<void> {
    return ::fdatasync(file.get_number()) == 0 ? Result<void>() : make_file_error("flush", path);
  });
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(const ObjectStoreOptions& options)
      : root_(options.url.substr(kDirectoryScheme.size())),
        check_cancellation_(options.check_cancellation) {}

  Result<void> put_object(const std::string& key, ByteSpan data) override {
    const Path path = root_ / key;
    const Path temporary_path = fmt::format("{}.{}.partial", path.string(), ::gettid());
    return check_cancellation_()
        .and_then([&] { return create_directory_durably(path.parent_path()); })
        .and_then([&] { return write_flushed_file(temporary_path, data); })
        .and_then([&]() -> Result<void> {
          if (::rename(temporary_path.c_str(), path.c_str()) != 0) {
            return make_file_error("create", path);
          }
          return flush_directory(path.parent_path());
        })
        .or_else([&](const Error& /*error*/) { ::unlink(temporary_path.c_str()); });
  }

  Result<std::string> get_object(const std::string& key, std::optional<ByteRange> range) override {
    if (const Result<void> running = check_cancellation_(); !running) {
      return forward_error(running);
    }
    const Path path = root_ / key;
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat attributes{};
    if (!file.is_open() || ::fstat(file.get_number(), &attributes) != 0) {
      return make_file_error("open", path);
    }
    const ByteRange selected =
        range.value_or(ByteRange{0, static_cast<std::uint64_t>(attributes.st_size)});
    std::string data(std::min(selected.size_bytes, kMaxObjectBytes), '\0');
    for (std::size_t offset = 0; offset < data.size();) {
      const ssize_t read_bytes = ::pread(file.get_number(), &data[offset], data.size() - offset,
                                         static_cast<off_t>(selected.offset_bytes + offset));
      if (read_bytes < 0) {
        return make_file_error("read", path);
      }
      if (read_bytes == 0) {
        data.resize(offset);
      }
      offset += read_bytes;
    }
    return data;
  }

  Result<void> delete_object(const std::string& key) override {
    const Path path = root_ / key;
    // readdir has no order, so a deletion waits for the listings instead.
    const Result<void> result =
        check_cancellation_()
            .and_then([&] { return open_directory(path.parent_path(), LOCK_EX); })
            .and_then([&](const FileDescriptor& /*lock*/) -> Result<void> {
              return ::unlink(path.c_str()) == 0 ? Result<void>() : make_file_error("delete", path);
            })
            .and_then([&] { return flush_directory(path.parent_path()); });
    return get_error_code(result) == ErrorCode::kNotFound ? Result<void>() : result;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             std::size_t max_count) override {
    std::vector<std::string> keys;
    return append_keys(prefix, max_count, keys).map([&] {
      std::ranges::sort(keys);
      return std::move(keys);
    });
  }

 private:
  Result<void> append_keys(const std::string& prefix, std::size_t max_count,
                           std::vector<std::string>& keys) const {
    const Path path = root_ / prefix;
    const Result<FileDescriptor> lock = open_directory(path, LOCK_SH);
    if (!lock) {
      return lock.error().code == ErrorCode::kNotFound ? Result<void>() : forward_error(lock);
    }
    std::error_code error;
    Result<void> result = check_cancellation_();
    for (std::filesystem::directory_iterator entry(path, error), end;
         result && !error && entry != end && keys.size() < max_count; entry.increment(error)) {
      const std::string key = prefix + entry->path().filename().string();
      if (std::error_code ignored; entry->is_directory(ignored)) {
        result = append_keys(key + "/", max_count, keys);
      } else {
        keys.push_back(key);
      }
    }
    return error ? make_error(ErrorCode::kIoError, "cannot list {}: {}", path.string(),
                              error.message())
                 : result;
  }

  Path root_;
  std::function<Result<void>()> check_cancellation_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_directory_store(const ObjectStoreOptions& options) {
  if (!options.url.starts_with("file:///")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the URL '{}' needs an absolute path, as in file:///srv/backups",
                      options.url);
  }
  if (!options.endpoint.empty() || !options.credentials_path.empty() || !options.region.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a directory target has no endpoint, region or credentials file");
  }
  return std::make_unique<DirectoryStore>(options);
}

}  // namespace kobalt
