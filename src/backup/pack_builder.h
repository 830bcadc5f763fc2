#pragma once

#include <string>

#include "backup/repository.h"

namespace kobalt {

/// The data of one pack before compression. A pack is the unit of upload and of deletion.
inline constexpr std::size_t kPackBytes = 4 << 20;

/// Collects the frames of one pack.
class PackBuilder {
 public:
  PackBuilder(const Repository& repository, BackupId writer, std::uint32_t pack_index)
      : repository_(repository) {
    location_.set_family(writer.family);
    location_.set_sequence(writer.sequence);
    location_.set_pack_index(pack_index);
  }

  void reserve_bytes(std::size_t size_bytes) { object_.reserve(size_bytes); }
  [[nodiscard]] std::size_t get_size_bytes() const { return object_.size(); }

  proto::FrameLocation append_frame(ByteSpan plaintext) {
    location_.set_offset_bytes(object_.size());
    repository_.make_codec(get_pack_key(location_)).append_frame(plaintext, object_);
    location_.set_size_bytes(object_.size() - location_.offset_bytes());
    return location_;
  }

  /// Skips a pack without frames.
  [[nodiscard]] Result<void> upload_pack() const {
    return object_.empty()
               ? Result<void>()
               : repository_.get_store().put_object(get_pack_key(location_), to_byte_span(object_));
  }

 private:
  const Repository& repository_;
  proto::FrameLocation location_;
  std::string object_;
};

}  // namespace kobalt
