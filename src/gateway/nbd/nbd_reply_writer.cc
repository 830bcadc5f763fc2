#include "gateway/nbd/nbd_reply_writer.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "gateway/nbd/nbd_codec.h"

namespace kobalt::nbd {
namespace {

/// Keeps a block status reply within the minimum memory cost of a request.
constexpr std::size_t kMaxExtentCount = 8000;
constexpr std::size_t kExtentDescriptorBytes = 8;

}  // namespace

bool ReplyWriter::send_prefix_byte() {
  // Every ErrorValue fits into the last two bytes of its field.
  const auto prefix = features_.has_structured_replies
                          ? encode_fields(kStructuredReplyMagic, kReplyDone)
                          : encode_fields(kSimpleReplyMagic, std::uint16_t{0});
  // The last byte differs in a chunk that is not final.
  if (prefix_bytes_ >= prefix.size() - (features_.has_thin_context ? 1 : 0)) {
    return false;
  }
  stream_.send_bytes(ByteSpan(prefix).subspan(prefix_bytes_++, 1));
  return true;
}

void ReplyWriter::send_header(ByteSpan header) {
  stream_.send_bytes(header.subspan(std::exchange(prefix_bytes_, 0)));
}

template <typename... Fields>
void ReplyWriter::send_chunk_header(const Request& request, ChunkType type,
                                    std::size_t trailing_bytes, Fields... fields) {
  const auto payload_bytes =
      static_cast<std::uint32_t>((sizeof(Fields) + ... + 0) + trailing_bytes);
  send_header(encode_fields(kStructuredReplyMagic, kReplyDone, type, request.cookie, payload_bytes,
                            fields...));
}

void ReplyWriter::send_simple_header(const Request& request, ErrorValue value) {
  send_header(encode_fields(kSimpleReplyMagic, value, request.cookie));
}

void ReplyWriter::send_success(const Request& request) {
  if (features_.has_structured_replies && prefix_bytes_ > 0) {
    send_chunk_header(request, ChunkType::kNone, 0);
  } else {
    send_simple_header(request, ErrorValue::kSuccess);
  }
}

void ReplyWriter::send_error(const Request& request, const RequestError& error) {
  if (!features_.has_structured_replies) {
    send_simple_header(request, error.value);
    return;
  }
  const auto message = std::string_view(error.message).substr(0, kMaxStringBytes - 1);
  send_chunk_header(request, ChunkType::kError, message.size(), error.value,
                    static_cast<std::uint16_t>(message.size()));
  stream_.send_bytes(to_byte_span(message));
}

void ReplyWriter::send_data(const Request& request, Buffer data) {
  if (features_.has_structured_replies) {
    send_chunk_header(request, ChunkType::kOffsetData, data.size(), request.offset_bytes);
  } else {
    send_success(request);
  }
  stream_.send_buffer(std::move(data));
}

void ReplyWriter::send_block_status(const Request& request,
                                    std::span<const AllocationExtent> extents) {
  const std::size_t extent_count =
      std::min(extents.size(), request.has_flag(kCommandRequestOne) ? 1 : kMaxExtentCount);
  if (features_.has_thin_context) {
    std::uint32_t size_bytes = 0;
    for (const AllocationExtent& extent : extents.first(extent_count)) {
      size_bytes += static_cast<std::uint32_t>(extent.size_bytes);
    }
    const auto payload = encode_fields(kThinContextId, size_bytes, kStateThin);
    const std::uint16_t flags = features_.has_allocation_context ? 0 : kReplyDone;
    send_header(encode_fields(kStructuredReplyMagic, flags, ChunkType::kBlockStatus, request.cookie,
                              static_cast<std::uint32_t>(payload.size())));
    stream_.send_bytes(payload);
    if (flags == kReplyDone) {
      return;
    }
  }
  send_chunk_header(request, ChunkType::kBlockStatus, extent_count * kExtentDescriptorBytes,
                    kAllocationContextId);
  for (const AllocationExtent& extent : extents.first(extent_count)) {
    const std::uint32_t status = extent.has_data ? 0 : kStateHole | kStateZero;
    stream_.send_bytes(encode_fields(static_cast<std::uint32_t>(extent.size_bytes), status));
  }
}

}  // namespace kobalt::nbd
