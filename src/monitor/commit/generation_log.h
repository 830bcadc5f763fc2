#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "monitor/state/cluster_state.h"

namespace kobalt {

/// Keeps the latest changes of the generation table in serialized form, so that each is encoded
/// once, however many servers ask for it and whatever revisions they have. It also keeps the pages
/// of the whole table, for servers that start together.
class GenerationLog {
 public:
  /// The log keeps at most this many times `page_size` of the latest entries.
  static constexpr int kMaxPageCount = 16;

  /// `state` outlives the log.
  GenerationLog(const ClusterState& state, int page_size)
      : state_(state), page_size_(page_size), revision_(state.get_generation_revision()) {}

  /// Returns a serialized message whose field `field_number` is a ServerUpdate. That has the effect
  /// of ClusterState::build_server_update, but may repeat a volume, like several updates in a row,
  /// and a partial one may be from an earlier state. `page_size` defaults to that of the log.
  [[nodiscard]] std::string encode_update(Epoch known_epoch, std::uint64_t known_revision,
                                          unsigned field_number,
                                          std::optional<int> page_size = std::nullopt);

 private:
  struct Segment {
    std::uint64_t base_revision = 0;
    int entry_count = 0;
    /// A ServerUpdate with only the entries. Protobuf merges concatenated messages.
    std::string bytes;
  };

  void append_changes();
  /// Both return a serialized ServerUpdate.
  [[nodiscard]] std::string join_segments(Epoch known_epoch, std::uint64_t known_revision,
                                          int page_size) const;
  [[nodiscard]] std::string encode_page(Epoch known_epoch, std::uint64_t known_revision,
                                        int page_size);

  const ClusterState& state_;
  int page_size_;
  /// Each ends at the next one's base revision, and the last at `revision_`.
  std::deque<Segment> segments_;
  std::uint64_t revision_;
  int entry_count_ = 0;
  /// Consecutive partial updates from revision 0 to `pages_end_revision_`, by base revision.
  absl::btree_map<std::uint64_t, std::string> pages_;
  std::uint64_t pages_end_revision_ = 0;
  /// The table's revision when the first of `pages_` was encoded.
  std::uint64_t pages_creation_revision_ = 0;
};

}  // namespace kobalt
