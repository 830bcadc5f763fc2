#pragma once

#include <string>
#include <string_view>

#include "monitor/state/cluster_state.h"
#include "monitor/state/recent_changes.h"

namespace kobalt {

struct ReplayedLog {
  ClusterState state;
  RecentChanges recent_changes;
};

/// Builds the state from a log that arrives in pieces, which may end anywhere.
class LogReplayer {
 public:
  /// After a failure the replayer must be discarded.
  Result<void> append_bytes(std::string_view bytes);
  /// Fails if the log ends within a change.
  Result<ReplayedLog> finish_log() &&;
  [[nodiscard]] std::uint64_t get_sequence() const { return log_.state.get_sequence(); }

 private:
  Result<void> apply_entry(std::string_view entry, std::string_view message);
  Result<void> apply_checkpoint(const proto::StateChange& part);
  Result<void> apply_change(proto::StateChange change);
  [[nodiscard]] Result<proto::StateChange> parse_change(std::string_view message) const;

  ReplayedLog log_;
  std::string unparsed_bytes_;
  /// The state began with the checkpoint that is being read.
  bool needs_checkpoint_ = false;
};

/// Replays a complete log.
Result<ClusterState> load_state(std::string_view log_content);

}  // namespace kobalt
