#include "monitor/dashboard_routes.h"

#include <absl/strings/ascii.h>

#include "base/map_lookup.h"
#include "monitor/backup/backup_status.h"
#include "monitor/catalog/volume_record.h"
#include "protocol/messages/dashboard_methods.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxMatchCount = 50;

/// Returns the first `limit` volumes whose names begin with `prefix` in any case. It follows only
/// the spellings with which some name begins, so it scans no catalog.
std::vector<VolumeId> find_by_prefix(const ClusterState& state, std::string_view prefix,
                                     std::size_t limit) {
  const auto& ids_by_name = state.get_volume_ids();
  std::vector<VolumeId> volume_ids;
  std::vector<std::string> spellings{""};
  while (!spellings.empty() && volume_ids.size() < limit) {
    const std::string spelling = std::move(spellings.back());
    spellings.pop_back();
    auto entry = ids_by_name.lower_bound(spelling);
    const auto is_match = [&] {
      return entry != ids_by_name.end() && entry->first.starts_with(spelling);
    };
    if (spelling.size() == prefix.size()) {
      for (; is_match() && volume_ids.size() < limit; ++entry) {
        volume_ids.push_back(entry->second);
      }
    } else if (is_match()) {
      const char character = prefix[spelling.size()];
      spellings.push_back(spelling + absl::ascii_tolower(character));
      if (absl::ascii_isalpha(character)) {
        spellings.push_back(spelling + absl::ascii_toupper(character));
      }
    }
  }
  return volume_ids;
}

Result<proto::VolumeMatches> search_volumes(Leader& leader, ChangeDraft& draft,
                                            const proto::VolumeSearch& search) {
  const ClusterState& state = leader.get_state();
  std::vector<VolumeId> volume_ids;
  if (!search.is_exact()) {
    volume_ids = find_by_prefix(state, search.prefix(), kMaxMatchCount + 1);
  } else if (const VolumeId* volume_id = find_value(state.get_volume_ids(), search.prefix())) {
    volume_ids.push_back(*volume_id);
  }
  proto::VolumeMatches reply;
  reply.set_current_time(leader.get_options().read_unix_milliseconds());
  if (volume_ids.size() > kMaxMatchCount) {
    reply.set_has_more(true);
    volume_ids.pop_back();
  }
  for (const VolumeId volume_id : volume_ids) {
    const proto::VolumeRecord& volume = state.get_volumes().at(volume_id);
    proto::VolumeMatches::Match& match = *reply.add_matches();
    *match.mutable_info() = describe_volume(ChangeDraft(state), volume);
    match.mutable_info()->clear_address();
    if (std::optional<proto::VolumeActivity> activity =
            leader.get_activity().describe_activity(volume_id)) {
      *match.mutable_activity() = std::move(*activity);
    }
    if (search.is_exact()) {
      *match.mutable_backups() = list_volume_backups(draft, volume, reply.current_time());
    }
  }
  return reply;
}

}  // namespace

void add_dashboard_routes(RequestRouter& router) {
  router.route_update(kSearchVolumes, RequestRouter::Scope::kQuery, search_volumes);
}

}  // namespace kobalt
