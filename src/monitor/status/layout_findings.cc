#include "monitor/status/layout_findings.h"

#include <absl/container/btree_map.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "base/shell_word.h"
#include "monitor/commit/commit_sets.h"
#include "monitor/servers/sites.h"
#include "monitor/status/findings.h"
#include "placement/topology.h"

namespace kobalt {
namespace {

/// What the loss of one failure domain would cause, the worst first.
struct DomainLoss {
  std::uint32_t lost_partition_count = 0;
  /// Includes the lost ones.
  std::uint32_t stalled_partition_count = 0;
  bool ends_commit_quorum = false;

  friend auto operator<=>(const DomainLoss&, const DomainLoss&) = default;
};

/// Omits the domains whose loss the cluster survives.
absl::btree_map<std::uint32_t, DomainLoss> assess_domain_losses(const ClusterState& state,
                                                                const Topology& topology,
                                                                DomainLevel level) {
  const auto get_domain = [&](ServerId id) { return topology.get_location(id).*level; };
  absl::btree_map<std::uint32_t, DomainLoss> losses;
  for (const PartitionRow& row : state.get_map().rows) {
    if (row.replicas.size() < kReplicaCount) {
      continue;
    }
    const std::size_t pair_count = topology.count_shared_domains(row.replicas, level);
    if (pair_count > 0) {
      const bool is_first_shared = get_domain(row.replicas[0]) == get_domain(row.replicas[1]);
      DomainLoss& loss = losses[get_domain(row.replicas[is_first_shared ? 0 : 2])];
      ++loss.stalled_partition_count;
      loss.lost_partition_count += pair_count > 1 ? 1 : 0;
    }
  }

  const proto::CommitSets& sets = state.get_commits().sets();
  const auto is_in_map = [&](ServerId id) { return state.get_map().servers.contains(id); };
  absl::btree_map<std::uint32_t, std::size_t> voter_counts;
  for (const ServerId server_id : sets.voter_ids()) {
    if (is_in_map(server_id)) {
      ++voter_counts[get_domain(server_id)];
    }
  }
  for (const auto& entry : voter_counts) {
    const auto remains = [&](ServerId id) {
      return is_in_map(id) && get_domain(id) != entry.first;
    };
    if (2 * entry.second >= static_cast<std::size_t>(sets.voter_ids_size()) &&
        !has_voter_majority(sets, remains)) {
      losses[entry.first].ends_commit_quorum = true;
    }
  }
  return losses;
}

std::string describe_loss(const DomainLoss& loss) {
  std::vector<std::string> effects;
  if (loss.stalled_partition_count > 0) {
    effects.push_back(fmt::format("stall {} partitions", loss.stalled_partition_count));
  }
  if (loss.lost_partition_count > 0) {
    effects.push_back(fmt::format("destroy every copy of {}", loss.lost_partition_count));
  }
  if (loss.ends_commit_quorum) {
    effects.emplace_back("end the commit quorum");
  }
  return fmt::to_string(fmt::join(effects, " and "));
}

std::optional<proto::Finding> find_critical_domain(const ClusterState& state) {
  const Topology topology(state.get_map().servers);
  const bool is_site = topology.get_site_count() > 1;
  if (!is_site && topology.get_labelled_rack_count() < 2) {
    return std::nullopt;
  }
  const DomainLevel level = is_site ? &Location::site : &Location::rack;
  const auto losses = assess_domain_losses(state, topology, level);
  if (losses.empty()) {
    return std::nullopt;
  }
  const auto worst =
      std::ranges::max_element(losses, {}, [](const auto& entry) { return entry.second; });
  const auto member = std::ranges::find(
      state.get_map().servers, worst->first,
      [&](const auto& server) { return topology.get_location(server.first).*level; });
  const ServerEntry& entry = member->second;
  const std::string_view noun = is_site ? "site" : "rack";
  const std::string& label = is_site ? entry.site : entry.rack;
  const std::size_t domain_count = is_site ? topology.get_site_count() : topology.get_rack_count();
  return make_finding(
      "critical_domain", label.empty() ? "host " + entry.host : fmt::format("{} {}", noun, label),
      fmt::format(
          "is a single point of failure: its loss would {}; {}", describe_loss(worst->second),
          domain_count < kReplicaCount
              ? fmt::format("spread the servers over three {}s", noun)
              : fmt::format("if this outlasts the moves, add servers to the other {}s", noun)));
}

}  // namespace

std::vector<proto::Finding> list_layout_findings(const ClusterState& state) {
  std::vector<proto::Finding> findings;
  if (std::optional<proto::Finding> finding = find_critical_domain(state)) {
    findings.push_back(std::move(*finding));
  }
  const auto& servers = state.get_map().servers;
  const auto lacks_site = [](const auto& server) { return server.second.site.empty(); };
  if (!has_sites(servers) && !std::ranges::all_of(servers, lacks_site)) {
    findings.push_back(make_finding(
        "missing_site", "the cluster",
        fmt::format("ignores its sites, because {} servers have none, such as server {}; restart "
                    "them with --site, or remove them",
                    std::ranges::count_if(servers, lacks_site),
                    std::ranges::find_if(servers, lacks_site)->first)));
  }
  return findings;
}

std::vector<proto::Finding> list_site_outages(const ClusterState& state,
                                              const ServerTracker& tracker) {
  absl::btree_set<ServerId> down_ids;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (tracker.get_view(server_id).liveness == Liveness::kDown &&
        !state.get_servers().at(server_id).is_in_maintenance()) {
      down_ids.insert(server_id);
    }
  }
  std::vector<proto::Finding> findings;
  for (const std::string& site : list_failed_sites(state.get_map(), tracker, down_ids)) {
    findings.push_back(make_finding(
        "site_down", "site " + site,
        fmt::format("is down; restore it, or if it is lost for good, run `kobalt server remove "
                    "--site {}`",
                    quote_shell_word(site))));
  }
  return findings;
}

}  // namespace kobalt
