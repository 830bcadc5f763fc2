#include "monitor/status/loss_advice.h"

#include <fmt/ranges.h>

#include <string>

#include "monitor/status/findings.h"

namespace kobalt {
namespace {

/// Without partition ids, the command applies to all that have lost a majority.
constexpr int kMaxListedPartitions = 16;
/// A larger outage is one of power or of the network, and its servers are expected to return.
constexpr int kMaxGivenUpServers = 64;

}  // namespace

void add_loss_advice(const proto::AcceptLossReply& preview, proto::ClusterStatus& status) {
  const auto& server_ids = preview.unreadable_server_ids();
  if (server_ids.empty() || server_ids.size() > kMaxGivenUpServers ||
      status.up_server_count() == 0) {
    return;
  }
  const std::string partition_arguments =
      preview.partition_ids_size() > kMaxListedPartitions
          ? ""
          : fmt::format(" {}", fmt::join(preview.partition_ids(), " "));
  add_finding(
      make_finding_with_text(
          "partitions_stalled", "lost copies",
          fmt::format(
              "only if the copies on servers {0} cannot return: `kobalt cluster accept-loss{1} "
              "--give-up {0} --confirm-data-loss` resumes {2} partitions, and loses the writes "
              "that only those copies have; {3} of the partitions have no other copy, and {4} "
              "only an incomplete, failed or outdated one",
              fmt::join(server_ids, ","), partition_arguments, preview.partition_ids_size(),
              preview.emptied_partition_count(),
              preview.incomplete_partition_count() + preview.salvaged_partition_count())),
      status);
}

}  // namespace kobalt
