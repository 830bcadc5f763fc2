#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

namespace kobalt {

/// The latest commits as the log encodes them, from which an archive that lags is continued.
class RecentChanges {
 public:
  /// Forgets everything. The next commit has `sequence` plus 1.
  void restart_after(std::uint64_t sequence);
  void add_change(std::uint64_t sequence, std::string_view bytes);

  [[nodiscard]] std::uint64_t get_last_sequence() const { return base_sequence_ + changes_.size(); }
  [[nodiscard]] bool has_changes_after(std::uint64_t sequence) const {
    return base_sequence_ <= sequence && sequence <= get_last_sequence();
  }
  /// Requires has_changes_after for both. Returns the commits after the first, up to the second.
  [[nodiscard]] std::string encode_range(std::uint64_t known_sequence,
                                         std::uint64_t last_sequence) const;
  /// Requires has_changes_after. Returns the size of all commits after `known_sequence`.
  [[nodiscard]] std::size_t count_bytes_after(std::uint64_t known_sequence) const;

 private:
  std::uint64_t base_sequence_ = 0;
  std::deque<std::string> changes_;
  std::size_t size_bytes_ = 0;
};

}  // namespace kobalt
