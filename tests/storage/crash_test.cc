// Runs random operations against a store while its process crashes, its format is upgraded, and its
// disk loses power, fails, loses writes and flips bits. Checks every result against a model. A seed
// determines a run:
//
//   KOBALT_FIRST_SEED=1000 KOBALT_SEED_COUNT=5000 disk_store_test --gtest_filter='CrashTest.*'

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <optional>
#include <utility>

#include "storage/format/log_block.h"
#include "storage/format/superblock.h"
#include "store_workload.h"

namespace kobalt {
namespace {

using std::chrono::microseconds;
using testing::Test;

class CrashScenario {
 public:
  explicit CrashScenario(std::uint64_t seed)
      : harness_(seed, choose_disk_bytes(seed)),
        random_(harness_.scheduler.get_random()),
        workload_(harness_),
        flip_probability_(random_.choose_value({0.0, 0.0, 0.3})) {}

  void run_scenario() {
    choose_options();
    format_disk();
    for (int round = 0; round < kRoundCount && !Test::HasFailure(); ++round) {
      SCOPED_TRACE(fmt::format("round={}", round));
      run_round();
    }
    if (!Test::HasFailure()) {
      workload_.verify_no_space_leaks();
    }
  }

 private:
  static constexpr int kRoundCount = 12;
  static constexpr std::uint64_t kMaxLogBytes = 1 << 20;
  static constexpr std::uint64_t kDataOffsetBytes =
      storage::Geometry::kHeaderBlocks * kBlockBytes + kMaxLogBytes;

  static std::uint64_t choose_disk_bytes(std::uint64_t seed) {
    return Random(~seed).choose_value<std::uint64_t>({8 << 20, 8 << 20, 20 << 20, 300 << 20});
  }

  void choose_options() {
    harness_.options = {
        .index_cache_bytes = random_.choose_value<std::uint64_t>({0, 2 << 10, 32 << 10, 8 << 20}),
        .read_index_bytes = random_.choose_value<std::uint64_t>({0, 4 << 10, 1 << 20, 1 << 20}),
        .max_log_bytes = kMaxLogBytes,
        .checkpoint_interval_bytes = random_.choose_value<std::uint64_t>({0, 8 << 20}),
        .max_commit_data_bytes = random_.choose_value<std::uint64_t>({1, 64 << 10, 8 << 20}),
        .confirmation_delay = microseconds(random_.choose_value({50, 5000})),
        .first_retry_delay = microseconds(random_.choose_value({0, 1, 1000}))};
    harness_.disk.get_conditions() = {
        .minimum_latency = microseconds(1),
        .maximum_latency = microseconds(random_.choose_value({20, 200, 2000}))};
  }

  void submit_operations() {
    for (int step = random_.choose_value({3, 30, 300, 900});
         step > 0 && harness_.get_failure_count() == 0; --step) {
      workload_.submit_random_operation();
      if (random_.generate_bool(0.0005)) {
        harness_.get_store().upgrade_format([](Result<void>) {});
      }
      if (random_.generate_bool(0.4)) {
        harness_.scheduler.run_for(
            random_.generate_duration({}, harness_.disk.get_conditions().maximum_latency));
      }
    }
  }

  /// Format version 1 cannot detect a lost write of a block that ends with its own CRC32C.
  void run_round_with_lost_writes() {
    DiskConditions& conditions = harness_.disk.get_conditions();
    const DiskConditions normal_conditions = conditions;
    conditions.dropped_write_probability = random_.choose_value({0.0, 0.01});
    conditions.misdirected_write_probability = random_.choose_value({0.0, 0.01});
    conditions.may_lose_block = [this, may_lose_log = random_.generate_bool(0.2)](
                                    std::uint64_t offset_bytes, ByteSpan block) {
      const std::uint64_t address = offset_bytes / kBlockBytes;
      if (address == storage::kSuperblockAddresses[1] ||
          (!may_lose_log &&
           address - storage::Geometry::kHeaderBlocks < kMaxLogBytes / kBlockBytes)) {
        return false;
      }
      workload_.note_damaged_block(block, offset_bytes >= kDataOffsetBytes);
      return true;
    };
    submit_operations();
    harness_.scheduler.run_until_idle();
    // A lost write in the last commit would pass for a power loss.
    conditions = normal_conditions;
    ASSERT_TRUE(harness_.write_owner_record(std::string(harness_.get_store().get_owner_record())));
    harness_.scheduler.run_until_idle();
    restart_and_verify();
  }

  void run_round() {
    const FormatStatus status = harness_.get_store().get_format_status();
    if (status.format == DiskFormat::kVersion2 && !status.is_migrating &&
        random_.generate_bool(flip_probability_ / 2)) {
      run_round_with_lost_writes();
      return;
    }
    DiskConditions& conditions = harness_.disk.get_conditions();
    const DiskConditions normal_conditions = conditions;
    // Rare errors must have no effect. Frequent ones may take the store offline, and nothing else.
    const bool has_disk_errors = random_.generate_bool(0.15);
    const double error_probability = has_disk_errors ? random_.choose_value({0.3, 1.0}) : 0.002;
    if (has_disk_errors || (flip_probability_ == 0 && random_.generate_bool(0.3))) {
      conditions.read_error_probability = random_.choose_value({0.0, error_probability});
      conditions.zeroed_read_probability = random_.choose_value({0.0, error_probability});
      conditions.write_error_probability = random_.choose_value({0.0, 0.0, error_probability});
      conditions.flush_error_probability = has_disk_errors ? random_.choose_value({0.0, 0.02}) : 0;
    }
    submit_operations();
    if (random_.generate_bool(0.5)) {
      conditions = normal_conditions;
    }

    if (has_disk_errors || random_.generate_bool(0.3)) {
      ASSERT_TRUE(harness_.scheduler.run_until([this] { return workload_.is_idle(); }));
      harness_.scheduler.run_until_idle();
      ASSERT_LE(harness_.get_failure_count(), has_disk_errors ? 1 : 0);
      if (harness_.get_failure_count() == 0 && !has_disk_errors) {
        finish_idle_round();
        return;
      }
    }
    restart_and_verify();
  }

  void finish_idle_round() {
    verify_store();
    if (random_.generate_bool(flip_probability_)) {
      flip_random_bits();
    } else if (!workload_.is_metadata_damaged() && random_.generate_bool(0.5)) {
      // Recovery must compute the same allocation. The same options make it flush no index page.
      const std::uint64_t used_bytes = harness_.get_store().get_usage().used_bytes;
      ASSERT_TRUE(harness_.open_disk());
      EXPECT_EQ(harness_.get_store().get_usage().used_bytes, used_bytes);
    }
  }

  [[nodiscard]] Buffer read_block(std::uint64_t offset_bytes) const {
    Buffer block = Buffer::allocate(kBlockBytes);
    harness_.disk.read_contents(offset_bytes, block.get_span());
    return block;
  }

  void flip_bit(std::uint64_t block_offset_bytes, std::uint64_t byte_index) {
    workload_.note_damaged_block(read_block(block_offset_bytes).get_span(),
                                 block_offset_bytes >= kDataOffsetBytes);
    harness_.disk.flip_bit(block_offset_bytes + byte_index);
  }

  /// Returns 0 unless an intact log block of the present format is at `offset_bytes`.
  storage::CommitId read_commit_id(std::uint64_t offset_bytes) {
    const std::uint64_t log_index = offset_bytes / kBlockBytes - storage::Geometry::kHeaderBlocks;
    if (log_index >= kMaxLogBytes / kBlockBytes) {
      return 0;
    }
    const Buffer block = read_block(offset_bytes);
    storage::LogBlockHeader header;
    std::memcpy(&header, block.data(), sizeof(header));
    // The first call after a format reads the first log block, before any bit has been flipped.
    format_id_ = format_id_.value_or(header.format_id);
    const bool is_intact =
        storage::decode_log_block(block.get_span(), *format_id_, header.offset).has_value();
    return is_intact ? header.commit_id : 0;
  }

  /// Every commit is confirmed, so no flip may pass for a torn write. The one exception is damage
  /// both to the last commit and to the one that it confirms, so the last one is damaged alone.
  void flip_random_bits() {
    std::vector<std::uint64_t> offsets = harness_.disk.list_written_offsets();
    const auto get_commit_id = std::bind_front(&CrashScenario::read_commit_id, this);
    const std::uint64_t last_offset = std::ranges::max(offsets, {}, get_commit_id);
    const storage::CommitId last_id = get_commit_id(last_offset);
    if (std::exchange(last_id_at_flip_, last_id) != last_id && random_.generate_bool(0.2)) {
      // If it ends a checkpoint, a superblock confirms it and the store reports the damage.
      flip_bit(last_offset, random_.generate_below(kBlockBytes));
      restart_and_verify();
      return;
    }
    std::erase_if(offsets, [&](std::uint64_t offset) { return get_commit_id(offset) == last_id; });
    if (random_.generate_bool(0.5)) {
      // Few blocks are pages, and a flip in the log would hide their damage.
      std::erase_if(offsets, [&](std::uint64_t offset) {
        return offset / kBlockBytes >= storage::Geometry::kHeaderBlocks &&
               (get_commit_id(offset) != 0 || identify_block(read_block(offset).get_span()));
      });
    }
    for (int count = random_.choose_value({1, 1, 20}); count > 0; --count) {
      const std::uint64_t offset = random_.generate_bool(0.2) ? offsets[random_.generate_below(2)]
                                                              : random_.choose_element(offsets);
      if (offset / kBlockBytes >= storage::Geometry::kHeaderBlocks) {
        flip_bit(offset, identify_block(read_block(offset).get_span())
                             ? random_.generate_between(kSectorBytes, kBlockBytes - 1)
                             : random_.generate_below(random_.choose_value<std::uint64_t>(
                                   {sizeof(storage::LogBlockHeader), kBlockBytes})));
      } else {
        // One damaged superblock has no effect, and the next start repairs it.
        harness_.disk.flip_bit(offset + random_.generate_below(kSectorBytes / 4));
        restart_and_verify();
        return;
      }
    }
    if (random_.generate_bool(0.5)) {
      restart_and_verify();
    }
  }

  void crash_process() {
    workload_.note_detected_damage();
    harness_.crash_process();
    workload_.forget_running_operations();
    if (random_.generate_bool(0.6)) {
      harness_.disk.lose_power();
    }
  }

  void restart_and_verify() {
    crash_process();
    choose_options();
    DiskConditions& conditions = harness_.disk.get_conditions();
    while (random_.generate_bool(0.3)) {
      conditions.read_error_probability = random_.choose_value({0.0, 0.0, 0.1});
      conditions.zeroed_read_probability = random_.choose_value({0.0, 0.0, 0.1});
      harness_.restart_process();
      bool has_finished = false;
      harness_.get_store().open_disk([&](const Result<void>&) { has_finished = true; });
      // Recovery mostly reads, so two crashes in three wait for its first write or flush.
      const auto counter = random_.choose_value(
          {&DiskCounters::read_count, &DiskCounters::write_count, &DiskCounters::flush_count});
      const std::uint64_t old_count = harness_.disk.get_counters().*counter;
      static_cast<void>(harness_.scheduler.run_until(
          [&] { return has_finished || harness_.disk.get_counters().*counter > old_count; }));
      harness_.scheduler.run_for(random_.generate_duration(
          {}, random_.choose_value({1, 6, 10}) * conditions.maximum_latency));
      crash_process();
    }
    conditions.read_error_probability = conditions.zeroed_read_probability = 0;
    if (const Result<void> result = harness_.open_disk(); !result) {
      ASSERT_TRUE(workload_.is_metadata_damaged()) << result.error().message;
      ASSERT_EQ(result.error().code, ErrorCode::kCorrupted);
      EXPECT_EQ(harness_.get_store().get_label().disk_id, StoreHarness::kLabel.disk_id);
      ASSERT_TRUE(harness_.salvage_disk());
      if (!workload_.was_formatted_as_version_1()) {
        workload_.verify_salvaged_store();
      }
      format_disk();
      return;
    }
    ASSERT_GE(harness_.get_store().get_log_position(), workload_.get_reported_position());
    verify_store();
  }

  void verify_store() {
    workload_.verify_store();
    ASSERT_EQ(harness_.get_failure_count(), 0);
  }

  void format_disk() {
    ASSERT_TRUE(
        harness_.format_disk(random_.choose_value({DiskFormat::kVersion1, DiskFormat::kVersion2})));
    workload_.clear_model();
    format_id_.reset();
  }

  StoreHarness harness_;
  Random& random_;
  StoreWorkload workload_;
  double flip_probability_;
  std::optional<std::uint64_t> format_id_;
  /// The last commit at the time of the previous flips.
  storage::CommitId last_id_at_flip_ = 0;
};

std::uint64_t get_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(CrashTest, EveryResultMatchesModel) {
  spdlog::set_level(spdlog::level::err);
  const std::uint64_t first_seed = get_environment_number("KOBALT_FIRST_SEED", 1);
  const std::uint64_t seed_count = get_environment_number("KOBALT_SEED_COUNT", 60);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("replay with KOBALT_FIRST_SEED={} KOBALT_SEED_COUNT=1", seed));
    CrashScenario(seed).run_scenario();
  }
}

}  // namespace
}  // namespace kobalt
