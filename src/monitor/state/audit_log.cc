#include "monitor/state/audit_log.h"

#include "base/check.h"

namespace kobalt {

proto::AuditEntry make_audit_entry(const AuditAuthor& author, AuditAction action) {
  proto::AuditEntry entry;
  entry.set_unix_milliseconds(author.unix_milliseconds);
  entry.set_actor(author.actor);
  entry.set_action(std::move(action.action));
  entry.set_target(std::move(action.target));
  entry.set_detail(std::move(action.detail));
  entry.set_volume_id(action.volume_id);
  return entry;
}

void AuditLog::add_entry(const proto::AuditEntry& entry, std::size_t capacity) {
  if (const auto [added, is_new] =
          entries_.try_emplace(entry.entry_id(), entry.SerializeAsString());
      is_new) {
    size_bytes_ += added->second.size();
  }
  if (!entry.condition_key().empty()) {
    if (Condition& condition = conditions_[entry.condition_key()];
        condition.last_entry_id < entry.entry_id()) {
      condition = {entry.entry_id(), !entry.condition_state().empty()};
    }
  }
  absl::btree_set<std::uint64_t>& entry_ids = category_ids_[get_category(entry)];
  entry_ids.insert(entry.entry_id());
  if (entry_ids.size() > capacity) {
    erase_entry(*entry_ids.begin());
    entry_ids.erase(entry_ids.begin());
  }
}

void AuditLog::erase_entry(std::uint64_t entry_id) {
  const std::string encoded = std::move(entries_.extract(entry_id).mapped());
  size_bytes_ -= encoded.size();
  const proto::AuditEntry entry = decode_entry(encoded);
  if (const auto condition = conditions_.find(entry.condition_key());
      condition != conditions_.end() && condition->second.last_entry_id == entry_id) {
    conditions_.erase(condition);
  }
}

std::vector<proto::AuditEntry> AuditLog::list_open_conditions() const {
  std::vector<proto::AuditEntry> events;
  for (const auto& [key, condition] : conditions_) {
    if (condition.is_open) {
      events.push_back(decode_entry(entries_.at(condition.last_entry_id)));
    }
  }
  return events;
}

proto::AuditEntry AuditLog::decode_entry(const std::string& encoded) {
  proto::AuditEntry entry;
  KOBALT_CHECK(entry.ParseFromString(encoded));
  return entry;
}

AuditLog::Category AuditLog::get_category(const proto::AuditEntry& entry) {
  const std::string& action = entry.action();
  if (!entry.condition_key().empty()) {
    return kEvents;
  }
  if (action == "snapshot.create" || action == "snapshot.delete" || action == "volume.export") {
    return kSnapshots;
  }
  return action.ends_with(".attach") || action.ends_with(".detach") ? kAttachments : kCommands;
}

}  // namespace kobalt
