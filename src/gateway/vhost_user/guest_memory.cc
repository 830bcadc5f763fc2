#include "gateway/vhost_user/guest_memory.h"

#include <algorithm>
#include <utility>

namespace kobalt::vhost_user {

GuestMemory::~GuestMemory() { remove_all_regions(); }

Result<void> GuestMemory::add_region(const RegionDescription& description,
                                     const FileDescriptor& file) {
  std::uint64_t free_bytes = kMaxMappedBytes;
  for (const Region& region : regions_) {
    free_bytes -= region.description.size_bytes;
  }
  if (regions_.size() == kMaxRegionCount || description.size_bytes > free_bytes) {
    return make_error(ErrorCode::kProtocolError, "the memory exceeds {} regions or {} bytes",
                      kMaxRegionCount, kMaxMappedBytes);
  }
  return SharedMapping::map_file(file, {description.size_bytes, description.file_offset_bytes},
                                 fault_flag_)
      .map([&](SharedMapping mapping) {
        regions_.insert(regions_.begin(), {description, std::move(mapping)});
        ++revision_;
      });
}

Result<void> GuestMemory::remove_region(const RegionDescription& description) {
  if (!unmap_regions([&](const Region& region) {
        return region.description.guest_address == description.guest_address &&
               region.description.front_end_address == description.front_end_address &&
               region.description.size_bytes == description.size_bytes;
      })) {
    return make_error(ErrorCode::kProtocolError,
                      "no region has guest_address={:#x} front_end_address={:#x} size_bytes={}",
                      description.guest_address, description.front_end_address,
                      description.size_bytes);
  }
  return {};
}

void GuestMemory::remove_all_regions() {
  unmap_regions([](const Region& /*region*/) { return true; });
}

bool GuestMemory::unmap_regions(absl::FunctionRef<bool(const Region&)> predicate) {
  std::vector<Region> previous = regions_;
  if (std::erase_if(regions_, predicate) == 0) {
    return false;
  }
  ++revision_;
  // Unmapping the pages of a large guest would stall the loop's other volumes.
  loop_.run_in_background([regions = std::move(previous)] {}, [] {});
  return true;
}

std::span<std::byte> GuestMemory::find_bytes(std::uint64_t RegionDescription::* base,
                                             std::uint64_t address) const {
  for (const Region& region : regions_) {
    if (const std::uint64_t offset_bytes = address - region.description.*base;
        offset_bytes < region.description.size_bytes) {
      return region.mapping.get_bytes().subspan(offset_bytes);
    }
  }
  return {};
}

std::byte* GuestMemory::find_front_end_range(std::uint64_t address, std::size_t size_bytes) const {
  const std::span<std::byte> bytes = find_bytes(&RegionDescription::front_end_address, address);
  return bytes.size() >= size_bytes ? bytes.data() : nullptr;
}

template <typename Visitor>
bool GuestMemory::visit_parts(std::span<const GuestRange> ranges, std::uint64_t offset_bytes,
                              std::size_t size_bytes, Visitor visitor) const {
  for (const GuestRange& range : ranges) {
    while (size_bytes > 0 && offset_bytes < range.size_bytes) {
      const std::uint64_t address = range.address + offset_bytes;
      const std::span<std::byte> bytes = find_bytes(&RegionDescription::guest_address, address);
      if (bytes.empty() || has_faulted()) {
        return false;
      }
      const std::size_t part_bytes =
          std::min({bytes.size(), size_bytes, range.size_bytes - offset_bytes});
      visitor(bytes.first(part_bytes));
      offset_bytes += part_bytes;
      size_bytes -= part_bytes;
    }
    if (size_bytes == 0) {
      break;
    }
    offset_bytes -= range.size_bytes;
  }
  return size_bytes == 0 && !has_faulted();
}

bool GuestMemory::read_bytes(std::span<const GuestRange> ranges, std::uint64_t offset_bytes,
                             std::span<std::byte> destination) const {
  return visit_parts(ranges, offset_bytes, destination.size(), [&](ByteSpan part) {
    copy_bytes(part, destination.data());
    destination = destination.subspan(part.size());
  });
}

bool GuestMemory::write_bytes(std::span<const GuestRange> ranges, std::uint64_t offset_bytes,
                              ByteSpan source) const {
  return visit_parts(ranges, offset_bytes, source.size(), [&](std::span<std::byte> part) {
    copy_bytes(source.first(part.size()), part.data());
    source = source.subspan(part.size());
  });
}

bool GuestMemory::has_byte(std::span<const GuestRange> ranges, std::uint64_t offset_bytes) const {
  return visit_parts(ranges, offset_bytes, 1, [](ByteSpan /*part*/) {});
}

}  // namespace kobalt::vhost_user
