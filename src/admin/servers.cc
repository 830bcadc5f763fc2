#include "admin/servers.h"

#include <fmt/ranges.h>

#include <set>
#include <string_view>

namespace kobalt {
namespace {

std::string describe_labels(const ServerSelection& selection) {
  if (selection.rack.empty()) {
    return fmt::format("site \"{}\"", selection.site);
  }
  return fmt::format("rack \"{}\"{}", selection.rack,
                     selection.site.empty() ? "" : fmt::format(" of site \"{}\"", selection.site));
}

Result<std::vector<ServerId>> select_servers(Session& session, const ServerSelection& selection) {
  const bool has_labels = !selection.rack.empty() || !selection.site.empty();
  if (selection.server_ids.empty() != has_labels) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give either server ids or --rack RACK or --site SITE");
  }
  if (!has_labels) {
    return selection.server_ids;
  }
  const Result<proto::ListServersReply> reply = session.call_monitor(kListServers, {});
  if (!reply) {
    return forward_error(reply);
  }
  std::vector<ServerId> server_ids;
  std::set<std::string_view> sites;
  for (const proto::ServerStatus& server : reply->servers()) {
    if ((selection.rack.empty() || server.rack() == selection.rack) &&
        (selection.site.empty() || server.site() == selection.site)) {
      server_ids.push_back(static_cast<ServerId>(server.server_id()));
      sites.insert(server.site());
    }
  }
  if (server_ids.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no server is in {}; `kobalt server list` shows the racks and sites",
                      describe_labels(selection));
  }
  sites.erase("");
  if (sites.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} exists in the sites {}; add --site SITE",
                      describe_labels(selection), fmt::join(sites, ", "));
  }
  return server_ids;
}

}  // namespace

Result<std::vector<ServerId>> set_membership(Session& session, const ServerSelection& selection,
                                             proto::Membership membership,
                                             bool is_data_loss_confirmed) {
  Result<std::vector<ServerId>> server_ids = select_servers(session, selection);
  if (!server_ids) {
    return server_ids;
  }
  for (auto server_id = server_ids->begin(); server_id != server_ids->end(); ++server_id) {
    proto::SetMembershipRequest request;
    request.set_server_id(*server_id);
    request.mutable_following_server_ids()->Add(server_id + 1, server_ids->end());
    request.set_membership(membership);
    request.set_is_data_loss_confirmed(is_data_loss_confirmed);
    if (const auto reply = session.call_monitor(kSetMembership, request); !reply) {
      return forward_error(reply);
    }
  }
  return server_ids;
}

Result<void> check_ok_to_stop(Session& session, const ServerSelection& selection) {
  const Result<proto::CheckStopReply> reply =
      select_servers(session, selection).and_then([&](const std::vector<ServerId>& server_ids) {
        proto::CheckStopRequest request;
        request.mutable_server_ids()->Add(server_ids.begin(), server_ids.end());
        return session.call_monitor(kCheckStop, request);
      });
  if (!reply) {
    return forward_error(reply);
  }
  if (reply->stalling_partition_count() > 0) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "stopping these servers would stall {} partitions{}{}; stop fewer at once, or "
        "first fix what `kobalt status` reports and run `kobalt wait --healthy`",
        reply->stalling_partition_count(), reply->objection().empty() ? "" : ", and ",
        reply->objection());
  }
  if (!reply->objection().empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "{}; see `kobalt status`",
                      reply->objection());
  }
  return {};
}

Result<std::vector<ServerId>> set_maintenance(Session& session, const ServerSelection& selection,
                                              bool is_in_maintenance) {
  return select_servers(session, selection).and_then([&](const std::vector<ServerId>& server_ids) {
    proto::SetMaintenanceRequest request;
    request.mutable_server_ids()->Add(server_ids.begin(), server_ids.end());
    request.set_is_in_maintenance(is_in_maintenance);
    return session.call_monitor(kSetMaintenance, request).map([&](const proto::Empty&) {
      return server_ids;
    });
  });
}

bool is_server_removed(Session& session, ServerId server_id) {
  // The map also shows that the monitors accept the credential, whose refusal has the same code.
  const Result<ClusterMap> map = session.fetch_map();
  if (!map || map->servers.contains(server_id)) {
    return false;
  }
  proto::GetRegistrationRequest request;
  request.set_server_id(server_id);
  return get_error_code(session.call_monitor(kGetRegistration, request)) ==
         ErrorCode::kPermissionDenied;
}

}  // namespace kobalt
