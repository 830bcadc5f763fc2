#include "monitor/log/log_follower.h"

#include <algorithm>

#include "monitor/log/page_codec.h"

namespace kobalt {
namespace {

/// At most 3 MiB, which etcd returns well within the store's timeout.
constexpr std::size_t kPagesPerRead = 12;

}  // namespace

void LogFollower::follow_head(const proto::LogHead& head, Callback<void> callback) {
  if (!replayer_ || next_page_ < head.first_page() || next_page_ > head.end_page()) {
    replayer_.emplace();
    next_page_ = head.first_page();
    hash_ = head.first_hash();
  }
  if (next_page_ == head.end_page()) {
    if (head.end_hash() != 0 && head.end_hash() != hash_) {
      discard_log();
      callback(
          make_error(ErrorCode::kCorrupted, "the log in etcd does not match the hash in its head"));
    } else {
      followed_sequence_ = replayer_->get_sequence();
      callback({});
    }
    return;
  }
  const std::uint64_t end_page = std::min(next_page_ + kPagesPerRead, head.end_page());
  auto handle_pages = [this, head, end_page,
                       callback = std::move(callback)](const Result<RangePage>& pages) mutable {
    const Result<void> replayed =
        pages.and_then([&](const RangePage& found) { return replay_pages(head, found, end_page); });
    if (replayed) {
      follow_head(head, std::move(callback));
    } else {
      callback(replayed);
    }
  };
  context_.store.read_range(context_.layout.get_page_range(next_page_, end_page), kPagesPerRead,
                            lifetime_.guard(std::move(handle_pages)));
}

Result<ReplayedLog> LogFollower::take_log() {
  return std::move(*std::exchange(replayer_, std::nullopt)).finish_log();
}

Result<void> LogFollower::replay_pages(const proto::LogHead& head, const RangePage& pages,
                                       std::uint64_t end_page) {
  if (pages.entries.size() != end_page - next_page_) {
    return make_error(ErrorCode::kCorrupted, "etcd holds {} of the log pages from {} up to {}",
                      pages.entries.size(), next_page_, end_page);
  }
  for (const KeyValue& page : pages.entries) {
    Result<void> replayed =
        decode_page(head, next_page_, page.value).and_then([this](const std::string& content) {
          return replayer_->append_bytes(content);
        });
    if (!replayed) {
      discard_log();
      return replayed;
    }
    hash_ = extend_page_hash(hash_, page.value);
    ++next_page_;
  }
  return {};
}

}  // namespace kobalt
