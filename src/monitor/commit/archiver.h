#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>

#include "io/timer.h"
#include "monitor/servers/server_tracker.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// Keeps a copy of the committed state on a few servers, in different racks where possible, so that
/// it outlasts etcd (protocol/messages/archive.proto). It speaks the protocol of release 0.1.0, and
/// CommitQuorum takes its place when the upgrade is finalized.
class Archiver {
 public:
  static constexpr std::size_t kCopyCount = 5;

  /// The references outlive the archiver. `max_wait` bounds the delay that it adds to a commit.
  Archiver(const RpcContext& context, const ClusterState& state, const ServerTracker& tracker,
           Duration max_wait);

  /// Archives a committed change before it is applied to the state. If it concerns volumes or the
  /// map, `completion` waits until one server has stored it, unless none can in time.
  void archive_change(const proto::StateChange& change, Task completion);

  /// Chooses the servers, and retries those that failed. Call it periodically.
  void update_holders();

 private:
  struct Holder {
    std::unique_ptr<RpcChannel> channel;
    /// How much of the present log the server has.
    std::uint64_t size_bytes = 0;
    bool is_sending = false;
    bool has_failed = false;
  };

  void start_log();
  void send_piece(ServerId server_id, Holder& holder);
  void complete_unless_waiting();

  RpcContext context_;
  const ClusterState& state_;
  const ServerTracker& tracker_;
  Duration max_wait_;
  std::uint64_t log_id_ = 0;
  std::string log_;
  std::size_t snapshot_bytes_ = 0;
  std::uint64_t sequence_ = 0;
  absl::btree_map<ServerId, Holder> holders_;
  Task completion_;
  Timer wait_timer_;
};

}  // namespace kobalt
