#include "monitor/status/link_diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/mutation.h"
#include "monitor/status/findings.h"
#include "placement/topology.h"

namespace kobalt {
namespace {

constexpr int kMinWitnessCount = 2;
constexpr double kMinRetransmittedCount = 5;
constexpr double kMinRetransmittedShare = 0.015;
constexpr std::size_t kMaxListedProbers = 3;

enum class Fault : std::uint8_t { kCutOffFromGateways, kCutOffFromServers, kLate, kLossy };

/// Counts distinct credentials, up to two.
class CredentialCounter {
 public:
  void add_credential(std::uint64_t credential_id) {
    first_id_ = count_ == 0 ? credential_id : first_id_;
    count_ = std::max(count_, credential_id == first_id_ ? 1 : 2);
  }
  [[nodiscard]] int get_count() const { return count_; }

 private:
  std::uint64_t first_id_ = 0;
  int count_ = 0;
};

/// Of all probers, indexed by ProberId::is_gateway.
using ProberCredentials = std::array<CredentialCounter, 2>;

/// The links that one prober or one server is an end of.
struct LinkTally {
  void add_link(const Link& link) {
    good_count += link.state == LinkState::kGood ? 1 : 0;
    late_count += link.is_confirmed && link.state == LinkState::kLate ? 1 : 0;
    if (link.is_confirmed && link.state == LinkState::kFailed) {
      ++failed_count;
      failed_credentials.add_credential(link.credential_id);
    }
    lossy_count += link.retransmitted_count > 0.5 ? 1 : 0;
    echo_count += link.echo_count;
    retransmitted_count += link.retransmitted_count;
    max_retransmitted_count = std::max(max_retransmitted_count, link.retransmitted_count);
  }

  [[nodiscard]] bool is_cut_off(const CredentialCounter& all_credentials) const {
    return (failed_count >= kMinWitnessCount && failed_count > good_count + late_count &&
            failed_credentials.get_count() == all_credentials.get_count()) ||
           (failed_count > 0 && is_mutated("link_trust_one_prober"));
  }

  [[nodiscard]] std::optional<Fault> find_impairment() const {
    if (late_count >= kMinWitnessCount && late_count > good_count) {
      return Fault::kLate;
    }
    // The worst link does not count, because its other end may be the cause.
    const double shared_count = retransmitted_count - max_retransmitted_count;
    if (lossy_count >= kMinWitnessCount &&
        shared_count >= std::max(kMinRetransmittedCount, kMinRetransmittedShare * echo_count)) {
      return Fault::kLossy;
    }
    return std::nullopt;
  }

  int good_count = 0;
  int late_count = 0;
  int failed_count = 0;
  CredentialCounter failed_credentials;
  int lossy_count = 0;
  double echo_count = 0;
  double retransmitted_count = 0;
  double max_retransmitted_count = 0;
};

struct ServerTally {
  LinkTally gateways;
  LinkTally servers;
  LinkTally all;
  std::vector<std::string> failed_probers;
};

proto::Finding describe_fault(const std::string& subject, Fault fault) {
  switch (fault) {
    case Fault::kCutOffFromGateways:
      return make_finding("unreachable", subject, "cannot be reached from the gateways");
    case Fault::kCutOffFromServers:
      return make_finding("unreachable", subject, "is cut off from most servers");
    case Fault::kLate:
      return make_finding("late", subject, "has a network round trip of over 50 ms");
    case Fault::kLossy:
      break;
  }
  return make_finding("lossy", subject, "loses packets");
}

std::optional<Fault> diagnose_prober(const absl::btree_map<ServerId, Link>& links) {
  LinkTally tally;
  for (const auto& [server_id, link] : links) {
    tally.add_link(link);
  }
  // Probes concentrate on the faulty servers, so a mere majority of bad links proves nothing.
  if (tally.good_count > 0) {
    tally.late_count = 0;
  } else if (tally.failed_count >= kMinWitnessCount) {
    return Fault::kCutOffFromServers;
  }
  if (2 * tally.lossy_count <= std::ssize(links)) {
    tally.lossy_count = 0;
  }
  return tally.find_impairment();
}

std::optional<Fault> diagnose_server(const ServerTally& tally,
                                     const ProberCredentials& credentials) {
  const auto& [server_credentials, gateway_credentials] = credentials;
  if (tally.gateways.is_cut_off(gateway_credentials)) {
    return Fault::kCutOffFromGateways;
  }
  return tally.servers.is_cut_off(server_credentials) ? Fault::kCutOffFromServers
                                                      : tally.all.find_impairment();
}

/// Names a site or a rack in place of its servers if they all have the same fault.
void add_server_findings(absl::btree_map<ServerId, Fault> faults, const ClusterMap& map,
                         LinkDiagnosis& diagnosis) {
  if (faults.empty()) {
    return;
  }
  const Topology topology(map.servers);
  for (const DomainLevel level : {&Location::site, &Location::rack}) {
    const bool is_site = level == &Location::site;
    absl::btree_map<std::pair<std::uint32_t, Fault>, std::vector<ServerId>> groups;
    for (const auto& [server_id, fault] : faults) {
      groups[{topology.get_location(server_id).*level, fault}].push_back(server_id);
      diagnosis.impaired_ids.insert(server_id);
    }
    for (const auto& [key, server_ids] : groups) {
      const ServerEntry& entry = map.servers.at(server_ids.front());
      const auto domain_size = std::ranges::count(map.servers, key.first, [&](const auto& server) {
        return topology.get_location(server.first).*level;
      });
      if ((is_site ? topology.get_site_count() > 1 : !entry.rack.empty()) && domain_size > 1 &&
          std::ssize(server_ids) == domain_size) {
        diagnosis.findings.push_back(
            describe_fault(is_site ? "site " + entry.site : "rack " + entry.rack, key.second));
        for (const ServerId server_id : server_ids) {
          faults.erase(server_id);
        }
      }
    }
  }
  for (const auto& [server_id, fault] : faults) {
    diagnosis.findings.push_back(describe_fault(fmt::format("server {}", server_id), fault));
  }
}

proto::Finding describe_failed_links(ServerId server_id, std::vector<std::string> probers) {
  const std::size_t count = probers.size();
  probers.resize(std::min(count, kMaxListedProbers));
  return make_finding("link_down", fmt::format("server {}", server_id),
                      fmt::format("cannot be reached from {}{}", fmt::join(probers, ", "),
                                  count > probers.size() ? " and others" : ""));
}

void tally_links(const ProberId& prober, const absl::btree_map<ServerId, Link>& links,
                 absl::btree_map<ServerId, ServerTally>& tallies) {
  for (const auto& [server_id, link] : links) {
    ServerTally& tally = tallies[server_id];
    (prober.is_gateway() ? tally.gateways : tally.servers).add_link(link);
    tally.all.add_link(link);
    if (link.is_confirmed && link.state == LinkState::kFailed) {
      tally.failed_probers.push_back(prober.describe_prober());
    }
  }
}

}  // namespace

std::string ProberId::describe_prober() const {
  return is_gateway() ? "gateway " + gateway_name : fmt::format("server {}", server_id);
}

LinkDiagnosis diagnose_links(const LinkMatrix& links, const ClusterMap& map) {
  LinkDiagnosis diagnosis;
  absl::btree_map<ServerId, Fault> server_faults;
  absl::btree_map<ServerId, ServerTally> tallies;
  ProberCredentials credentials;
  for (const auto& [prober, prober_links] : links) {
    if (!prober_links.empty()) {
      credentials[prober.is_gateway()].add_credential(prober_links.begin()->second.credential_id);
    }
    const std::optional<Fault> fault = diagnose_prober(prober_links);
    if (!fault) {
      diagnosis.sound_gateway_count += prober.is_gateway() ? 1 : 0;
      tally_links(prober, prober_links, tallies);
    } else if (prober.is_gateway()) {
      diagnosis.findings.push_back(describe_fault(prober.describe_prober(), *fault));
    } else {
      server_faults[prober.server_id] = *fault;
    }
  }
  for (auto& [server_id, tally] : tallies) {
    if (const std::optional<Fault> fault = diagnose_server(tally, credentials)) {
      server_faults[server_id] = *fault;
      if (*fault <= Fault::kCutOffFromServers) {
        diagnosis.unreachable_ids.insert(server_id);
      }
    } else if (!tally.failed_probers.empty()) {
      diagnosis.findings.push_back(
          describe_failed_links(server_id, std::move(tally.failed_probers)));
      diagnosis.impaired_ids.insert(server_id);
    }
    if (tally.gateways.failed_count > 0 &&
        tally.gateways.good_count + tally.gateways.late_count == 0) {
      diagnosis.unused_ids.insert(server_id);
    }
  }
  add_server_findings(server_faults, map, diagnosis);
  return diagnosis;
}

}  // namespace kobalt
