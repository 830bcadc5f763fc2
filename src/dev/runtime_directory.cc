#include "dev/runtime_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <string_view>

#include "io/file_system.h"
#include "protocol/messages/gateway_methods.h"

namespace kobalt {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kParentDirectory = "/dev/shm";
constexpr std::string_view kNamePrefix = "kobalt-dev-";
/// Links to the cluster's directory. No gateway's name begins with a dot.
constexpr std::string_view kClusterLinkName = ".cluster";

bool is_orphaned(const fs::path& directory) {
  struct stat status{};
  std::error_code error;
  return directory.filename().string().starts_with(kNamePrefix) &&
         ::lstat(directory.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == ::geteuid() && fs::is_symlink(directory / kClusterLinkName, error) &&
         fs::status(directory / kClusterLinkName, error).type() == fs::file_type::not_found;
}

void remove_orphaned_directories() {
  std::error_code error;
  for (fs::directory_iterator entry(kParentDirectory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (std::error_code ignored; is_orphaned(entry->path())) {
      fs::remove_all(entry->path(), ignored);
    }
  }
}

}  // namespace

std::string prepare_runtime_directory(const DevLayout& layout, ClusterId cluster_id) {
  const fs::path local_path = layout.directory / "run";
  const ProcessSpec last_gateway{.role = Role::kGateway, .number = layout.settings.gateway_count};
  if (is_in_memory_file_system(local_path) &&
      get_gateway_directory(local_path.string(), last_gateway.get_name()).size() <=
          kMaxGatewayDirectoryBytes) {
    return local_path;
  }
  remove_orphaned_directories();
  const fs::path path =
      fs::path(kParentDirectory) / fmt::format("{}{:016x}", kNamePrefix, cluster_id);
  // The daemons create the directory too, and report a failure.
  std::error_code ignored;
  fs::create_directory(path, ignored);
  fs::create_directory_symlink(layout.directory, path / kClusterLinkName, ignored);
  return path;
}

}  // namespace kobalt
