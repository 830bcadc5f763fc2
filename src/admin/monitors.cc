#include "admin/monitors.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "admin/polling.h"
#include "base/host_port.h"
#include "deploy/etcd_membership.h"
#include "io/socket_address.h"
#include "protocol/messages/machine_methods.h"

namespace kobalt {
namespace {

/// etcd refuses a change of its members until they have been connected for 5 s.
constexpr Duration kChangeTimeout = std::chrono::seconds(30);

template <typename Request, typename Reply>
Result<Reply> call_one_monitor(Session& session, const std::string& address,
                               Method<Request, Reply> method, const Request& request) {
  RpcChannel channel(session.get_rpc_context(), address, 2 * RpcChannel::kMinSilenceTimeout);
  return session.get_loop().wait_for_result<Reply>([&](Callback<Reply> callback) {
    channel.call_method(method, request, kChangeTimeout, std::move(callback));
  });
}

Result<void> learn_monitors(Session& session, const MonitorSet& monitors) {
  return session.get_loop().wait_for_result<void>([&](Callback<void> callback) {
    session.get_runtime().learn_monitors(monitors, std::move(callback));
  });
}

/// Adds the port of the other monitors to an address without one.
std::string complete_address(const MonitorSet& monitors, const std::string& address) {
  return parse_host_port(address)
             ? address
             : format_host_port(address, parse_host_port(monitors.addresses.front())->port);
}

Result<MonitorSurvey> prepare_change(Session& session) {
  Result<MonitorSurvey> survey = survey_monitors(session);
  if (!survey) {
    return survey;
  }
  if (survey->monitors.addresses.size() != survey->monitors.etcd_endpoints.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "kobalt.toml must have one of etcd_endpoints for each of monitor_addresses");
  }
  return survey;
}

/// Stores the next revision of `monitors` on a majority of `recipients`, and on this machine.
Result<void> publish_change(Session& session, MonitorSet& monitors,
                            const std::vector<std::string>& recipients) {
  ++monitors.revision;
  std::size_t stored_count = 0;
  Result<void> failure;
  for (const std::string& address : recipients) {
    if (Result<void> stored =
            call_one_monitor(session, address, kStoreMonitorSet, encode_monitor_set(monitors))
                .map(kIgnoreReply)) {
      ++stored_count;
    } else if (stored.error().code == ErrorCode::kConflict) {
      return stored;
    } else {
      failure = std::move(stored);
    }
  }
  return 2 * stored_count > recipients.size() ? learn_monitors(session, monitors) : failure;
}

Result<void> request_member_removal(Session& session, const std::string& executor,
                                    const proto::RemoveEtcdMemberRequest& request) {
  return poll_condition(session.get_front_end(), "etcd to remove the member", kChangeTimeout,
                        [&](Duration /*timeout*/) {
                          return call_one_monitor(session, executor, kRemoveEtcdMember, request)
                              .map([](const proto::Empty& /*reply*/) { return PendingWork(); });
                        });
}

}  // namespace

Result<MonitorSurvey> survey_monitors(Session& session) {
  MonitorSurvey survey{session.get_runtime().get_monitors()};
  for (const std::string& address : survey.monitors.addresses) {
    const Result<proto::MonitorDescription> reply =
        call_one_monitor(session, address, kDescribeMonitor, {});
    if (!reply) {
      survey.states.push_back(MonitorState::kDown);
    } else if (const MonitorSet known = decode_monitor_set(reply->monitors());
               is_newer(known, survey.monitors)) {
      return learn_monitors(session, known).and_then([&] { return survey_monitors(session); });
    } else {
      survey.states.push_back(reply->is_leader() ? MonitorState::kLeader : MonitorState::kFollower);
    }
  }
  return survey;
}

Result<std::string> add_monitor(Session& session, const std::string& address) {
  std::string added = complete_address(session.get_runtime().get_monitors(), address);
  const std::optional<HostPort> parsed = parse_host_port(added);
  if (!parsed || parsed->port == 0 || !resolve_advertised_address(added, NameLookup::kForbidden)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a machine's IP address, such as 192.0.2.4 or [2001:db8::4]",
                      address);
  }
  Result<MonitorSurvey> survey = prepare_change(session);
  if (!survey) {
    return forward_error(survey);
  }
  MonitorSet& monitors = survey->monitors;
  if (std::ranges::count(monitors.addresses, added) > 0) {
    return added;
  }
  // A new etcd member raises the quorum before it can vote.
  if (const auto down = std::ranges::find(survey->states, MonitorState::kDown);
      down != survey->states.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "monitor {} is down or has not joined; start it or remove it first",
                      monitors.addresses[down - survey->states.begin()]);
  }
  const std::string& first_url = monitors.etcd_endpoints.front();
  std::string url = first_url.substr(0, first_url.rfind('/') + 1) +
                    format_host_port(parsed->host, parse_url_host_port(first_url)->port);
  if (std::ranges::count(monitors.etcd_endpoints, url) > 0) {
    return make_error(ErrorCode::kAlreadyExists, "the machine {} has a monitor already",
                      parsed->host);
  }
  const std::vector<std::string> recipients = monitors.addresses;
  monitors.addresses.push_back(added);
  monitors.etcd_endpoints.push_back(std::move(url));
  return publish_change(session, monitors, recipients).map([&] { return std::string(added); });
}

Result<void> exclude_absent_monitors(Session& session) {
  Result<MonitorSurvey> survey;
  const auto describe_down_monitors = [](const MonitorSurvey& present) {
    const auto down_count = std::ranges::count(present.states, MonitorState::kDown);
    return down_count == 0 ? PendingWork() : fmt::format("{} are down", down_count);
  };
  // A monitor that has just joined would lose its etcd member.
  const Result<void> are_all_up = poll_condition(session.get_front_end(), "the monitors to start",
                                                 kDeadMemberTimeout, [&](Duration /*timeout*/) {
                                                   survey = survey_monitors(session);
                                                   return survey.map(describe_down_monitors);
                                                 });
  if (are_all_up || !survey) {
    return survey.map(kIgnoreReply);
  }
  const std::vector<MonitorState>& states = survey->states;
  const std::vector<std::string>& addresses = survey->monitors.addresses;
  for (std::size_t index = 0; index < states.size(); ++index) {
    if (states[index] == MonitorState::kDown) {
      session.get_front_end().show_warning(
          fmt::format("Monitor {} is down. If it has not joined the new etcd, delete its etcd "
                      "directory and join it again.",
                      addresses[index]));
    }
  }
  return request_member_removal(session,
                                addresses[std::ranges::max_element(states) - states.begin()], {});
}

Result<std::string> remove_monitor(Session& session, const std::string& address) {
  Result<MonitorSurvey> survey = prepare_change(session);
  if (!survey) {
    return forward_error(survey);
  }
  MonitorSet& monitors = survey->monitors;
  std::vector<MonitorState>& states = survey->states;
  const std::string removed = complete_address(monitors, address);
  const auto index = std::ranges::find(monitors.addresses, removed) - monitors.addresses.begin();
  if (index == std::ssize(states)) {
    return make_error(ErrorCode::kNotFound, "{} is not one of the monitors {}", removed,
                      fmt::join(monitors.addresses, ", "));
  }
  proto::RemoveEtcdMemberRequest request;
  request.set_etcd_endpoint(monitors.etcd_endpoints[index]);
  monitors.addresses.erase(monitors.addresses.begin() + index);
  monitors.etcd_endpoints.erase(monitors.etcd_endpoints.begin() + index);
  states.erase(states.begin() + index);
  const auto up_count = std::ssize(states) - std::ranges::count(states, MonitorState::kDown);
  if (2 * up_count <= std::ssize(states)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without {}, only {} of {} monitors would be up", removed, up_count,
                      states.size());
  }
  const std::string& executor =
      monitors.addresses[std::ranges::max_element(states) - states.begin()];
  return request_member_removal(session, executor, request)
      .and_then([&] { return publish_change(session, monitors, monitors.addresses); })
      .map([&] {
        // Otherwise it learns of its removal from the leader.
        std::ignore =
            call_one_monitor(session, removed, kStoreMonitorSet, encode_monitor_set(monitors));
        return std::string(removed);
      });
}

}  // namespace kobalt
