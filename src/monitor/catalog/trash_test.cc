#include "monitor/catalog/trash.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"
#include "monitor/commit/state_recovery.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr VolumeId kBaseId = 1;

class TrashTest : public CatalogFixture {
 protected:
  proto::TrashRequest make_request(VolumeId volume_id, const std::string& new_name = "") {
    proto::TrashRequest request;
    request.set_volume_id(volume_id);
    request.set_new_name(new_name);
    request.set_request_token(++last_token);
    request.set_known_sequence(state.get_sequence());
    request.set_retention_milliseconds(1h / 1ms);
    return request;
  }

  Result<proto::VolumeInfo> commit_trash(const proto::TrashRequest& request) {
    return commit_edit([&](ChangeDraft& draft) { return trash_volume(draft, request, 1s); });
  }

  Result<proto::VolumeInfo> commit_restore(const proto::TrashRequest& request) {
    return commit_edit([&](ChangeDraft& draft) { return restore_volume(draft, request); });
  }

  Result<proto::Empty> commit_purge(const proto::TrashRequest& request) {
    return commit_edit([&](ChangeDraft& draft) { return purge_volume(draft, leases, request); });
  }

  void commit_expiry(Duration trash_time) {
    commit_edit([&](ChangeDraft& draft) {
      purge_expired_volumes(draft, leases, trash_time);
      save_trash_time(draft, trash_time);
    });
  }

  std::uint64_t last_token = 0;
};

TEST_F(TrashTest, VolumeExpiresOnlyAfterItsRetentionAndItsLastClone) {
  ASSERT_TRUE(commit_request(create_snapshot, "base@a"));
  const VolumeId clone_id = commit_request(clone_snapshot, "base@a", "clone").value().volume_id();
  ASSERT_TRUE(commit_request(create_snapshot, "clone@a"));
  ASSERT_TRUE(commit_trash(make_request(kBaseId)));
  ASSERT_TRUE(commit_trash(make_request(clone_id)));
  EXPECT_EQ(get_error_code(commit_purge(make_request(kBaseId))), ErrorCode::kInUse);

  commit_expiry(1h);
  EXPECT_EQ(state.get_trash().size(), 2);
  state = load_state(state.encode_snapshot()).value();
  EXPECT_EQ(state.get_trash_time(), 1h);
  commit_expiry(1h + 1s);
  EXPECT_THAT(state.get_trash(), ElementsAre(Pair("base", kBaseId)));
  EXPECT_FALSE(state.is_deleted(kBaseId));
  commit_expiry(1h + 1s);
  EXPECT_TRUE(state.is_deleted(kBaseId) && state.is_deleted(clone_id));
  EXPECT_THAT(state.get_trash_expiries(), IsEmpty());
}

TEST_F(TrashTest, SuccessorKeepsTheNameThroughRestoreAndPurge) {
  ASSERT_TRUE(commit_trash(make_request(kBaseId)));
  const VolumeId successor_id = commit_creation("base").value().volume_id();
  EXPECT_EQ(get_error_code(commit_restore(make_request(kBaseId))), ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_error_code(commit_restore(make_request(kBaseId, "a/b"))),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(commit_purge(make_request(successor_id))), ErrorCode::kNotFound);

  // The two change places within one commit.
  commit_edit([&](ChangeDraft& draft) {
    EXPECT_TRUE(trash_volume(draft, make_request(successor_id), 1s));
    EXPECT_TRUE(restore_volume(draft, make_request(kBaseId)));
  });
  ASSERT_TRUE(commit_purge(make_request(successor_id)));
  EXPECT_THAT(state.get_volume_ids(), ElementsAre(Pair("base", kBaseId)));
  EXPECT_EQ(state.get_catalog_totals().provisioned_bytes, kGiB);
}

TEST_F(TrashTest, LateRequestsHaveNoEffectAfterARestore) {
  const proto::TrashRequest trash = make_request(kBaseId);
  const proto::TrashRequest delayed_trash = make_request(kBaseId);
  ASSERT_TRUE(commit_trash(trash));
  const proto::TrashRequest delayed_purge = make_request(kBaseId);
  ASSERT_TRUE(commit_restore(make_request(kBaseId)));

  EXPECT_TRUE(commit_trash(trash));
  EXPECT_EQ(get_error_code(commit_trash(delayed_trash)), ErrorCode::kConflict);
  commit_expiry(2h);
  EXPECT_THAT(state.get_volume_ids(), ElementsAre(Pair("base", kBaseId)));
  ASSERT_TRUE(commit_trash(make_request(kBaseId)));
  EXPECT_EQ(get_error_code(commit_purge(delayed_purge)), ErrorCode::kConflict);
}

TEST_F(TrashTest, NothingExpiresAfterARecoveryThatMayHaveLostARestore) {
  ASSERT_TRUE(commit_trash(make_request(kBaseId)));
  state = load_state(encode_change(plan_quorum_override(state, true, 1).snapshot)).value();
  commit_expiry(10'000h);
  EXPECT_TRUE(commit_restore(make_request(kBaseId)));
}

TEST_F(TrashTest, TrashedVolumeIsNotFoundByItsId) {
  ASSERT_TRUE(commit_trash(make_request(kBaseId)));
  EXPECT_EQ(get_error_code(load_volume(ChangeDraft(state), "", kBaseId)), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace kobalt
