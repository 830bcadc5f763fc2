#include "gateway/tcp_registry.h"

#include <filesystem>
#include <system_error>

#include "gateway/export_address.h"

namespace kobalt {
namespace {

constexpr std::string_view kExtension = ".tcp";

}  // namespace

Result<void> save_tcp_address(const std::string& gateway_directory, const std::string& name,
                              const std::string& tcp_address) {
  const std::filesystem::path path = get_export_file_path(gateway_directory, name, kExtension);
  std::error_code error;
  std::filesystem::remove(path, error);
  if (!error && !tcp_address.empty()) {
    std::filesystem::create_symlink(tcp_address, path, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot replace {}: {}", path.string(), error.message());
  }
  return {};
}

std::string load_tcp_address(const std::string& gateway_directory, const std::string& name) {
  std::error_code error;
  return std::filesystem::read_symlink(get_export_file_path(gateway_directory, name, kExtension),
                                       error);
}

}  // namespace kobalt
