#pragma once

#include <memory>
#include <optional>

#include "storage/format/index_entry.h"

namespace kobalt::storage {

/// Returns one value that verifies a block against both its hash and the client's CRC32C.
[[nodiscard]] constexpr std::uint32_t combine_check_values(std::uint32_t hash,
                                                           std::uint32_t checksum) {
  return hash ^ checksum;
}

/// What a read needs of an index page, without the versions: for each data block, its address and
/// combine_check_values(). A block near its home takes under 5 bytes.
class CompactPage {
 public:
  /// Returns nothing if the page has a block without a hash, or is malformed.
  [[nodiscard]] static std::optional<CompactPage> encode_page(BlockReference reference,
                                                              const IndexPage& page);

  /// Turns this into the page `reference`, which differs by `entries`, at a tenth of the cost of
  /// encode_page. Returns false, and leaves the page invalid, unless it has data in all blocks of
  /// one slot, and the entries are data that fits its layout.
  [[nodiscard]] bool replace_entries(BlockReference reference, std::span<const IndexEntry> entries);

  /// The entry has at most the page's lowest version, no hash, and the combined check value as its
  /// `checksum`. Its address is not validated.
  [[nodiscard]] IndexEntry get_entry(std::uint32_t block) const;
  [[gnu::always_inline]] void prefetch_header() const { __builtin_prefetch(bytes_.get()); }
  [[nodiscard]] std::uint32_t get_page_checksum() const;
  [[nodiscard]] std::size_t get_size_bytes() const;

 private:
  /// A header, the runs of consecutive blocks, the check values, and the addresses' bits.
  std::unique_ptr<std::byte[]> bytes_;  // NOLINT(*-avoid-c-arrays)
};

}  // namespace kobalt::storage
