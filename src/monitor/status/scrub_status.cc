#include "monitor/status/scrub_status.h"

#include <absl/container/btree_map.h>
#include <fmt/ranges.h>

#include <tuple>
#include <vector>

#include "monitor/status/findings.h"

namespace kobalt {
namespace {

/// Joins the findings that several servers share, and omits those of deleted volumes.
std::vector<proto::BlockFinding> collect_findings(const ClusterState& state,
                                                  const ServerTracker& tracker) {
  using Key = std::tuple<bool, VolumeId, std::uint64_t, std::uint64_t, int>;
  absl::btree_map<Key, proto::BlockFinding> findings_by_key;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    for (const auto& finding : tracker.get_view(server_id).heartbeat.scrub().findings()) {
      const auto volume = state.get_volumes().find(finding.volume_id());
      if (volume == state.get_volumes().end() || !tracker.is_up(server_id)) {
        continue;
      }
      const Key key(finding.kind() == proto::BlockFinding::QUARANTINED, finding.volume_id(),
                    finding.offset_bytes(), finding.size_bytes(), finding.kind());
      proto::BlockFinding& joined = findings_by_key.try_emplace(key, finding).first->second;
      // Another volume may have the name of one in the trash.
      joined.set_volume_name(
          volume->second.name() +
          (volume->second.has_trash() && !volume->second.trash().is_hidden() ? " (trashed)" : ""));
      // A report of an undecided write names the servers with the damaged copy.
      if (std::ranges::count(joined.server_ids(), server_id) == 0) {
        joined.add_server_ids(server_id);
      }
    }
  }
  std::vector<proto::BlockFinding> findings;
  findings.reserve(findings_by_key.size());
  for (auto& [key, finding] : findings_by_key) {
    // The server with the damaged copy of an undecided write reports the range too.
    Key undecided_key = key;
    std::get<4>(undecided_key) = proto::BlockFinding::UNDECIDED_WRITE;
    if (finding.kind() != proto::BlockFinding::NO_GOOD_COPY ||
        !findings_by_key.contains(undecided_key)) {
      findings.push_back(std::move(finding));
    }
  }
  return findings;
}

std::string describe_consequence(const proto::BlockFinding& finding) {
  switch (finding.kind()) {
    case proto::BlockFinding::UNDECIDED_WRITE:
      return fmt::format(
          "have a newer write that is damaged and may have been acknowledged, and their chunk is "
          "stalled; `kobalt damage accept-loss {} --confirm-data-loss` keeps the older content",
          finding.volume_name().find(' ') == std::string::npos ? finding.volume_name()
                                                               : "'" + finding.volume_name() + "'");
    case proto::BlockFinding::NO_MAJORITY:
      return "differ between the replicas, and no two agree; overwrite them";
    case proto::BlockFinding::QUARANTINED:
      return fmt::format(
          "differed on server {}, which took the others' content; see `kobalt damage "
          "export-quarantine`",
          fmt::join(finding.server_ids(), " and "));
    case proto::BlockFinding::INDEX_LOST:
      return "have lost their index on two servers, and their chunk is stalled; see `kobalt damage "
             "accept-loss`";
    default:
      return "have no good copy; overwrite them, and delete any snapshot that has them";
  }
}

void set_scrub_age(const ClusterState& state, const ServerTracker& tracker,
                   proto::ClusterStatus& status) {
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (state.get_partition_count(server_id) == 0) {
      continue;
    }
    const proto::ScrubReport& report = tracker.get_view(server_id).heartbeat.scrub();
    if (!report.has_age_seconds()) {
      status.clear_scrub_age_seconds();
      return;
    }
    status.set_scrub_age_seconds(std::max(status.scrub_age_seconds(), report.age_seconds()));
  }
}

}  // namespace

proto::ScrubStatus build_scrub_status(const ClusterState& state, const ServerTracker& tracker,
                                      std::uint64_t round) {
  proto::ScrubStatus status;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    if (state.get_partition_count(server_id) == 0) {
      continue;
    }
    const ServerView& view = tracker.get_view(server_id);
    const proto::ScrubReport& report = view.heartbeat.scrub();
    if (report.completed_round() >= round) {
      status.set_checked_blocks(status.checked_blocks() + report.checked_blocks());
      status.set_corrupt_blocks(status.corrupt_blocks() + report.corrupt_blocks());
      status.set_mismatched_blocks(status.mismatched_blocks() + report.mismatched_blocks());
      status.set_unrepaired_blocks(status.unrepaired_blocks() + report.unrepaired_blocks());
      status.set_uncompared_blocks(status.uncompared_blocks() + report.uncompared_blocks());
      status.set_down_server_count(status.down_server_count() + (report.is_partial() ? 1 : 0));
    } else if (view.liveness == Liveness::kDown) {
      status.set_down_server_count(status.down_server_count() + 1);
    } else {
      status.set_pending_server_count(status.pending_server_count() + 1);
      status.set_checked_blocks(status.checked_blocks() + report.progress_blocks());
    }
  }
  for (proto::BlockFinding& finding : collect_findings(state, tracker)) {
    *status.add_findings() = std::move(finding);
  }
  return status;
}

void add_scrub_problems(const ClusterState& state, const ServerTracker& tracker,
                        proto::ClusterStatus& status) {
  std::vector<proto::Finding> findings;
  for (const proto::BlockFinding& range : collect_findings(state, tracker)) {
    const bool is_quarantined = range.kind() == proto::BlockFinding::QUARANTINED;
    const std::string subject = "volume " + range.volume_name();
    findings.push_back(make_finding_with_text(
        is_quarantined ? FindingName("quarantined_blocks") : FindingName("damaged_blocks"), subject,
        fmt::format("{}: {} bytes at offset {} {}", subject, range.size_bytes(),
                    range.offset_bytes(), describe_consequence(range))));
  }
  add_findings(findings, status);
  set_scrub_age(state, tracker, status);
}

}  // namespace kobalt
