#include "client/client_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

using LeaseRenewerTest = ClientFixture;

TEST_F(LeaseRenewerTest, RefusalOfOneVolumeDoesNotEndTheOtherLeases) {
  std::vector<std::unique_ptr<Volume>> volumes;
  for (VolumeId volume_id = 2; volume_id <= 5; ++volume_id) {
    monitor.volume.set_volume_id(volume_id);
    monitor.volume.set_generation(0);
    volumes.push_back(attach_volume());
  }
  monitor.volume_id_in_doubt = 3;
  scheduler.run_for(FakeMonitor::kLeaseDuration);
  monitor.renewed_volume_ids.clear();
  scheduler.run_for(FakeMonitor::kLeaseDuration / 2);
  EXPECT_EQ(monitor.renewed_volume_ids, (absl::btree_set<VolumeId>{1, 2, 4, 5}));

  monitor.volume_id_in_doubt = 0;
  scheduler.run_for(1s);
  EXPECT_TRUE(monitor.renewed_volume_ids.contains(3));
}

}  // namespace
}  // namespace kobalt
