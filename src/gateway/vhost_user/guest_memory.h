#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "gateway/vhost_user/shared_mapping.h"
#include "io/event_loop.h"

namespace kobalt::vhost_user {

/// Consecutive guest physical addresses.
struct GuestRange {
  std::uint64_t address = 0;
  std::uint32_t size_bytes = 0;
};

/// A guest's memory. The guest may change any byte at any time, so whatever is validated must be
/// copied first.
class GuestMemory {
 public:
  static constexpr std::size_t kMaxRegionCount = 256;
  /// Keeps one front end from exhausting the gateway's address space.
  static constexpr std::uint64_t kMaxMappedBytes = std::uint64_t{8} << 40;

  explicit GuestMemory(EventLoop& loop) : loop_(loop) {}
  ~GuestMemory();

  Result<void> add_region(const RegionDescription& description, const FileDescriptor& file);
  /// No access reaches a removed region, not even that of a running request.
  Result<void> remove_region(const RegionDescription& description);
  void remove_all_regions();
  /// Changes whenever a result of find_front_end_range may have become invalid.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }

  /// Whether an access has failed. That access and all later ones may have read zeros or written
  /// nothing, so check this after an access and before using its result. It is never reset.
  [[nodiscard]] bool has_faulted() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return *fault_flag_;
  }

  /// Returns null unless the range, in the front end's addresses, lies within one region.
  [[nodiscard]] std::byte* find_front_end_range(std::uint64_t address,
                                                std::size_t size_bytes) const;

  // These treat `ranges` as one buffer. They return false if it is too short or not mapped, and
  // after a fault.
  [[nodiscard]] bool read_bytes(std::span<const GuestRange> ranges, std::uint64_t offset_bytes,
                                std::span<std::byte> destination) const;
  [[nodiscard]] bool write_bytes(std::span<const GuestRange> ranges, std::uint64_t offset_bytes,
                                 ByteSpan source) const;
  [[nodiscard]] bool has_byte(std::span<const GuestRange> ranges, std::uint64_t offset_bytes) const;

 private:
  struct Region {
    RegionDescription description;
    SharedMapping mapping;
  };

  /// Returns the bytes from `address` to the end of its region, or none.
  [[nodiscard]] std::span<std::byte> find_bytes(std::uint64_t RegionDescription::* base,
                                                std::uint64_t address) const;
  /// Calls `visitor(mapped bytes)` for each contiguous part.
  template <typename Visitor>
  bool visit_parts(std::span<const GuestRange> ranges, std::uint64_t offset_bytes,
                   std::size_t size_bytes, Visitor visitor) const;
  /// Returns whether `predicate` has selected any.
  bool unmap_regions(absl::FunctionRef<bool(const Region&)> predicate);

  EventLoop& loop_;
  /// The latest first.
  std::vector<Region> regions_;
  std::uint64_t revision_ = 1;
  FaultFlag fault_flag_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace kobalt::vhost_user
