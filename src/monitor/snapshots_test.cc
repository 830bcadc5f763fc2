#include "monitor/snapshots.h"

#include <gmock/gmock.h>

#include "monitor/attachments.h"
#include "monitor/catalog.h"
#include "monitor/monitor_fixture.h"
#include "protocol/layer_codec.h"

namespace kobalt {
namespace {

using testing::HasSubstr;

class SnapshotsTest : public MonitorFixture {
 protected:
  void SetUp() override {
    proto::CreateVolumeRequest request;
    request.set_name("base");
    request.set_size_bytes(kGiB);
    ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return create_volume(draft, request); }));
  }

  Result<proto::VolumeInfo> commit_request(decltype(&create_snapshot) operation,
                                           const std::string& name,
                                           const std::string& clone_name = "",
                                           std::uint64_t token = 0) {
    proto::SnapshotRequest request;
    request.set_name(name);
    request.set_clone_name(clone_name);
    request.set_request_token(token);
    request.set_known_sequence(state.get_sequence());
    return commit_edit([&](ChangeDraft& draft) { return operation(draft, request); });
  }

  Result<proto::AttachVolumeReply> commit_attach(const std::string& name,
                                                 const std::string& since_snapshot = "") {
    proto::AttachVolumeRequest request;
    request.set_name(name);
    request.set_holder("holder");
    request.set_since_snapshot(since_snapshot);
    request.set_known_sequence(state.get_sequence());
    return commit_edit(
        [&](ChangeDraft& draft) { return attach_volume(draft, leases, request, now); });
  }

  void report_progress(VolumeId volume_id, LayerId settled_layer, bool is_flattened) {
    proto::Attachment progress;
    progress.set_settled_layer(settled_layer);
    progress.set_is_flattened(is_flattened);
    commit_edit([&](ChangeDraft& draft) {
      record_holder_progress(draft, *draft.find_volume(volume_id), progress);
    });
  }

  LeaseTable leases{std::chrono::seconds(4), now};
};

TEST_F(SnapshotsTest, SnapshotOfAttachedVolumeWaitsForItsHolder) {
  ASSERT_TRUE(commit_attach("base"));
  const proto::VolumeInfo volume = commit_request(create_snapshot, "base@first").value();
  EXPECT_TRUE(volume.has_pending_snapshot());
  EXPECT_THAT(commit_attach("base@first").error().message, HasSubstr("not ready"));
  EXPECT_FALSE(commit_request(clone_snapshot, "base@first", "clone"));

  report_progress(1, get_top_layer(volume.layers()), false);
  EXPECT_EQ(commit_attach("base@first").value().volume().generation(), 0U);
  EXPECT_THAT(commit_request(roll_back_volume, "base@first").error().message,
              HasSubstr("attached to holder"));
}

TEST_F(SnapshotsTest, RepeatedRequestTakesEffectOnce) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@first", "", 7));
  EXPECT_EQ(commit_request(create_snapshot, "base@first", "", 7).value().snapshot_count(), 1U);
  EXPECT_EQ(commit_request(create_snapshot, "base@first", "", 8).error().code,
            ErrorCode::kAlreadyExists);
}

TEST_F(SnapshotsTest, OriginIsProtectedUntilNothingReadsIt) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@template"));
  ASSERT_TRUE(commit_request(clone_snapshot, "base@template", "clone"));
  ASSERT_TRUE(commit_request(create_snapshot, "clone@early"));
  EXPECT_EQ(commit_request(clone_snapshot, "clone@early", "nested").value().origins_size(), 2);

  proto::GetVolumeRequest request;
  request.set_name("clone");
  ASSERT_TRUE(commit_edit([&](ChangeDraft& draft) { return flatten_volume(draft, request); }));
  report_progress(2, 0, true);
  EXPECT_THAT(commit_request(delete_snapshot, "base@template").error().message,
              HasSubstr("origin of 1 clone"));

  proto::DeleteVolumeRequest deletion;
  deletion.set_name("nested");
  deletion.set_known_sequence(state.get_sequence());
  ASSERT_TRUE(
      commit_edit([&](ChangeDraft& draft) { return delete_volume(draft, leases, deletion); }));
  ASSERT_TRUE(commit_request(delete_snapshot, "clone@early"));
  EXPECT_TRUE(commit_request(delete_snapshot, "base@template"));
}

TEST_F(SnapshotsTest, ChangesAreDefinedOnlySinceAnAncestor) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@first"));
  ASSERT_TRUE(commit_request(create_snapshot, "base@abandoned"));
  ASSERT_TRUE(commit_request(roll_back_volume, "base@first"));
  ASSERT_TRUE(commit_request(create_snapshot, "base@last"));

  EXPECT_EQ(decode_layer_set(commit_attach("base@last", "first").value().volume().layers()),
            LayerSet(3));
  EXPECT_THAT(commit_attach("base@last", "abandoned").error().message, HasSubstr("descend"));
}

}  // namespace
}  // namespace kobalt
