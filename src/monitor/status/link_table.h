#pragma once

#include <array>
#include <vector>

#include "monitor/servers/server_tracker.h"
#include "monitor/status/link_diagnosis.h"
#include "protocol/messages/probe.pb.h"

namespace kobalt {

/// Chooses which servers each server and gateway probes, and collects the results. Everyone sweeps
/// over all servers slowly, and a suspect or joining server gets several probers at once. Servers
/// that are down are left out, except with ServerAssessment::needs_probe. Free of I/O.
class LinkTable {
 public:
  /// The references outlive the table.
  LinkTable(const ClusterState& state, const ServerTracker& tracker)
      : state_(state), tracker_(tracker) {}

  /// Ignores a report in the name of a prober that has recently used another credential.
  proto::ProbeOrders handle_report(const proto::LinkReport& report, std::uint64_t credential_id = 0,
                                   TimePoint now = {});
  /// Has the prober check a server that its ordinary requests do not reach.
  void add_suspect(const ProberId& prober_id, std::uint32_t server_id);

  /// Called periodically.
  void update_diagnosis();
  [[nodiscard]] const LinkDiagnosis& get_diagnosis() const { return diagnosis_; }

  /// Whether the server is about to receive its first partitions, and no gateway has reached it or
  /// given up yet.
  [[nodiscard]] bool awaits_verification(ServerId server_id) const;
  [[nodiscard]] Reachability get_reachability(ServerId server_id) const;
  /// Whether a server with ServerAssessment::needs_probe has recently answered a probe that shows
  /// it to be on one side of a split.
  [[nodiscard]] bool is_partly_reachable(ServerId server_id) const {
    return reply_times_.contains(server_id);
  }

 private:
  struct Prober {
    std::uint64_t credential_id = 0;
    Duration report_time{};
    std::size_t sweep_index = 0;
    std::size_t requested_index = 0;
    absl::btree_set<ServerId> suspect_ids;
    /// The targets of its last orders.
    std::vector<ServerId> target_ids;
  };

  [[nodiscard]] bool is_up(ServerId server_id) const;
  [[nodiscard]] bool does_reply_show_split(const ProberId& prober_id, ServerId server_id) const;
  void record_sample(const ProberId& prober_id, const proto::LinkSample& sample);
  void select_targets(const ProberId& prober_id, Prober& prober, proto::ProbeOrders& orders);
  void expire_entries();
  void start_investigations();

  const ClusterState& state_;
  const ServerTracker& tracker_;
  absl::btree_map<ProberId, Prober> probers_;
  LinkMatrix links_;
  LinkDiagnosis diagnosis_;
  Duration next_diagnosis_time_{};
  std::vector<ServerId> up_server_ids_;
  /// The servers that a gateway has reached since they came up.
  absl::btree_set<ServerId> verified_ids_;
  /// When each server with ServerAssessment::needs_probe last answered.
  absl::btree_map<ServerId, Duration> reply_times_;
  /// These are indexed by ProberId::is_gateway. The servers with ServerAssessment::needs_probe.
  std::array<std::vector<ServerId>, 2> requested_ids_;
  /// The probes that remain to be ordered, by server.
  std::array<absl::btree_map<ServerId, int>, 2> investigations_;
  std::array<std::size_t, 2> prober_counts_{};
};

}  // namespace kobalt
