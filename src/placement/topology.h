#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "placement/cluster_map.h"

namespace kobalt {

/// The failure domains of a server, numbered from 0 at each level. A host lies in one rack, and a
/// rack in one site.
struct Location {
  std::uint32_t site = 0;
  std::uint32_t rack = 0;
  std::uint32_t host = 0;
};

using DomainLevel = std::uint32_t Location::*;

/// Returns whether the servers have site labels. Until all of them have one, the labels have no
/// effect, so that no partition moves for a half-labelled layout.
bool has_sites(const absl::btree_map<ServerId, ServerEntry>& servers);

/// Returns the most replicas of a partition that one of `domain_count` sites or racks should hold.
constexpr std::uint32_t get_max_replicas_per_domain(std::size_t domain_count) {
  return domain_count >= kReplicaCount ? 1 : kReplicaCount - (domain_count > 1 ? 1 : 0);
}

/// Interprets the servers' labels. Without has_sites, all servers are in site 0. Equal rack labels
/// in different sites are different racks, and a host without a rack label is a rack of its own. If
/// the servers of one host disagree on its rack or site, the one with the lowest id decides.
class Topology {
 public:
  explicit Topology(const absl::btree_map<ServerId, ServerEntry>& servers);

  /// Requires `server_id` to be one of the constructor's servers.
  [[nodiscard]] const Location& get_location(ServerId server_id) const {
    return locations_[server_id];
  }

  /// These count the domains that have weight. A rack without a label counts only among three or
  /// more, because one forgotten label must not put a replica of every partition on that host.
  [[nodiscard]] std::size_t get_site_count() const { return site_count_; }
  [[nodiscard]] std::size_t get_rack_count() const { return rack_count_; }
  /// Includes the racks without weight.
  [[nodiscard]] std::size_t get_labelled_rack_count() const { return labelled_rack_count_; }

  /// Returns the number of pairs of `servers` that share a domain.
  [[nodiscard]] std::size_t count_shared_domains(const ServerSet& servers, DomainLevel level) const;

 private:
  /// Indexed by server id.
  std::vector<Location> locations_;
  std::size_t site_count_ = 0;
  std::size_t rack_count_ = 0;
  std::size_t labelled_rack_count_ = 0;
};

/// Returns the location of host `index` when hosts fill the sites in rotation, and those of a site
/// its racks. A count of 0 means no such labels. Requires a rack for each site, or no racks.
Location assign_location_in_rotation(std::uint32_t index, std::uint32_t site_count,
                                     std::uint32_t rack_count);
/// Fails with kInvalidArgument if the counts do not meet that requirement.
Result<void> validate_rotation(std::uint32_t site_count, std::uint32_t rack_count);

}  // namespace kobalt
