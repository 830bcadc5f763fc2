#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>

namespace kobalt::nbd {

/// The costs of the requests whose replies may still be in a stream's send queue.
class UnsentReplies {
 public:
  /// `size_bytes` may be less than the size of the reply.
  void add_reply(std::size_t size_bytes, std::size_t cost_bytes) {
    replies_.push_back({size_bytes, cost_bytes});
    size_bytes_ += size_bytes;
    ++added_count_;
  }

  /// Forgets the replies that precede the last `queued_bytes`, and returns their cost.
  std::size_t remove_sent_replies(std::size_t queued_bytes) {
    std::size_t cost_bytes = 0;
    while (!replies_.empty() && size_bytes_ - replies_.front().size_bytes >= queued_bytes) {
      size_bytes_ -= replies_.front().size_bytes;
      cost_bytes += replies_.front().cost_bytes;
      replies_.pop_front();
    }
    return cost_bytes;
  }

  [[nodiscard]] bool is_empty() const { return replies_.empty(); }
  [[nodiscard]] std::uint64_t get_added_count() const { return added_count_; }
  [[nodiscard]] std::uint64_t get_sent_count() const { return added_count_ - replies_.size(); }

 private:
  struct Reply {
    std::size_t size_bytes;
    std::size_t cost_bytes;
  };

  std::deque<Reply> replies_;
  std::size_t size_bytes_ = 0;
  std::uint64_t added_count_ = 0;
};

}  // namespace kobalt::nbd
