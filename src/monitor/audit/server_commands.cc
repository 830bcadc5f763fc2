#include "monitor/audit/server_commands.h"

namespace kobalt {
namespace {

std::string format_action(std::string_view noun, bool is_drain, bool is_removal) {
  if (is_removal) {
    return fmt::format("{}.remove", noun);
  }
  return fmt::format("{}.{}", noun, is_drain ? "drain" : "undrain");
}

}  // namespace

void log_command(ChangeDraft& draft, const proto::SetMembershipRequest& request) {
  draft.log_action({format_action("server", request.membership() == proto::MEMBERSHIP_DRAINING,
                                  request.membership() == proto::MEMBERSHIP_REMOVING),
                    fmt::format("server {}", request.server_id()),
                    request.is_data_loss_confirmed() ? "data loss confirmed" : ""});
}

void log_command(ChangeDraft& draft, const proto::SetMaintenanceRequest& request) {
  for (const std::uint32_t server_id : request.server_ids()) {
    draft.log_action({"server.maintenance", fmt::format("server {}", server_id),
                      request.is_in_maintenance() ? "on" : "off"});
  }
}

void log_command(ChangeDraft& draft, const proto::SetDiskGoalRequest& request) {
  draft.log_action({format_action("disk", request.goal() == proto::DISK_GOAL_DRAIN,
                                  request.goal() == proto::DISK_GOAL_REMOVE),
                    fmt::format("disk {:016x}", request.disk_id()),
                    request.is_data_loss_confirmed() ? "data loss confirmed" : ""});
}

}  // namespace kobalt
