#include "monitor/servers/sites.h"

#include <gmock/gmock.h>

#include "monitor/commit/commit_sets.h"
#include "monitor/monitor_fixture.h"
#include "monitor/servers/membership_policy.h"
#include "monitor/status/layout_findings.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SitesTest : public MonitorFixture {
 protected:
  /// Registers a server for each character of `sites`. Each site is one rack.
  void add_sites(std::string_view sites) {
    for (const char site : sites) {
      auto request = make_registration(static_cast<ServerId>(state.get_map().servers.size() + 1));
      request.set_site(std::string(1, site));
      request.set_rack("rack");
      ASSERT_TRUE(commit_registration(request));
    }
  }

  /// Returns the replaced servers.
  std::vector<ServerId> run_policy(const ServerIdSet& silent_servers) {
    advance_time(2 * options.rebuild_delay, silent_servers);
    commit_edit([&](ChangeDraft& draft) { policy.update_members(draft); });
    std::vector<ServerId> server_ids;
    for (const auto& [server_id, record] : state.get_servers()) {
      if (record.is_replaced()) {
        server_ids.push_back(server_id);
      }
    }
    return server_ids;
  }

  [[nodiscard]] const std::string& get_site(ServerId server_id) const {
    return state.get_map().servers.at(server_id).site;
  }

  MembershipPolicy policy{tracker, options};
};

TEST_F(SitesTest, ServerKeepsItsSiteAndNewServerNeedsOne) {
  add_sites("abc");
  ASSERT_TRUE(commit_registration(make_registration(2)));
  EXPECT_EQ(get_site(2), "b");
  EXPECT_THAT(commit_registration(make_registration(4)).error().message, HasSubstr("--site"));
}

TEST_F(SitesTest, RebuildsServerButNotSite) {
  add_sites("abcabc");
  EXPECT_THAT(run_policy({1, 4}), IsEmpty());
  EXPECT_THAT(policy.get_refusal_reason(), HasSubstr("every server of site a is down"));
  EXPECT_EQ(list_site_outages(state, tracker).at(0).subject(), "site a");
  EXPECT_THAT(run_policy({1}), ElementsAre(1));
  EXPECT_THAT(list_site_outages(state, tracker), IsEmpty());
}

TEST_F(SitesTest, RebuildsSmallSiteIfThreeRemain) {
  add_sites("abcdbcd");
  EXPECT_THAT(run_policy({1}), ElementsAre(1));
}

TEST_F(SitesTest, RefusesDrainThatOverfillsItsSite) {
  add_sites("abcabcbc");
  set_row({.replicas = {1, 2, 3}});
  for (const ServerId server_id : get_row().replicas) {
    proto::HeartbeatRequest heartbeat = make_heartbeat(server_id);
    heartbeat.mutable_disks(0)->set_used_bytes(90 * kMiB);
    tracker.record_heartbeat(heartbeat);
  }
  const auto drain_server = [&](ServerId server_id) {
    proto::SetMembershipRequest request;
    request.set_server_id(server_id);
    request.set_membership(proto::MEMBERSHIP_DRAINING);
    request.set_known_sequence(state.get_sequence());
    return commit_edit([&](ChangeDraft& draft) { return policy.set_membership(draft, request); });
  };
  EXPECT_THAT(drain_server(1).error().message, HasSubstr("smaller sites"));
  EXPECT_TRUE(drain_server(2));
}

TEST_F(SitesTest, CommitQuorumSurvivesEachOfThreeUnequalSites) {
  add_sites("aaaaaaaaaaaaaaaaaaaabbc");
  const auto is_responsive = [](ServerId) { return true; };
  const proto::CommitSets sets = select_commit_sets(state, {}, is_responsive);
  EXPECT_EQ(sets.voter_ids_size(), 23);
  for (const std::string site : {"a", "b", "c"}) {
    const auto is_inside = [&](ServerId server_id) { return get_site(server_id) == site; };
    const auto is_outside = std::not_fn(is_inside);
    EXPECT_TRUE(has_commit_quorum(sets, is_outside, is_outside)) << site;
    EXPECT_FALSE(has_commit_quorum(sets, is_inside, is_inside, true)) << site;
    EXPECT_LE(absl::c_count_if(sets.witness_ids(), is_inside), 2) << site;
  }
  EXPECT_EQ(select_commit_sets(state, sets, is_responsive).SerializeAsString(),
            sets.SerializeAsString());
}

TEST_F(SitesTest, FindingNamesSiteWithTwoCopies) {
  add_sites("abcb");
  set_row({.replicas = {1, 2, 3}});
  EXPECT_THAT(list_layout_findings(state), IsEmpty());
  set_row({.replicas = {1, 2, 4}});
  const proto::Finding finding = list_layout_findings(state).at(0);
  EXPECT_EQ(finding.kind(), "critical_domain");
  EXPECT_EQ(finding.subject(), "site b");
  EXPECT_THAT(finding.text(), HasSubstr("stall 1 partitions"));
}

}  // namespace
}  // namespace kobalt
