#include "protocol/messages/block_messages.h"

#include <span>
#include <utility>

#include "base/byte_codec.h"

namespace kobalt {
namespace {

constexpr std::size_t kRequestHeaderBytes = 32;
constexpr std::size_t kLayerRangeBytes = 8;
constexpr std::size_t kDiskPositionBytes = 14;
constexpr std::size_t kFragmentHeaderBytes = 18;
constexpr std::size_t kExtentBytes = 17;
/// Keeps sums and differences of clock readings from overflowing.
constexpr std::uint64_t kMaxClockNanoseconds = std::uint64_t{1} << 62;

void write_version(SpanWriter& writer, Version version) {
  writer.write_fixed(version.generation);
  writer.write_fixed(version.sequence);
}

Version read_version(ByteReader& reader) {
  return {reader.read_fixed<Generation>(), reader.read_fixed<std::uint64_t>()};
}

void write_range(SpanWriter& writer, BlockRange range) {
  writer.write_fixed(range.first_block);
  writer.write_fixed(range.block_count);
}

BlockRange read_range(ByteReader& reader) {
  const BlockRange range{reader.read_fixed<std::uint16_t>(), reader.read_fixed<std::uint16_t>()};
  if (range.get_end_block() > kBlocksPerChunk) {
    reader.set_failed();
  }
  return range;
}

LayerSet read_layer_set(ByteReader& reader) {
  LayerSet layers;
  const auto range_count = reader.read_fixed<std::uint16_t>();
  std::uint64_t min_first = 0;
  for (std::size_t index = 0; index < range_count; ++index) {
    const LayerRange range{reader.read_fixed<LayerId>(), reader.read_fixed<LayerId>()};
    if (range_count > LayerSet::kMaxRangeCount || range.first < min_first ||
        range.last < range.first) {
      reader.set_failed();
      break;
    }
    layers.add_range(range);
    min_first = std::uint64_t{range.last} + 2;
  }
  return layers;
}

/// Returns `header_bytes` bytes for the caller to fill, followed by the encoding of `fragment` and
/// `trailer`.
EncodedMetadata encode_after_header(std::size_t header_bytes, const ChunkFragment& fragment,
                                    std::optional<std::uint64_t> trailer = std::nullopt) {
  const ByteSpan checksums = std::as_bytes(std::span(fragment.checksums));
  EncodedMetadata metadata(header_bytes + kFragmentHeaderBytes +
                           (fragment.extents.size() * kExtentBytes) + checksums.size() +
                           (trailer ? sizeof(*trailer) : 0));
  SpanWriter writer{std::span(metadata).subspan(header_bytes)};
  write_version(writer, fragment.seal);
  writer.write_fixed(fragment.layer_id);
  writer.write_fixed(static_cast<std::uint16_t>(fragment.extents.size()));
  for (const BlockExtent& extent : fragment.extents) {
    write_range(writer, extent.range);
    writer.write_fixed(extent.content);
    write_version(writer, extent.version);
  }
  writer.write_bytes(checksums);
  if (trailer) {
    writer.write_fixed(*trailer);
  }
  return metadata;
}

/// Consumes the rest of `reader`, which may end with `trailer` unless that is null. Returns whether
/// the whole message was well-formed.
bool read_fragment(ByteReader& reader, Buffer data, ChunkFragment& fragment,
                   std::optional<std::uint64_t>* trailer = nullptr) {
  fragment.seal = read_version(reader);
  fragment.layer_id = reader.read_fixed<LayerId>();
  std::uint32_t end_block = 0;
  std::size_t data_block_count = 0;
  for (auto count = reader.read_fixed<std::uint16_t>(); count > 0; --count) {
    const BlockExtent extent{read_range(reader), reader.read_fixed<BlockContent>(),
                             read_version(reader)};
    if (reader.has_failed() || extent.range.block_count == 0 ||
        extent.range.first_block < end_block || extent.content > BlockContent::kUnknown) {
      return false;
    }
    end_block = extent.range.get_end_block();
    data_block_count += extent.content == BlockContent::kData ? extent.range.block_count : 0;
    fragment.extents.push_back(extent);
  }
  fragment.checksums.resize(data_block_count);
  for (std::uint32_t& checksum : fragment.checksums) {
    checksum = reader.read_fixed<std::uint32_t>();
  }
  fragment.data = std::move(data);
  if (trailer != nullptr && reader.get_remaining_bytes() > 0) {
    *trailer = reader.read_fixed<std::uint64_t>();
  }
  return reader.is_complete() && fragment.data.size() == data_block_count * kBlockBytes;
}

tl::unexpected<Error> make_malformed_error(std::string_view name, const Message& message) {
  return make_error(ErrorCode::kProtocolError, "malformed {}: metadata_bytes={}", name,
                    message.metadata.size());
}

}  // namespace

EncodedMetadata encode_block_request(const BlockRequestHeader& header,
                                     const ChunkFragment& fragment) {
  const std::span<const LayerRange> layer_ranges = header.layers.get_ranges();
  EncodedMetadata metadata = encode_after_header(
      kRequestHeaderBytes + (layer_ranges.size() * kLayerRangeBytes), fragment, header.founding_id);
  SpanWriter writer{std::span(metadata)};
  writer.write_fixed(header.epoch);
  writer.write_fixed(header.key.volume_id);
  writer.write_fixed(header.key.chunk_index);
  writer.write_fixed(header.generation);
  writer.write_fixed(header.server_id);
  write_range(writer, header.range);
  writer.write_fixed(static_cast<std::uint16_t>(layer_ranges.size()));
  for (const LayerRange range : layer_ranges) {
    writer.write_fixed(range.first);
    writer.write_fixed(range.last);
  }
  return metadata;
}

Result<BlockRequest> decode_block_request(Message message) {
  ByteReader reader(message.metadata);
  BlockRequest request{.header = {
                           .epoch = reader.read_fixed<Epoch>(),
                           .key = {reader.read_fixed<VolumeId>(), reader.read_fixed<ChunkIndex>()},
                           .generation = reader.read_fixed<Generation>(),
                           .server_id = reader.read_fixed<ServerId>(),
                           .range = read_range(reader),
                           .layers = read_layer_set(reader),
                       }};
  if (!read_fragment(reader, std::move(message.data), request.fragment,
                     &request.header.founding_id)) {
    return make_malformed_error("block request", message);
  }
  return request;
}

std::uint32_t peek_block_count(ByteSpan metadata) {
  constexpr std::size_t kRangeOffsetBytes = 26;
  ByteReader reader(metadata.subspan(std::min(metadata.size(), kRangeOffsetBytes)));
  return std::min<std::uint32_t>(read_range(reader).block_count, kBlocksPerChunk);
}

EncodedMetadata encode_block_reply(const DiskPosition& position, const ChunkFragment& fragment,
                                   std::optional<TimePoint> server_clock) {
  EncodedMetadata metadata = encode_after_header(kDiskPositionBytes, fragment);
  SpanWriter writer{std::span(metadata)};
  writer.write_fixed(position.incarnation);
  writer.write_fixed(position.disk_index);
  writer.write_fixed(position.log_position);
  if (server_clock) {
    metadata.resize(metadata.size() + sizeof(std::uint64_t));
    SpanWriter{std::span(metadata).last(sizeof(std::uint64_t))}.write_fixed(
        static_cast<std::uint64_t>(server_clock->time_since_epoch().count()));
  }
  return metadata;
}

Result<BlockReply> decode_block_reply(Message message) {
  ByteReader reader(message.metadata);
  BlockReply reply{.position = {reader.read_fixed<Incarnation>(),
                                reader.read_fixed<std::uint16_t>(),
                                reader.read_fixed<LogPosition>()}};
  std::optional<std::uint64_t> clock_nanoseconds;
  if (!read_fragment(reader, std::move(message.data), reply.fragment, &clock_nanoseconds) ||
      clock_nanoseconds > kMaxClockNanoseconds) {
    return make_malformed_error("block reply", message);
  }
  if (clock_nanoseconds) {
    reply.server_clock = TimePoint(Duration(*clock_nanoseconds));
  }
  return reply;
}

EncodedMetadata encode_fragment(const ChunkFragment& fragment) {
  return encode_after_header(0, fragment);
}

std::vector<std::byte> encode_layers(std::span<const ChunkFragment> layers) {
  std::vector<std::byte> metadata;
  ByteWriter writer(metadata);
  for (const ChunkFragment& layer : layers) {
    writer.write_sized_bytes(encode_fragment(layer));
  }
  return metadata;
}

Result<std::vector<ChunkFragment>> decode_layers(const Message& message) {
  ByteReader reader(message.metadata);
  std::vector<ChunkFragment> layers;
  do {
    Result<ChunkFragment> layer = decode_fragment({reader.read_sized_bytes()});
    if (!layer) {
      return forward_error(layer);
    }
    layers.push_back(std::move(*layer));
  } while (reader.get_remaining_bytes() > 0);
  return layers;
}

Result<ChunkFragment> decode_fragment(Message message) {
  ByteReader reader(message.metadata);
  ChunkFragment fragment;
  if (!read_fragment(reader, std::move(message.data), fragment)) {
    return make_malformed_error("chunk fragment", message);
  }
  return fragment;
}

}  // namespace kobalt
