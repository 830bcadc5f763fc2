#include "deploy/disk_check.h"

#include <absl/strings/numbers.h>
#include <blkid.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <memory>
#include <thread>
#include <tuple>
#include <type_traits>

#include "base/shell_word.h"
#include "base/units.h"
#include "deploy/disk_serial.h"
#include "io/file_block_device.h"
#include "io/file_descriptor.h"
#include "security/key_slot.h"
#include "storage/format/superblock.h"

namespace kobalt {
namespace {

using storage::Geometry;
using ProbePointer =
    std::unique_ptr<std::remove_pointer_t<blkid_probe>, decltype(&blkid_free_probe)>;

constexpr std::uint64_t kHeaderBytes = Geometry::kHeaderBlocks * kBlockBytes;
/// Format version 2 has no guest's block this close to either end, and version 1 to the start.
constexpr std::uint64_t kReservedBytes = kMiB;
/// A passing read error must not hide a signature.
constexpr int kSearchAttemptCount = 4;
/// With more, the device is not working.
constexpr int kMaxUnreadableBlockCount = 8;
constexpr Duration kSearchRetryDelay = std::chrono::milliseconds(100);

tl::unexpected<Error> make_search_error() {
  return make_error(ErrorCode::kIoError, "cannot search it for signatures");
}

std::optional<std::string_view> find_probe_value(blkid_probe probe, const char* name) {
  const char* value = nullptr;
  return blkid_probe_lookup_value(probe, name, &value, nullptr) == 0
             ? std::optional<std::string_view>(value)
             : std::nullopt;
}

/// Records the signature at which `probe` has stopped.
void add_signature(blkid_probe probe, DeviceSignatures& signatures) {
  if (const auto type = find_probe_value(probe, "PTTYPE")) {
    signatures.anywhere = signatures.in_header = fmt::format("a partition table of type {}", *type);
  } else if (const auto data_type = find_probe_value(probe, "TYPE")) {
    signatures.anywhere = fmt::format("data of type {}", *data_type);
    std::uint64_t offset_bytes = 0;
    if (absl::SimpleAtoi(std::string(find_probe_value(probe, "SBMAGIC_OFFSET").value_or("")),
                         &offset_bytes) &&
        offset_bytes < kReservedBytes) {
      signatures.in_header = signatures.anywhere;
    }
  }
}

Result<DeviceSignatures> search_device(const std::string& path) {
  const ProbePointer probe(blkid_new_probe_from_filename(path.c_str()), blkid_free_probe);
  DeviceSignatures signatures;
  int status = -1;
  if (probe && blkid_probe_enable_partitions(probe.get(), 1) == 0 &&
      blkid_probe_set_superblocks_flags(probe.get(), BLKID_SUBLKS_TYPE | BLKID_SUBLKS_MAGIC) == 0) {
    // The library reads through the page cache, which direct writes have bypassed.
    ::posix_fadvise(blkid_probe_get_fd(probe.get()), 0, 0, POSIX_FADV_DONTNEED);
    while ((status = blkid_do_probe(probe.get())) == 0) {
      add_signature(probe.get(), signatures);
    }
  }
  if (status < 0) {
    return make_search_error();
  }
  return signatures;
}

/// A sparse file of a device's size, into which parts of the device are copied for a search.
class PartialCopy {
 public:
  /// Up to `max_unreadable_count` blocks, at which the library would give up, become zeros.
  PartialCopy(const std::string& path, int max_unreadable_count)
      : device_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)),
        copy_(::memfd_create("signatures", MFD_CLOEXEC)),
        size_bytes_(::lseek(device_.get_number(), 0, SEEK_END)),
        max_unreadable_count_(max_unreadable_count),
        is_valid_(::ftruncate(copy_.get_number(), size_bytes_) == 0) {
    ::posix_fadvise(device_.get_number(), 0, 0, POSIX_FADV_DONTNEED);
    ::posix_fadvise(device_.get_number(), 0, 0, POSIX_FADV_RANDOM);
  }

  [[nodiscard]] off_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] bool has_unreadable_block() const { return unreadable_count_ > 0; }

  /// Returns the bytes that it has copied.
  std::vector<std::byte> copy_range(off_t offset_bytes, std::size_t size_bytes) {
    std::vector<std::byte> bytes(size_bytes);
    const auto read_range = [&](std::size_t start, std::size_t length) {
      return std::cmp_equal(::pread(device_.get_number(), &bytes[start], length,
                                    offset_bytes + static_cast<off_t>(start)),
                            length);
    };
    const bool is_read = is_valid_ && read_range(0, size_bytes);
    for (std::size_t start = 0; is_valid_ && !is_read && start < size_bytes; start += kBlockBytes) {
      is_valid_ = read_range(start, kBlockBytes) || ++unreadable_count_ <= max_unreadable_count_;
    }
    is_valid_ = is_valid_ &&
                std::cmp_equal(::pwrite(copy_.get_number(), bytes.data(), size_bytes, offset_bytes),
                               size_bytes);
    return bytes;
  }

  /// Returns the type of the data that starts at `offset_bytes`, or an empty string.
  [[nodiscard]] std::string find_type_at(std::uint64_t offset_bytes) const {
    const ProbePointer probe(blkid_new_probe(), blkid_free_probe);
    const bool is_found = probe &&
                          blkid_probe_set_device(probe.get(), copy_.get_number(),
                                                 static_cast<blkid_loff_t>(offset_bytes), 0) == 0 &&
                          blkid_do_probe(probe.get()) == 0;
    return std::string(is_found ? find_probe_value(probe.get(), "TYPE").value_or("") : "");
  }

  [[nodiscard]] Result<DeviceSignatures> search_copy() const {
    return is_valid_ ? search_device(fmt::format("/proc/self/fd/{}", copy_.get_number()))
                     : make_search_error();
  }

 private:
  FileDescriptor device_;
  FileDescriptor copy_;
  off_t size_bytes_;
  int max_unreadable_count_;
  int unreadable_count_ = 0;
  bool is_valid_;
};

/// Whether the header has a label, and zeros in the blocks that Kobalt never writes.
bool is_kobalt_header(ByteSpan header) {
  DiskLabel label;
  std::ignore = storage::decode_superblock(header, UINT64_MAX, label);
  const auto is_zero = [&](std::uint64_t offset_bytes, std::uint64_t end_bytes) {
    return std::ranges::all_of(header.first(end_bytes).subspan(offset_bytes),
                               [](std::byte value) { return value == std::byte{0}; });
  };
  const auto is_key_slot_zero = [&](std::uint64_t offset_bytes) {
    return is_zero(offset_bytes, offset_bytes + kBlockBytes);
  };
  return label.cluster_id != 0 &&
         is_zero(kSignatureRecordOffsetBytes + kSectorBytes, kKeySlotOffsetsBytes[1]) &&
         (label.is_encrypted || std::ranges::all_of(kKeySlotOffsetsBytes, is_key_slot_zero));
}

Result<DeviceSignatures> search_once(const std::string& path, int max_unreadable_count) {
  PartialCopy copy(path, max_unreadable_count);
  bool is_partial = false;
  if (is_kobalt_header(copy.copy_range(0, kHeaderBytes)) &&
      std::cmp_greater(copy.get_size_bytes(), kReservedBytes)) {
    // The log and the data area have bytes and checksums that guests choose.
    copy.copy_range(copy.get_size_bytes() - static_cast<off_t>(kReservedBytes), kReservedBytes);
    is_partial = copy.has_unreadable_block();
  } else if (Result<DeviceSignatures> found = search_device(path);
             found || max_unreadable_count == 0) {
    return found;
  } else {
    copy.copy_range(kHeaderBytes, kReservedBytes - kHeaderBytes);
    is_partial = true;
  }
  return copy.search_copy().map([&](DeviceSignatures signatures) {
    // A device that was not searched entirely must not count as blank.
    signatures.anywhere = is_partial ? "sectors that cannot be read" : signatures.anywhere;
    return signatures;
  });
}

/// A short magic number occurs in ciphertext by chance, but a superblock has many zeros. Sectors
/// are examined separately, because a torn write leaves sectors of zeros beside those of
/// ciphertext.
bool has_plaintext_sector(ByteSpan block) {
  for (; block.size() >= kSectorBytes; block = block.subspan(kSectorBytes)) {
    const auto zero_count = std::ranges::count(block.first(kSectorBytes), std::byte{0});
    if (std::cmp_greater(zero_count, kSectorBytes / 8) && std::cmp_less(zero_count, kSectorBytes)) {
      return true;
    }
  }
  return false;
}

/// See DeviceSignatures::embedded.
std::vector<EmbeddedSignature> search_embedded(const std::string& path) {
  PartialCopy copy(path, 0);
  std::vector<EmbeddedSignature> signatures;
  for (std::uint32_t index = 0;
       std::cmp_less_equal(get_searched_offset(index) + kMiB, copy.get_size_bytes()); ++index) {
    const std::uint64_t offset_bytes = get_searched_offset(index);
    EmbeddedSignature& signature = signatures.emplace_back();
    bool has_candidate = false;
    for (const std::uint64_t block_offset_bytes : kSignatureBlockOffsetsBytes) {
      const std::vector<std::byte> block =
          copy.copy_range(static_cast<off_t>(offset_bytes + block_offset_bytes), kBlockBytes);
      has_candidate |= has_plaintext_sector(block);
      signature.has_common_magic |= has_common_magic(block_offset_bytes, block);
    }
    if (copy.has_unreadable_block()) {
      return {};
    }
    signature.type = has_candidate ? copy.find_type_at(offset_bytes) : "";
  }
  return signatures;
}

Result<void> refuse_signature(const std::string& signature) {
  return signature.empty() ? Result<void>()
                           : make_error(ErrorCode::kFailedPrecondition, "it holds {}", signature);
}

Result<void> check_label(const DiskLabel& label, const DiskLabel& expected) {
  if (label.cluster_id != expected.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition, "it belongs to another cluster, {:016x}",
                      label.cluster_id);
  }
  if (label.server_id != expected.server_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it belongs to server {0} of this cluster, which --id {0} sets up again",
                      label.server_id);
  }
  return {};
}

}  // namespace

Result<DeviceSignatures> find_device_signatures(const std::string& path) {
  Result<DeviceSignatures> signatures = search_once(path, 0);
  for (int count = 2; count <= kSearchAttemptCount && !signatures; ++count) {
    std::this_thread::sleep_for(kSearchRetryDelay);
    signatures = search_once(path, count == kSearchAttemptCount ? kMaxUnreadableBlockCount : 0);
  }
  if (struct stat status{};
      signatures && ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
    signatures->file_id = status.st_ino;
  }
  if (signatures) {
    signatures->serial = read_disk_serial(path);
    signatures->embedded = search_embedded(path);
  }
  return signatures;
}

Result<std::optional<DiskLabel>> identify_disk(LinuxEventLoop& loop, BlockDevice& device,
                                               const std::string& path) {
  if (device.get_size_bytes() < Geometry::kMinDiskBytes) {
    return make_error(ErrorCode::kInvalidArgument, "it is smaller than {}",
                      format_size(Geometry::kMinDiskBytes));
  }
  const Buffer header = Buffer::allocate(kHeaderBytes);
  const Result<DeviceSignatures> signatures =
      loop.wait_for_result<void>(
              [&](Callback<void> callback) { device.read_blocks(0, header, std::move(callback)); })
          .and_then([&] { return find_device_signatures(path); });
  if (!signatures) {
    return forward_error(signatures);
  }
  DiskLabel label;
  const Result<storage::Superblock> superblock =
      storage::decode_superblock(header.get_span(), device.get_size_bytes(), label);
  const bool has_label = label.cluster_id != 0;
  if (const auto unused =
          refuse_signature(has_label ? signatures->in_header : signatures->anywhere);
      !unused) {
    return forward_error(unused);
  }
  if (!has_label && superblock.error().code != ErrorCode::kNotFound) {
    return forward_error(superblock);
  }
  return has_label ? std::optional(label) : std::nullopt;
}

Result<void> check_disks(LinuxEventLoop& loop, const std::vector<std::string>& paths,
                         ClusterId cluster_id, ServerId server_id) {
  // The disks stay locked, so that one that is named twice is refused.
  std::vector<std::unique_ptr<BlockDevice>> devices;
  for (const std::string& path : paths) {
    Result<std::unique_ptr<BlockDevice>> device = open_block_device(loop, path);
    if (!device) {
      return forward_error(device);
    }
    const Result<void> usable =
        identify_disk(loop, *devices.emplace_back(std::move(*device)), path)
            .and_then([&](const std::optional<DiskLabel>& label) {
              return label ? check_label(*label, {cluster_id, server_id}) : Result<void>();
            });
    if (!usable) {
      return make_error(usable.error().code,
                        "disk {0} is refused: {1}. Only if its contents are not needed, erase it "
                        "with `wipefs --all {2} && shred --iterations=0 --zero --exact {2}`",
                        path, usable.error().message, quote_shell_word(path));
    }
  }
  return {};
}

DiskLabel read_disk_label(const std::string& path) {
  std::string header(Geometry::kHeaderBlocks * kBlockBytes, '\0');
  std::ifstream(path, std::ios::binary).read(header.data(), std::ssize(header));
  DiskLabel label;
  std::ignore = storage::decode_superblock(to_byte_span(header), UINT64_MAX, label);
  return label;
}

Result<void> check_no_signature(const std::string& path) {
  if (const DiskLabel label = read_disk_label(path); label.cluster_id != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "it is a disk of Kobalt server {}",
                      label.server_id);
  }
  return find_device_signatures(path).and_then(
      [](const DeviceSignatures& signatures) { return refuse_signature(signatures.anywhere); });
}

}  // namespace kobalt
