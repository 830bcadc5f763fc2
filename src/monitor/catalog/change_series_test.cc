#include "monitor/state/change_series.h"

#include <gtest/gtest.h>

#include "monitor/catalog/catalog_fixture.h"
#include "monitor/catalog/salvage_fence.h"
#include "monitor/catalog/unverified_volumes.h"

namespace kobalt {
namespace {

/// The catalog has over 8 MiB of unverified volumes, each with a snapshot.
class ChangeSeriesTest : public CatalogFixture {
 protected:
  static constexpr std::size_t kVolumeCount = 128;

  void SetUp() override {
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      const std::string name = std::to_string(index);
      ASSERT_TRUE(commit_creation(name) && commit_request(create_snapshot, name + "@a"));
      commit_edit([&](ChangeDraft& draft) {
        proto::VolumeRecord volume = *draft.find_volume(name);
        volume.set_writer(std::string(64 * kKiB, 'x'));
        mark_unverified(draft, leases, volume);
      });
    }
  }
};

TEST_F(ChangeSeriesTest, AllVolumesAreAcceptedInSteps) {
  const auto commit_step = [&] {
    proto::AcceptVolumesRequest request;
    request.set_request_token(1);
    request.set_known_sequence(state.get_sequence());
    return commit_edit([&](ChangeDraft& draft) { return accept_volumes(draft, request); })
        .value()
        .accepted_count();
  };
  const std::size_t first_count = commit_step();
  EXPECT_LT(first_count, kVolumeCount);
  EXPECT_EQ(first_count + commit_step(), kVolumeCount);
  EXPECT_TRUE(state.get_catalog_totals().unverified_ids.empty());
}

TEST_F(ChangeSeriesTest, SnapshotsAreMarkedInSteps) {
  const auto mark_snapshots = [](ChangeDraft& draft) {
    mark_altered_snapshots(draft, std::vector<PartitionId>{0}, /*is_dry_run=*/false);
    return is_draft_full(draft);
  };
  EXPECT_TRUE(commit_edit(mark_snapshots));
  EXPECT_FALSE(commit_edit(mark_snapshots));
  for (const auto& [volume_id, volume] : state.get_volumes()) {
    EXPECT_TRUE(volume.snapshots(0).info().is_altered());
  }
}

}  // namespace
}  // namespace kobalt
