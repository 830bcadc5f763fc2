#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "etcd/etcd_endpoint.h"

namespace kobalt {

/// How long a command lets a member start or reconnect before it removes that member.
inline constexpr Duration kDeadMemberTimeout = std::chrono::seconds(12);

/// Returns a member other than that at `own_url` which serves requests. There is none until a
/// majority of a new etcd cluster has started. Blocks.
Result<std::optional<EtcdEndpoint>> find_serving_etcd_member(const ClusterConfig& config,
                                                             const std::string& own_url);

/// Makes `peer`'s cluster expect a member without data at the endpoint of `monitor_index`. It
/// removes the member that has run there, or the one at an address that `config` no longer has: a
/// member that forgot its log must not vote under its old id. Returns the peer URLs of all members.
/// Blocks, and may be repeated.
Result<std::set<std::string>> register_etcd_member(const EtcdEndpoint& peer,
                                                   const ClusterConfig& config,
                                                   std::size_t monitor_index);

/// Blocks.
Result<std::set<std::string>> list_etcd_member_ids(const EtcdEndpoint& peer);

/// Removes those of `member_ids` that do not answer, because etcd admits no member while another is
/// disconnected. Returns their peer URLs. Blocks.
Result<std::vector<std::string>> remove_dead_etcd_members(const EtcdEndpoint& peer,
                                                          const ClusterConfig& config,
                                                          const std::set<std::string>& member_ids);

/// Removes the members that have never started. After etcd was founded again with the same token,
/// the data of the old one would otherwise be admitted under such a member's id. Blocks, and may be
/// repeated.
Result<void> remove_unstarted_etcd_members(const ClusterConfig& config);

/// Removes the member with the client URL `url`, through another one. Blocks, and may be repeated.
Result<void> remove_etcd_member(const ClusterConfig& config, const std::string& url);

}  // namespace kobalt
