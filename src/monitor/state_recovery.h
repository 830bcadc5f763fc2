#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "monitor/cluster_state.h"
#include "protocol/archive.pb.h"

namespace kobalt {

/// Collects what the servers offer to a leader whose state is stale, and derives from the latest
/// archive the state with which the cluster continues. Free of I/O.
class StateRecovery {
 public:
  proto::OfferArchiveReply handle_offer(proto::OfferArchiveRequest request);

  /// Returns the reply to `request`, which has a refusal_reason unless build_snapshot may be
  /// called.
  [[nodiscard]] proto::RecoverClusterReply check_request(
      const proto::RecoverClusterRequest& request, std::uint64_t outage_token) const;

  /// The epoch, and the next generation, volume id and revision, are far above the archive's, and
  /// so above any that was issued and not archived.
  [[nodiscard]] proto::StateChange build_snapshot() const;

 private:
  struct Offer {
    /// Without its content.
    proto::OfferArchiveRequest request;
    std::string received_content;
  };

  /// Returns why the archive may not be the latest state, or an empty string.
  [[nodiscard]] std::string describe_uncertainty() const;
  void adopt_incarnations(ClusterMap& map, proto::StateChange& snapshot) const;

  absl::btree_map<std::uint32_t, Offer> offers_;
  std::optional<ClusterState> archive_;
};

}  // namespace kobalt
