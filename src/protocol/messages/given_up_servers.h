#pragma once

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include "base/result.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// Fails with kFailedPrecondition unless `request` gives up each unreadable server of `reply`.
inline Result<void> check_given_up(const proto::AcceptLossRequest& request,
                                   const proto::AcceptLossReply& reply) {
  const auto& server_ids = reply.unreadable_server_ids();
  if (absl::c_all_of(server_ids, [&](std::uint32_t server_id) {
        return absl::c_linear_search(request.given_up_server_ids(), server_id);
      })) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "copies on servers {} cannot be read, and may have the latest writes. Bring "
                    "those servers and their disks back, or add --give-up {}",
                    fmt::join(server_ids, ", "), fmt::join(server_ids, ","));
}

}  // namespace kobalt
