#include "monitor/status/loss_advice.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <vector>

#include "monitor/status/findings.h"

namespace kobalt {
namespace {

/// Without partition ids, the command applies to all that have lost a majority.
constexpr int kMaxListedPartitions = 16;
/// A larger outage is one of power or of the network, and its servers are expected to return.
constexpr int kMaxGivenUpServers = 64;

}  // namespace

void add_loss_advice(const proto::AcceptLossReply& preview, const ServerTracker& tracker,
                     proto::ClusterStatus& status) {
  const auto& server_ids = preview.unreadable_server_ids();
  std::vector<ServerId> refused_ids;
  std::ranges::copy_if(server_ids, std::back_inserter(refused_ids), [&](ServerId server_id) {
    return !tracker.get_view(server_id).refused_address.empty();
  });
  if (!refused_ids.empty()) {
    add_finding(make_finding_with_text(
                    "partitions_stalled", "refused servers",
                    fmt::format("the copies on servers {} can return: those servers were refused "
                                "on other machines; "
                                "if their previous machines are off, repeat `kobalt cluster join` "
                                "with `--id ID --previous-machine-is-off`",
                                fmt::join(refused_ids, ","))),
                status);
    return;
  }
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
