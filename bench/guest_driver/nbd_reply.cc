#include "nbd_reply.h"

namespace kobalt::guests {
namespace {

constexpr std::size_t kChunkHeaderBytes = 20;

tl::unexpected<Error> make_reply_error(std::uint32_t error_value) {
  return make_error(ErrorCode::kIoError, "a request failed with error_value={}", error_value);
}

}  // namespace

Result<std::optional<NbdReply>> decode_reply(ByteSpan input) {
  if (input.size() < nbd::kSimpleReplyBytes) {
    return std::nullopt;
  }
  ByteReader reader(input);
  const auto magic = nbd::read_field<std::uint32_t>(reader);
  if (magic == nbd::kSimpleReplyMagic) {
    if (const auto error_value = nbd::read_field<std::uint32_t>(reader); error_value != 0) {
      return make_reply_error(error_value);
    }
    return NbdReply{nbd::read_field<std::uint64_t>(reader), nbd::kSimpleReplyBytes};
  }
  const auto flags = nbd::read_field<std::uint16_t>(reader);
  if (magic != nbd::kStructuredReplyMagic || flags != nbd::kReplyDone) {
    return make_error(ErrorCode::kProtocolError, "a reply has magic={:#x} and flags={:#x}", magic,
                      flags);
  }
  const auto type = nbd::read_field<nbd::ChunkType>(reader);
  NbdReply reply{.cookie = nbd::read_field<std::uint64_t>(reader)};
  reply.size_bytes = kChunkHeaderBytes + nbd::read_field<std::uint32_t>(reader);
  if (input.size() < reply.size_bytes) {
    return std::nullopt;
  }
  if (type == nbd::ChunkType::kOffsetData && reply.size_bytes > kMaxReplyHeaderBytes) {
    reply.offset_bytes = nbd::read_field<std::uint64_t>(reader);
    reply.data = reader.read_bytes(reply.size_bytes - kMaxReplyHeaderBytes);
  } else if (type != nbd::ChunkType::kNone && type != nbd::ChunkType::kBlockStatus) {
    return make_reply_error(nbd::read_field<std::uint32_t>(reader));
  }
  return reply;
}

}  // namespace kobalt::guests
