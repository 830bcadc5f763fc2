#include "deploy/service_access.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <thread>

#include "io/file_descriptor.h"

namespace kobalt {
namespace {

/// Those of ProtectHome=yes and ProtectSystem=full.
constexpr std::array kProtectedDirectories = {"/home/", "/root/", "/run/user/", "/usr/",
                                              "/boot/", "/efi/",  "/etc/"};

/// Returns an error number, or 0. Capabilities belong to a thread, so the caller keeps its own.
int try_open_without_capabilities(const std::filesystem::path& path) {
  int error_number = 0;
  std::thread([&] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> no_capabilities{};
    const FileDescriptor file(::syscall(SYS_capset, &header, no_capabilities.data()) == 0
                                  ? ::open(path.c_str(), O_RDWR | O_CLOEXEC)
                                  : -1);
    error_number = file.get_number() < 0 ? errno : 0;
  }).join();
  return error_number;
}

}  // namespace

Result<void> check_service_access(const std::filesystem::path& path) {
  std::error_code ignored;
  for (const std::filesystem::path& name : {std::filesystem::absolute(path).lexically_normal(),
                                            std::filesystem::canonical(path, ignored)}) {
    for (const char* directory : kProtectedDirectories) {
      if (name.native().starts_with(directory)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "disk {} is refused: the server's service cannot write below {}; use a "
                          "block device, or a file below /var/lib",
                          path.string(), directory);
      }
    }
  }
  if (const int error_number = try_open_without_capabilities(path); error_number != 0) {
    return make_system_error(ErrorCode::kInvalidArgument,
                             fmt::format("disk {} is refused: the server's service, which runs as "
                                         "root without capabilities, cannot open it",
                                         path.string()),
                             error_number);
  }
  return {};
}

}  // namespace kobalt
