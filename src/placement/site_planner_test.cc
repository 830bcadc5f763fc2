#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "placement/assignment_statistics.h"
#include "placement/map_simulation.h"
#include "placement/planner.h"
#include "placement/topology.h"

namespace kobalt {
namespace {

using ServerTable = absl::btree_map<ServerId, ServerEntry>;
using Assignment = std::vector<ServerSet>;

constexpr std::size_t kPartitionCount = 4096;

ServerTable make_servers(ServerId server_count, std::uint32_t rack_count,
                         std::uint32_t site_count) {
  ServerTable servers;
  for (ServerId server_id = 1; server_id <= server_count; ++server_id) {
    servers[server_id] = make_simulated_server(server_id, rack_count, site_count);
  }
  return servers;
}

Assignment plan_fresh(const ServerTable& servers) {
  return plan_assignment(servers, Assignment(kPartitionCount)).assignment;
}

/// Returns the fewest domains that a row spans.
std::size_t find_min_span(const ServerTable& servers, const Assignment& assignment,
                          DomainLevel level) {
  const Topology topology(servers);
  std::size_t max_pair_count = 0;
  for (const ServerSet& row : assignment) {
    max_pair_count = std::max(max_pair_count, topology.count_shared_domains(row, level));
  }
  return kReplicaCount - std::min<std::size_t>(max_pair_count, 2);
}

TEST(SitePlannerTest, SpansAsManySitesAndRacksAsExistAndBalances) {
  for (const auto& [rack_count, site_count] : std::vector<std::pair<std::uint32_t, std::uint32_t>>{
           {2, 0}, {2, 2}, {4, 2}, {0, 2}, {3, 3}, {6, 3}, {0, 4}}) {
    SCOPED_TRACE(fmt::format("rack_count={} site_count={}", rack_count, site_count));
    const ServerTable servers = make_servers(24, rack_count, site_count);
    const Assignment assignment = plan_fresh(servers);
    EXPECT_EQ(find_min_span(servers, assignment, &Location::site), std::clamp(site_count, 1U, 3U));
    EXPECT_EQ(find_min_span(servers, assignment, &Location::rack), rack_count == 2 ? 2 : 3);
    EXPECT_EQ(find_min_span(servers, assignment, &Location::host), 3);
    for (const auto& [server_id, replica_count] : count_replicas(assignment)) {
      EXPECT_NEAR(replica_count, kReplicaCount * kPartitionCount / 24.0, 1);
    }
  }
}

TEST(SitePlannerTest, LabellingMovesOnlyTheReplicasThatShareTooMuch) {
  for (const std::uint32_t site_count : {2, 3, 4}) {
    const Assignment before = plan_fresh(make_servers(48, 12, 0));
    const ServerTable servers = make_servers(48, 12, site_count);
    const Topology topology(servers);
    std::size_t expected_count = 0;
    // The moves out of the two sites differ by this, so as many more restore the balance.
    int two_site_surplus = 0;
    for (const ServerSet& row : before) {
      const std::size_t span =
          3 - std::min<std::size_t>(topology.count_shared_domains(row, &Location::site), 2);
      expected_count += std::max<std::size_t>(std::min(site_count, 3U), span) - span;
      if (site_count == 2 && span == 1) {
        two_site_surplus += topology.get_location(row[0]).site == 0 ? 1 : -1;
      }
    }
    const Assignment after = plan_assignment(servers, before).assignment;
    EXPECT_EQ(find_min_span(servers, after, &Location::site), std::min(site_count, 3U));
    EXPECT_EQ(count_moved_replicas(before, after), expected_count + std::abs(two_site_surplus))
        << site_count;
  }
}

TEST(SitePlannerTest, IgnoresSitesUntilEveryServerHasOne) {
  const Assignment before = plan_fresh(make_servers(12, 6, 0));
  ServerTable servers = make_servers(12, 6, 0);
  for (ServerId server_id = 1; server_id < 12; ++server_id) {
    servers[server_id].site = std::to_string(server_id % 3);
    EXPECT_EQ(plan_assignment(servers, before).assignment, before);
  }
}

TEST(SitePlannerTest, EqualRackLabelsOfDifferentSitesAreDifferentRacks) {
  ServerTable servers = make_servers(8, 4, 2);
  for (auto& [server_id, server] : servers) {
    server.rack = server_id % 4 < 2 ? "left" : "right";
  }
  EXPECT_EQ(Topology(servers).get_rack_count(), 4);
  EXPECT_EQ(find_min_span(servers, plan_fresh(servers), &Location::rack), 3);
}

TEST(SitePlannerTest, HostWithoutRackLabelIsNoSecondRack) {
  ServerTable servers = make_servers(6, 1, 0);
  servers[1].rack.clear();
  EXPECT_EQ(count_replicas(plan_fresh(servers))[1], kPartitionCount / 2);
}

TEST(SitePlannerTest, UsesTwoSitesAndThreeRacksWhileTheThirdCannotReceive) {
  ServerTable servers = make_servers(12, 6, 3);
  const Assignment before = plan_fresh(servers);
  servers[1].weight = 0;
  const Assignment during =
      plan_assignment(servers, before, {.non_receiving_servers = {4, 7, 10}}).assignment;
  EXPECT_EQ(count_replicas(during)[1], 0);
  EXPECT_EQ(find_min_span(servers, during, &Location::site), 2);
  EXPECT_EQ(find_min_span(servers, during, &Location::rack), 3);
  const Assignment after = plan_assignment(servers, during).assignment;
  EXPECT_EQ(find_min_span(servers, after, &Location::site), 3);
}

RC_GTEST_PROP(SitePlannerProperty, SeparatesArbitraryLayoutAndIsStable, ()) {
  const auto draw_below = [](int limit) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, limit));
  };
  const int site_count = 1 + draw_below(4);
  const int rack_count = 1 + draw_below(3);
  ServerTable unlabelled = make_servers(3 + draw_below(8), 0, 0);
  ServerTable servers = unlabelled;
  for (auto& [server_id, server] : servers) {
    server.site = std::to_string(draw_below(site_count));
    server.rack = std::to_string(draw_below(rack_count));
    server.weight = *rc::gen::element(1U, 10U, 1000U);
  }
  const Assignment before = plan_assignment(unlabelled, Assignment(32)).assignment;
  const Assignment after = plan_assignment(servers, before).assignment;
  const Topology topology(servers);
  RC_ASSERT(find_min_span(servers, after, &Location::site) ==
            std::min<std::size_t>(topology.get_site_count(), 3));
  RC_ASSERT(find_min_span(servers, after, &Location::rack) ==
            std::min<std::size_t>(topology.get_rack_count(), 3));
  RC_ASSERT(plan_assignment(servers, after).assignment == after);
}

}  // namespace
}  // namespace kobalt
