#include "monitor/commit/founding.h"

#include <algorithm>

#include "base/mutation.h"

namespace kobalt {

Result<void> check_founded(const ClusterState& state) {
  // An earlier release founded its cluster without an id.
  if (state.get_commits().history_id().founding_id() != 0 || state.get_map().epoch > 1 ||
      !state.is_enabled(Feature::kClusterHistory) || is_mutated("empty_etcd_founds_cluster")) {
    return {};
  }
  return make_error(ErrorCode::kStaleMonitors,
                    "etcd holds no cluster; if it was erased, start the servers and run `kobalt "
                    "cluster recover`; to found a new cluster, run `kobalt status` on the machine "
                    "that ran `kobalt cluster init`");
}

void found_cluster(ChangeDraft& draft, std::uint64_t unix_milliseconds) {
  if (!check_founded(draft.get_state())) {
    proto::HistoryId history_id;
    history_id.set_founding_id(std::max<std::uint64_t>(unix_milliseconds, 1));
    draft.set_history_id(history_id);
  }
}

}  // namespace kobalt
