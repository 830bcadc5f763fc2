#pragma once

#include "monitor/recovery/row_recovery.h"
#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Collects the servers' inventories after a recovery, and commits what plan_recovery derives from
/// them. A new leader collects them again.
class RowConfirmation {
 public:
  /// The references outlive this object.
  RowConfirmation(const ClusterState& state, ServerTracker& tracker)
      : state_(state), tracker_(tracker), min_inventory_epoch_(state.get_map().epoch) {}

  /// Takes the inventory out of `request`, or asks for one in `reply` if it is needed.
  void handle_heartbeat(proto::HeartbeatRequest& request, proto::HeartbeatReply& reply);

  /// Returns whether a new inventory was applied. No other policy may then edit the draft's map.
  bool apply_inventories(ChangeDraft& draft);

  /// Names the servers that the unconfirmed partitions wait for.
  void add_to_status(proto::ClusterStatus& status) const;

 private:
  void apply_plan(ChangeDraft& draft, const RowRecoveryPlan& plan) const;

  const ClusterState& state_;
  ServerTracker& tracker_;
  /// A recovery restarts the leader, so none is later than this.
  Epoch min_inventory_epoch_;
  Inventories inventories_;
  /// The servers whose inventory has not been applied.
  absl::btree_set<ServerId> pending_server_ids_;
};

}  // namespace kobalt
