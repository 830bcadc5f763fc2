#include "monitor/upgrade/finalization.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"

namespace kobalt {

void finalize_upgrade(ChangeDraft& draft) {
  KOBALT_CHECK(draft.get_version() < kCurrentVersion);
  spdlog::info("finalizing the upgrade at sequence={}", draft.get_next_sequence());
  draft.raise_version(kCurrentVersion);
  draft.log_action({"cluster.finalize-upgrade", "cluster"});
}

Result<void> check_server_version(ClusterVersion cluster_version, ClusterVersion server_version,
                                  ErrorCode code) {
  if (server_version < cluster_version && !is_mutated("upgrade_admit_outdated_server")) {
    return make_error(code,
                      "the cluster's upgrade is finalized, and this server runs the previous "
                      "release; install the current release");
  }
  return {};
}

Result<void> check_client_version(ClusterVersion cluster_version, ClusterVersion client_version) {
  if (cluster_version == kCurrentVersion && client_version < kMinFinalizedClientVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster's upgrade is finalized, and this program runs release 0.2.0; "
                      "install the current release");
  }
  return {};
}

Result<void> check_map_readable(const ClusterMap& map, ClusterVersion client_version) {
  if (client_version < kMinFinalizedClientVersion &&
      std::ranges::any_of(map.rows, &PartitionRow::forced_epoch)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a loss was accepted, and release 0.2.0 cannot read the cluster map after "
                      "that; install the current release");
  }
  return {};
}

Result<void> check_registering_version(const ChangeDraft& draft) {
  return check_server_version(draft.get_version(), draft.get_caller().version,
                              ErrorCode::kFailedPrecondition);
}

}  // namespace kobalt
