#include "server/view_journal.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "sim/simulated_loop.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class ViewJournalTest : public testing::Test {
 protected:
  ViewJournalTest() {
    view_.learn_version(encode_version(kCurrentVersion));
    registration_.set_incarnation(7);
  }
  ~ViewJournalTest() override { std::filesystem::remove_all(path_.parent_path()); }

  /// Advances the generations of the volumes 1 to `volume_count`, in one update.
  void advance_generations(VolumeId volume_count) {
    proto::ServerUpdate update;
    proto::GenerationUpdate& generations = *update.mutable_generations();
    generations.set_base_revision(view_.get_generation_revision());
    for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
      proto::GenerationEntry& entry = *generations.add_entries();
      entry.set_volume_id(volume_id);
      entry.set_revision(generations.base_revision() + volume_id);
      entry.set_generation(view_.get_issued_generation(volume_id) + 1);
    }
    generations.set_revision(generations.base_revision() + volume_count);
    ASSERT_TRUE(view_.apply_update(update));
  }

  void replace_content(const std::string& content) {
    ASSERT_TRUE(file_->append_replacement(content));
    ASSERT_TRUE(file_->commit_replacement());
  }

  void expect_saved_generations(VolumeId volume_count) {
    const std::optional<SavedView> saved = journal_.load_view();
    ASSERT_TRUE(saved);
    EXPECT_EQ(saved->registration.incarnation(), 7U);
    ClusterView restored;
    for (const proto::ViewRecord& record : saved->records) {
      ASSERT_TRUE(restored.apply_record(record));
    }
    for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
      ASSERT_EQ(restored.get_issued_generation(volume_id), view_.get_issued_generation(volume_id));
    }
  }

  std::filesystem::path path_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("journal-{}", ::getpid()) / "view";
  Scheduler scheduler_{1};
  SimulatedLoop loop_{scheduler_};
  std::unique_ptr<JournalFile> file_ = JournalFile::create(path_);
  ClusterView view_;
  ViewJournal journal_{loop_, file_.get(), view_};
  proto::Registration registration_;
};

TEST_F(ViewJournalTest, IsCompleteAndBoundedDuringCompactions) {
  constexpr VolumeId kVolumeCount = VolumeId{3} * GenerationTable::kDefaultPageSize;
  advance_generations(kVolumeCount);
  journal_.record_registration(registration_);
  const std::uintmax_t initial_size_bytes = std::filesystem::file_size(path_);
  for (int round = 0; round < 100; ++round) {
    advance_generations(1500);
    scheduler_.run_for(15ms);
    expect_saved_generations(kVolumeCount);
  }
  EXPECT_LT(std::filesystem::file_size(path_), 6 * initial_size_bytes);
}

TEST_F(ViewJournalTest, CompactsALargeTableInSmallSteps) {
  constexpr VolumeId kVolumeCount = 50'000;
  advance_generations(kVolumeCount);
  journal_.record_registration(registration_);
  const std::uintmax_t initial_size_bytes = std::filesystem::file_size(path_);
  advance_generations(kVolumeCount);
  scheduler_.run_for(1s);
  EXPECT_LT(std::filesystem::file_size(path_.string() + ".tmp"), initial_size_bytes / 2);
  expect_saved_generations(kVolumeCount);
  scheduler_.run_for(10s);
  EXPECT_LT(std::filesystem::file_size(path_), initial_size_bytes * 3 / 2);
  expect_saved_generations(kVolumeCount);
}

TEST_F(ViewJournalTest, CompactionFollowsASeriesOfEpochs) {
  MapHistory history;
  history.install_map({.epoch = 1, .rows = {PartitionRow()}});
  journal_.record_registration(registration_);
  constexpr std::size_t kLabelBytes = 200;
  constexpr std::size_t kEpochCount = 2000;
  for (std::size_t count = 0; count < kEpochCount; ++count) {
    MapDelta delta{.epoch = history.get_epoch() + 1};
    delta.changed_servers[1] = {.address = "server", .host = std::string(kLabelBytes, 'h')};
    ASSERT_TRUE(history.apply_delta(delta));
    proto::ServerUpdate update;
    update.set_map_update(history.encode_update(view_.get_epoch()));
    ASSERT_TRUE(view_.apply_update(update));
    scheduler_.run_for(1ms);
  }
  EXPECT_GT(std::filesystem::file_size(path_), kEpochCount * kLabelBytes);
  scheduler_.run_for(10s);
  EXPECT_LT(std::filesystem::file_size(path_), 10 * kLabelBytes);
}

TEST_F(ViewJournalTest, IgnoresAnIncompleteLastRecord) {
  advance_generations(10);
  journal_.record_registration(registration_);
  journal_.record_stop();
  EXPECT_TRUE(journal_.load_view().value().is_stop_sent);
  std::string content = file_->read_content();
  content.pop_back();
  replace_content(content);
  EXPECT_FALSE(journal_.load_view().value().is_stop_sent);
  expect_saved_generations(10);
}

TEST_F(ViewJournalTest, IsAbsentAfterTheLossOfARecordThatWasActedOn) {
  journal_.record_registration(registration_);
  journal_.record_stop();
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_FALSE(journal_.load_view());
}

TEST_F(ViewJournalTest, IsAbsentIfARecordIsDamaged) {
  advance_generations(10);
  journal_.record_registration(registration_);
  std::string content = file_->read_content();
  content[content.size() / 2] ^= 1;
  replace_content(content);
  EXPECT_FALSE(journal_.load_view());
}

TEST_F(ViewJournalTest, IsAbsentAfterAnErrorUntilItCanBeWrittenAgain) {
  journal_.record_registration(registration_);
  const std::filesystem::path replacement_path = path_.string() + ".tmp";
  std::filesystem::create_directory(replacement_path);
  advance_generations(50000);
  scheduler_.run_for(1s);
  EXPECT_FALSE(journal_.load_view());

  advance_generations(10);
  std::filesystem::remove(replacement_path);
  scheduler_.run_for(20s);
  expect_saved_generations(50000);
}

}  // namespace
}  // namespace kobalt
