#include "security/key_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <vector>

#include "config/text_file.h"
#include "io/file_descriptor.h"
#include "security/disk_key.h"

namespace kobalt {
namespace {

namespace fs = std::filesystem;

std::string get_file_name(std::uint64_t disk_id) { return fmt::format("{:016x}", disk_id); }

FileDescriptor open_for_overwrite(const fs::path& path) {
  return FileDescriptor(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
}

Result<void> overwrite_file(const FileDescriptor& file, const fs::path& path) {
  struct stat status{};
  if (::fstat(file.get_number(), &status) == 0) {
    const std::string zeros(status.st_size, '\0');
    if (::pwrite(file.get_number(), zeros.data(), zeros.size(), 0) == std::ssize(zeros) &&
        ::fsync(file.get_number()) == 0) {
      return {};
    }
  }
  return make_system_error(ErrorCode::kIoError, "cannot overwrite " + path.string());
}

class KeyDirectory final : public KeyStore {
 public:
  explicit KeyDirectory(fs::path directory) : directory_(std::move(directory)) {}

  Result<KeyListing> read_files() override {
    return list_file_names().map([this](const std::vector<std::string>& names) {
      KeyListing listing;
      for (const std::string& name : names) {
        std::uint64_t disk_id = 0;
        std::from_chars(name.data(), name.data() + name.size(), disk_id, 16);
        if (name != get_file_name(disk_id)) {
          continue;
        }
        // A copy from another boot device may have lost its mode. Refusing it would stop the disk.
        if (struct stat status{}; ::stat((directory_ / name).c_str(), &status) == 0 &&
                                  (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
          ::chmod((directory_ / name).c_str(), status.st_mode & S_IRWXU);
        }
        if (Result<std::string> content = read_text_file(directory_ / name)) {
          listing.files.emplace(disk_id, std::move(*content));
        } else {
          listing.read_errors.emplace(disk_id, content.error());
        }
      }
      return listing;
    });
  }

  Result<void> write_file(std::uint64_t disk_id, const std::string& content) override {
    const fs::path path = directory_ / get_file_name(disk_id);
    return create_private_directory(directory_)
        .and_then([&] { return content == kKeyTombstone ? shred_files(disk_id) : Result<void>(); })
        .and_then([&] {
          const FileDescriptor previous = open_for_overwrite(path);
          return write_private_file(path, content).and_then([&] {
            // A hard link is a copy that somebody else has made.
            struct stat status{};
            return ::fstat(previous.get_number(), &status) == 0 && status.st_nlink == 0
                       ? overwrite_file(previous, path)
                       : Result<void>();
          });
        });
  }

 private:
  [[nodiscard]] Result<std::vector<std::string>> list_file_names() const {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(directory_, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_system_error(ErrorCode::kIoError, "cannot list " + directory_.string(),
                               error.value());
    }
    return names;
  }

  /// Includes the temporary files of interrupted writes.
  [[nodiscard]] Result<void> shred_files(std::uint64_t disk_id) const {
    return list_file_names().and_then([&](const std::vector<std::string>& names) {
      Result<void> result;
      for (const std::string& name : names) {
        const fs::path path = directory_ / name;
        if (result && name.starts_with(get_file_name(disk_id))) {
          result =
              overwrite_file(open_for_overwrite(path), path).map([&] { ::unlink(path.c_str()); });
        }
      }
      return result;
    });
  }

  fs::path directory_;
};

}  // namespace

fs::path get_key_directory(const ClusterConfig& config, ServerId server_id) {
  return fs::path(config.credential_directory) /
         fmt::format("disk-keys-{:016x}-{}", config.cluster_id, server_id);
}

fs::path get_disk_path_file(const ClusterConfig& config, ServerId server_id) {
  return fs::path(config.credential_directory) /
         fmt::format("disk-paths-{:016x}-{}", config.cluster_id, server_id);
}

std::unique_ptr<KeyStore> open_key_directory(fs::path directory) {
  return std::make_unique<KeyDirectory>(std::move(directory));
}

std::optional<Secret> extract_disk_key(std::uint64_t disk_id, const std::string& content) {
  proto::KeyFile file;
  const std::optional<Secret> disk_key =
      file.ParseFromString(content) ? parse_secret(file.disk_key()) : std::nullopt;
  return disk_key && derive_disk_id(*disk_key) == disk_id ? disk_key : std::nullopt;
}

std::string encode_key_file(const proto::SealedKey& sealed, const std::optional<Secret>& disk_key) {
  proto::KeyFile file;
  *file.mutable_sealed() = sealed;
  if (disk_key) {
    file.set_disk_key(std::string(to_string_view(*disk_key)));
  }
  return file.SerializeAsString();
}

}  // namespace kobalt
