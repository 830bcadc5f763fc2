#include "monitor/commit/founding.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {

Result<void> check_founded(const ClusterState& state) {
  // An earlier release founded its cluster without an id.
  if (state.get_founding_id() != 0 || state.get_map().epoch > 1 ||
      !state.is_enabled(Feature::kClusterHistory) || is_mutated("empty_etcd_founds_cluster")) {
    return {};
  }
  return make_error(ErrorCode::kStaleMonitors,
                    "etcd holds no cluster; if it was erased, start the servers and run `kobalt "
                    "cluster recover`; to found a new cluster, run `kobalt status` on the machine "
                    "that ran `kobalt cluster init`");
}

std::optional<std::uint64_t> find_client_founding_id(const ClusterState& state) {
  return state.is_enabled(Feature::kClusterHistory) && check_founded(state)
             ? std::optional(state.get_founding_id())
             : std::nullopt;
}

Result<void> check_client_founding(const ClusterState& state,
                                   std::optional<std::uint64_t> founding_id) {
  if (!founding_id || *founding_id >= state.get_founding_id()) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "etcd holds a second cluster (founding_id={}), and this client has used the "
                    "first (founding_id={}); start the first one's servers and run `kobalt cluster "
                    "recover`, or restart the client or gateway if that cluster is given up",
                    state.get_founding_id(), *founding_id);
}

void found_cluster(ChangeDraft& draft, std::uint64_t unix_milliseconds) {
  if (!check_founded(draft.get_state())) {
    proto::HistoryId history_id;
    history_id.set_founding_id(std::max<std::uint64_t>(unix_milliseconds, 1));
    draft.set_history_id(history_id);
  }
}

}  // namespace kobalt
