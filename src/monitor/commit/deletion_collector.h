#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>

#include "monitor/commit/lost_deletions.h"
#include "protocol/messages/deletion_log.pb.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// After a recovery from an outdated state, reads the servers' deletion logs, and repeats the
/// deletions that the recovery has lost.
class DeletionCollector {
 public:
  /// `state` outlives the collector.
  DeletionCollector(const RpcContext& context, const ClusterState& state)
      : context_(context), state_(state) {}

  /// Reads the log of a registered server, once per incarnation, while it may have news.
  void record_heartbeat(ServerId server_id);
  /// Makes repeat_deletions examine the volumes again.
  void record_adoption() { has_pending_deletions_ = true; }
  /// Edits a bounded number of volumes. Later calls continue.
  void repeat_deletions(ChangeDraft& draft, LeaseTable& leases);

  /// Fails with kUnavailable while a log is being read or its deletions are being repeated.
  [[nodiscard]] Result<void> check_complete() const;

 private:
  void read_page(const std::string& address, const proto::ReadDeletionLogRequest& request);

  RpcContext context_;
  const ClusterState& state_;
  LostDeletions deletions_;
  bool has_pending_deletions_ = false;
  /// Of the reads that are running or have succeeded.
  absl::btree_map<ServerId, Incarnation> read_incarnations_;
  std::size_t running_count_ = 0;
  /// By address. An idle channel closes its connection.
  std::map<std::string, RpcChannel> channels_;
};

}  // namespace kobalt
