#include "gateway/snapshot_registry.h"

#include <filesystem>
#include <system_error>

#include "gateway/export_address.h"

namespace kobalt {
namespace {

constexpr std::string_view kExtension = ".snapshot";

}  // namespace

Result<void> register_snapshot(const std::string& gateway_directory, const std::string& name) {
  const std::filesystem::path path = get_export_file_path(gateway_directory, name, kExtension);
  std::error_code error;
  // A symbolic link gets its content atomically.
  std::filesystem::create_symlink(name, path, error);
  if (error && error != std::errc::file_exists) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", path.string(), error.message());
  }
  return {};
}

void unregister_snapshot(const std::string& gateway_directory, const std::string& name) {
  std::error_code error;
  std::filesystem::remove(get_export_file_path(gateway_directory, name, kExtension), error);
}

bool is_snapshot_registered(const std::string& gateway_directory, const std::string& name) {
  std::error_code error;
  return std::filesystem::is_symlink(get_export_file_path(gateway_directory, name, kExtension),
                                     error);
}

std::vector<std::string> list_registered_snapshots(const std::string& gateway_directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(gateway_directory, error)) {
    if (entry.path().extension() == kExtension) {
      names.push_back(std::filesystem::read_symlink(entry.path(), error));
    }
  }
  return names;
}

}  // namespace kobalt
