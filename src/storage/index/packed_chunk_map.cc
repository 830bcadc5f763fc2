#include "storage/index/packed_chunk_map.h"

#include "base/byte_codec.h"
#include "storage/common/memory_prefetch.h"
#include "storage/index/chunk_codec.h"

namespace kobalt::storage {
namespace {

constexpr std::size_t kMaxGroupBytes = 1536;
constexpr std::size_t kMinGroupBytes = kMaxGroupBytes / 4;
/// The entry in the B-tree, and the allocator's header.
constexpr std::size_t kGroupOverheadBytes = 72;
constexpr ChunkKey kHighestKey{UINT64_MAX, UINT32_MAX};

struct Record {
  ChunkKey key;
  ByteSpan chunk_bytes;
};

/// Removes the first of `records`.
Record take_record(ByteSpan& records) {
  ByteReader reader(records);
  const Record record{{reader.read_varint(), reader.read_bounded_varint<ChunkIndex>()},
                      reader.read_sized_bytes()};
  records = records.last(reader.get_remaining_bytes());
  return record;
}

/// Returns the suffix of `records` from `key` on.
ByteSpan skip_records_before(ByteSpan records, const ChunkKey& key) {
  // Otherwise each record would wait for a cache miss.
  prefetch_objects(records.first(std::min(records.size(), kMaxGroupBytes)));
  for (ByteSpan rest = records; !rest.empty() && take_record(rest).key < key;) {
    records = rest;
  }
  return records;
}

/// The result has no unused capacity.
std::vector<std::byte> concatenate_bytes(ByteSpan first, ByteSpan second = {},
                                         ByteSpan third = {}) {
  std::vector<std::byte> bytes;
  bytes.reserve(first.size() + second.size() + third.size());
  for (const ByteSpan part : {first, second, third}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

ByteSpan remove_suffix(ByteSpan bytes, ByteSpan suffix) {
  return bytes.first(bytes.size() - suffix.size());
}

}  // namespace

void PackedChunkMap::insert_chunk(const Chunk& chunk) {
  const ChunkKey& key = chunk.attributes.key;
  chunk_bytes_.clear();
  record_.clear();
  const std::size_t excess_entry_bytes = pack_chunk(chunk, chunk_bytes_);
  ByteWriter writer(record_);
  writer.write_varint(key.volume_id);
  writer.write_varint(key.chunk_index);
  writer.write_sized_bytes(chunk_bytes_);
  record_bytes_ += record_.size() - excess_entry_bytes;

  const auto entry = groups_.lower_bound(key);
  Group& group = entry != groups_.end() ? entry->second : groups_[kHighestKey];
  const ByteSpan suffix = skip_records_before(group, key);
  group = concatenate_bytes(remove_suffix(group, suffix), record_, suffix);
  if (group.size() <= kMaxGroupBytes) {
    return;
  }
  ByteSpan upper_half = group;
  ChunkKey middle_key;
  // The lower half gets at least one record, and the upper one too if there are two.
  for (ByteSpan rest = group; upper_half.size() > group.size() / 2; upper_half = rest) {
    const ChunkKey next_key = take_record(rest).key;
    if (rest.empty()) {
      break;
    }
    middle_key = next_key;
  }
  if (upper_half.size() < group.size()) {
    Group lower_half = concatenate_bytes(remove_suffix(group, upper_half));
    group = concatenate_bytes(upper_half);
    groups_.emplace(middle_key, std::move(lower_half));
  }
}

std::optional<Chunk> PackedChunkMap::extract_chunk(const ChunkKey& key) {
  const auto entry = groups_.lower_bound(key);
  const ByteSpan suffix =
      entry != groups_.end() ? skip_records_before(entry->second, key) : ByteSpan();
  ByteSpan rest = suffix;
  const Record record = take_record(rest);
  if (suffix.empty() || record.key != key) {
    return std::nullopt;
  }
  UnpackedChunk unpacked = unpack_chunk(key, record.chunk_bytes);
  record_bytes_ -= suffix.size() - rest.size() - unpacked.excess_entry_bytes;
  Group& group = entry->second;
  group = concatenate_bytes(remove_suffix(group, suffix), rest);
  if (const auto next = std::next(entry); group.size() < kMinGroupBytes && next != groups_.end()) {
    next->second = concatenate_bytes(group, next->second);
    group.clear();
  }
  if (group.empty()) {
    groups_.erase(entry);
  }
  return std::move(unpacked.chunk);
}

bool PackedChunkMap::visit_chunks(const ChunkKey& first_key, ChunkVisitor visitor) const {
  for (auto entry = groups_.lower_bound(first_key); entry != groups_.end(); ++entry) {
    for (ByteSpan records = skip_records_before(entry->second, first_key); !records.empty();) {
      const Record record = take_record(records);
      if (!visitor(unpack_chunk(record.key, record.chunk_bytes).chunk)) {
        return false;
      }
    }
  }
  return true;
}

std::uint64_t PackedChunkMap::get_memory_bytes() const {
  return record_bytes_ + groups_.size() * kGroupOverheadBytes;
}

}  // namespace kobalt::storage
