#include "monitor/status/link_table.h"

#include <algorithm>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/gateways/report_batching.h"
#include "protocol/messages/probe_methods.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDiagnosisInterval = 1s;
/// Exceeds the failure timeout, so that a server that has died is only reported as down.
constexpr Duration kConfirmationDelay = 4s;
constexpr Duration kEntryLifetime = 15s;
/// By then the running gateways have reported to a new leader.
constexpr Duration kFirstReportDelay = 3s;
constexpr Duration kLateRoundTrip = 50ms;
/// Per diagnosis.
constexpr double kDecayFactor = 0.9;

constexpr std::uint32_t kSweepEchoCount = 4;
constexpr std::uint32_t kInvestigationEchoCount = 20;
/// How many gateways, and how many servers, probe a suspect per diagnosis.
constexpr int kInvestigatorCount = 5;
/// Servers investigate more suspects than this with one prober each. So many have a common cause,
/// such as busy cores, which the probes would make worse.
constexpr std::size_t kMaxSeparateSuspectCount = 32;
/// The probers of one kind together cover all servers in this many reports each, at most.
constexpr std::size_t kReportsPerSweep = 4;

/// These bound the monitors' work in a large cluster.
constexpr Duration kMinReportSpacing = 2ms;
/// Each probe of one server by another opens a connection.
constexpr Duration kMinServerReportSpacing = 6ms;
constexpr Duration kMinEchoSpacing = 10ms;
constexpr std::size_t kMaxProberCount = 100'000;

LinkState classify_sample(const proto::LinkSample& sample) {
  if (sample.echo_count() == 0) {
    return LinkState::kFailed;
  }
  return Duration(sample.min_round_trip_nanoseconds()) >= kLateRoundTrip ? LinkState::kLate
                                                                         : LinkState::kGood;
}

bool are_in_different_racks(const ClusterMap& map, ServerId first_id, ServerId second_id) {
  const ServerEntry* first = find_value(map.servers, first_id);
  const ServerEntry* second = find_value(map.servers, second_id);
  return first != nullptr && second != nullptr &&
         (first->rack != second->rack || first->site != second->site);
}

/// If so, a client with those links may need `server_id` for its quorums.
bool has_failed_link_to_other_rack(const absl::btree_map<ServerId, Link>& links,
                                   const ClusterMap& map, ServerId server_id) {
  return std::ranges::any_of(links, [&](const auto& entry) {
    return entry.second.state == LinkState::kFailed &&
           are_in_different_racks(map, entry.first, server_id);
  });
}

}  // namespace

proto::ProbeOrders LinkTable::handle_report(const proto::LinkReport& report,
                                            std::uint64_t credential_id, TimePoint now) {
  const ProberId prober_id{static_cast<ServerId>(report.server_id()), report.gateway_name()};
  proto::ProbeOrders orders;
  // A new leader has not heard from most probers yet.
  const auto server_count = std::ssize(state_.get_map().servers);
  const auto prober_count = std::max(std::ssize(probers_), server_count);
  const Duration report_interval =
      std::max(prober_count * kMinReportSpacing,
               prober_id.is_gateway()
                   ? Duration()
                   : std::min(server_count * kMinServerReportSpacing, kEntryLifetime / 2));
  orders.set_report_interval_nanoseconds(align_report_delay(now, report_interval).count());
  orders.set_monitor_echo_interval_nanoseconds(prober_count * kMinEchoSpacing.count());
  if ((!prober_id.is_gateway() && !is_up(prober_id.server_id)) ||
      (probers_.size() == kMaxProberCount && !probers_.contains(prober_id))) {
    return orders;
  }
  const auto [entry, is_new] = probers_.try_emplace(prober_id);
  Prober& prober = entry->second;
  if (is_new) {
    prober.sweep_index =
        kReportsPerSweep * kMaxProbeTargetCount * ++prober_counts_[prober_id.is_gateway()];
    prober.requested_index = prober_counts_[prober_id.is_gateway()];
    prober.credential_id = credential_id;
    links_.try_emplace(prober_id);
  } else if (prober.credential_id != credential_id) {
    return orders;
  }
  prober.report_time = tracker_.get_running_time();
  for (const proto::LinkSample& sample : report.samples()) {
    if (std::erase(prober.target_ids, sample.server_id()) > 0) {
      record_sample(prober_id, sample);
    }
  }
  for (const std::uint32_t server_id : report.suspect_server_ids()) {
    add_suspect(prober_id, server_id);
  }
  select_targets(prober_id, prober, orders);
  return orders;
}

void LinkTable::add_suspect(const ProberId& prober_id, std::uint32_t server_id) {
  const auto prober = probers_.find(prober_id);
  if (prober != probers_.end() && is_up(static_cast<ServerId>(server_id))) {
    prober->second.suspect_ids.insert(static_cast<ServerId>(server_id));
  }
}

bool LinkTable::is_up(ServerId server_id) const {
  return state_.get_map().servers.contains(server_id) && tracker_.is_up(server_id);
}

bool LinkTable::does_reply_show_split(const ProberId& prober_id, ServerId server_id) const {
  const ClusterMap& map = state_.get_map();
  if (prober_id.is_gateway()) {
    return has_failed_link_to_other_rack(links_.at(prober_id), map, server_id);
  }
  // Programs that use the library send no probes, so the server's own links stand for theirs.
  const auto* own_links = find_value(links_, ProberId{.server_id = server_id});
  return !is_up(server_id) ||
         (own_links != nullptr && has_failed_link_to_other_rack(*own_links, map, server_id) &&
          are_in_different_racks(map, prober_id.server_id, server_id));
}

void LinkTable::record_sample(const ProberId& prober_id, const proto::LinkSample& sample) {
  const auto server_id = static_cast<ServerId>(sample.server_id());
  const Duration now = tracker_.get_running_time();
  if (sample.echo_count() > 0 &&
      absl::c_binary_search(requested_ids_[prober_id.is_gateway()], server_id) &&
      does_reply_show_split(prober_id, server_id)) {
    reply_times_[server_id] = now;
  }
  if (!is_up(server_id)) {
    return;
  }
  Link& link = links_.at(prober_id)[server_id];
  if (const LinkState state = classify_sample(sample); std::exchange(link.state, state) != state) {
    link.state_time = now;
  }
  link.sample_time = now;
  link.credential_id = probers_.at(prober_id).credential_id;
  link.is_confirmed =
      now - std::max(link.state_time, tracker_.get_view(server_id).up_time) >= kConfirmationDelay;
  link.echo_count += std::min(sample.echo_count(), kInvestigationEchoCount);
  link.retransmitted_count += std::min(sample.retransmitted_count(), kInvestigationEchoCount);
  if (prober_id.is_gateway() && link.state != LinkState::kFailed) {
    verified_ids_.insert(server_id);
  }
}

void LinkTable::select_targets(const ProberId& prober_id, Prober& prober,
                               proto::ProbeOrders& orders) {
  prober.target_ids.clear();
  const auto order_probe = [&](ServerId server_id, std::uint32_t echo_count) {
    prober.target_ids.push_back(server_id);
    proto::ProbeOrders::Target& target = *orders.add_targets();
    target.set_server_id(server_id);
    target.set_address(state_.get_map().servers.at(server_id).address);
    target.set_echo_count(echo_count);
  };
  const auto add_target = [&](ServerId server_id, std::uint32_t echo_count, int max_count) {
    if (orders.targets_size() >= max_count || server_id == prober_id.server_id ||
        !is_up(server_id) || absl::c_linear_search(prober.target_ids, server_id)) {
      return false;
    }
    order_probe(server_id, echo_count);
    return true;
  };

  if (const auto& requested_ids = requested_ids_[prober_id.is_gateway()]; !requested_ids.empty()) {
    if (const ServerId server_id = requested_ids[prober.requested_index++ % requested_ids.size()];
        server_id != prober_id.server_id && state_.get_map().servers.contains(server_id)) {
      order_probe(server_id, kSweepEchoCount);
    }
  }

  // The sweep keeps one target, which shows whether the prober can reach any server.
  constexpr int kMaxSuspectCount = kMaxProbeTargetCount - 1;
  for (const auto& [server_id, link] : links_.at(prober_id)) {
    if (link.state != LinkState::kGood) {
      add_target(server_id, kSweepEchoCount, kMaxSuspectCount);
    }
  }
  for (const ServerId server_id : std::exchange(prober.suspect_ids, {})) {
    add_target(server_id, kInvestigationEchoCount, kMaxSuspectCount);
  }
  auto& investigations = investigations_[prober_id.is_gateway()];
  for (auto entry = investigations.begin();
       entry != investigations.end() && orders.targets_size() < kMaxSuspectCount;) {
    const bool is_finished =
        add_target(entry->first, kInvestigationEchoCount, kMaxSuspectCount) && --entry->second == 0;
    entry = is_finished ? investigations.erase(entry) : std::next(entry);
  }

  const std::size_t sweep_count = std::min<std::size_t>(
      {1 + up_server_ids_.size() / (kReportsPerSweep * prober_counts_[prober_id.is_gateway()]),
       up_server_ids_.size(), kMaxProbeTargetCount - prober.target_ids.size()});
  for (std::size_t count = 0; count < sweep_count; ++count) {
    add_target(up_server_ids_[prober.sweep_index++ % up_server_ids_.size()], kSweepEchoCount,
               kMaxProbeTargetCount);
  }
}

void LinkTable::update_diagnosis() {
  const Duration now = tracker_.get_running_time();
  if (now < next_diagnosis_time_) {
    return;
  }
  next_diagnosis_time_ = now + kDiagnosisInterval;
  up_server_ids_.clear();
  requested_ids_ = {};
  for (const auto& [server_id, entry] : state_.get_map().servers) {
    if (tracker_.is_up(server_id)) {
      up_server_ids_.push_back(server_id);
    }
    if (tracker_.get_view(server_id).assessment.needs_probe) {
      requested_ids_[0].push_back(server_id);
      if (tracker_.is_up(server_id)) {
        requested_ids_[1].push_back(server_id);
      }
    }
  }
  expire_entries();
  diagnosis_ = diagnose_links(links_, state_.get_map());
  start_investigations();
}

void LinkTable::expire_entries() {
  const Duration oldest_time = tracker_.get_running_time() - kEntryLifetime;
  absl::erase_if(verified_ids_, [this](ServerId server_id) { return !is_up(server_id); });
  absl::erase_if(reply_times_, [&](const auto& entry) {
    return entry.second < oldest_time || !tracker_.get_view(entry.first).assessment.needs_probe;
  });
  absl::erase_if(probers_, [&](const auto& entry) {
    const auto& [prober_id, prober] = entry;
    const bool is_gone =
        prober.report_time < oldest_time || !(prober_id.is_gateway() || is_up(prober_id.server_id));
    if (is_gone) {
      links_.erase(prober_id);
      --prober_counts_[prober_id.is_gateway()];
    }
    return is_gone;
  });
  for (auto& [prober_id, links] : links_) {
    absl::erase_if(links, [&](const auto& entry) {
      return entry.second.sample_time < oldest_time || !is_up(entry.first);
    });
    for (auto& [server_id, link] : links) {
      link.echo_count *= kDecayFactor;
      link.retransmitted_count *= kDecayFactor;
    }
  }
}

void LinkTable::start_investigations() {
  // A prober keeps probing its own bad links, so enough of those need no further one.
  absl::btree_map<ServerId, std::array<int, 2>> bad_link_counts;
  for (const auto& [prober_id, links] : links_) {
    for (const auto& [server_id, link] : links) {
      if (link.state != LinkState::kGood || link.retransmitted_count > 0.5) {
        bad_link_counts[server_id][prober_id.is_gateway()] +=
            link.state == LinkState::kGood ? 0 : 1;
      }
    }
  }
  for (const ServerId server_id : up_server_ids_) {
    if (awaits_verification(server_id)) {
      bad_link_counts.try_emplace(server_id);
    }
  }
  for (const bool is_gateway : {false, true}) {
    investigations_[is_gateway].clear();
    for (const auto& [server_id, counts] : bad_link_counts) {
      if (counts[is_gateway] < 2 * kInvestigatorCount ||
          !diagnosis_.unreachable_ids.contains(server_id)) {
        investigations_[is_gateway][server_id] =
            is_gateway || bad_link_counts.size() <= kMaxSeparateSuspectCount ? kInvestigatorCount
                                                                             : 1;
      }
    }
  }
}

bool LinkTable::awaits_verification(ServerId server_id) const {
  const bool may_have_gateways =
      diagnosis_.sound_gateway_count > 0 || tracker_.get_running_time() < kFirstReportDelay;
  return may_have_gateways && state_.get_last_volume_id() != 0 && tracker_.is_up(server_id) &&
         state_.get_partition_count(server_id) == 0 && !verified_ids_.contains(server_id) &&
         !diagnosis_.unused_ids.contains(server_id) && !is_mutated("link_skip_verification");
}

Reachability LinkTable::get_reachability(ServerId server_id) const {
  if (diagnosis_.unreachable_ids.contains(server_id)) {
    return Reachability::kUnreachable;
  }
  return diagnosis_.unused_ids.contains(server_id) || awaits_verification(server_id)
             ? Reachability::kUnverified
             : Reachability::kReachable;
}

}  // namespace kobalt
