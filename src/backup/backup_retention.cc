#include "backup/backup_retention.h"

#include <absl/strings/numbers.h>
#include <absl/strings/string_view.h>

#include <algorithm>
#include <set>

#include "backup/backup_assessment.h"
#include "backup/backup_lifecycle.h"

namespace kobalt {
namespace {

constexpr std::size_t kHexDigitCount = 16;

struct BackupHold {
  std::string key;
  std::uint64_t start_time = 0;
  std::uint64_t job_id = 0;
};

std::vector<BackupHold> parse_holds(BackupId id, const BackupRecords& records) {
  const std::string prefix = get_record_key(id, BackupRecordKind::kHold) + ".";
  std::vector<BackupHold> holds;
  for (const std::string& key : records.keys) {
    BackupHold hold{key};
    if (key.starts_with(prefix) &&
        absl::SimpleHexAtoi(key.substr(prefix.size(), kHexDigitCount), &hold.start_time) &&
        absl::SimpleHexAtoi(
            absl::ClippedSubstr(key, prefix.size() + kHexDigitCount + 1, kHexDigitCount),
            &hold.job_id)) {
      holds.push_back(std::move(hold));
    }
  }
  return holds;
}

bool is_held(BackupId id, const BackupRecords& records, std::uint64_t unix_milliseconds) {
  return std::ranges::any_of(parse_holds(id, records), [&](const BackupHold& hold) {
    return unix_milliseconds < hold.start_time + kHoldTimeout.count();
  });
}

/// Returns the index of the oldest backup that is kept and has no known damage, or nothing if
/// fewer than `keep_count` jobs have such a backup.
std::optional<std::size_t> find_oldest_kept(const std::vector<StoredBackup>& backups,
                                            const std::set<BackupId>& unreadable_ids,
                                            std::uint32_t keep_count) {
  std::set<std::uint64_t> job_ids;
  for (std::size_t index = backups.size(); index-- > 0;) {
    if (!backups[index].is_damaged && !unreadable_ids.contains(backups[index].id)) {
      job_ids.insert(backups[index].manifest.job_id());
      if (job_ids.size() == keep_count) {
        return index;
      }
    }
  }
  return std::nullopt;
}

/// A damaged `predecessor` may restore, because an unreadable pack counts as lost whole.
Result<void> verify_successor(const Repository& repository, const StoredBackup& predecessor,
                              const StoredBackup& successor,
                              absl::flat_hash_set<FrameKey>& verified_frames) {
  Result<void> result = verify_added_content(repository, predecessor, successor, verified_frames);
  if (!predecessor.is_damaged || get_error_code(result) != ErrorCode::kCorrupted) {
    return result;
  }
  // The error may be from the index of `predecessor`.
  verified_frames.clear();
  return verify_added_content(repository, {}, successor, verified_frames);
}

}  // namespace

Result<std::vector<BackupId>> select_expired_backups(const Repository& repository,
                                                     const StoredBackup& created,
                                                     std::uint32_t keep_count,
                                                     std::set<BackupId>* damaged_ids) {
  // An assessment misses their damage if the target has refused to mark the pack as suspect.
  std::set<BackupId> unreadable_ids;
  absl::flat_hash_set<FrameKey> verified_frames;
  while (true) {
    Result<std::vector<StoredBackup>> backups =
        assess_backups(repository, created.id.family, damaged_ids);
    if (!backups) {
      return forward_error(backups);
    }
    std::erase_if(*backups, [&](const StoredBackup& backup) {
      return backup.manifest.policy_name() != created.manifest.policy_name() ||
             backup.id > created.id;
    });
    if (backups->empty() || backups->back().id != created.id) {
      return {};
    }
    if (backups->back().is_damaged || unreadable_ids.contains(created.id)) {
      return make_error(ErrorCode::kCorrupted, "the new backup {} has a damaged object",
                        created.id.format_text());
    }
    const std::size_t kept_index =
        find_oldest_kept(*backups, unreadable_ids, keep_count).value_or(0);
    const StoredBackup& successor = (*backups)[kept_index];
    std::vector<BackupId> expired_ids;
    Result<void> result;
    for (const StoredBackup& backup : std::span(*backups).first(kept_index)) {
      expired_ids.push_back(backup.id);
      if (result) {
        result = verify_successor(repository, backup, successor, verified_frames);
      }
    }
    if (get_error_code(result) != ErrorCode::kCorrupted) {
      return result.map([&] { return expired_ids; });
    }
    unreadable_ids.insert(successor.id);
    verified_frames.clear();
  }
}

Result<void> unlink_expired_backups(const Repository& repository, const std::vector<BackupId>& ids,
                                    std::uint64_t unix_milliseconds) {
  if (ids.empty()) {
    return {};
  }
  return repository.list_records(ids.front().family).and_then([&](BackupListing listing) {
    Result<void> result;
    for (const BackupId id : ids) {
      if (result && !is_held(id, listing[id], unix_milliseconds)) {
        result = unlink_backup(repository, id);
      }
    }
    return result;
  });
}

void delete_ended_holds(const Repository& repository, const BackupListing& listing,
                        absl::FunctionRef<bool(std::uint64_t job_id)> has_job_ended) {
  for (const auto& [id, records] : listing) {
    for (const BackupHold& hold : parse_holds(id, records)) {
      if (has_job_ended(hold.job_id)) {
        std::ignore = repository.get_store().delete_object(hold.key);
      }
    }
  }
}

std::string get_hold_key(BackupId id, std::uint64_t job_id, std::uint64_t unix_milliseconds) {
  return fmt::format("{}.{:016x}.{:016x}", get_record_key(id, BackupRecordKind::kHold),
                     unix_milliseconds, job_id);
}

}  // namespace kobalt
