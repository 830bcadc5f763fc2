#include "monitor/catalog/catalog.h"

#include <gmock/gmock.h>

#include "monitor/catalog/attachments.h"
#include "monitor/catalog/volume_deletion.h"
#include "monitor/monitor_fixture.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// The lease duration of 4 s, with the allowance for clock drift.
constexpr Duration kFullWait = 5s;

proto::CreateVolumeRequest make_create_request(const std::string& name, std::uint64_t token,
                                               std::uint64_t size_bytes = kGiB) {
  proto::CreateVolumeRequest request;
  request.set_name(name);
  request.set_size_bytes(size_bytes);
  request.set_request_token(token);
  return request;
}

class CatalogTest : public MonitorFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(commit_create("data", 1)); }

  Result<proto::VolumeInfo> commit_create(const std::string& name, std::uint64_t token,
                                          std::uint64_t size_bytes = kGiB) {
    return commit_edit([&](ChangeDraft& draft) {
      return create_volume(draft, make_create_request(name, token, size_bytes));
    });
  }

  Result<proto::Empty> run_delete(ChangeDraft& draft, std::uint64_t token) {
    proto::DeleteVolumeRequest request;
    request.set_name("data");
    request.set_request_token(token);
    request.set_known_sequence(draft.get_next_sequence());
    return delete_volume(draft, leases, request);
  }

  Result<proto::Empty> commit_delete(std::uint64_t token) {
    return commit_edit([&](ChangeDraft& draft) { return run_delete(draft, token); });
  }

  Result<proto::AttachVolumeReply> commit_attach(const std::string& holder, proto::AttachMode mode,
                                                 std::uint64_t token = 0) {
    proto::AttachVolumeRequest request;
    request.set_name("data");
    request.set_holder(holder);
    request.set_mode(mode);
    request.set_known_sequence(state.get_sequence());
    request.set_request_token(token);
    return commit_edit(
        [&](ChangeDraft& draft) { return attach_volume(draft, leases, request, now); });
  }

  Duration force_attach() {
    return Duration(commit_attach("any", proto::ATTACH_FORCE).value().lease_wait_nanoseconds());
  }

  void commit_detach(Generation generation, bool keeps_holder = false) {
    proto::DetachVolumeRequest request;
    request.set_volume_id(1);
    request.set_generation(generation);
    request.set_is_clean(true);
    request.set_keeps_holder(keeps_holder);
    commit_edit([&](ChangeDraft& draft) { detach_volume(draft, leases, request); });
  }

  Result<proto::RenewLeasesReply> run_renewal(VolumeId volume_id, Generation generation) {
    proto::RenewLeasesRequest request;
    request.add_attachments()->set_volume_id(volume_id);
    request.mutable_attachments(0)->set_generation(generation);
    ChangeDraft draft(state);
    return renew_leases(draft, leases, request, now);
  }

  bool try_renewal(Generation generation) {
    return run_renewal(1, generation).value().fenced().empty();
  }

  LeaseTable leases{4s, now};
};

TEST_F(CatalogTest, RefusesInvalidNamesAndSizes) {
  for (const std::string& name : std::vector<std::string>{"", "-a", ".", "a/b", "a b", "a@b", "ä",
                                                          "a\n", std::string(64, 'a')}) {
    EXPECT_EQ(get_error_code(commit_create(name, 2)), ErrorCode::kInvalidArgument) << name;
  }
  for (const std::uint64_t size_bytes : {0UL, 512UL, kMaxVolumeBytes + kBlockBytes}) {
    EXPECT_EQ(get_error_code(commit_create("a", 2, size_bytes)), ErrorCode::kInvalidArgument);
  }
  EXPECT_TRUE(commit_create(std::string(63, 'a'), 2, kMaxVolumeBytes));
}

TEST_F(CatalogTest, RepeatedCreateSucceedsOnlyWithItsToken) {
  EXPECT_EQ(commit_create("data", 1)->volume_id(), 1);
  EXPECT_EQ(get_error_code(commit_create("data", 2)), ErrorCode::kAlreadyExists);
}

TEST_F(CatalogTest, RecreatedVolumeHasNewIdAndSurvivesRepeatedDelete) {
  commit_edit([&](ChangeDraft& draft) {
    EXPECT_TRUE(run_delete(draft, 7));
    EXPECT_EQ(create_volume(draft, make_create_request("data", 2))->volume_id(), 2);
    EXPECT_TRUE(run_delete(draft, 7));
  });
  state = load_state(state.encode_snapshot()).value();
  EXPECT_TRUE(commit_delete(7));
  EXPECT_EQ(state.get_volume_ids().at("data"), 2);
  const proto::GenerationUpdate update = state.build_server_update(0, 0).generations();
  ASSERT_EQ(update.entries_size(), 1);
  EXPECT_EQ(update.entries(0).volume_id(), 1);
  EXPECT_TRUE(update.entries(0).is_deleted());
}

TEST_F(CatalogTest, EncodedSnapshotHoldsTheWholeState) {
  add_servers(3);
  for (const char* name : {"first", "second", "third"}) {
    ASSERT_TRUE(commit_create(name, 0));
  }
  ASSERT_TRUE(commit_delete(7));
  const ClusterState loaded = load_state(state.encode_snapshot()).value();
  EXPECT_EQ(loaded.get_volumes().size(), 3);
  EXPECT_EQ(loaded.build_snapshot().SerializeAsString(),
            state.build_snapshot().SerializeAsString());
}

TEST_F(CatalogTest, DeletedVolumesLeaveBoundedState) {
  ASSERT_TRUE(commit_attach("a", proto::ATTACH_EXCLUSIVE));
  commit_detach(1);
  // The creation of the first volume had token 1.
  std::uint64_t token = 1;
  const auto replace_volume_repeatedly = [&] {
    commit_edit([&](ChangeDraft& draft) {
      for (std::size_t count = 0; count < CommandJournal::kCapacity; ++count) {
        EXPECT_TRUE(run_delete(draft, ++token));
        EXPECT_TRUE(create_volume(draft, make_create_request("data", 0)));
      }
    });
    return state.encode_snapshot().size();
  };
  const std::size_t first_size_bytes = replace_volume_repeatedly();
  EXPECT_EQ(replace_volume_repeatedly(), first_size_bytes);
  ASSERT_TRUE(commit_delete(++token));

  state = load_state(state.encode_snapshot()).value();
  EXPECT_TRUE(state.get_volumes().empty());
  EXPECT_EQ(state.build_server_update(0, 0).generations().entries_size(), 1);
  EXPECT_FALSE(try_renewal(1));
  EXPECT_EQ(commit_create("data", 0)->volume_id(), token);
  EXPECT_TRUE(commit_delete(token - CommandJournal::kCapacity + 1));
  EXPECT_EQ(state.get_volumes().size(), 1);
}

TEST_F(CatalogTest, ListsEveryVolumeOnceAcrossPages) {
  commit_edit([](ChangeDraft& draft) {
    for (int index = 0; index < kMaxListedVolumes; ++index) {
      EXPECT_TRUE(create_volume(draft, make_create_request(fmt::format("a{}", index), 0)));
    }
  });
  proto::ListVolumesRequest request;
  const proto::ListVolumesReply first_page = list_volumes(state, request);
  EXPECT_TRUE(first_page.has_more());
  request.set_start_after(first_page.volumes().rbegin()->name());
  const proto::ListVolumesReply last_page = list_volumes(state, request);
  EXPECT_FALSE(last_page.has_more());
  ASSERT_EQ(last_page.volumes_size(), 1);
  EXPECT_EQ(last_page.volumes(0).name(), "data");
}

TEST_F(CatalogTest, PageOfLargeDescriptionsIsBoundedInBytes) {
  LayerSet layers;
  for (LayerId index = 0; index < LayerSet::kMaxRangeCount; ++index) {
    layers.add_range({2 * index, 2 * index});
  }
  commit_edit([&](ChangeDraft& draft) {
    proto::VolumeRecord volume;
    *volume.mutable_layers() = encode_layer_set(layers);
    for (int index = 0; index < 3000; ++index) {
      volume.set_volume_id(draft.allocate_volume_id());
      volume.set_name(fmt::format("a{}", index));
      draft.put_volume(volume);
    }
  });
  const proto::ListVolumesReply page = list_volumes(state, {});
  EXPECT_TRUE(page.has_more());
  EXPECT_LT(page.ByteSizeLong(), 2 * kMaxListedBytes);
}

TEST_F(CatalogTest, AttachedVolumeRefusesOthersAndNamesHolder) {
  ASSERT_TRUE(commit_attach("first", proto::ATTACH_EXCLUSIVE));
  EXPECT_THAT(commit_attach("second", proto::ATTACH_EXCLUSIVE).error().message,
              testing::HasSubstr("attached to first"));
  EXPECT_FALSE(commit_attach("second", proto::ATTACH_RESUME));
  EXPECT_EQ(get_error_code(commit_delete(7)), ErrorCode::kInUse);
}

TEST_F(CatalogTest, RepeatedAttachIssuesOneGeneration) {
  ASSERT_TRUE(commit_attach("first", proto::ATTACH_EXCLUSIVE, 5));
  const auto repetition = commit_attach("first", proto::ATTACH_EXCLUSIVE, 5).value();
  EXPECT_EQ(repetition.volume().generation(), 1);
  EXPECT_TRUE(repetition.was_clean());
  commit_detach(1);
  EXPECT_EQ(get_error_code(commit_attach("first", proto::ATTACH_EXCLUSIVE, 5)), ErrorCode::kFenced);
}

TEST_F(CatalogTest, FencedGenerationCannotRenewOrMarkClean) {
  force_attach();
  force_attach();
  EXPECT_FALSE(try_renewal(1));
  commit_detach(1);
  EXPECT_TRUE(try_renewal(2));
  EXPECT_FALSE(commit_attach("third", proto::ATTACH_FORCE)->was_clean());
}

TEST_F(CatalogTest, GenerationFromLostStateIsNeitherRenewedNorFenced) {
  force_attach();
  EXPECT_EQ(get_error_code(run_renewal(1, 2)), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(run_renewal(2, 1)), ErrorCode::kConflict);
  commit_detach(1);
  ASSERT_TRUE(commit_delete(7));
  EXPECT_FALSE(try_renewal(1));
}

TEST_F(CatalogTest, SuspendedHolderResumesCleanWithoutWait) {
  ASSERT_TRUE(commit_attach("first", proto::ATTACH_EXCLUSIVE));
  ASSERT_TRUE(try_renewal(1));
  commit_detach(1, true);
  EXPECT_FALSE(try_renewal(1));
  EXPECT_FALSE(commit_attach("second", proto::ATTACH_EXCLUSIVE));
  const auto reply = commit_attach("first", proto::ATTACH_RESUME).value();
  EXPECT_TRUE(reply.was_clean());
  EXPECT_EQ(reply.lease_wait_nanoseconds(), 0);
}

TEST_F(CatalogTest, DetachReleasesOnlyItsOwnLease) {
  force_attach();
  ASSERT_TRUE(try_renewal(1));
  EXPECT_EQ(force_attach(), kFullWait);
  commit_detach(2);
  now += 1s;
  EXPECT_EQ(force_attach(), kFullWait - 1s);
}

TEST_F(CatalogTest, TakeoverRevisionOutlastsRestartsUntilACleanDetach) {
  const proto::VolumeRecord* volume = nullptr;
  const auto attach_with_lock = [&](proto::AttachMode mode, std::uint64_t lock_id) {
    proto::AttachVolumeRequest request;
    request.set_name("data");
    request.set_holder("gateway");
    request.set_mode(mode);
    request.set_lock_id(lock_id);
    request.set_known_generation(state.get_volumes().at(1).generation());
    request.set_known_sequence(state.get_sequence());
    EXPECT_TRUE(commit_edit(
        [&](ChangeDraft& draft) { return attach_volume(draft, leases, request, now); }));
    volume = &state.get_volumes().at(1);
    return get_takeover_revision(*volume);
  };
  EXPECT_EQ(attach_with_lock(proto::ATTACH_EXCLUSIVE, 5), 0);
  EXPECT_EQ(attach_with_lock(proto::ATTACH_HANDOVER, 5), 0);
  const std::uint64_t takeover_revision = attach_with_lock(proto::ATTACH_FORCE, 6);
  EXPECT_EQ(takeover_revision, volume->revision());
  EXPECT_EQ(attach_with_lock(proto::ATTACH_HANDOVER, 6), takeover_revision);
  EXPECT_GT(attach_with_lock(proto::ATTACH_HANDOVER, 7), takeover_revision);
  commit_detach(volume->generation());
  EXPECT_EQ(attach_with_lock(proto::ATTACH_EXCLUSIVE, 8), 0);
}

TEST_F(CatalogTest, NewLeaderWaitsForEveryLeaseThatMayExist) {
  force_attach();
  ASSERT_TRUE(try_renewal(1));
  leases = LeaseTable(4s, now += 1s);
  EXPECT_EQ(force_attach(), kFullWait);
  commit_detach(2);
  leases = LeaseTable(4s, now += 1s);
  EXPECT_EQ(force_attach(), kFullWait);

  now += kFullWait;
  EXPECT_EQ(force_attach(), 0s);
  commit_detach(4);
  leases = LeaseTable(4s, now);
  EXPECT_EQ(force_attach(), 0s);
}

}  // namespace
}  // namespace kobalt
