#include "monitor/commit/generation_log.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <utility>

#include "base/map_lookup.h"

namespace kobalt {

std::string GenerationLog::encode_update(Epoch known_epoch, std::uint64_t known_revision,
                                         unsigned field_number, std::optional<int> page_size) {
  append_changes();
  const bool is_logged = !segments_.empty() && segments_.front().base_revision <= known_revision &&
                         known_revision < revision_;
  const int size = page_size.value_or(page_size_);
  const std::string update = is_logged ? join_segments(known_epoch, known_revision, size)
                                       : encode_page(known_epoch, known_revision, size);
  // The caller appends the message's other fields.
  constexpr std::size_t kSpareBytes = 256;
  std::string message;
  message.reserve(update.size() + kSpareBytes);
  append_field(message, field_number, update);
  return message;
}

std::string GenerationLog::join_segments(Epoch known_epoch, std::uint64_t known_revision,
                                         int page_size) const {
  const auto begin =
      std::prev(std::ranges::upper_bound(segments_, known_revision, {}, &Segment::base_revision));
  auto end = std::next(begin);
  for (int count = begin->entry_count; end != segments_.end(); ++end) {
    count += end->entry_count;
    if (count > page_size) {
      break;
    }
  }
  const bool is_partial = end != segments_.end();
  proto::ServerUpdate update =
      state_.build_server_update(is_partial ? state_.get_map().epoch : known_epoch, revision_);
  if (!update.has_generations()) {
    return update.SerializeAsString();
  }
  update.mutable_generations()->set_base_revision(known_revision);
  if (is_partial) {
    update.mutable_generations()->set_revision(end->base_revision);
    update.mutable_generations()->set_is_partial(true);
  }
  std::string bytes = update.SerializeAsString();
  bytes.reserve(std::transform_reduce(begin, end, bytes.size(), std::plus(),
                                      [](const Segment& segment) { return segment.bytes.size(); }));
  std::for_each(begin, end, [&](const Segment& segment) { bytes += segment.bytes; });
  return bytes;
}

// An entry that has changed since its page was encoded has a later revision, and so is repeated in
// a later page.
std::string GenerationLog::encode_page(Epoch known_epoch, std::uint64_t known_revision,
                                       int page_size) {
  const bool is_cacheable = page_size == page_size_;
  if (const std::string* page = find_value(pages_, known_revision);
      page != nullptr && is_cacheable) {
    return *page;
  }
  const proto::ServerUpdate update =
      state_.build_server_update(known_epoch, known_revision, page_size);
  std::string bytes = update.SerializeAsString();
  if (is_cacheable && known_revision == pages_end_revision_ && update.generations().is_partial()) {
    if (pages_.empty()) {
      pages_creation_revision_ = revision_;
    }
    pages_[known_revision] = bytes;
    pages_end_revision_ = update.generations().revision();
  }
  return bytes;
}

void GenerationLog::append_changes() {
  const std::uint64_t base_revision = std::exchange(revision_, state_.get_generation_revision());
  if (base_revision == revision_) {
    return;
  }
  const int max_entry_count = kMaxPageCount * page_size_;
  if (std::cmp_greater(revision_ - pages_creation_revision_, max_entry_count)) {
    pages_.clear();
    pages_end_revision_ = 0;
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
  proto::ServerUpdate changes;
  changes.mutable_generations()->mutable_entries()->Swap(
      update.mutable_generations()->mutable_entries());
  segments_.push_back({base_revision, entry_count, changes.SerializeAsString()});
  entry_count_ += entry_count;
  while (entry_count_ > max_entry_count) {
    entry_count_ -= segments_.front().entry_count;
    segments_.pop_front();
  }
}

}  // namespace kobalt
