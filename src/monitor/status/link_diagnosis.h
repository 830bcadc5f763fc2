#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <compare>
#include <string>
#include <vector>

#include "placement/cluster_map.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// A server, or a gateway if `server_id` is 0.
struct ProberId {
  [[nodiscard]] bool is_gateway() const { return server_id == 0; }
  [[nodiscard]] std::string describe_prober() const;
  friend auto operator<=>(const ProberId&, const ProberId&) = default;

  ServerId server_id = 0;
  std::string gateway_name;
};

enum class LinkState : std::uint8_t { kGood, kLate, kFailed };

/// What one prober has recently found out about one server.
struct Link {
  /// The prober's. Unlike its name, it is authenticated.
  std::uint64_t credential_id = 0;
  /// Of the last probe.
  LinkState state = LinkState::kGood;
  /// The state has lasted long enough to rule out a restart or a pause of either end.
  bool is_confirmed = false;
  /// Both decay.
  double echo_count = 0;
  double retransmitted_count = 0;
  /// Readings of the leader's running time.
  Duration state_time{};
  Duration sample_time{};
};

/// By prober, and then by server.
using LinkMatrix = absl::btree_map<ProberId, absl::btree_map<ServerId, Link>>;

struct LinkDiagnosis {
  std::vector<proto::Finding> findings;
  /// Most of the gateways, or most of the servers, that probed them cannot reach them. That takes
  /// at least two, and two credentials unless all probers of that kind share one, so that no single
  /// broken or lying machine gets a server drained.
  absl::btree_set<ServerId> unreachable_ids;
  /// No gateway that probed them can reach them.
  absl::btree_set<ServerId> unused_ids;
  /// Every server on which a quorum should not depend.
  absl::btree_set<ServerId> impaired_ids;
  /// The gateways that are not themselves the cause of a fault.
  std::size_t sound_gateway_count = 0;
};

/// Attributes each faulty link to the site, rack, server or gateway that explains the most of them.
/// Requires that the map has every server of `links`.
LinkDiagnosis diagnose_links(const LinkMatrix& links, const ClusterMap& map);

}  // namespace kobalt
