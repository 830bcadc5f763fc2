#include "placement/topology.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string_view>
#include <utility>

namespace kobalt {

bool has_sites(const absl::btree_map<ServerId, ServerEntry>& servers) {
  bool has_any_site = false;
  for (const auto& [server_id, entry] : servers) {
    // A server that is known only from a recovered row has no labels yet.
    if (entry.site.empty() && !entry.host.empty()) {
      return false;
    }
    has_any_site |= !entry.site.empty();
  }
  return has_any_site;
}

Topology::Topology(const absl::btree_map<ServerId, ServerEntry>& servers)
    : locations_(servers.empty() ? 0 : std::size_t{servers.rbegin()->first} + 1) {
  const bool uses_sites = has_sites(servers);
  absl::flat_hash_map<std::string_view, std::uint32_t> site_numbers;
  absl::flat_hash_map<std::pair<std::uint32_t, std::string_view>, std::uint32_t> rack_numbers;
  absl::flat_hash_map<std::string_view, Location> host_locations;
  host_locations.reserve(servers.size());
  std::vector<bool> is_rack_labelled;
  std::uint32_t host_count = 0;
  const auto add_host = [&](const ServerEntry& entry) {
    const std::string_view site = uses_sites ? entry.site : std::string_view();
    Location location{.site = site_numbers.try_emplace(site, site_numbers.size()).first->second,
                      .rack = static_cast<std::uint32_t>(is_rack_labelled.size()),
                      .host = host_count++};
    if (!entry.rack.empty()) {
      location.rack =
          rack_numbers.try_emplace({location.site, entry.rack}, location.rack).first->second;
    }
    if (location.rack == is_rack_labelled.size()) {
      is_rack_labelled.push_back(!entry.rack.empty());
    }
    return location;
  };

  absl::flat_hash_set<std::uint32_t> weighted_sites;
  absl::flat_hash_set<std::uint32_t> weighted_racks;
  for (const auto& [server_id, entry] : servers) {
    const auto [host, is_new] = host_locations.try_emplace(entry.host);
    if (is_new || entry.host.empty()) {
      host->second = add_host(entry);
    }
    locations_[server_id] = host->second;
    if (entry.weight > 0) {
      weighted_sites.insert(host->second.site);
      weighted_racks.insert(host->second.rack);
    }
  }
  site_count_ = weighted_sites.size();
  rack_count_ = std::ranges::count_if(weighted_racks, [&](std::uint32_t rack) {
    return is_rack_labelled[rack] || weighted_racks.size() >= kReplicaCount;
  });
  labelled_rack_count_ = rack_numbers.size();
}

std::size_t Topology::count_shared_domains(const ServerSet& servers, DomainLevel level) const {
  std::size_t pair_count = 0;
  for (std::size_t index = 1; index < servers.size(); ++index) {
    pair_count += std::count_if(servers.begin(), servers.begin() + index, [&](ServerId other_id) {
      return locations_[other_id].*level == locations_[servers[index]].*level;
    });
  }
  return pair_count;
}

Location assign_location_in_rotation(std::uint32_t index, std::uint32_t site_count,
                                     std::uint32_t rack_count) {
  const std::uint32_t stride = std::max(site_count, 1U);
  Location location{.site = index % stride, .host = index};
  if (rack_count > 0) {
    const std::uint32_t site_rack_count = (rack_count - location.site - 1) / stride + 1;
    location.rack = location.site + stride * (index / stride % site_rack_count);
  }
  return location;
}

Result<void> validate_rotation(std::uint32_t site_count, std::uint32_t rack_count) {
  if (rack_count > 0 && rack_count < site_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--racks {} is less than --sites {}, and a rack lies in one site", rack_count,
                      site_count);
  }
  return {};
}

}  // namespace kobalt
