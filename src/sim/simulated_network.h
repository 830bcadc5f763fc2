#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "io/network.h"
#include "sim/network_topology.h"
#include "sim/simulated_loop.h"

namespace kobalt {

class SimulatedConnection;

/// TCP between simulated processes. A host is any name; an address is any string, and belongs to
/// the host that last listened on it. The network must outlive its endpoints, streams and loops.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}
  SimulatedNetwork(const SimulatedNetwork&) = delete;
  SimulatedNetwork& operator=(const SimulatedNetwork&) = delete;

  /// Returns the Network of one process on `host`.
  std::unique_ptr<Network> create_endpoint(SimulatedLoop& loop, const std::string& host);

  /// Inside an AcceptHandler, returns the host that has opened the connection.
  [[nodiscard]] const std::string& get_connecting_host() const;

  [[nodiscard]] NetworkConditions& get_conditions() { return topology_.conditions; }

  /// Blocks one direction silently. Bytes that were sent meanwhile arrive when it is unblocked.
  void set_link_blocked(const std::string& source_host, const std::string& destination_host,
                        bool is_blocked);
  /// Blocks both directions between `host` and every other host that has had an endpoint.
  void set_host_isolated(const std::string& host, bool is_isolated);
  void set_host_impairment(const std::string& host, const HostImpairment& impairment) {
    topology_.impairments[get_host_index(host)] = impairment;
  }
  /// Also ends every impairment.
  void unblock_all_links();
  [[nodiscard]] bool is_reachable(const std::string& source_host,
                                  const std::string& destination_host) {
    const HostIndex source_index = get_host_index(source_host);
    return topology_.is_reachable(source_index, get_host_index(destination_host));
  }
  /// Returns until when the traffic between two hosts, in either direction, was last blocked,
  /// retransmitted, reset or forgotten. That is not in the past while the disruption lasts.
  [[nodiscard]] Duration get_disruption_time(const std::string& first_host,
                                             const std::string& second_host);

  /// See OverloadMeter. Retransmissions and impairments do not count.
  [[nodiscard]] Duration get_overloaded_time(const std::string& first_host,
                                             const std::string& second_host) {
    return topology_
        .overloads[std::minmax({get_host_index(first_host), get_host_index(second_host)})]
        .get_total_time();
  }

  /// Streams that are destroyed while their host is powered off send no reset.
  void set_host_powered_off(const std::string& host, bool is_powered_off);

  /// Resets each connection of `host` with `probability`.
  void reset_connections(const std::string& host, double probability = 1);
  /// Makes the established connections of `host` silent for good. New ones work.
  void forget_connections(const std::string& host);
  /// With equal hosts, considers every connection of that host.
  bool has_forgotten_connection(const std::string& first_host, const std::string& second_host);

 private:
  class Endpoint;
  class Acceptor;

  struct Binding {
    HostIndex host = 0;
    /// Null while no process listens.
    Acceptor* acceptor = nullptr;
  };

  HostIndex get_host_index(const std::string& host);
  std::unique_ptr<Stream> open_connection(SimulatedLoop& loop, HostIndex host,
                                          const std::string& address);
  void attempt_handshake(std::shared_ptr<SimulatedConnection> connection, std::string address,
                         Duration delay);
  std::vector<std::shared_ptr<SimulatedConnection>> list_connections();
  void resume_deliveries();
  void record_blocked_links();
  void record_host_disruption(HostIndex index);

  Scheduler& scheduler_;
  NetworkTopology topology_;
  absl::flat_hash_map<std::string, HostIndex> host_indexes_;
  absl::flat_hash_map<std::string, Binding> bindings_;
  std::vector<std::weak_ptr<SimulatedConnection>> connections_;
  HostIndex connecting_host_ = 0;
  int next_ephemeral_port_ = 32768;
};

}  // namespace kobalt
