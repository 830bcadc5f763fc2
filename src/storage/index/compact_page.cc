#include "storage/index/compact_page.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace kobalt::storage {
namespace {

constexpr int kMaxAddressBits = 41;
constexpr std::uint32_t kMaxNearBits = 9;
/// Once a dense page has been overwritten, most further overwrites fit into this.
constexpr std::uint32_t kMinAgedNearBits = 7;
constexpr std::size_t kSampleCount = 8;
/// Most blocks of a slot that are at home have origins within this distance of each other.
constexpr BlockAddress kHomeSpread = 48;

struct Header {
  std::uint64_t lowest_sequence = 0;
  Generation lowest_generation = 0;
  std::uint32_t page_checksum = 0;
  /// One bit per data block. A *far* block stores its whole address, and a *near* one the distance
  /// from the address that its run predicts.
  std::array<std::uint64_t, 2> far_mask{};
  std::uint16_t size_bytes = 0;
  std::uint8_t run_count = 0;
  std::uint8_t data_count = 0;
  std::uint8_t near_bits = 0;
  std::uint8_t far_bits = 0;
};

/// Consecutive blocks of one kind.
struct Run {
  /// Predicts the address of the first block.
  BlockAddress origin : kMaxAddressBits;
  std::uint64_t first_block : 10;
  std::uint64_t block_count : 11;
  std::uint64_t kind : 2;

  [[nodiscard]] bool has_data() const { return static_cast<EntryKind>(kind) == EntryKind::kData; }
};

template <typename Value>
Value load_value(const std::byte* source) {
  Value value{};
  std::memcpy(&value, source, sizeof(value));
  return value;
}

template <typename Value>
void store_value(std::byte* destination, const Value& value) {
  std::memcpy(destination, &value, sizeof(value));
}

/// Maps differences of either sign to small numbers.
std::uint64_t encode_difference(std::uint64_t difference) {
  return (difference << 1) ^ (0 - (difference >> 63));
}

std::uint64_t decode_difference(std::uint64_t code) { return (code >> 1) ^ (0 - (code & 1)); }

/// Returns the middle of the largest cluster of the origins that samples of `entries` imply.
BlockAddress estimate_origin(std::span<const IndexEntry> entries) {
  std::array<BlockAddress, kSampleCount> samples{};
  const std::span origins = std::span(samples).first(std::min(entries.size(), kSampleCount));
  for (std::size_t sample = 0; sample < origins.size(); ++sample) {
    const std::size_t index = (2 * sample + 1) * entries.size() / (2 * origins.size());
    const BlockAddress address = entries[index].address;
    origins[sample] = address - std::min(address, index);
  }
  std::ranges::sort(origins);
  std::span<const BlockAddress> cluster;
  for (std::size_t first = 0, last = 0; last < origins.size(); ++last) {
    while (origins[last] - origins[first] > kHomeSpread) {
      ++first;
    }
    if (last - first >= cluster.size()) {
      cluster = origins.subspan(first, last - first + 1);
    }
  }
  return cluster[cluster.size() / 2];
}

/// The parts of a page before the widths of its addresses are chosen.
struct PageAnalysis {
  absl::InlinedVector<Run, 8> runs;
  Version lowest_version;
  std::size_t data_count = 0;
  /// The bitwise OR of all addresses.
  BlockAddress address_bits = 0;
  // By data block. They are not initialized, because each flush of a page comes here.
  std::array<BlockAddress, kBlocksPerSlot> addresses;
  std::array<std::uint64_t, kBlocksPerSlot> differences;
  std::array<std::uint32_t, kBlocksPerSlot> check_values;

  /// Returns false if a block has no hash.
  bool add_run(std::span<const IndexEntry> entries) {
    const IndexEntry& first = entries.front();
    const bool has_data = first.kind == EntryKind::kData;
    const BlockAddress origin = has_data ? estimate_origin(entries) : 0;
    runs.push_back({origin, first.range.first_block,
                    entries.back().range.get_end_block() - first.range.first_block,
                    static_cast<std::uint64_t>(first.kind)});
    bool has_hashes = true;
    for (std::size_t index = 0; has_data && index < entries.size(); ++index, ++data_count) {
      const IndexEntry& entry = entries[index];
      has_hashes &= entry.get_hash() != 0 && entry.range.block_count == 1;
      address_bits |= addresses[data_count] = entry.address;
      differences[data_count] = encode_difference(addresses[data_count] - origin - index);
      check_values[data_count] = combine_check_values(entry.get_hash(), entry.checksum);
    }
    return has_hashes;
  }

  /// Sets the widths that need the fewest bits, and returns their total.
  std::size_t choose_widths(Header& header) const {
    std::array<std::uint8_t, 65> counts_by_width{};
    for (std::size_t index = 0; index < data_count; ++index) {
      ++counts_by_width[std::bit_width(differences[index])];
    }
    header.far_bits = std::bit_width(address_bits);
    std::size_t min_bit_count = SIZE_MAX;
    std::size_t near_count = 0;
    for (std::uint32_t width = 0; width <= kMaxNearBits; ++width) {
      near_count += counts_by_width[width];
      if (width < kMinAgedNearBits && near_count < data_count && runs.size() == 1) {
        continue;
      }
      const std::size_t bit_count =
          near_count * width + (data_count - near_count) * header.far_bits;
      if (bit_count < min_bit_count) {
        min_bit_count = bit_count;
        header.near_bits = width;
      }
    }
    return min_bit_count;
  }
};

bool analyze_page(std::span<const IndexEntry> entries, PageAnalysis& analysis) {
  if (entries.empty() || entries.back().range.get_end_block() > kBlocksPerChunk) {
    return false;
  }
  analysis.lowest_version = entries.front().get_version();
  for (std::size_t first = 0, end = 1; end <= entries.size(); ++end) {
    const IndexEntry& last = entries[end - 1];
    analysis.lowest_version = std::min(analysis.lowest_version, last.get_version());
    if (end < entries.size() && entries[end].kind == last.kind &&
        entries[end].range.first_block == last.range.get_end_block()) {
      continue;
    }
    if (last.kind > EntryKind::kUnknown || !analysis.add_run(entries.subspan(first, end - first))) {
      return false;
    }
    first = end;
  }
  return std::bit_width(analysis.address_bits) <= kMaxAddressBits;
}

/// Where the address of one data block is, from the first check value on.
struct AddressField {
  std::uint32_t byte_offset = 0;
  std::uint32_t shift = 0;
  std::uint64_t max_value = 0;
  bool is_far = false;
};

AddressField locate_address(const Header& header, std::uint32_t data_index) {
  const std::uint64_t word = header.far_mask[data_index / 64];
  const std::uint64_t bit = std::uint64_t{1} << (data_index % 64);
  const std::uint32_t far_count =
      std::popcount(word & (bit - 1)) + (data_index >= 64 ? std::popcount(header.far_mask[0]) : 0);
  const std::uint32_t offset =
      far_count * header.far_bits + (data_index - far_count) * header.near_bits;
  const bool is_far = (word & bit) != 0;
  return {static_cast<std::uint32_t>(header.data_count * sizeof(std::uint32_t)) + offset / 8,
          offset % 8, (std::uint64_t{1} << (is_far ? header.far_bits : header.near_bits)) - 1,
          is_far};
}

}  // namespace

std::optional<CompactPage> CompactPage::encode_page(BlockReference reference,
                                                    const IndexPage& page) {
  PageAnalysis analysis;  // NOLINT(*-member-init)
  if (!reference.is_hashed || !analyze_page(get_used_entries(page), analysis)) {
    return std::nullopt;
  }
  Header header{.lowest_sequence = analysis.lowest_version.sequence,
                .lowest_generation = analysis.lowest_version.generation,
                .page_checksum = reference.checksum,
                .run_count = static_cast<std::uint8_t>(analysis.runs.size()),
                .data_count = static_cast<std::uint8_t>(analysis.data_count)};
  const ByteSpan runs = std::as_bytes(std::span(analysis.runs));
  const ByteSpan checks = std::as_bytes(std::span(analysis.check_values).first(header.data_count));
  // Addresses are accessed as whole words.
  header.size_bytes = sizeof(Header) + runs.size() + checks.size() +
                      analysis.choose_widths(header) / 8 + sizeof(std::uint64_t);

  CompactPage result;
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  result.bytes_ = std::make_unique_for_overwrite<std::byte[]>(header.size_bytes);
  std::byte* destination = result.bytes_.get() + sizeof(Header);
  for (const ByteSpan part : {runs, checks}) {
    copy_bytes(part, std::exchange(destination, destination + part.size()));
  }
  std::uint64_t word = 0;
  std::uint32_t bit_count = 0;
  for (std::size_t index = 0; index < analysis.data_count; ++index) {
    const bool is_far = (analysis.differences[index] >> header.near_bits) != 0;
    header.far_mask[index / 64] |= static_cast<std::uint64_t>(is_far) << (index % 64);
    word |= (is_far ? analysis.addresses[index] : analysis.differences[index]) << bit_count;
    bit_count += is_far ? header.far_bits : header.near_bits;
    store_value(destination, word);
    destination += bit_count / 8;
    word >>= bit_count / 8 * 8;
    bit_count %= 8;
  }
  store_value(destination, word);
  store_value(result.bytes_.get(), header);
  return result;
}

bool CompactPage::replace_entries(BlockReference reference, std::span<const IndexEntry> entries) {
  auto header = load_value<Header>(bytes_.get());
  const auto run = load_value<Run>(bytes_.get() + sizeof(Header));
  if (header.run_count != 1 || header.data_count != kBlocksPerSlot ||
      run.first_block % kBlocksPerSlot != 0) {
    return false;
  }
  std::byte* checks = bytes_.get() + sizeof(Header) + sizeof(Run);
  Version lowest_version{header.lowest_generation, header.lowest_sequence};
  for (const IndexEntry& entry : entries) {
    const std::uint32_t index =
        entry.range.first_block - static_cast<std::uint32_t>(run.first_block);
    if (index >= kBlocksPerSlot || entry.kind != EntryKind::kData || entry.get_hash() == 0) {
      return false;
    }
    const AddressField field = locate_address(header, index);
    const BlockAddress address = entry.address;
    const std::uint64_t code =
        field.is_far ? address : encode_difference(address - BlockAddress{run.origin} - index);
    if (code > field.max_value) {
      return false;
    }
    const auto word = load_value<std::uint64_t>(checks + field.byte_offset);
    store_value(checks + field.byte_offset,
                (word & ~(field.max_value << field.shift)) | (code << field.shift));
    store_value(checks + index * sizeof(std::uint32_t),
                combine_check_values(entry.get_hash(), entry.checksum));
    lowest_version = std::min(lowest_version, entry.get_version());
  }
  header.lowest_generation = lowest_version.generation;
  header.lowest_sequence = lowest_version.sequence;
  header.page_checksum = reference.checksum;
  store_value(bytes_.get(), header);
  return true;
}

IndexEntry CompactPage::get_entry(std::uint32_t block) const {
  const auto header = load_value<Header>(bytes_.get());
  const std::byte* runs = bytes_.get() + sizeof(Header);
  const std::byte* checks = runs + header.run_count * sizeof(Run);
  std::uint32_t data_index = 0;
  for (; runs != checks; runs += sizeof(Run)) {
    const auto run = load_value<Run>(runs);
    const std::uint32_t offset = block - static_cast<std::uint32_t>(run.first_block);
    if (offset >= run.block_count) {
      data_index += run.has_data() ? run.block_count : 0;
      continue;
    }
    IndexEntry entry{.sequence = header.lowest_sequence,
                     .generation = header.lowest_generation,
                     .range = make_range(block, block + 1),
                     .kind = static_cast<EntryKind>(run.kind)};
    if (run.has_data()) {
      data_index += offset;
      entry.checksum = load_value<std::uint32_t>(checks + data_index * sizeof(std::uint32_t));
      const AddressField field = locate_address(header, data_index);
      const std::uint64_t code =
          (load_value<std::uint64_t>(checks + field.byte_offset) >> field.shift) & field.max_value;
      entry.address =
          field.is_far ? code : BlockAddress{run.origin} + offset + decode_difference(code);
    }
    return entry;
  }
  return {};
}

std::uint32_t CompactPage::get_page_checksum() const {
  return load_value<Header>(bytes_.get()).page_checksum;
}

std::size_t CompactPage::get_size_bytes() const {
  return load_value<Header>(bytes_.get()).size_bytes;
}

}  // namespace kobalt::storage
