#pragma once

#include <absl/container/btree_set.h>

#include <string>
#include <vector>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"

namespace kobalt {

/// Returns the site for the map entry of a registering server. One that names none keeps its own.
/// Fails with kFailedPrecondition for a new server without a site in a cluster that has sites,
/// because it would suspend their separation.
Result<std::string> select_site(const ChangeDraft& draft,
                                const proto::RegisterServerRequest& request);

/// Stores the sites of the servers that registered before the upgrade was finalized.
void adopt_reported_sites(ChangeDraft& draft, const ServerTracker& tracker);

/// Returns the sites that have one of `failed_ids`, and in which every other server with weight is
/// down. Empty for a cluster of fewer than two sites.
std::vector<std::string> list_failed_sites(const ClusterMap& map, const ServerTracker& tracker,
                                           const absl::btree_set<ServerId>& failed_ids);

}  // namespace kobalt
