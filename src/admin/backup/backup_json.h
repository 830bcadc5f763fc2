#pragma once

#include "admin/backup/backup_requests.h"
#include "dashboard/status_json.h"

// Scripts depend on the keys; see docs/operate/backups.md.

namespace kobalt {

Json convert_to_json(const proto::BackupTarget& target);
Json convert_to_json(const proto::BackupPolicy& policy);
Json convert_to_json(const proto::BackupJob& job);
Json convert_to_json(const StoredBackup& backup);
/// For the result of fetch_backup_status. Of the finished jobs it has only those that have failed.
Json convert_backup_status(const proto::BackupReply& status);

template <typename Items>
Json convert_to_json_array(const Items& items) {
  Json array = Json::array();
  for (const auto& item : items) {
    array.push_back(convert_to_json(item));
  }
  return array;
}

}  // namespace kobalt
