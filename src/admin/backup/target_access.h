#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/types.h"
#include "protocol/messages/backup_methods.h"

namespace kobalt {

/// Checks the permissions of the target's files on this machine. It opens none, and sends no
/// request to an S3 server. It blocks while a file system does not answer.
proto::BackupTargetAccess check_target_access(const proto::BackupTarget& target);

/// Refuses to initialize a directory that kobalt-backup.service cannot write. It accepts one that
/// holds a repository, from which that service can restore.
Result<void> check_new_directory(const proto::BackupTarget& target);

/// Repeats check_target_access for each target on other threads, so that it never blocks.
class TargetAccessTable {
 public:
  /// Collects the results, starts the checks that are due, and forgets the other targets.
  void update_targets(const google::protobuf::RepeatedPtrField<proto::BackupTarget>& targets);

  /// Omits the targets whose first check has just begun.
  [[nodiscard]] std::map<std::string, proto::BackupTargetAccess> list_access() const;

 private:
  struct Entry {
    std::optional<proto::BackupTargetAccess> access;
    /// Invalid between two checks.
    std::future<proto::BackupTargetAccess> check;
    TimePoint start_time;
  };

  /// By the target's name.
  std::map<std::string, Entry> entries_;
};

}  // namespace kobalt
