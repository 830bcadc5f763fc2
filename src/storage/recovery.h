#pragma once

#include "storage/device_access.h"
#include "storage/log_scanner.h"
#include "storage/store_state.h"

namespace kobalt::storage {

/// Rebuilds the state of a store by replaying its log, which starts with a checkpoint. It reads no
/// index page. What it has replayed is durable when it completes, and both superblocks are intact.
class Recovery {
 public:
  /// `state` holds only the superblock so far.
  Recovery(DeviceAccess& device, StoreState& state);

  void recover_state(Callback<void> callback);

 private:
  /// Returns a callback that runs `next_step` on success and ends the recovery on an error.
  Callback<void> make_continuation(void (Recovery::*next_step)());

  /// Replays `commit` only if all its data was written; the log write ran concurrently with that.
  void replay_unconfirmed_commit(LogCommit commit);
  Result<void> replay_commit(const LogCommit& commit);
  void replay_record(const LogRecord& record, CommitId commit_id);
  void load_owner_record();
  void flush_replayed_writes();
  void rewrite_superblock();

  DeviceAccess& device_;
  StoreState& state_;
  LogScanner scanner_;
  /// The commit that holds `state_.checkpoint`.
  CommitId checkpoint_commit_id_ = 0;
  Callback<void> callback_;
};

}  // namespace kobalt::storage
