#include "gateway/device/sysfs.h"

#include <absl/strings/ascii.h>

#include <fstream>

#include "config/text_file.h"

namespace kobalt::device {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kSysfsSectorBytes = 512;

struct InFlightCounts {
  std::size_t read_count = 0;
  std::size_t write_count = 0;
};

InFlightCounts read_in_flight_counts(std::uint32_t index) {
  InFlightCounts counts;
  std::ifstream(get_sysfs_path(index) / "inflight") >> counts.read_count >> counts.write_count;
  return counts;
}

}  // namespace

std::string get_device_path(std::uint32_t index) { return fmt::format("/dev/nbd{}", index); }

fs::path get_sysfs_path(std::uint32_t index) { return fmt::format("/sys/block/nbd{}", index); }

std::string read_attribute(const fs::path& path) {
  return std::string(absl::StripTrailingAsciiWhitespace(read_text_file(path).value_or("")));
}

std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::uint64_t read_device_size_bytes(std::uint32_t index) {
  std::uint64_t sector_count = 0;
  std::ifstream(get_sysfs_path(index) / "size") >> sector_count;
  return sector_count * kSysfsSectorBytes;
}

std::size_t count_in_flight_writes(std::uint32_t index) {
  return read_in_flight_counts(index).write_count;
}

std::size_t count_in_flight_requests(std::uint32_t index) {
  const InFlightCounts counts = read_in_flight_counts(index);
  return counts.read_count + counts.write_count;
}

bool has_had_request(std::uint32_t index) {
  return read_attribute(get_sysfs_path(index) / "stat").find_first_of("123456789") !=
         std::string::npos;
}

}  // namespace kobalt::device
