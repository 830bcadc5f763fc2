#include "deploy/disk_serial.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "config/text_file.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxSerialBytes = 128;
/// Precedes the serial number in SCSI's vital product data.
constexpr std::size_t kPageHeaderBytes = 4;

}  // namespace

std::string read_sysfs_serial(const std::filesystem::path& directory) {
  std::error_code ignored;
  const std::filesystem::path drive =
      std::filesystem::exists(directory / "partition", ignored) ? directory / ".." : directory;
  // NVMe, virtio, SCSI and SATA, and a drive that has only a world-wide name.
  for (const std::string_view name :
       {"device/serial", "serial", "device/vpd_pg80", "device/wwid", "wwid"}) {
    std::string text = read_text_file(drive / name).value_or("");
    text.erase(0, name.ends_with("pg80") ? kPageHeaderBytes : 0);
    std::erase_if(text, [](char character) { return !absl::ascii_isprint(character); });
    absl::StripAsciiWhitespace(&text);
    if (!text.empty()) {
      return text.substr(0, kMaxSerialBytes);
    }
  }
  return {};
}

std::string read_disk_serial(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return {};
  }
  return S_ISBLK(status.st_mode)
             ? read_sysfs_serial(fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev),
                                             minor(status.st_rdev)))
             : fmt::format("inode-{}", status.st_ino);
}

}  // namespace kobalt
