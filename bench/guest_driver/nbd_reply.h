#pragma once

#include <optional>

#include "base/result.h"
#include "gateway/nbd/nbd_codec.h"
#include "gateway/nbd/nbd_protocol.h"

namespace kobalt::guests {

/// That of a read.
inline constexpr std::size_t kMaxReplyHeaderBytes = 28;

/// A successful simple reply, or the only chunk of a structured one.
struct NbdReply {
  std::uint64_t cookie = 0;
  /// With the header.
  std::size_t size_bytes = 0;
  /// Only a read has these two.
  std::uint64_t offset_bytes = 0;
  ByteSpan data;
};

/// Decodes the first reply of `input`, or returns no value if that is incomplete. Fails on an error
/// reply.
Result<std::optional<NbdReply>> decode_reply(ByteSpan input);

}  // namespace kobalt::guests
