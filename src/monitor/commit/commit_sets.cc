#include "monitor/commit/commit_sets.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/commit/site_votes.h"
#include "placement/stable_hash.h"

namespace kobalt {
namespace {

/// `candidates` are in the order of preference. Returns sorted ids.
std::vector<ServerId> select_witnesses(const Topology& topology,
                                       const std::vector<ServerId>& candidates,
                                       ServerPredicate is_responsive) {
  std::vector<ServerId> witness_ids;
  const auto count_neighbors = [&](ServerId server_id, DomainLevel level) {
    return std::ranges::count(witness_ids, topology.get_location(server_id).*level,
                              [&](ServerId id) { return topology.get_location(id).*level; });
  };
  std::vector<std::pair<ServerId, bool>> remaining;
  remaining.reserve(candidates.size());
  for (const ServerId server_id : candidates) {
    remaining.emplace_back(server_id, is_responsive(server_id));
  }
  while (witness_ids.size() < kWitnessCount && !remaining.empty()) {
    witness_ids.push_back(std::ranges::min(remaining, {}, [&](const auto& candidate) {
                            const auto [server_id, responds] = candidate;
                            return std::tuple(
                                !responds, count_neighbors(server_id, &Location::site),
                                responds && count_neighbors(server_id, &Location::rack) > 0);
                          }).first);
    std::erase_if(remaining, [&](const auto& candidate) {
      return count_neighbors(candidate.first, &Location::host) > 0;
    });
  }
  std::ranges::sort(witness_ids);
  return witness_ids;
}

}  // namespace

bool is_voter(const proto::CommitSets& sets, ServerId server_id) {
  return std::binary_search(sets.voter_ids().begin(), sets.voter_ids().end(), server_id);
}

bool is_witness(const proto::CommitSets& sets, ServerId server_id) {
  return absl::c_linear_search(sets.witness_ids(), server_id);
}

bool has_voter_majority(const proto::CommitSets& sets, ServerPredicate is_member,
                        bool accepts_half) {
  if (is_mutated("sites_accept_majority_of_all_voters") &&
      2 * absl::c_count_if(sets.voter_ids(), is_member) > sets.voter_ids_size()) {
    return true;
  }
  const auto member_count = absl::c_count_if(sets.voter_ids(), is_member) -
                            absl::c_count_if(sets.uncounted_ids(), is_member);
  const int counted_size = sets.voter_ids_size() - sets.uncounted_ids_size();
  return member_count >= (counted_size + (accepts_half ? 1 : 2)) / 2;
}

bool has_commit_quorum(const proto::CommitSets& sets, ServerPredicate has_stored,
                       ServerPredicate has_archived, bool accepts_half) {
  if (sets.voter_ids().empty()) {
    return true;
  }
  const auto witness_count = absl::c_count_if(sets.witness_ids(), has_archived);
  if (witness_count == sets.witness_ids_size() && !sets.needs_majority()) {
    return true;
  }
  return (witness_count > 0 || is_mutated("commit_without_witness")) &&
         (has_voter_majority(sets, has_stored, accepts_half) ||
          is_mutated("commit_without_majority"));
}

proto::CommitSets select_commit_sets(const ClusterState& state,
                                     const proto::CommitSets& present_sets,
                                     ServerPredicate is_responsive, ServerPredicate loses_disks) {
  proto::CommitSets sets;
  std::vector<ServerId> candidates;
  for (const auto& [server_id, entry] : state.get_map().servers) {
    const bool is_drained = entry.weight == 0 && state.get_partition_count(server_id) == 0;
    const proto::ServerRecord& record = state.get_servers().at(server_id);
    // A drained server stays absent too, because a salvage may give it partitions again.
    if (absl::c_binary_search(present_sets.absent_ids(), server_id) && !is_responsive(server_id)) {
      sets.add_absent_ids(server_id);
    } else if (!is_drained && !record.is_replaced() && !record.disks().empty() &&
               !loses_disks(server_id)) {
      sets.add_voter_ids(server_id);
      candidates.push_back(server_id);
    }
  }
  std::ranges::sort(candidates, {}, [&](ServerId server_id) {
    return std::pair(!is_witness(present_sets, server_id), hash_pair(server_id, 0));
  });
  const Topology topology(state.get_map().servers);
  const std::vector<ServerId> witness_ids = select_witnesses(topology, candidates, is_responsive);
  sets.mutable_witness_ids()->Assign(witness_ids.begin(), witness_ids.end());
  if (has_sites(state.get_map().servers)) {
    // A voter stays counted until it is silent and another one of its site is not.
    std::ranges::sort(candidates, {}, [&](ServerId server_id) {
      return std::tuple(!is_responsive(server_id),
                        absl::c_binary_search(present_sets.uncounted_ids(), server_id), server_id);
    });
    const std::vector<ServerId> uncounted_ids = select_uncounted_voters(topology, candidates);
    sets.mutable_uncounted_ids()->Assign(uncounted_ids.begin(), uncounted_ids.end());
  }
  return sets;
}

std::vector<std::uint64_t> select_intact_disks(const proto::ServerRecord& record,
                                               const proto::CommitReport& report) {
  std::vector<std::uint64_t> disk_ids;
  for (const proto::CommitDisk& disk : report.disks()) {
    const auto registered =
        std::ranges::find(record.disks(), disk.disk_id(), &proto::DiskState::disk_id);
    if (registered != record.disks().end() &&
        (!disk.has_unchecked_position() ||
         disk.unchecked_position() >= registered->log_position() ||
         is_mutated("commit_count_rolled_back_disk"))) {
      disk_ids.push_back(disk.disk_id());
    }
  }
  return disk_ids;
}

std::vector<std::uint64_t> select_intact_disks(const ClusterState& state,
                                               const proto::CommitReport& report,
                                               bool has_taken_effect) {
  const proto::ServerRecord* record =
      find_value(state.get_servers(), static_cast<ServerId>(report.server_id()));
  if (record == nullptr) {
    return {};
  }
  std::vector<std::uint64_t> disk_ids = select_intact_disks(*record, report);
  std::erase_if(disk_ids, [&](std::uint64_t disk_id) {
    return !has_taken_effect && absl::c_linear_search(state.get_commits().new_disk_ids(), disk_id);
  });
  return disk_ids;
}

}  // namespace kobalt
