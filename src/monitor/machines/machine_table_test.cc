#include "monitor/machines/machine_table.h"

#include <gtest/gtest.h>

#include <array>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class MachineTableTest : public testing::Test {
 protected:
  proto::MachineInstructions send_report(PeerRole role, std::uint64_t credential_id,
                                         std::uint32_t key_version) {
    proto::MachineReport report;
    report.set_name(std::to_string(credential_id));
    report.set_oldest_key_version(key_version);
    report.set_newest_key_version(key_version);
    return table.handle_report({role, credential_id}, report, now);
  }

  TimePoint now;
  MachineTable table{now};
};

TEST_F(MachineTableTest, GivesStagedCredentialOnlyToItsHolderAndForgetsIt) {
  proto::StageCredentialsRequest request;
  proto::StagedCredential& staged = *request.add_credentials();
  staged.set_role(static_cast<std::uint32_t>(PeerRole::kServer));
  staged.set_credential_id(7);
  staged.set_newest_key_version(2);
  staged.add_files()->set_name("server.key");
  table.stage_credentials(request, now);
  EXPECT_EQ(send_report(PeerRole::kServer, 7, 1).credential_files_size(), 1);
  EXPECT_EQ(send_report(PeerRole::kServer, 7, 2).credential_files_size(), 0);
  EXPECT_EQ(send_report(PeerRole::kServer, 8, 1).credential_files_size(), 0);
  EXPECT_EQ(send_report(PeerRole::kClient, 7, 1).credential_files_size(), 0);
  now += MachineTable::kStagingTimeout + 1s;
  EXPECT_EQ(send_report(PeerRole::kServer, 7, 1).credential_files_size(), 0);
}

TEST_F(MachineTableTest, LearnsRetirementOnlyFromMonitors) {
  EXPECT_EQ(send_report(PeerRole::kClient, 1, 9).min_key_version(), 0);
  send_report(PeerRole::kMonitor, 2, 2);
  EXPECT_EQ(send_report(PeerRole::kClient, 1, 1).min_key_version(), 2);
}

TEST_F(MachineTableTest, ListsSilentProcesses) {
  send_report(PeerRole::kServer, 1, 1);
  EXPECT_FALSE(table.list_machines(now).is_complete());
  const proto::MachineList list = table.list_machines(now + 10s);
  EXPECT_TRUE(list.is_complete());
  ASSERT_EQ(list.machines_size(), 1);
  EXPECT_FALSE(list.machines(0).is_up());
}

}  // namespace
}  // namespace kobalt
