#include "monitor/commit/site_votes.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {

std::vector<ServerId> select_uncounted_voters(const Topology& topology,
                                              std::span<const ServerId> voter_ids) {
  absl::btree_map<std::uint32_t, std::vector<ServerId>> voters_by_site;
  for (const ServerId server_id : voter_ids) {
    voters_by_site[topology.get_location(server_id).site].push_back(server_id);
  }
  if (voters_by_site.size() < kReplicaCount || is_mutated("sites_count_every_voter")) {
    return {};
  }
  for (auto& [site, server_ids] : voters_by_site) {
    const std::size_t other_count = voter_ids.size() - server_ids.size();
    if (server_ids.size() >= other_count) {
      server_ids.erase(server_ids.begin(),
                       server_ids.begin() + static_cast<std::ptrdiff_t>(other_count - 1));
      std::ranges::sort(server_ids);
      return server_ids;
    }
  }
  return {};
}

}  // namespace kobalt
