#pragma once

#include <optional>

#include "base/lifetime.h"
#include "monitor/log/key_value_context.h"
#include "monitor/state/log_replayer.h"

namespace kobalt {

/// Replays the pages that another monitor commits, so that taking over costs only the last few.
class LogFollower {
 public:
  /// `context` outlives the follower.
  explicit LogFollower(const KeyValueContext& context) : context_(context) {}

  /// Reads the pages up to the end that `head` names, one call at a time. `callback` may run within
  /// the call. After a failure of the store, the next call continues where this one stopped.
  void follow_head(const proto::LogHead& head, Callback<void> callback);

  /// Returns the content of the last head that was followed, and starts over.
  Result<ReplayedLog> take_log();
  /// Returns the hash chain at the end of that content.
  [[nodiscard]] std::uint64_t get_end_hash() const { return hash_; }
  /// Returns the StateSequence of the last head that was followed to its end, or 0.
  [[nodiscard]] std::uint64_t get_followed_sequence() const { return followed_sequence_; }
  void discard_log() { replayer_.reset(); }

 private:
  Result<void> replay_pages(const proto::LogHead& head, const RangePage& pages,
                            std::uint64_t end_page);

  const KeyValueContext& context_;
  std::optional<LogReplayer> replayer_;
  std::uint64_t next_page_ = 0;
  /// The hash chain before `next_page_`.
  std::uint64_t hash_ = 0;
  std::uint64_t followed_sequence_ = 0;
  Lifetime lifetime_;
};

}  // namespace kobalt
