#include "protocol/rpc/frame.h"

#include <utility>

#include "base/byte_codec.h"
#include "base/checksum.h"
#include "base/types.h"

namespace kobalt {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);

/// A section's buffer is at most this many times larger than the bytes received, or about one
/// block. Growing it copies at most 1/15 of the section a second time.
constexpr std::size_t kGrowthFactor = 16;

/// Set in the type of an extended header.
constexpr std::uint16_t kExtendedFlag = 0x8000;

using WireDuration = std::chrono::duration<std::uint32_t, std::micro>;

/// Covers the fields of `header` other than its checksums. The frame's checksum continues it.
std::uint32_t compute_header_checksum(ByteSpan header, bool is_extended) {
  return compute_crc32c(
      header.first(is_extended ? kExtendedHeaderBytes - kChecksumBytes : kBasicHeaderBytes)
          .subspan(kChecksumBytes));
}

}  // namespace

Result<void> validate_message_size(std::size_t metadata_bytes, std::size_t data_bytes) {
  if (metadata_bytes > kMaxMetadataBytes || data_bytes > kMaxDataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "message too large: metadata_bytes={} (limit {}), data_bytes={} (limit {})",
                      metadata_bytes, kMaxMetadataBytes, data_bytes, kMaxDataBytes);
  }
  return {};
}

EncodedFrameHeader encode_frame_header(const FrameHeader& header, const Message& message,
                                       ClusterVersion version) {
  const bool is_extended = version > ClusterVersion::kVersion1;
  EncodedFrameHeader encoded(is_extended ? kExtendedHeaderBytes : kBasicHeaderBytes);
  SpanWriter writer{std::span(encoded).subspan(kChecksumBytes)};
  writer.write_fixed<std::uint16_t>(static_cast<std::uint16_t>(header.type) |
                                    (is_extended ? kExtendedFlag : 0));
  writer.write_fixed(header.code);
  writer.write_fixed(header.request_id);
  writer.write_fixed(static_cast<std::uint32_t>(message.metadata.size()));
  writer.write_fixed(static_cast<std::uint32_t>(message.data.size()));
  if (is_extended) {
    const auto duration = std::clamp<Duration>(header.duration, {}, WireDuration::max());
    writer.write_fixed(std::chrono::ceil<WireDuration>(duration).count());
  }
  const std::uint32_t header_checksum = compute_header_checksum(encoded, is_extended);
  if (is_extended) {
    writer.write_fixed(header_checksum);
  }
  SpanWriter{std::span(encoded)}.write_fixed(compute_crc32c(message.metadata, header_checksum));
  return encoded;
}

Result<bool> FrameDecoder::decode_header(ByteSpan& input) {
  if (header_filled_bytes_ < kBasicHeaderBytes &&
      !fill_from_input(std::span(header_).first(kBasicHeaderBytes), header_filled_bytes_, input)) {
    return false;
  }
  ByteReader reader(ByteSpan(header_).subspan(kChecksumBytes));
  const auto type = reader.read_fixed<std::uint16_t>();
  is_extended_ |= (type & kExtendedFlag) != 0;
  if (is_extended_ && !fill_from_input(header_, header_filled_bytes_, input)) {
    return false;
  }
  decoded_header_ = {static_cast<FrameType>(type & ~kExtendedFlag),
                     reader.read_fixed<std::uint16_t>(), reader.read_fixed<std::uint64_t>()};
  metadata_.size_bytes = reader.read_fixed<std::uint32_t>();
  data_.size_bytes = reader.read_fixed<std::uint32_t>();
  header_checksum_ = compute_header_checksum(header_, is_extended_);
  if (is_extended_) {
    decoded_header_->duration = WireDuration(reader.read_fixed<std::uint32_t>());
    if (reader.read_fixed<std::uint32_t>() != header_checksum_) {
      return make_error(ErrorCode::kProtocolError, "frame header checksum mismatch");
    }
  }
  return validate_message_size(metadata_.size_bytes, data_.size_bytes).map([] { return true; });
}

bool FrameDecoder::decode_body(ByteSpan& input, Frame& frame) {
  if (is_discarding_) {
    return metadata_.skip_input(input) && data_.skip_input(input);
  }
  const bool is_contiguous =
      metadata_.filled_bytes == 0 && input.size() >= metadata_.size_bytes + data_.size_bytes;
  if (is_contiguous) {
    frame.message.metadata = input.first(metadata_.size_bytes);
    input = input.subspan(metadata_.size_bytes);
  } else if (!metadata_.fill_from(input)) {
    return false;
  }
  if (!data_.fill_from(input)) {
    return false;
  }
  if (!is_contiguous) {
    frame.metadata_storage = std::exchange(metadata_.buffer, {});
    frame.message.metadata = frame.metadata_storage.get_span();
  }
  frame.message.data = std::exchange(data_.buffer, {});
  return true;
}

Result<bool> FrameDecoder::decode_frame(ByteSpan& input, Frame& frame) {
  if (!decoded_header_) {
    if (Result<bool> has_header = decode_header(input); !has_header.value_or(false)) {
      return has_header;
    }
  }
  if (!decode_body(input, frame)) {
    return false;
  }
  frame.header = *std::exchange(decoded_header_, std::nullopt);
  frame.is_discarded = std::exchange(is_discarding_, false);
  header_filled_bytes_ = metadata_.filled_bytes = data_.filled_bytes = 0;
  if (!frame.is_discarded && ByteReader(header_).read_fixed<std::uint32_t>() !=
                                 compute_crc32c(frame.message.metadata, header_checksum_)) {
    return make_error(ErrorCode::kProtocolError, "frame checksum mismatch: request_id={}",
                      frame.header.request_id);
  }
  return true;
}

Buffer FrameDecoder::get_receive_space(std::size_t pending_bytes) {
  if (!decoded_header_ || is_discarding_ || metadata_.filled_bytes < metadata_.size_bytes) {
    return {};
  }
  data_.reserve_bytes(pending_bytes);
  return data_.buffer.slice(data_.filled_bytes, data_.buffer.size() - data_.filled_bytes);
}

std::optional<PartialFrame> FrameDecoder::get_partial_frame() const {
  if (!decoded_header_) {
    return std::nullopt;
  }
  return PartialFrame{decoded_header_->code, metadata_.size_bytes, data_.size_bytes, is_extended_};
}

void FrameDecoder::discard_partial_frame() {
  KOBALT_CHECK(decoded_header_);
  is_discarding_ = true;
  metadata_.buffer = data_.buffer = {};
}

void FrameDecoder::Section::reserve_bytes(std::size_t pending_bytes) {
  const std::size_t required_bytes = std::min(size_bytes, filled_bytes + pending_bytes);
  if (required_bytes > buffer.size()) {
    std::size_t capacity_bytes = size_bytes;
    while (capacity_bytes > kBlockBytes && capacity_bytes / kGrowthFactor >= required_bytes) {
      capacity_bytes /= kGrowthFactor;
    }
    Buffer larger = Buffer::allocate(capacity_bytes);
    std::copy_n(buffer.data(), filled_bytes, larger.data());
    buffer = std::move(larger);
  }
}

bool FrameDecoder::Section::fill_from(ByteSpan& input) {
  reserve_bytes(input.size());
  fill_from_input(buffer.get_span(), filled_bytes, input);
  return filled_bytes == size_bytes;
}

bool FrameDecoder::Section::skip_input(ByteSpan& input) {
  const std::size_t skipped_bytes = std::min(input.size(), size_bytes - filled_bytes);
  input = input.subspan(skipped_bytes);
  filled_bytes += skipped_bytes;
  return filled_bytes == size_bytes;
}

}  // namespace kobalt
