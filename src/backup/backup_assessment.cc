#include "backup/backup_assessment.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "backup/backup_damage.h"
#include "backup/backup_lifecycle.h"
#include "backup/task_pipeline.h"

namespace kobalt {
namespace {

struct FamilyDamage {
  std::set<BackupId> damaged_ids;
  /// The templates of the damaged backups, and the users of those that are templates.
  std::vector<BackupId> related_ids;
};

FamilyDamage assess_family(const Repository& repository, std::uint64_t family, DamageScope scope) {
  FamilyDamage damage;
  const std::vector<StoredBackup> backups =
      assess_backups(repository, family, &damage.damaged_ids).value_or(std::vector<StoredBackup>());
  for (const StoredBackup& backup : backups) {
    if (!damage.damaged_ids.contains(backup.id)) {
      continue;
    }
    if (const Result<BackupId> id = BackupId::parse_text(backup.manifest.template_id())) {
      damage.related_ids.push_back(*id);
    }
    if (backup.manifest.is_template() && scope == DamageScope::kTemplatesAndUsers) {
      std::ranges::copy(
          list_template_users(repository, backup.id).value_or(std::vector<BackupId>()),
          std::back_inserter(damage.related_ids));
    }
  }
  return damage;
}

}  // namespace

Result<std::vector<StoredBackup>> assess_backups(const Repository& repository, std::uint64_t family,
                                                 std::set<BackupId>* damaged_ids) {
  std::vector<StoredBackup> backups;
  std::set<BackupId> unlisted_ids;
  Result<void> result = repository.list_records(family).and_then([&](const BackupListing& listing) {
    return visit_backups(repository, listing,
                         [&](Result<StoredBackup> backup) {
                           if (backup) {
                             backups.push_back(std::move(*backup));
                           }
                         })
        .map([&] {
          for (const auto& [id, records] : listing) {
            if (records.is_complete() &&
                !std::ranges::binary_search(backups, id, {}, &StoredBackup::id)) {
              unlisted_ids.insert(id);
            }
          }
        });
  });
  ObjectStore& store = repository.get_store();
  std::optional<DamageFinder> finder(repository);
  for (auto backup = backups.begin(); result && backup != backups.end(); ++backup) {
    Result<BackupDamage> found = finder->find_damage(*backup);
    // Either its objects were put back, or the mark of a suspect pack is gone.
    if (found && found->problem.empty() && backup->is_damaged) {
      found = find_all_damage(repository, *backup);
      finder.emplace(repository);
    }
    if (get_error_code(found) == ErrorCode::kCorrupted) {
      unlisted_ids.insert(backup->id);
      continue;
    }
    result = found.map([&](const BackupDamage& damage) {
      const bool was_damaged = std::exchange(backup->is_damaged, !damage.problem.empty());
      if (backup->is_damaged) {
        unlisted_ids.insert(backup->id);
      }
      const std::string key = get_record_key(backup->id, BackupRecordKind::kDamage);
      if (was_damaged && !backup->is_damaged) {
        std::ignore = store.delete_object(key);
      } else if (!was_damaged && backup->is_damaged &&
                 repository.has_record(backup->id, BackupRecordKind::kBegin).value_or(false)) {
        // The next assessment repeats it.
        std::ignore = store.put_object(key, {});
      }
    });
  }
  if (damaged_ids != nullptr) {
    damaged_ids->merge(unlisted_ids);
  }
  return result.map([&] { return std::move(backups); });
}

void assess_related_backups(const Repository& repository, std::uint64_t family, DamageScope scope,
                            std::set<BackupId>& damaged_ids) {
  std::set<std::uint64_t> known_families{family};
  std::vector<std::uint64_t> next_families{family};
  const auto add_damage = [&](FamilyDamage damage) {
    damaged_ids.merge(damage.damaged_ids);
    for (const BackupId id : damage.related_ids) {
      if (known_families.insert(id.family).second) {
        next_families.push_back(id.family);
      }
    }
    return Result<void>();
  };
  while (!next_families.empty()) {
    std::ignore = process_in_parallel(
        std::exchange(next_families, {}),
        [&](std::uint64_t next) {
          return Result<FamilyDamage>(assess_family(repository, next, scope));
        },
        add_damage);
  }
}

}  // namespace kobalt
