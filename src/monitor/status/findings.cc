#include "monitor/status/findings.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <algorithm>

namespace kobalt {
namespace {

// Both limits apply to each kind, so that many findings of one kind hide none of another.
constexpr std::size_t kMaxProblemCount = 10;
/// Each finding is a time series of every monitor.
constexpr std::size_t kMaxFindingCount = 200;

proto::Health get_health(Severity severity) {
  switch (severity) {
    case Severity::kNotice:
      return proto::HEALTH_OK;
    case Severity::kDegraded:
      return proto::HEALTH_DEGRADED;
    case Severity::kUnavailable:
      break;
  }
  return proto::HEALTH_UNAVAILABLE;
}

}  // namespace

proto::Finding make_finding(FindingName kind, std::string subject, std::string_view predicate) {
  std::string text = fmt::format("{} {}", subject, predicate);
  return make_finding_with_text(kind, std::move(subject), std::move(text));
}

proto::Finding make_finding_with_text(FindingName kind, std::string subject, std::string text) {
  proto::Finding finding;
  finding.set_kind(std::string(kind.get_text()));
  finding.set_subject(std::move(subject));
  finding.set_text(std::move(text));
  return finding;
}

proto::Finding make_cluster_finding(FindingName kind, std::string text) {
  return make_finding_with_text(kind, "the cluster", std::move(text));
}

proto::ClusterStatus make_healthy_status() {
  proto::ClusterStatus status;
  status.set_health(proto::HEALTH_OK);
  status.set_is_fully_replicated(true);
  return status;
}

void add_findings(std::span<const proto::Finding> findings, proto::ClusterStatus& status) {
  absl::btree_map<std::string_view, std::size_t> counts_by_kind;
  for (const proto::Finding& finding : findings) {
    const std::size_t count = ++counts_by_kind[finding.kind()];
    if (count <= kMaxFindingCount) {
      *status.add_findings() = finding;
    }
    if (count <= kMaxProblemCount) {
      status.add_problems(finding.text());
    }
  }
  for (const auto& [name, count] : counts_by_kind) {
    const FindingKind& kind = get_finding_kind(name);
    status.set_health(std::min(status.health(), get_health(kind.severity)));
    if ((kind.flags & FindingKind::kDelaysWait) != 0) {
      status.set_is_fully_replicated(false);
    }
    if (count > kMaxProblemCount) {
      status.add_problems(fmt::format("{} more problems of the kind {}; see `kobalt status --json`",
                                      count - kMaxProblemCount, name));
    }
  }
}

void add_finding(const proto::Finding& finding, proto::ClusterStatus& status) {
  add_findings(std::span(&finding, 1), status);
}

}  // namespace kobalt
