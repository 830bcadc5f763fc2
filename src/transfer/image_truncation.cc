#include "transfer/image_truncation.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/beast/zlib/inflate_stream.hpp>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "transfer/vmdk_extents.h"

namespace kobalt {
namespace {

using nlohmann::json;

constexpr std::uint64_t kMapRangeBytes = 64ULL << 30;

// These values are from QEMU's specification of qcow2.
constexpr std::size_t kHeaderBytes = 48;
constexpr std::size_t kClusterBitsOffset = 20;
constexpr std::size_t kL1CountOffset = 36;
constexpr std::size_t kL1PointerOffset = 40;
constexpr std::uint64_t kTableOffsetMask = 0x00ff'ffff'ffff'fe00;
constexpr unsigned kCompressedBit = 62;
constexpr std::uint64_t kCompressionSectorBytes = 512;

template <typename Value>
Value decode_number(const Buffer& bytes, std::size_t offset_bytes) {
  return boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(bytes.data()) + offset_bytes);
}

json get_format_data(const json& layer) {
  return layer.value(json::json_pointer("/format-specific/data"), json::object());
}

Result<Buffer> read_whole_range(const InputFile& file, ByteRange range) {
  const std::uint64_t end_offset = range.offset_bytes + range.size_bytes;
  return end_offset > file.get_size_bytes() ? make_truncation_error(file, end_offset)
                                            : file.read_bytes(range);
}

/// A valid file may end inside the cluster's last sector, so only inflating it can tell.
Result<void> check_deflated_cluster(const InputFile& file, std::uint64_t entry,
                                    unsigned cluster_bits) {
  const unsigned offset_bits = kCompressedBit - (cluster_bits - 8);
  const std::uint64_t offset = entry % (1ULL << offset_bits);
  const std::uint64_t sector_count = (entry % (1ULL << kCompressedBit) >> offset_bits) + 1;
  const std::uint64_t end_offset =
      (offset / kCompressionSectorBytes + sector_count) * kCompressionSectorBytes;
  const std::uint64_t size_bytes = file.get_size_bytes();
  if (end_offset <= size_bytes) {
    return {};
  }
  return file.read_bytes({offset, size_bytes - std::min(offset, size_bytes)})
      .and_then([&](const Buffer& input) -> Result<void> {
        namespace zlib = boost::beast::zlib;
        // The decoder needs more input than its last symbol has. These bytes must not matter.
        std::vector<std::string> outputs;
        for (const char padding : {'\x00', '\xff'}) {
          const std::string padded =
              std::string(to_string_view(input.get_span())) + std::string(8, padding);
          std::string& output = outputs.emplace_back(1ULL << cluster_bits, '\0');
          zlib::z_params parameters{.next_in = padded.data(),
                                    .avail_in = padded.size(),
                                    .next_out = output.data(),
                                    .avail_out = output.size()};
          boost::beast::error_code error;
          zlib::inflate_stream().write(parameters, zlib::Flush::sync, error);
          if (parameters.avail_out != 0 || output != outputs.front()) {
            return make_truncation_error(file, end_offset);
          }
        }
        return {};
      });
}

/// Checks what `qemu-img map` does not locate: the tables, and the compressed clusters. QEMU has
/// validated the header, and notices the truncation of a zstd frame.
Result<void> check_qcow2_tables(const InputFile& file, const json& format_data) {
  const Result<Buffer> header = file.read_bytes({0, kHeaderBytes});
  const Result<Buffer> l1_table = header.and_then([&](const Buffer& bytes) {
    return read_whole_range(
        file, {decode_number<std::uint64_t>(bytes, kL1PointerOffset),
               decode_number<std::uint32_t>(bytes, kL1CountOffset) * sizeof(std::uint64_t)});
  });
  if (!l1_table) {
    return forward_error(l1_table);
  }
  const auto cluster_bits = decode_number<std::uint32_t>(*header, kClusterBitsOffset);
  const bool is_deflated = format_data.value("compression-type", "zlib") == "zlib";
  const std::size_t entry_bytes = format_data.value("extended-l2", false) ? 16 : 8;
  for (std::size_t l1_offset = 0; l1_offset < l1_table->size();
       l1_offset += sizeof(std::uint64_t)) {
    const auto table_offset = decode_number<std::uint64_t>(*l1_table, l1_offset) & kTableOffsetMask;
    const Result<Buffer> table =
        table_offset == 0 ? Buffer() : read_whole_range(file, {table_offset, 1ULL << cluster_bits});
    if (!table) {
      return forward_error(table);
    }
    for (std::size_t offset = 0; is_deflated && offset < table->size(); offset += entry_bytes) {
      const auto entry = decode_number<std::uint64_t>(*table, offset);
      if (((entry >> kCompressedBit) & 1U) == 0) {
        continue;
      }
      if (Result<void> checked = check_deflated_cluster(file, entry, cluster_bits); !checked) {
        return checked;
      }
    }
  }
  return {};
}

/// Returns the path of the file in which `layer` stores the disk's byte at `offset_bytes`.
std::string find_data_path(const json& layer, std::uint64_t offset_bytes) {
  const json format_data = get_format_data(layer);
  for (const json& extent : format_data.value("extents", json::array())) {
    const auto size_bytes = extent.value<std::uint64_t>("virtual-size", 0);
    if (offset_bytes < size_bytes) {
      return extent.value("filename", "");
    }
    offset_bytes -= size_bytes;
  }
  return format_data.value("data-file", layer.value("filename", ""));
}

/// Raises `end_offsets`, by path, to cover the extents in `map_text`. Returns the end of the last
/// one on the disk.
std::uint64_t add_extents(const std::string& map_text, const json& layers,
                          std::map<std::string, std::uint64_t>& end_offsets) {
  std::uint64_t disk_offset = 0;
  // Each extent is an object without nested ones.
  for (std::size_t start = map_text.find('{'), end = 0;
       (end = map_text.find('}', start)) != std::string::npos; start = map_text.find('{', end)) {
    const json extent = json::parse(map_text.substr(start, end + 1 - start), nullptr, false);
    if (!extent.is_object() || extent.value("depth", 0U) >= layers.size()) {
      break;
    }
    const auto size_bytes = extent.value<std::uint64_t>("length", 0);
    disk_offset = extent.value<std::uint64_t>("start", 0) + size_bytes;
    const json& layer = layers[extent.value("depth", 0U)];
    // A raw backing file may have any size.
    if (extent.contains("offset") && extent.value("data", false) &&
        layer.value("format", "") != "raw") {
      std::uint64_t& end_offset = end_offsets[find_data_path(layer, disk_offset - size_bytes)];
      end_offset = std::max(end_offset, extent.value<std::uint64_t>("offset", 0) + size_bytes);
    }
  }
  return disk_offset;
}

}  // namespace

tl::unexpected<Error> make_truncation_error(const InputFile& file, std::uint64_t end_offset_bytes) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is truncated: it has {} bytes, but the image uses it up to offset {}",
                    file.get_name(), file.get_size_bytes(), end_offset_bytes);
}

Result<void> check_not_truncated(const InputFile& file, const json& layers, MapFunction map_range) {
  const auto check_file = [&](const std::string& path, const auto& check) -> Result<void> {
    if (path == layers[0].value("filename", "")) {
      return check(file);
    }
    FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor.is_open()) {
      return make_system_error(ErrorCode::kIoError, "cannot open " + path);
    }
    return check(InputFile(path, std::move(descriptor)));
  };
  Result<void> result;
  for (const json& layer : layers) {
    if (result && layer.value("format", "") == "qcow2") {
      result = check_file(layer.value("filename", ""), [&](const InputFile& opened) {
        return check_qcow2_tables(opened, get_format_data(layer));
      });
    } else if (result && layer.value("format", "") == "vmdk") {
      std::vector<VmdkExtent> extents;
      for (const json& extent : get_format_data(layer).value("extents", json::array())) {
        extents.push_back({extent.value<std::uint64_t>("virtual-size", 0),
                           std::filesystem::path(extent.value("filename", "")).filename()});
      }
      result = check_file(layer.value("filename", ""), [&](const InputFile& opened) {
        return check_vmdk_extents(opened, extents);
      });
    }
  }
  std::map<std::string, std::uint64_t> end_offsets;
  const auto disk_size_bytes = layers[0].value<std::uint64_t>("virtual-size", 0);
  for (std::uint64_t offset = 0; result && offset < disk_size_bytes;) {
    result = map_range({offset, std::min(kMapRangeBytes, disk_size_bytes - offset)})
                 .and_then([&](const std::string& text) -> Result<void> {
                   const std::uint64_t next_offset = add_extents(text, layers, end_offsets);
                   if (std::exchange(offset, next_offset) >= next_offset) {
                     return make_error(ErrorCode::kIoError, "`qemu-img map` has not described {}",
                                       file.get_name());
                   }
                   return {};
                 });
  }
  for (auto entry = end_offsets.begin(); result && entry != end_offsets.end(); ++entry) {
    result = check_file(entry->first, [&](const InputFile& opened) {
      return entry->second > opened.get_size_bytes() ? make_truncation_error(opened, entry->second)
                                                     : Result<void>();
    });
  }
  return result;
}

}  // namespace kobalt
