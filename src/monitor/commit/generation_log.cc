#include "monitor/commit/generation_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/messages/membership.pb.h"

namespace kobalt {

std::string GenerationLog::encode_update(Epoch known_epoch, std::uint64_t known_revision) {
  append_changes();
  const auto next =
      std::ranges::upper_bound(segments_, known_revision, {}, &Segment::base_revision);
  const bool is_logged = next != segments_.begin() && known_revision < revision_;
  proto::HeartbeatReply reply;
  *reply.mutable_update() =
      state_.build_server_update(known_epoch, is_logged ? revision_ : known_revision, page_size_);
  if (!is_logged || !reply.update().has_generations()) {
    return reply.SerializeAsString();
  }
  reply.mutable_update()->mutable_generations()->set_base_revision(known_revision);
  std::string bytes = reply.SerializeAsString();
  std::for_each(std::prev(next), segments_.end(),
                [&](const Segment& segment) { bytes += segment.bytes; });
  return bytes;
}

void GenerationLog::append_changes() {
  const std::uint64_t base_revision = std::exchange(revision_, state_.get_generation_revision());
  if (base_revision == revision_) {
    return;
  }
  proto::ServerUpdate update =
      state_.build_server_update(state_.get_map().epoch, base_revision, page_size_);
  if (update.generations().is_partial()) {
    segments_.clear();
    entry_count_ = 0;
    return;
  }
  // An empty segment counts too, which bounds their number.
  const int entry_count = std::max(update.generations().entries_size(), 1);
  proto::HeartbeatReply changes;
  changes.mutable_update()->mutable_generations()->mutable_entries()->Swap(
      update.mutable_generations()->mutable_entries());
  segments_.push_back({base_revision, entry_count, changes.SerializeAsString()});
  entry_count_ += entry_count;
  while (entry_count_ > page_size_) {
    entry_count_ -= segments_.front().entry_count;
    segments_.pop_front();
  }
}

}  // namespace kobalt
