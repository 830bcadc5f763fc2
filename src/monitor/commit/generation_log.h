#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "monitor/state/cluster_state.h"

namespace kobalt {

/// Keeps the latest changes of the generation table in serialized form, so that each is encoded
/// once, however many servers ask for it and whatever revisions they have.
class GenerationLog {
 public:
  /// `state` outlives the log, which keeps at most `page_size` entries.
  GenerationLog(const ClusterState& state, int page_size)
      : state_(state), page_size_(page_size), revision_(state.get_generation_revision()) {}

  /// Returns a serialized HeartbeatReply with only `update`. That has the effect of
  /// ClusterState::build_server_update, but may repeat a volume, like several updates in a row.
  [[nodiscard]] std::string encode_update(Epoch known_epoch, std::uint64_t known_revision);

 private:
  struct Segment {
    std::uint64_t base_revision = 0;
    int entry_count = 0;
    /// A HeartbeatReply with only the entries. Protobuf merges concatenated messages.
    std::string bytes;
  };

  void append_changes();

  const ClusterState& state_;
  int page_size_;
  /// Each ends at the next one's base revision, and the last at `revision_`.
  std::deque<Segment> segments_;
  std::uint64_t revision_;
  int entry_count_ = 0;
};

}  // namespace kobalt
