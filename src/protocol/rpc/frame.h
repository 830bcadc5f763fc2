#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/result.h"
#include "protocol/messages/message.h"
#include "protocol/versions.h"

namespace kobalt {

enum class FrameType : std::uint16_t {
  kRequest = 1,
  kReply = 2,
  /// A failed reply, whose metadata is the error message.
  kError = 3,
  /// Tells a client that the server is alive and still working on its requests.
  kKeepalive = 4,
};

struct FrameHeader {
  FrameType type = FrameType::kRequest;
  /// The MethodId of a request or the ErrorCode of an error, and otherwise 0.
  std::uint16_t code = 0;
  /// Chosen by the client, and repeated in the reply.
  std::uint64_t request_id = 0;
  /// The timeout of a request, or the time that a reply took. It is sent in whole microseconds, up
  /// to 71 minutes, and only in the extended header. Zero means unknown.
  Duration duration{};
};

struct Frame {
  FrameHeader header;
  Message message;
  /// Owns `message.metadata` if that does not point into the decoder's input.
  Buffer metadata_storage;
  /// `message` is empty; see FrameDecoder::discard_partial_frame.
  bool is_discarded = false;
};

/// A frame whose header has arrived, and whose body has not.
struct PartialFrame {
  std::uint16_t code = 0;
  std::size_t metadata_bytes = 0;
  std::size_t data_bytes = 0;
  /// The header had a checksum of its own.
  bool is_verified = false;
};

/// The header of version 1, which a connection uses until it has been negotiated.
inline constexpr std::size_t kBasicHeaderBytes = 24;
/// Adds the duration, and a checksum that is verified before the frame's sizes are used.
inline constexpr std::size_t kExtendedHeaderBytes = 32;

/// On the wire it is followed by the metadata and then the data.
using EncodedFrameHeader = absl::InlinedVector<std::byte, kExtendedHeaderBytes>;

/// Fails with kInvalidArgument if a frame cannot carry a message of these sizes.
Result<void> validate_message_size(std::size_t metadata_bytes, std::size_t data_bytes);

EncodedFrameHeader encode_frame_header(const FrameHeader& header, const Message& message,
                                       ClusterVersion version);

/// Moves bytes from the front of `input` to `destination`, of which `filled_bytes` are filled.
/// Returns whether `destination` is full.
inline bool fill_from_input(std::span<std::byte> destination, std::size_t& filled_bytes,
                            ByteSpan& input) {
  const std::size_t size_bytes = std::min(input.size(), destination.size() - filled_bytes);
  if (input.data() != destination.data() + filled_bytes) {
    std::copy_n(input.data(), size_bytes, destination.data() + filled_bytes);
  }
  input = input.subspan(size_bytes);
  filled_bytes += size_bytes;
  return filled_bytes == destination.size();
}

/// Splits untrusted bytes into frames. It holds no heap memory between frames, and for a partial
/// frame an amount in proportion to the bytes received.
class FrameDecoder {
 public:
  /// Consumes bytes from the front of `input`. Returns true after storing a complete frame in
  /// `frame`, or false when `input` is exhausted. The decoder is unusable after an error.
  Result<bool> decode_frame(ByteSpan& input, Frame& frame);

  /// Returns the allocated and unfilled part of the present frame's data, if the data is next.
  /// `pending_bytes` count as received.
  [[nodiscard]] Buffer get_receive_space(std::size_t pending_bytes);

  [[nodiscard]] bool has_partial_frame() const { return header_filled_bytes_ > 0; }
  /// Returns nothing unless the present frame's header is complete.
  [[nodiscard]] std::optional<PartialFrame> get_partial_frame() const;
  /// Frees that frame's body and skips the rest of it. The frame is still delivered.
  void discard_partial_frame();

 private:
  /// The metadata or the data of the current frame.
  struct Section {
    /// Makes room for `pending_bytes` more, as far as they belong to the section.
    void reserve_bytes(std::size_t pending_bytes);
    /// Both return whether the section is complete.
    bool fill_from(ByteSpan& input);
    bool skip_input(ByteSpan& input);

    Buffer buffer;
    std::size_t size_bytes = 0;
    std::size_t filled_bytes = 0;
  };

  /// Returns whether the header is complete, and then sets `decoded_header_` and the sections'
  /// sizes.
  Result<bool> decode_header(ByteSpan& input);
  /// Returns whether the body is complete, and then stores it in `frame`.
  bool decode_body(ByteSpan& input, Frame& frame);

  std::array<std::byte, kExtendedHeaderBytes> header_{};
  std::size_t header_filled_bytes_ = 0;
  /// After the first extended header, every header is one.
  bool is_extended_ = false;
  bool is_discarding_ = false;
  std::uint32_t header_checksum_ = 0;
  std::optional<FrameHeader> decoded_header_;
  Section metadata_;
  Section data_;
};

}  // namespace kobalt
