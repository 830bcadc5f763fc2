#pragma once

#include <optional>
#include <string>
#include <utility>

#include "monitor/state/log_replayer.h"
#include "protocol/messages/archive.pb.h"

namespace kobalt {

/// Assembles one server's archive from the pieces in its offers.
class ArchiveDownload {
 public:
  /// Returns the archive or its error. If it is incomplete, asks for the next piece in `reply`.
  std::optional<Result<ClusterState>> add_piece(const proto::OfferArchiveRequest& offer,
                                                proto::OfferArchiveReply& reply) {
    const std::pair version(offer.known_state().archive_sequence(), offer.size_bytes());
    if (std::exchange(version_, version) == version && offer.offset_bytes() == content_.size()) {
      content_ += offer.content();
    } else {
      content_.clear();
    }
    if (offer.is_unreadable()) {
      return make_error(ErrorCode::kCorrupted, "it is unreadable at offset_bytes={}",
                        offer.offset_bytes());
    }
    if (content_.size() < offer.size_bytes()) {
      reply.set_next_offset_bytes(content_.size());
      return std::nullopt;
    }
    return load_state(std::exchange(content_, {}));
  }

 private:
  /// The archive's last change and its size.
  std::pair<std::uint64_t, std::uint64_t> version_;
  std::string content_;
};

}  // namespace kobalt
