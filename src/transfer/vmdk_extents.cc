#include "transfer/vmdk_extents.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <optional>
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

/// Returns nothing for a line that QEMU does not read as an extent with a file.
std::optional<VmdkExtent> parse_extent(const std::string& line,
                                       const std::vector<std::string>& words) {
  const std::vector<std::string> quoted_parts = absl::StrSplit(line, '"');
  std::uint64_t sector_count = 0;
  if (words.size() < 4 || words[0] != "RW" || !absl::SimpleAtoi(words[1], &sector_count) ||
      quoted_parts.size() < 3) {
    return std::nullopt;
  }
  return VmdkExtent{sector_count * kVmdkSectorBytes,
                    std::filesystem::path(quoted_parts[1]).filename()};
}

}  // namespace

Result<void> check_vmdk_extents(const InputFile& file, std::span<const VmdkExtent> extents) {
  return read_descriptor(file).and_then([&](const Buffer& bytes) -> Result<void> {
    const std::string_view text = to_string_view(bytes.get_span());
    const std::vector<std::string> lines =
        absl::StrSplit(std::string(text.substr(0, text.find('\0'))), absl::ByAnyChar("\r\n"));
    std::vector<VmdkExtent> listed_extents;
    for (const std::string& line : lines) {
      const std::vector<std::string> words =
          absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty());
      if (words.empty() || !is_access_mode(words[0])) {
        continue;
      }
      std::optional<VmdkExtent> extent = parse_extent(line, words);
      if (!extent) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} has the extent `{}`, which QEMU would leave out; it reads only "
                          "extents with the access mode RW, a decimal size and a quoted file",
                          file.get_name(), line);
      }
      listed_extents.push_back(std::move(*extent));
    }
    if (!text.empty() && !std::ranges::equal(listed_extents, extents)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} lists {} extents, and QEMU would read {} that differ from them; remove "
                        "empty lines and indentation before the extents, and check their types",
                        file.get_name(), listed_extents.size(), extents.size());
    }
    return {};
  });
}

}  // namespace kobalt
