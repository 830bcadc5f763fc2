#pragma once

#include <span>
#include <string>

#include "protocol/finding_kinds.h"
#include "protocol/messages/admin.pb.h"

namespace kobalt {

/// The finding's text is `subject` followed by `predicate`.
proto::Finding make_finding(FindingName kind, std::string subject, std::string_view predicate);
proto::Finding make_finding_with_text(FindingName kind, std::string subject, std::string text);
proto::Finding make_cluster_finding(FindingName kind, std::string text);

/// Returns the status of a cluster without findings.
proto::ClusterStatus make_healthy_status();

/// Adds the findings, and the texts of the first few of each kind as problems. Nothing else changes
/// `health`, `is_fully_replicated` or `problems`.
void add_findings(std::span<const proto::Finding> findings, proto::ClusterStatus& status);
void add_finding(const proto::Finding& finding, proto::ClusterStatus& status);

}  // namespace kobalt
