#include "protocol/messages/generation_table.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>

#include "base/random.h"

namespace kobalt {
namespace {

proto::GenerationEntry make_entry(VolumeId volume_id, std::uint64_t revision,
                                  Generation generation) {
  proto::GenerationEntry entry;
  entry.set_volume_id(volume_id);
  entry.set_revision(revision);
  entry.set_generation(generation);
  return entry;
}

proto::GenerationEntry make_tombstone(VolumeId volume_id, std::uint64_t revision,
                                      std::uint64_t preceding_count = 0) {
  proto::GenerationEntry entry = make_entry(volume_id, revision, 0);
  entry.set_is_deleted(true);
  entry.set_preceding_count(preceding_count);
  return entry;
}

TEST(GenerationTableTest, IgnoresOlderEntry) {
  GenerationTable table;
  table.set_entry(make_entry(1, 5, 2));
  table.set_entry(make_entry(1, 4, 1));
  EXPECT_EQ(table.get_generation(1), 2);
  EXPECT_EQ(table.get_generation(2), 0);
  EXPECT_EQ(table.get_revision(), 5);
}

TEST(GenerationTableTest, TransfersOnlyTheLatestChangeOfEachVolume) {
  GenerationTable source;
  source.set_entry(make_entry(1, 1, 1));
  GenerationTable copy = source;
  source.set_entry(make_entry(2, 2, 1));
  source.set_entry(make_tombstone(2, 3));

  const proto::GenerationUpdate update = source.build_update(copy.get_revision());
  EXPECT_EQ(update.entries_size(), 1);
  ASSERT_TRUE(copy.apply_update(update));
  EXPECT_TRUE(copy.is_deleted(2));
  EXPECT_FALSE(copy.is_deleted(1));
  EXPECT_EQ(copy.get_revision(), 3);
}

TEST(GenerationTableTest, CopiesLearnExactlyTheDeletedVolumesFromBoundedUpdates) {
  constexpr std::size_t kVolumeCount = 20;
  Random random(1);
  GenerationTable source;
  std::array<GenerationTable, 3> copies;
  std::vector<VolumeId> existing_ids;
  std::vector<proto::GenerationUpdate> old_updates;
  for (VolumeId last_id = 1; last_id <= 2000; ++last_id) {
    existing_ids.push_back(last_id);
    // Some volumes are never attached, and so have no entry before their tombstone.
    source.set_entry(make_entry(existing_ids[random.generate_below(existing_ids.size())],
                                source.get_revision() + 1, static_cast<Generation>(last_id)));
    if (existing_ids.size() > kVolumeCount) {
      const VolumeId deleted_id = existing_ids[random.generate_below(existing_ids.size())];
      std::erase(existing_ids, deleted_id);
      source.set_entry(make_tombstone(deleted_id, source.get_revision() + 1));
    }
    old_updates.push_back(source.build_update(0));
    ASSERT_LE(old_updates.back().entries_size(), 2 * kVolumeCount + 1);
    if (!random.generate_bool(0.2)) {
      continue;
    }
    // The first copy learns from the source, and the others from the first copy.
    GenerationTable& copy = copies.at(random.generate_below(copies.size()));
    ASSERT_TRUE(copies[0].apply_update(source.build_update(copies[0].get_revision())));
    ASSERT_TRUE(copy.apply_update(copies[0].build_update(copy.get_revision())));
    ASSERT_TRUE(copy.apply_update(old_updates[random.generate_below(old_updates.size())]));
    for (VolumeId volume_id = 1; volume_id <= last_id + 1; ++volume_id) {
      ASSERT_EQ(copy.is_deleted(volume_id),
                volume_id <= last_id && !std::ranges::binary_search(existing_ids, volume_id));
      ASSERT_EQ(copy.get_generation(volume_id), source.get_generation(volume_id));
    }
  }
}

TEST(GenerationTableTest, LaterEntrySplitsTombstone) {
  GenerationTable table;
  table.set_entry(make_tombstone(3, 1, 2));
  table.set_entry(make_entry(2, 2, 7));
  EXPECT_TRUE(table.is_deleted(1));
  EXPECT_FALSE(table.is_deleted(2));
  EXPECT_EQ(table.get_generation(2), 7);
  EXPECT_TRUE(table.is_deleted(3));
}

TEST(GenerationTableTest, ListsOnlyNewDeletionsUpToTheLimit) {
  GenerationTable table;
  table.set_entry(make_tombstone(4, 1, 2));
  table.set_entry(make_entry(5, 2, 1));
  std::vector<VolumeId> volume_ids;
  EXPECT_TRUE(table.list_new_deletions(make_tombstone(6, 3, 5), 3, volume_ids));
  EXPECT_THAT(volume_ids, testing::ElementsAre(1, 5, 6));
  EXPECT_FALSE(table.list_new_deletions(make_tombstone(~0ULL, 3, ~0ULL), 10, volume_ids));
  EXPECT_EQ(volume_ids.size(), 10);
}

TEST(GenerationTableTest, ListsRecentDeletionsByTheirOwnRevision) {
  const auto make_folded_entry = [](VolumeId volume_id, std::uint64_t revision,
                                    std::uint64_t map_revision) {
    proto::GenerationEntry entry = make_entry(volume_id, revision, 1);
    entry.mutable_layer_map()->set_revision(map_revision);
    entry.mutable_layer_map()->add_rules()->set_last(1);
    return entry;
  };
  const auto list_deletions = [](const GenerationTable& table, std::size_t max_bytes) {
    std::vector<std::pair<VolumeId, std::uint64_t>> deletions;
    for (const proto::GenerationEntry& entry : table.list_recent_deletions(max_bytes)) {
      EXPECT_NE(entry.is_deleted(), entry.has_layer_map());
      deletions.emplace_back(entry.volume_id(), entry.revision());
    }
    return deletions;
  };
  using testing::ElementsAre;
  using testing::Pair;
  GenerationTable table;
  table.set_entry(make_tombstone(10, 2));
  table.set_entry(make_folded_entry(20, 3, 3));
  table.set_entry(make_entry(30, 4, 1));
  table.set_entry(make_folded_entry(40, 5, 1));
  EXPECT_THAT(list_deletions(table, 1000), ElementsAre(Pair(20, 3), Pair(10, 2), Pair(40, 1)));
  EXPECT_THAT(list_deletions(table, 1), ElementsAre(Pair(20, 3)));
  table.set_entry(make_entry(30, 2 + GenerationTable::kRecentRevisionCount, 2));
  EXPECT_THAT(list_deletions(table, 1000), ElementsAre(Pair(20, 3), Pair(40, 1)));
}

TEST(GenerationTableTest, PagesOfDeletionsCountOnlyDeletions) {
  GenerationTable table;
  table.set_entry(make_entry(10, 2, 1));
  table.set_entry(make_tombstone(20, 3, 4));
  table.set_entry(make_entry(30, 4, 1));
  proto::GenerationEntry folded = make_entry(40, 5, 1);
  folded.mutable_layer_map()->set_revision(1);
  folded.mutable_layer_map()->add_rules()->set_last(1);
  table.set_entry(folded);
  table.set_entry(make_entry(50, 6, 1));

  const proto::GenerationUpdate first = table.build_deletion_update(0, 2);
  EXPECT_TRUE(first.is_partial());
  EXPECT_EQ(first.revision(), 5);
  ASSERT_EQ(first.entries_size(), 2);
  EXPECT_EQ(first.entries(0).SerializeAsString(), make_tombstone(20, 3, 4).SerializeAsString());
  folded.set_revision(1);
  folded.clear_generation();
  EXPECT_EQ(first.entries(1).SerializeAsString(), folded.SerializeAsString());

  const proto::GenerationUpdate last = table.build_deletion_update(first.revision(), 2);
  EXPECT_FALSE(last.is_partial());
  EXPECT_EQ(last.revision(), 6);
  EXPECT_TRUE(last.entries().empty());
}

TEST(GenerationTableTest, RefusesUpdateWithAGap) {
  GenerationTable source;
  source.set_entry(make_entry(1, 1, 1));
  source.set_entry(make_entry(2, 2, 1));
  GenerationTable copy;
  EXPECT_EQ(copy.apply_update(source.build_update(1)).error().code, ErrorCode::kConflict);
  EXPECT_EQ(copy.get_generation(2), 0);
}

TEST(GenerationTableTest, ReplacesAndForwardsEveryPartOfAnEntry) {
  proto::GenerationEntry entry;
  entry.set_volume_id(7);
  entry.set_revision(1);
  entry.mutable_layer_map()->set_revision(1);
  entry.add_grants()->set_gateway_id(1U << 20);
  proto::AccessGrant& common_grant = *entry.add_grants();
  common_grant.set_gateway_id(kAllCallersId);
  common_grant.set_first_writable_layer(3);
  GenerationTable table;
  const auto set_and_forward = [&] {
    table.set_entry(entry);
    const proto::GenerationUpdate update = table.build_update(0);
    ASSERT_EQ(update.entries_size(), 1);
    EXPECT_EQ(update.entries(0).SerializeAsString(), entry.SerializeAsString());
  };
  set_and_forward();
  EXPECT_EQ(table.get_first_mutable_layer(7), 3);
  EXPECT_EQ(table.get_grants().find_grants(7)->size(), 1);

  entry.set_revision(2);
  entry.clear_layer_map();
  entry.clear_grants();
  set_and_forward();
  EXPECT_EQ(table.get_first_mutable_layer(7), 0);
  EXPECT_EQ(table.get_grants().find_grants(7), nullptr);
}

}  // namespace
}  // namespace kobalt
