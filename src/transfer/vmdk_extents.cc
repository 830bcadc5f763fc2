#include "transfer/vmdk_extents.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <vector>

namespace kobalt {
namespace {

constexpr std::uint64_t kVmdkSectorBytes = 512;
/// QEMU reads no more of a descriptor.
constexpr std::uint64_t kMaxDescriptorBytes = 1 << 20;
// The offsets of two sector counts in the header of a sparse extent.
constexpr std::size_t kCapacityOffset = 12;
constexpr std::size_t kDescriptorPointerOffset = 28;

Result<Buffer> read_prefix(const InputFile& file, std::uint64_t offset_bytes) {
  const std::uint64_t start = std::min(offset_bytes, file.get_size_bytes());
  return file.read_bytes({start, std::min(kMaxDescriptorBytes, file.get_size_bytes() - start)});
}

/// Returns no bytes for a sparse extent that has the whole disk, whose list QEMU ignores.
Result<Buffer> read_descriptor(const InputFile& file) {
  return read_prefix(file, 0).and_then([&](Buffer bytes) -> Result<Buffer> {
    const std::string_view head = to_string_view(bytes.get_span());
    if (!head.starts_with("KDMV") || head.size() < kVmdkSectorBytes) {
      return head.starts_with("COWD") ? Buffer() : std::move(bytes);
    }
    const auto* header = reinterpret_cast<const unsigned char*>(head.data());
    if (boost::endian::load_little_u64(header + kCapacityOffset) != 0) {
      return Buffer();
    }
    return read_prefix(
        file, boost::endian::load_little_u64(header + kDescriptorPointerOffset) * kVmdkSectorBytes);
  });
}

bool is_access_mode(const std::string& word) {
  return absl::EqualsIgnoreCase(word, "RW") || absl::EqualsIgnoreCase(word, "RDONLY") ||
         absl::EqualsIgnoreCase(word, "NOACCESS");
}

}  // namespace

Result<void> check_vmdk_extents(const InputFile& file,
                                std::span<const std::uint64_t> extent_bytes) {
  return read_descriptor(file).and_then([&](const Buffer& bytes) -> Result<void> {
    const std::string_view text = to_string_view(bytes.get_span());
    std::vector<std::uint64_t> listed_bytes;
    for (const absl::string_view line :
         absl::StrSplit(std::string(text.substr(0, text.find('\0'))), absl::ByAnyChar("\r\n"))) {
      const std::vector<std::string> words =
          absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
      std::uint64_t sector_count = 0;
      if (words.size() < 3 || !is_access_mode(words[0]) ||
          !absl::SimpleAtoi(words[1], &sector_count)) {
        continue;
      }
      if (words[0] != "RW" || words[2] == "ZERO") {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} has the extent `{}`, which QEMU would leave out; it reads only "
                          "extents with the access mode RW and a file",
                          file.get_name(), std::string(absl::StripAsciiWhitespace(line)));
      }
      listed_bytes.push_back(sector_count * kVmdkSectorBytes);
    }
    if (!text.empty() && !std::ranges::equal(listed_bytes, extent_bytes)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} lists {} extents, and QEMU would read {} or other sizes; remove empty "
                        "lines and indentation before the extents, and check their types",
                        file.get_name(), listed_bytes.size(), extent_bytes.size());
    }
    return {};
  });
}

}  // namespace kobalt
