#pragma once

#include <cstdint>
#include <span>

#include "client/volume/volume.h"
#include "gateway/nbd/nbd_request.h"
#include "io/network.h"

namespace kobalt::nbd {

/// Sends the replies of the transmission phase, each as one simple reply or one final chunk.
/// Only a block status with two contexts has two chunks.
class ReplyWriter {
 public:
  /// The references outlive this object.
  ReplyWriter(Stream& stream, const SessionFeatures& features)
      : stream_(stream), features_(features) {}

  /// Sends one more of the bytes with which every reply can start. Returns false if none is left.
  bool send_prefix_byte();
  /// How many bytes of the next reply have been sent.
  [[nodiscard]] std::uint32_t get_prefix_bytes() const { return prefix_bytes_; }
  void set_prefix_bytes(std::uint32_t prefix_bytes) { prefix_bytes_ = prefix_bytes; }

  void send_success(const Request& request);
  void send_error(const Request& request, const RequestError& error);
  void send_data(const Request& request, Buffer data);
  /// `extents` is nonempty and lies within the request's range.
  void send_block_status(const Request& request, std::span<const AllocationExtent> extents);

 private:
  /// Omits the prefix that has been sent.
  void send_header(ByteSpan header);
  void send_simple_header(const Request& request, ErrorValue value);
  /// `fields` begins the chunk's payload, and the caller sends the other `trailing_bytes`.
  template <typename... Fields>
  void send_chunk_header(const Request& request, ChunkType type, std::size_t trailing_bytes,
                         Fields... fields);

  Stream& stream_;
  const SessionFeatures& features_;
  std::uint32_t prefix_bytes_ = 0;
};

}  // namespace kobalt::nbd
