#include "deploy/etcd_token.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "config/text_file.h"
#include "io/file_descriptor.h"
#include "security/http_token.h"

namespace kobalt {
namespace {

std::filesystem::path get_token_path(const ClusterConfig& config) {
  return std::filesystem::path(config.credential_directory) / "etcd-token";
}

}  // namespace

Result<std::string> obtain_etcd_token(const ClusterConfig& config) {
  const std::filesystem::path path = get_token_path(config);
  // Invitations may be created concurrently.
  const FileDescriptor lock(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || ::flock(lock.get_number(), LOCK_EX) != 0) {
    return make_system_error(ErrorCode::kIoError, "cannot lock " + path.parent_path().string());
  }
  if (Result<std::string> stored = read_private_file(path);
      get_error_code(stored) != ErrorCode::kNotFound) {
    return stored;
  }
  const std::string token = generate_http_token();
  return write_private_file(path, token).map([&] { return std::string(token); });
}

void discard_etcd_token(const ClusterConfig& config) {
  std::error_code ignored;
  std::filesystem::remove(get_token_path(config), ignored);
}

}  // namespace kobalt
