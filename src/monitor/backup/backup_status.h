#pragma once

#include <map>
#include <string>

#include "monitor/backup/backup_scheduler.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

// `now` is in Unix milliseconds.

Result<proto::BackupReply> query_backups(const ChangeDraft& draft, const BackupScheduler& scheduler,
                                         const proto::BackupQuery& query, std::uint64_t now);

/// Returns one entry for each policy that covers `volume`, and each target of its other backups.
google::protobuf::RepeatedPtrField<proto::VolumeBackupStatus> list_volume_backups(
    const ChangeDraft& draft, const proto::VolumeRecord& volume, std::uint64_t now);

/// Assessing a policy reads each of its volumes, so the result is reused for a time in proportion
/// to their number.
class BackupSurvey {
 public:
  static constexpr std::uint64_t kVolumesPerCachedMillisecond = 10;

  /// Adds the age of each policy's backups, and the findings about them.
  void add_to_status(const ClusterState& state, const BackupScheduler& scheduler, std::uint64_t now,
                     proto::ClusterStatus& status);

 private:
  struct Assessment {
    proto::BackupPolicyStatus status;
    std::uint64_t time = 0;
  };

  /// By the serialized policy.
  std::map<std::string, Assessment> assessments_;
};

}  // namespace kobalt
