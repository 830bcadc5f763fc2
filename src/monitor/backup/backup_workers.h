#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "protocol/messages/backup_methods.h"

namespace kobalt {

/// The workers that have asked this leader for jobs within kBackupLeaseTimeout.
class BackupWorkerTable {
 public:
  /// `loop` outlives the table.
  explicit BackupWorkerTable(EventLoop& loop) : loop_(loop), start_time_(loop.get_time()) {}

  void record_claim(const proto::BackupClaim& claim);

  [[nodiscard]] std::vector<std::string> list_workers() const;
  /// False only if the term has lasted long enough to tell.
  [[nodiscard]] bool may_have_workers() const;

  /// Returns whether `claim` has room for such a job. A sender that lacks the access to the target
  /// gets the job only if no worker has more, so that the job fails and names the cause.
  [[nodiscard]] bool accepts_job(const proto::BackupClaim& claim, const std::string& target_name,
                                 proto::BackupJobKind kind) const;

 private:
  struct Contact {
    TimePoint time;
    proto::BackupClaim claim;
  };

  [[nodiscard]] bool is_recent(const Contact& contact) const {
    return loop_.get_time() - contact.time <= kBackupLeaseTimeout;
  }

  EventLoop& loop_;
  TimePoint start_time_;
  /// By the worker's name.
  std::map<std::string, Contact> contacts_;
};

/// Reduces the counts of `claim` by one job of the target.
void subtract_job(proto::BackupClaim& claim, const std::string& target_name);

}  // namespace kobalt
