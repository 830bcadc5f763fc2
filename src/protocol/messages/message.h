#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/types.h"

namespace kobalt {

/// Servers use 1 to 99, monitors 100 to 199 and gateways 200 to 299.
using MethodId = std::uint16_t;

inline constexpr std::uint32_t kMaxMetadataBytes = 32U << 20;
inline constexpr std::uint32_t kMaxDataBytes = 4U << 20;

/// The body of a request or a successful reply.
struct Message {
  /// Covered by the frame's checksum. Borrowed: valid only during the call that passes it.
  ByteSpan metadata;
  /// Blocks, covered by the checksums in `metadata`. Aligned as by Buffer::allocate on receipt.
  Buffer data;
  /// Set in a received reply: the time from the request's arrival at the listener to its reply.
  Duration server_time{};
};

/// A control method, whose request and reply metadata are protobuf messages.
template <typename RequestType, typename ReplyType>
struct Method {
  using Request = RequestType;
  using Reply = ReplyType;

  MethodId id;
};

}  // namespace kobalt
