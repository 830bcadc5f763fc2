#include "monitor/audit/audit_query.h"

#include <algorithm>

namespace kobalt {
namespace {

/// Bounds the time for which a page occupies the event loop.
constexpr int kMaxExaminedCount = 8192;

/// Adds the entry's volume to `volume_ids` if the entry calls it `name`.
bool select_by_volume(const proto::AuditEntry& entry, std::string_view name,
                      absl::btree_set<VolumeId>& volume_ids) {
  const std::string_view target = entry.target();
  if (entry.volume_id() != 0 && target.substr(0, target.find('@')) == name) {
    volume_ids.insert(entry.volume_id());
  }
  return volume_ids.contains(entry.volume_id());
}

}  // namespace

Result<proto::AuditLogPage> read_audit_log(const ChangeDraft& draft,
                                           const proto::ReadAuditLogRequest& request,
                                           std::uint64_t unix_milliseconds) {
  absl::btree_set<VolumeId> volume_ids(request.volume_ids().begin(), request.volume_ids().end());
  if (const proto::VolumeRecord* volume = draft.find_volume(request.name())) {
    volume_ids.insert(volume->volume_id());
  }
  const std::uint64_t start_milliseconds =
      request.has_max_age_milliseconds()
          ? unix_milliseconds - std::min(unix_milliseconds, request.max_age_milliseconds())
          : 0;
  const auto& entries = draft.get_state().get_audit_log().get_entries();
  auto end =
      request.end_entry_id() == 0 ? entries.end() : entries.lower_bound(request.end_entry_id());
  proto::AuditLogPage page;
  for (int count = 0; count < kMaxExaminedCount && end != entries.begin(); ++count) {
    proto::AuditEntry entry = AuditLog::decode_entry((--end)->second);
    if ((request.name().empty() || select_by_volume(entry, request.name(), volume_ids)) &&
        entry.unix_milliseconds() >= start_milliseconds &&
        entry.action().starts_with(request.action_prefix())) {
      *page.add_entries() = std::move(entry);
    }
  }
  page.set_next_end_entry_id(end == entries.begin() ? 0 : end->first);
  page.mutable_volume_ids()->Assign(volume_ids.begin(), volume_ids.end());
  return page;
}

}  // namespace kobalt
