#include "backup/directory_store.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <thread>

#include "backup/pack_checking_store.h"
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

/// Files are opened relative to it, so that a request stays within one file system.
struct OpenDirectory {
  FileDescriptor descriptor;
  /// For error messages.
  Path path;

  [[nodiscard]] int get_number() const { return descriptor.get_number(); }
};

/// A null `parent` is the working directory.
Result<OpenDirectory> open_directory(const OpenDirectory* parent, const Path& name) {
  OpenDirectory directory{FileDescriptor(), parent == nullptr ? name : parent->path / name};
  directory.descriptor =
      FileDescriptor(::openat(parent == nullptr ? AT_FDCWD : parent->get_number(), name.c_str(),
                              O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.descriptor.is_open()) {
    return make_file_error("open", directory.path);
  }
  return directory;
}

/// Polls, because the lock's holder may be a stopped process.
Result<void> acquire_lock(const OpenDirectory& directory, int operation,
                          const std::function<Result<void>()>& check_cancellation) {
  constexpr std::chrono::microseconds kFirstDelay(50);
  constexpr std::chrono::microseconds kMaxDelay(10'000);
  for (auto delay = kFirstDelay; ::flock(directory.get_number(), operation | LOCK_NB) != 0;
       delay = std::min(2 * delay, kMaxDelay)) {
    if (errno != EWOULDBLOCK) {
      return make_file_error("lock", directory.path);
    }
    if (Result<void> active = check_cancellation(); !active) {
      return active;
    }
    std::this_thread::sleep_for(delay);
  }
  return {};
}

Result<void> flush_directory(const OpenDirectory& directory) {
  return ::fsync(directory.get_number()) == 0 ? Result<void>()
                                              : make_file_error("flush", directory.path);
}

/// Opens `path` below `directory`, and durably creates its missing components if `may_create`.
/// Fails with kNotFound only if a component has no entry, so not for a dangling link.
Result<OpenDirectory> open_descendant(OpenDirectory directory, const Path& path, bool may_create) {
  for (const Path& name : path) {
    if (name.empty()) {
      continue;
    }
    struct stat attributes{};
    if (::fstatat(directory.get_number(), name.c_str(), &attributes, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno != ENOENT || !may_create) {
        return make_file_error("open", directory.path / name);
      }
      if (::mkdirat(directory.get_number(), name.c_str(), 0777) != 0 && errno != EEXIST) {
        return make_file_error("create", directory.path / name);
      }
      if (const Result<void> flushed = flush_directory(directory); !flushed) {
        return forward_error(flushed);
      }
    }
    Result<OpenDirectory> child = open_directory(&directory, name);
    if (!child) {
      return make_error(ErrorCode::kIoError, "{}", child.error().message);
    }
    directory = std::move(*child);
  }
  return directory;
}

Result<void> create_directory_durably(const Path& path) {
  if (::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  return create_directory_durably(path.parent_path())
      .and_then([&] { return open_directory(nullptr, path.parent_path()); })
      .and_then([&](OpenDirectory parent) {
        return open_descendant(std::move(parent), path.filename(), /*may_create=*/true);
      })
      .map([](const OpenDirectory& /*created*/) {});
}

Result<void> replace_file(const OpenDirectory& directory, const Path& name, ByteSpan data) {
  const int number = directory.get_number();
  // Threads of different machines may have the same id.
  const std::string temporary_name =
      fmt::format("{}.{}.partial", name.string(), std::random_device()());
  const Path temporary_path = directory.path / temporary_name;
  const FileDescriptor file(
      ::openat(number, temporary_name.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
  if (!file.is_open()) {
    return make_file_error("create", temporary_path);
  }
  return write_at_offset(file, temporary_path, 0, data)
      .and_then([&]() -> Result<void> {
        if (::fdatasync(file.get_number()) != 0) {
          return make_file_error("flush", temporary_path);
        }
        if (::renameat(number, temporary_name.c_str(), number, name.c_str()) == 0) {
          return flush_directory(directory);
        }
        // A collection deletes the partial records of a backup that has not begun.
        return errno == ENOENT
                   ? make_error(ErrorCode::kConflict, "another process has deleted {} meanwhile",
                                temporary_path.string())
                   : make_file_error("create", directory.path / name);
      })
      .or_else([&](const Error& /*error*/) { ::unlinkat(number, temporary_name.c_str(), 0); });
}

Result<std::string> read_file(const OpenDirectory& directory, const Path& name,
                              std::optional<ByteRange> range) {
  const Path path = directory.path / name;
  const FileDescriptor file(::openat(directory.get_number(), name.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file.is_open() || ::fstat(file.get_number(), &attributes) != 0) {
    return make_file_error("open", path);
  }
  const ByteRange selected =
      range.value_or(ByteRange{0, static_cast<std::uint64_t>(attributes.st_size)});
  std::string data(std::min(selected.size_bytes, ObjectStore::kMaxObjectBytes), '\0');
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

Result<void> ignore_absence(const Error& error) {
  return error.code == ErrorCode::kNotFound ? Result<void>() : tl::unexpected(error);
}

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(const ObjectStoreOptions& options)
      : root_(options.url.substr(kDirectoryScheme.size())),
        check_cancellation_(options.check_cancellation),
        record_response_(options.record_response) {}

  Result<void> put_object(const std::string& key, ByteSpan data) override {
    return open_parent(key, /*may_create=*/true).and_then([&](const OpenDirectory& parent) {
      return replace_file(parent, Path(key).filename(), data);
    });
  }

  Result<void> create_object(const std::string& key, ByteSpan data) override {
    const Path name = Path(key).filename();
    return open_parent(key, /*may_create=*/true).and_then([&](const OpenDirectory& parent) {
      return acquire_lock(parent, LOCK_EX, check_cancellation_).and_then([&]() -> Result<void> {
        if (::faccessat(parent.get_number(), name.c_str(), F_OK, 0) == 0) {
          return {};
        }
        return errno == ENOENT ? replace_file(parent, name, data)
                               : make_file_error("open", parent.path / name);
      });
    });
  }

  Result<std::string> get_object(const std::string& key, std::optional<ByteRange> range) override {
    return open_parent(key).and_then([&](const OpenDirectory& parent) {
      return read_file(parent, Path(key).filename(), range);
    });
  }

  Result<void> delete_object(const std::string& key) override {
    const Path name = Path(key).filename();
    return open_parent(key)
        .and_then([&](const OpenDirectory& parent) {
          // readdir has no order, so a deletion waits for the listings instead.
          return acquire_lock(parent, LOCK_EX, check_cancellation_).and_then([&]() -> Result<void> {
            if (::unlinkat(parent.get_number(), name.c_str(), 0) != 0) {
              return make_file_error("delete", parent.path / name);
            }
            ::flock(parent.get_number(), LOCK_UN);
            return flush_directory(parent);
          });
        })
        .or_else(ignore_absence);
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             std::size_t max_count) override {
    std::vector<std::string> keys;
    const Result<OpenDirectory> directory = open_parent(prefix);
    return (directory ? append_keys(*directory, prefix, max_count, keys)
                      : ignore_absence(directory.error()))
        .map([&] {
          std::ranges::sort(keys);
          return std::move(keys);
        });
  }

  void expect_descriptor(const std::string& content) override { expected_descriptor_ = content; }

 private:
  Result<OpenDirectory> open_root(bool may_create) const {
    if (!expected_descriptor_) {
      return (may_create ? create_directory_durably(root_) : Result<void>()).and_then([&] {
        return open_directory(nullptr, root_);
      });
    }
    Result<OpenDirectory> root = open_directory(nullptr, root_);
    const Result<std::string> descriptor =
        root.and_then([](const auto& opened) { return read_file(opened, kDescriptorKey, {}); });
    if (!descriptor || *descriptor != *expected_descriptor_) {
      return make_error(ErrorCode::kUnavailable,
                        "{} no longer holds the backup repository, and may be unmounted: {}",
                        root_.string(),
                        descriptor ? "it has another descriptor" : descriptor.error().message);
    }
    return root;
  }

  Result<OpenDirectory> open_parent(const Path& key, bool may_create = false) const {
    return check_cancellation_()
        .and_then([&] { return open_root(may_create); })
        .and_then([&](OpenDirectory root) {
          record_response_();
          return open_descendant(std::move(root), key.parent_path(), may_create);
        });
  }

  /// `directory` corresponds to the part of `prefix` up to its last slash.
  Result<void> append_keys(const OpenDirectory& directory, const std::string& prefix,
                           std::size_t max_count, std::vector<std::string>& keys) const {
    const std::string directory_prefix = prefix.substr(0, prefix.rfind('/') + 1);
    Result<void> result = check_cancellation_().and_then(
        [&] { return acquire_lock(directory, LOCK_SH, check_cancellation_); });
    const auto close_stream = [](DIR* stream) { ::closedir(stream); };
    const std::unique_ptr<DIR, decltype(close_stream)> stream(
        ::fdopendir(::fcntl(directory.get_number(), F_DUPFD_CLOEXEC, 0)));
    if (!stream) {
      return make_system_error(ErrorCode::kIoError, "cannot list " + directory.path.string());
    }
    while (result && keys.size() < max_count) {
      errno = 0;
      const dirent* entry = ::readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): own stream
      if (entry == nullptr) {
        return errno == 0 ? result
                          : make_system_error(ErrorCode::kIoError,
                                              "cannot list " + directory.path.string());
      }
      const std::string name = entry->d_name;
      const std::string key = directory_prefix + name;
      if (name == "." || name == ".." || !key.starts_with(prefix)) {
        continue;
      }
      struct stat attributes{};
      if (entry->d_type != DT_REG &&
          ::fstatat(directory.get_number(), name.c_str(), &attributes, 0) != 0) {
        // A writer renames its partial file without the lock.
        const Result<void> failure = make_file_error("open", directory.path / name);
        result = entry->d_type == DT_UNKNOWN ? ignore_absence(failure.error()) : failure;
      } else if (S_ISDIR(attributes.st_mode)) {
        result = open_directory(&directory, name).and_then([&](const OpenDirectory& child) {
          return append_keys(child, key + "/", max_count, keys);
        });
      } else {
        keys.push_back(key);
      }
    }
    return result;
  }

  Path root_;
  std::function<Result<void>()> check_cancellation_;
  std::function<void()> record_response_;
  std::optional<std::string> expected_descriptor_;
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
  return make_pack_checking_store(std::make_unique<DirectoryStore>(options),
                                  options.will_retry_job);
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& path) {
  return open_directory(nullptr, path).and_then([](OpenDirectory directory) {
    return acquire_lock(directory, LOCK_EX, [] { return Result<void>(); }).map([&] {
      return std::move(directory.descriptor);
    });
  });
}

}  // namespace kobalt
