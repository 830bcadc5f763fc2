// An import's readers must accept or refuse any file: a raw image, a qcow2, VMDK or VHDX image, or
// a delta file. The input supplies the fields, and this file the signatures and checksums.

#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "base/content_hash.h"
#include "fuzz_target.h"
#include "transfer/delta_file_v1.h"
#include "transfer/delta_file_v2.h"
#include "transfer/image_format.h"
#include "transfer/image_truncation.h"
#include "transfer/vhdx_blocks.h"
#include "transfer/vmdk_extents.h"

namespace kobalt {
namespace {

using std::string_view_literals::operator""sv;

enum class Format : std::uint8_t { kRaw, kQcow2, kVmdk, kVhdx, kDeltaV1, kDeltaV2, kCount };

std::string_view read_remaining_text(ByteReader& input) {
  return to_string_view(input.read_bytes(input.get_remaining_bytes()));
}

/// `parts` has the bytes by offset, and the rest of the file is holes.
InputFile make_file(const std::map<std::uint32_t, std::string_view>& parts) {
  FileDescriptor descriptor(::memfd_create("image", MFD_CLOEXEC));
  for (const auto& [offset_bytes, bytes] : parts) {
    KOBALT_CHECK(::pwrite(descriptor.get_number(), bytes.data(), bytes.size(), offset_bytes) >= 0);
  }
  return {"image", std::move(descriptor)};
}

void test_qcow2(ByteReader& input) {
  // QEMU has validated the cluster size and the size of the L1 table, which is at offset 512.
  std::string header(48, '\0');
  header[23] = static_cast<char>(9 + input.read_fixed<std::uint8_t>() % 8);
  header[39] = static_cast<char>(input.read_fixed<std::uint8_t>() % 8);
  header[46] = 2;
  const nlohmann::json layer{
      {"format", "qcow2"},
      {"virtual-size", 1 << 20},
      {"format-specific", {{"data", {{"extended-l2", input.read_fixed<std::uint8_t>() == 1}}}}}};
  const InputFile file = make_file({{0, header},
                                    {512, to_string_view(read_short_bytes(input))},
                                    {1024, read_remaining_text(input)}});
  std::ignore = check_not_truncated(file, nlohmann::json::array({layer}), [](ByteRange) {
    return Result<std::string>(R"([{"start": 0, "length": 1048576}])");
  });
}

void test_vmdk(ByteReader& input) {
  const std::vector<VmdkExtent> extents(input.read_fixed<std::uint8_t>() % 3, {512, "a"});
  constexpr std::array kPrefixes{""sv, "KDMV"sv, "RW 1 FLAT \"a\" 0\n"sv};
  const std::string text(kPrefixes[input.read_fixed<std::uint8_t>() % kPrefixes.size()]);
  std::ignore =
      check_vmdk_extents(make_file({{0, text + std::string(read_remaining_text(input))}}), extents);
}

void test_vhdx(ByteReader& input) {
  constexpr std::uint32_t kRegionTableOffset = 192 << 10;
  const std::uint64_t disk_bytes = std::uint64_t{input.read_fixed<std::uint16_t>()} << 19;
  // The tables' entries locate the allocation table at 4 KiB, and the metadata at 0.
  const InputFile file =
      make_file({{kRegionTableOffset + 16,
                  "\x66\x77\xc2\x2d\x23\xf6\x00\x42\x9d\x64\x11\x5e\x9b\xfd\x4a\x08\x00\x10"sv},
                 {kRegionTableOffset + 48,
                  "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e"sv},
                 {32, "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b\x40"sv},
                 {64, to_string_view(input.read_bytes(4))},
                 {4096, read_remaining_text(input)}});
  if (const Result<VhdxBlocks> blocks = VhdxBlocks::read_table(file, disk_bytes)) {
    KOBALT_CHECK(blocks->find_data(disk_bytes / 2) >= disk_bytes / 2);
  }
}

/// Writes a record's kind and range, which are small numbers and whole blocks unless they are raw.
void copy_record_fields(ByteReader& input, std::string& text) {
  const auto kind = input.read_fixed<std::uint8_t>();
  ByteWriter(text).write_fixed<std::uint32_t>(kind % 8);
  for (int index = 0; index < 2; ++index) {
    ByteWriter(text).write_fixed<std::uint64_t>(kind < 128
                                                    ? input.read_fixed<std::uint8_t>() * kBlockBytes
                                                    : input.read_fixed<std::uint64_t>());
  }
}

std::string build_delta_v1(ByteReader& input) {
  std::string text(kDeltaMagic);
  ByteWriter(text).write_fixed(DeltaFileV1::kVersion);
  text += to_string_view(read_short_bytes(input));
  text.resize(kBlockBytes - sizeof(std::uint32_t));
  ByteWriter(text).write_fixed(compute_crc32c(to_byte_span(text)));
  while (input.get_remaining_bytes() > 0) {
    const std::size_t start = text.size();
    copy_record_fields(input, text);
    const std::string data(input.read_fixed<std::uint8_t>() % 2 * kBlockBytes, 'x');
    ByteWriter(text).write_fixed(compute_crc32c(to_byte_span(text.substr(start) + data)));
    text += data;
  }
  return text;
}

std::string build_delta_v2(ByteReader& input) {
  std::string text(kDeltaMagic);
  ByteWriter(text).write_fixed(DeltaFileV2::kVersion);
  for (std::uint64_t chain_hash = 0; input.get_remaining_bytes() > 0;) {
    const std::size_t start = text.size();
    std::string payload(to_string_view(read_short_bytes(input)));
    payload.append(input.read_fixed<std::uint8_t>() % 2 * kBlockBytes, 'x');
    ByteWriter(text).write_fixed(static_cast<std::uint32_t>(payload.size()));
    copy_record_fields(input, text);
    text += payload;
    chain_hash = compute_content_hash(to_byte_span(text).subspan(start), chain_hash);
    ByteWriter(text).write_fixed(chain_hash);
  }
  return text;
}

template <typename File>
void test_delta(const std::string& text) {
  static const std::unique_ptr<LinuxEventLoop> kLoop = LinuxEventLoop::create().value();
  std::ignore = DeltaFileV2::is_full_copy(to_byte_span(text));
  const InputFile file = make_file({{0, text}});
  std::ignore = File(file).verify_file({*kLoop, [](std::string_view) { return Result<void>(); }});
}

}  // namespace

void test_input(ByteReader& input) {
  switch (
      static_cast<Format>(input.read_fixed<std::uint8_t>() % static_cast<int>(Format::kCount))) {
    case Format::kQcow2:
      test_qcow2(input);
      break;
    case Format::kVmdk:
      test_vmdk(input);
      break;
    case Format::kVhdx:
      test_vhdx(input);
      break;
    case Format::kDeltaV1:
      test_delta<DeltaFileV1>(build_delta_v1(input));
      break;
    case Format::kDeltaV2:
      test_delta<DeltaFileV2>(build_delta_v2(input));
      break;
    default:
      const ByteSpan bytes = to_byte_span(read_remaining_text(input));
      std::ignore = check_raw_image("image", bytes, bytes);
  }
}

}  // namespace kobalt
