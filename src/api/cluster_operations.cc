#include "api/cluster_operations.h"

#include <absl/strings/numbers.h>

#include <span>

#include "admin/audit_log.h"
#include "admin/disks.h"
#include "admin/gateways.h"
#include "admin/health.h"
#include "admin/servers.h"
#include "api/openapi_text.h"
#include "api/request_parser.h"
#include "protocol/messages/audit_log_methods.h"

namespace kobalt {
namespace {

ServerId get_server_id(const ApiCall& call) {
  return static_cast<ServerId>(call.get_integer("server_id"));
}

Result<HttpResponse> handle_description(const ApiCall& /*call*/) {
  return HttpResponse{static_cast<unsigned>(HttpStatus::ok), std::string(get_openapi_text())};
}

Result<HttpResponse> handle_status(const ApiCall& call) {
  return call.session.call_monitor(kGetStatus, {}).map([&](const proto::ClusterStatus& status) {
    Json json = convert_to_json(status);
    json["down_monitors"] = list_down_monitors(call.session, status.leader_address());
    return make_json_response(json);
  });
}

Result<HttpResponse> handle_server_list(const ApiCall& call) {
  return call.session.call_monitor(kListServers, {}).map([](const auto& reply) {
    return make_array_response(reply.servers());
  });
}

Result<HttpResponse> handle_membership(proto::Membership membership, const ApiCall& call) {
  return set_membership(call.session, {{get_server_id(call)}}, membership)
      .map([](const std::vector<ServerId>& server_ids) {
        return make_json_response({{"id", server_ids.front()}, {"ids", server_ids}});
      });
}

Result<HttpResponse> handle_maintenance(const ApiCall& call) {
  const bool is_in_maintenance = call.get_flag("is_in_maintenance");
  return set_maintenance(call.session, {{get_server_id(call)}}, is_in_maintenance)
      .map([&](const std::vector<ServerId>& server_ids) {
        return make_json_response({{"ids", server_ids}, {"is_in_maintenance", is_in_maintenance}});
      });
}

Result<HttpResponse> handle_stop_check(const ApiCall& call) {
  return check_ok_to_stop(call.session, {{get_server_id(call)}}).map([] {
    return make_json_response({{"is_ok_to_stop", true}});
  });
}

Result<HttpResponse> handle_disk_list(const ApiCall& call) {
  return fetch_disks(call.session, get_server_id(call)).map([](const auto& reply) {
    return make_array_response(reply.disks());
  });
}

Result<HttpResponse> handle_disk_goal(proto::DiskGoal goal, const ApiCall& call) {
  const std::string disk_id = call.get_string("disk_id");
  return set_disk_goal(call.session, disk_id, goal).map([&] {
    return make_json_response({{"id", disk_id}});
  });
}

Result<HttpResponse> handle_gateway_list(const ApiCall& call) {
  return call.session.call_monitor(kListGateways, {}).map([](const proto::GatewayList& list) {
    return make_json_response(convert_to_json(list));
  });
}

/// Returns up to `limit` entries that precede `end_entry_id`, which is the cursor.
Result<HttpResponse> read_log_page(const ApiCall& call, proto::ReadAuditLogRequest request,
                                   std::uint64_t end_entry_id) {
  // The later entries determine which volumes a name selects, so those are read again.
  if (request.name().empty()) {
    request.set_end_entry_id(end_entry_id);
  }
  const std::uint64_t limit = call.get_integer("limit");
  std::vector<proto::AuditEntry> entries;
  const auto add_entry = [&](const proto::AuditEntry& entry) {
    if (end_entry_id == 0 || entry.entry_id() < end_entry_id) {
      entries.push_back(entry);
    }
    return entries.size() <= limit;
  };
  return visit_audit_log(call.session, request, add_entry).map([&] {
    HttpResponse response =
        make_array_response(std::span(entries).first(std::min(limit, entries.size())));
    if (entries.size() > limit) {
      const std::string cursor = std::to_string(entries[limit - 1].entry_id());
      response.headers.emplace_back("Link", format_next_link(call.request.target, cursor));
    }
    return response;
  });
}

Result<HttpResponse> handle_log(const ApiCall& call) {
  auto request = call.session.make_request<proto::ReadAuditLogRequest>(call.get_string("volume"));
  request.set_action_prefix(call.get_string("action"));
  if (const std::chrono::seconds max_age(call.get_integer("since_seconds")); max_age.count() > 0) {
    request.set_max_age_milliseconds(max_age / std::chrono::milliseconds(1));
  }
  std::uint64_t end_entry_id = 0;
  if (const std::string cursor = call.get_string("cursor");
      !cursor.empty() && !absl::SimpleAtoi(cursor, &end_entry_id)) {
    return make_error(ErrorCode::kInvalidArgument, R"("cursor" must come from a Link header)");
  }
  return read_log_page(call, request, end_entry_id);
}

}  // namespace

OperationTable list_cluster_operations() {
  return {{"get_description", handle_description},
          {"get_status", handle_status},
          {"list_servers", handle_server_list},
          {"drain_server", std::bind_front(handle_membership, proto::MEMBERSHIP_DRAINING)},
          {"undrain_server", std::bind_front(handle_membership, proto::MEMBERSHIP_ACTIVE)},
          {"set_maintenance", handle_maintenance},
          {"check_ok_to_stop", handle_stop_check},
          {"list_disks", handle_disk_list},
          {"drain_disk", std::bind_front(handle_disk_goal, proto::DISK_GOAL_DRAIN)},
          {"undrain_disk", std::bind_front(handle_disk_goal, proto::DISK_GOAL_USE)},
          {"list_gateways", handle_gateway_list},
          {"read_log", handle_log}};
}

}  // namespace kobalt
