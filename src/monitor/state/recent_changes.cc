#include "monitor/state/recent_changes.h"

#include "base/check.h"
#include "base/units.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxBytes = 8 * kMiB;
/// Whatever their size: the last change, and the empty commits of the leaders that followed it.
constexpr std::size_t kMinCount = 3;

}  // namespace

void RecentChanges::restart_after(std::uint64_t sequence) {
  base_sequence_ = sequence;
  changes_.clear();
  size_bytes_ = 0;
}

void RecentChanges::add_change(std::uint64_t sequence, std::string_view bytes) {
  if (sequence != get_last_sequence() + 1) {
    restart_after(sequence - 1);
  }
  changes_.emplace_back(bytes);
  size_bytes_ += bytes.size();
  while (size_bytes_ > kMaxBytes && changes_.size() > kMinCount) {
    size_bytes_ -= changes_.front().size();
    changes_.pop_front();
    ++base_sequence_;
  }
}

std::string RecentChanges::encode_range(std::uint64_t known_sequence,
                                        std::uint64_t last_sequence) const {
  KOBALT_CHECK(has_changes_after(known_sequence) && has_changes_after(last_sequence));
  std::string bytes;
  for (std::uint64_t sequence = known_sequence; sequence < last_sequence; ++sequence) {
    bytes += changes_[sequence - base_sequence_];
  }
  return bytes;
}

std::size_t RecentChanges::count_bytes_after(std::uint64_t known_sequence) const {
  KOBALT_CHECK(has_changes_after(known_sequence));
  std::size_t size_bytes = 0;
  for (std::size_t index = known_sequence - base_sequence_; index < changes_.size(); ++index) {
    size_bytes += changes_[index].size();
  }
  return size_bytes;
}

}  // namespace kobalt
