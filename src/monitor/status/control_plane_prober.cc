#include "monitor/status/control_plane_prober.h"

#include <algorithm>

#include "base/host_port.h"
#include "monitor/status/findings.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
/// Fewer failures in a row occur during an election in etcd.
constexpr int kMaxFailureCount = 3;

void count_failure(int& failure_count, bool has_failed) {
  failure_count = has_failed ? std::min(failure_count + 1, kMaxFailureCount) : 0;
}

}  // namespace

ControlPlaneProber::ControlPlaneProber(const RpcContext& context,
                                       const KeyValueContext& store_context,
                                       ReleaseTracker& releases)
    : store_(store_context.store),
      releases_(releases),
      own_address_(store_context.options.address),
      monitors_(context, store_context.options.monitor_addresses),
      monitor_timer_(context.loop),
      etcd_timer_(context.loop) {
  releases_.record_monitor(own_address_, context.version);
  probe_monitors();
  probe_etcd_member(0);
}

void ControlPlaneProber::probe_monitors() {
  monitor_timer_.start(kProbeInterval, [this] { probe_monitors(); });
  std::list<RpcChannel>& channels = monitors_.get_channels();
  const auto is_removed = [&](const std::string& address) {
    return std::ranges::count(channels, address, &RpcChannel::get_address) == 0;
  };
  absl::erase_if(monitor_failures_, [&](const auto& entry) { return is_removed(entry.first); });
  releases_.forget_monitors(is_removed);
  for (RpcChannel& channel : channels) {
    if (channel.get_address() == own_address_) {
      continue;
    }
    // A follower of either release refuses the request, after the connection has been negotiated.
    channel.call_method(kGetUpgradeStatus, {}, RpcChannel::kDefaultSilenceTimeout,
                        [this, &channel](const Result<proto::UpgradeStatus>& /*reply*/) {
                          const std::optional<ClusterVersion> version = channel.get_peer_version();
                          releases_.record_monitor(channel.get_address(), version);
                          count_failure(monitor_failures_[channel.get_address()], !version);
                        });
  }
}

void ControlPlaneProber::probe_etcd_member(std::size_t index) {
  if (std::exchange(etcd_urls_, store_.list_members()) != store_.list_members()) {
    etcd_failures_.clear();
  }
  index %= etcd_urls_.size();
  store_.probe_member(index, lifetime_.guard([this, index](const Result<void>& result) {
    count_failure(etcd_failures_[etcd_urls_[index]], !result);
    etcd_timer_.start(kProbeInterval, [this, index] { probe_etcd_member(index + 1); });
  }));
}

std::vector<std::string> ControlPlaneProber::list_down(const FailureCounts& failure_counts) {
  std::vector<std::string> addresses;
  for (const auto& [address, failure_count] : failure_counts) {
    if (failure_count == kMaxFailureCount) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

void ControlPlaneProber::add_to_status(proto::ClusterStatus& status) const {
  std::vector<proto::Finding> findings;
  for (const std::string& url : list_down(etcd_failures_)) {
    findings.push_back(make_finding("etcd_down", "etcd member " + url,
                                    "is down; the monitors stop if half of the members are"));
  }
  for (const std::string& address : list_down(monitor_failures_)) {
    findings.push_back(make_finding("monitor_down", "monitor " + address, "does not answer"));
  }
  add_findings(findings, status);
}

bool ControlPlaneProber::is_etcd_at_risk(const std::vector<std::string>& stopping_hosts) const {
  return does_stop_endanger_etcd(etcd_urls_, list_down(etcd_failures_), stopping_hosts);
}

bool does_stop_endanger_etcd(const std::vector<std::string>& member_urls,
                             const std::vector<std::string>& down_urls,
                             const std::vector<std::string>& stopping_hosts) {
  const auto get_host = [](const std::string& url) {
    return parse_url_host_port(url).value().host;
  };
  const auto loses_majority = [&](const std::vector<std::string>& hosts) {
    const auto remaining_count = std::ranges::count_if(member_urls, [&](const std::string& url) {
      return std::ranges::count(down_urls, url) == 0 &&
             std::ranges::count(hosts, get_host(url)) == 0;
    });
    return 2 * remaining_count <= std::ssize(member_urls);
  };
  // A machine that has half of the members could otherwise never be stopped.
  const bool is_unavoidable =
      down_urls.empty() && std::ranges::any_of(stopping_hosts, [&](const std::string& host) {
        return loses_majority({host});
      });
  return loses_majority(stopping_hosts) && !is_unavoidable;
}

}  // namespace kobalt
