#include "monitor/upgrade/finalization.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/mutation.h"

namespace kobalt {

void finalize_upgrade(ChangeDraft& draft) {
  KOBALT_CHECK(!draft.is_finalized());
  spdlog::info("finalizing the upgrade at sequence={}", draft.get_next_sequence());
  draft.mark_finalized();
}

Result<void> check_server_release(bool is_finalized, Release release, ErrorCode code) {
  if (is_finalized && release == Release::kPrevious &&
      !is_mutated("upgrade_admit_outdated_server")) {
    return make_error(code,
                      "the cluster's upgrade is finalized, and this server runs the previous "
                      "release; install the current release");
  }
  return {};
}

Result<void> check_registering_release(const ChangeDraft& draft) {
  return check_server_release(draft.is_finalized(), draft.get_caller().release,
                              ErrorCode::kFailedPrecondition);
}

}  // namespace kobalt
