#include "monitor/servers/sites.h"

#include <algorithm>
#include <string_view>

#include "base/label.h"
#include "placement/topology.h"

namespace kobalt {

Result<std::string> select_site(const ChangeDraft& draft,
                                const proto::RegisterServerRequest& request) {
  if (!draft.is_enabled(Feature::kSites)) {
    return "";
  }
  if (!request.site().empty()) {
    return request.site();
  }
  if (const ServerEntry* previous = draft.find_entry(static_cast<ServerId>(request.server_id()))) {
    return previous->site;
  }
  if (has_sites(draft.get_state().get_map().servers)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "server_id={} needs --site, because every server of the cluster has a site",
                      request.server_id());
  }
  return "";
}

void adopt_reported_sites(ChangeDraft& draft, const ServerTracker& tracker) {
  if (!draft.is_enabled(Feature::kSites)) {
    return;
  }
  for (const auto& [server_id, committed_entry] : draft.get_state().get_map().servers) {
    const std::string& site = tracker.get_view(server_id).heartbeat.site();
    if (committed_entry.site.empty() && !site.empty() && is_valid_label(site)) {
      ServerEntry entry = committed_entry;
      entry.site = site;
      draft.put_entry(server_id, entry);
    }
  }
}

std::vector<std::string> list_failed_sites(const ClusterMap& map, const ServerTracker& tracker,
                                           const absl::btree_set<ServerId>& failed_ids) {
  if (failed_ids.empty() || !has_sites(map.servers)) {
    return {};
  }
  absl::btree_set<std::string_view> failed_sites;
  absl::btree_set<std::string_view> running_sites;
  for (const auto& [server_id, entry] : map.servers) {
    if (entry.weight == 0) {
      continue;
    }
    if (failed_ids.contains(server_id)) {
      failed_sites.insert(entry.site);
    } else if (tracker.get_view(server_id).liveness != Liveness::kDown) {
      running_sites.insert(entry.site);
    }
  }
  std::vector<std::string> sites;
  for (const std::string_view site : failed_sites) {
    if (!running_sites.contains(site) && failed_sites.size() + running_sites.size() > 1) {
      sites.emplace_back(site);
    }
  }
  return sites;
}

}  // namespace kobalt
