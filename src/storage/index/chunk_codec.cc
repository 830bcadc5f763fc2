#include "storage/index/chunk_codec.h"

#include <bit>

#include "base/byte_codec.h"

namespace kobalt::storage {
namespace {

using Writer = SpanWriter;
using HomeUnits = std::array<std::uint32_t, kStripeCount>;

/// A version is encoded relative to a similar one, so that their common high bits take no space.
void write_version(Writer& writer, Version version, Version base) {
  writer.write_varint(version.generation ^ base.generation);
  writer.write_varint(version.sequence ^ base.sequence);
}

Version read_version(ByteReader& reader, Version base) {
  return {reader.read_bounded_varint<Generation>() ^ base.generation,
          reader.read_varint() ^ base.sequence};
}

/// Writes a mask of the elements that differ from their predecessor, and then those elements.
template <typename Array>
void write_array(Writer& writer, const Array& elements) {
  std::uint64_t mask = 0;
  typename Array::value_type previous{};
  for (std::size_t index = 0; index < elements.size(); previous = elements[index++]) {
    mask |= elements[index] != previous ? std::uint64_t{1} << index : 0;
  }
  writer.write_varint(mask);
  for (; mask != 0; mask &= mask - 1) {
    writer.write_bytes(std::as_bytes(std::span(elements).subspan(std::countr_zero(mask), 1)));
  }
}

template <typename Array>
Array read_array(ByteReader& reader) {
  Array elements{};
  typename Array::value_type value{};
  std::uint64_t mask = reader.read_varint();
  for (std::size_t index = 0; index < elements.size(); ++index, mask >>= 1) {
    if ((mask & 1) != 0) {
      copy_bytes(reader.read_bytes(sizeof(value)),
                 std::as_writable_bytes(std::span(&value, 1)).data());
    }
    elements[index] = value;
  }
  return elements;
}

void write_entry(Writer& writer, const IndexEntry& entry, Version base) {
  writer.write_varint(entry.range.first_block * 8U + static_cast<unsigned>(entry.kind) * 2 +
                      (entry.is_unresolved != 0 ? 1 : 0));
  write_version(writer, entry.get_version(), base);
  if (entry.kind == EntryKind::kData) {
    writer.write_varint(entry.address);
    writer.write_fixed(entry.checksum);
    writer.write_fixed(entry.get_hash());
  } else {
    writer.write_varint(entry.range.block_count);
  }
}

IndexEntry read_entry(ByteReader& reader, Version base) {
  const auto header = reader.read_bounded_varint<std::uint32_t>();
  const Version version = read_version(reader, base);
  IndexEntry entry{.sequence = version.sequence,
                   .generation = version.generation,
                   .range = make_range(header / 8, header / 8 + 1),
                   .kind = static_cast<EntryKind>(header / 2 % 4),
                   .is_unresolved = static_cast<std::uint8_t>(header % 2)};
  if (entry.kind == EntryKind::kData) {
    entry.address = reader.read_varint();
    entry.checksum = reader.read_fixed<std::uint32_t>();
    entry.set_hash(reader.read_fixed<std::uint32_t>());
  } else {
    entry.range.block_count = reader.read_bounded_varint<std::uint16_t>();
  }
  return entry;
}

/// Like the next function, returns the size of the overlay entries but the first.
std::size_t write_layer(Writer& writer, const Layer& layer, Version base) {
  writer.write_varint(layer.layer_id);
  write_version(writer, layer.get_highest_version(), base);
  writer.write_varint(layer.data_block_count);
  write_array(writer, layer.pages);
  writer.write_varint(layer.overlay.size() * 2 + (layer.presence ? 1 : 0));
  if (layer.presence) {
    write_array(writer, *layer.presence);
  }
  std::size_t excess_bytes = 0;
  for (const IndexEntry& entry : layer.overlay) {
    const std::size_t offset_bytes = writer.get_offset_bytes();
    write_entry(writer, entry, layer.get_highest_version());
    excess_bytes += &entry != layer.overlay.data() ? writer.get_offset_bytes() - offset_bytes : 0;
  }
  return excess_bytes;
}

std::size_t read_layer(ByteReader& reader, Layer& layer, Version base) {
  layer.layer_id = reader.read_bounded_varint<LayerId>();
  const Version version = read_version(reader, base);
  layer.highest_generation = version.generation;
  layer.highest_sequence = version.sequence;
  layer.data_block_count = reader.read_bounded_varint<std::uint16_t>();
  layer.pages = read_array<PageTable>(reader);
  const std::uint64_t header = reader.read_varint();
  if (header % 2 != 0) {
    layer.presence = std::make_unique<PresenceMask>(read_array<PresenceMask>(reader));
  }
  layer.overlay.resize(header / 2);
  std::size_t excess_bytes = 0;
  for (IndexEntry& entry : layer.overlay) {
    const std::size_t remaining_bytes = reader.get_remaining_bytes();
    entry = read_entry(reader, version);
    layer.unresolved_block_count += entry.is_unresolved * entry.range.block_count;
    excess_bytes +=
        &entry != layer.overlay.data() ? remaining_bytes - reader.get_remaining_bytes() : 0;
  }
  return excess_bytes;
}

void write_paged_layers(Writer& writer, const PagedLayers& layers, Version base) {
  writer.write_varint(layers.data_block_count);
  writer.write_varint(layers.highest_layer_id);
  write_version(writer, layers.highest_version, base);
  write_array(writer, layers.presence);
  writer.write_sized_bytes(std::as_bytes(std::span(layers.pages)));
}

PagedLayers read_paged_layers(ByteReader& reader, Version base) {
  PagedLayers layers{reader.read_bounded_varint<std::uint32_t>(),
                     reader.read_bounded_varint<LayerId>(), read_version(reader, base),
                     read_array<PresenceMask>(reader)};
  const ByteSpan bytes = reader.read_sized_bytes();
  layers.pages.resize(bytes.size() / sizeof(LayerPageReference));
  copy_bytes(bytes, std::as_writable_bytes(std::span(layers.pages)).data());
  return layers;
}

/// Returns an upper bound of the packed size. A version has two varints, and an array one.
std::size_t compute_max_packed_bytes(const Chunk& chunk) {
  constexpr std::size_t kMaxVarintBytes = 10;
  constexpr std::size_t kAttributeBytes = 8 * kMaxVarintBytes + sizeof(Digest) + sizeof(HomeUnits);
  constexpr std::size_t kLayerBytes =
      7 * kMaxVarintBytes + sizeof(PageTable) + sizeof(PresenceMask);
  constexpr std::size_t kEntryBytes = 4 * kMaxVarintBytes + 2 * sizeof(std::uint32_t);
  constexpr std::size_t kPagedLayersBytes = 6 * kMaxVarintBytes + sizeof(PresenceMask);
  std::size_t size_bytes = kAttributeBytes;
  for (const Layer& layer : chunk.layers) {
    size_bytes += kLayerBytes + layer.overlay.size() * kEntryBytes;
  }
  if (chunk.paged_layers) {
    size_bytes += kPagedLayersBytes + std::span(chunk.paged_layers->pages).size_bytes();
  }
  return size_bytes;
}

}  // namespace

[[gnu::flatten]] std::size_t pack_chunk(const Chunk& chunk, std::vector<std::byte>& bytes) {
  // Growing the vector for each field would take longer than the encoding.
  const std::size_t start_bytes = bytes.size();
  bytes.resize(start_bytes + compute_max_packed_bytes(chunk));
  Writer writer{std::span(bytes).subspan(start_bytes)};
  const ChunkAttributes& attributes = chunk.attributes;
  writer.write_varint(attributes.partition_id);
  writer.write_varint((std::uint64_t{attributes.unknown_block_count} << kSlotCount) |
                      attributes.lost_slot_bits);
  writer.write_fixed(attributes.digest);
  write_version(writer, attributes.seal, {});
  write_version(writer, attributes.highest_version, attributes.seal);
  write_array(writer, std::bit_cast<HomeUnits>(attributes.homes));
  writer.write_varint(chunk.layers.size() * 2 + (chunk.paged_layers ? 1 : 0));
  std::size_t excess_bytes = 0;
  for (const Layer& layer : chunk.layers) {
    excess_bytes += write_layer(writer, layer, attributes.highest_version);
  }
  if (chunk.paged_layers) {
    write_paged_layers(writer, *chunk.paged_layers, attributes.highest_version);
  }
  bytes.resize(start_bytes + writer.get_offset_bytes());
  return excess_bytes;
}

[[gnu::flatten]] UnpackedChunk unpack_chunk(const ChunkKey& key, ByteSpan bytes) {
  ByteReader reader(bytes);
  Chunk chunk{{key, reader.read_bounded_varint<PartitionId>()}};
  ChunkAttributes& attributes = chunk.attributes;
  const std::uint64_t damage = reader.read_varint();
  attributes.unknown_block_count = damage >> kSlotCount;
  attributes.lost_slot_bits = damage;
  attributes.digest = reader.read_fixed<Digest>();
  attributes.seal = read_version(reader, {});
  attributes.highest_version = read_version(reader, attributes.seal);
  attributes.homes = std::bit_cast<HomeTable>(read_array<HomeUnits>(reader));
  const std::uint64_t header = reader.read_varint();
  chunk.layers.resize(header / 2);
  std::size_t excess_bytes = 0;
  for (Layer& layer : chunk.layers) {
    excess_bytes += read_layer(reader, layer, attributes.highest_version);
  }
  if (header % 2 != 0) {
    chunk.paged_layers =
        std::make_unique<PagedLayers>(read_paged_layers(reader, attributes.highest_version));
  }
  KOBALT_CHECK(reader.is_complete());
  return {std::move(chunk), excess_bytes};
}

}  // namespace kobalt::storage
