#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>

#include "event_search.h"
#include "store_harness.h"

namespace kobalt {

/// Submits random operations to a store, records their results, and checks them against the model
/// through GoogleTest assertions. The seed also selects the mix of operations.
class StoreWorkload {
 public:
  explicit StoreWorkload(StoreHarness& harness);

  /// Submits one operation, unless too many are running.
  void submit_random_operation();
  [[nodiscard]] bool is_idle() const { return running_count_ == 0; }
  /// Call this after a crash.
  void forget_running_operations();

  /// Reads the whole idle store and checks it, and every result since the last call, against the
  /// model. Returns early if the store fails.
  void verify_store();
  /// Deletes everything and checks that no space remains in use.
  void verify_no_space_leaks();
  /// Call this after a format.
  void clear_model();

  /// Reads all that a salvaged store has, which may be outdated but not wrong.
  void verify_salvaged_store();

  /// Call this with the content of each block that is damaged, or whose write is lost.
  void note_damaged_block(ByteSpan block, bool is_in_data_area);
  /// Call this before a crash.
  void note_detected_damage();
  [[nodiscard]] bool was_formatted_as_version_1() const { return was_formatted_as_version_1_; }
  [[nodiscard]] bool is_metadata_damaged() const { return is_metadata_damaged_; }
  /// The highest position that the store had when an operation completed.
  [[nodiscard]] LogPosition get_reported_position() const { return reported_position_; }

 private:
  static constexpr VolumeId kVolumeCount = 3;

  struct ChunkHistory {
    /// The state before `events`.
    ChunkModel model;
    std::deque<ChunkEvent> events;
    std::uint32_t running_count = 0;
  };

  /// The running deletion or fold.
  struct Removal {
    absl::AnyInvocable<bool(const ChunkKey&)> covers_chunk;
    std::optional<LayerMap> layer_map;
    /// Bounds the search for the times of a fold's steps.
    int remaining_operation_count = 8;
  };

  ChunkHistory& get_history(const ChunkKey& key);
  ChunkEvent& start_event(const ChunkKey& key, ChunkEvent event);
  void finish_event(const ChunkKey& key, ChunkEvent& event, const Result<void>& result);

  Version choose_version(bool is_zero);
  BlockRange choose_range();
  BlockExtent choose_extent(BlockRange range);
  LayerSet choose_layers();
  LayerMap choose_layer_map();
  SpacePolicy choose_space_policy();
  [[nodiscard]] bool can_submit_to(const ChunkKey& key);
  [[nodiscard]] bool can_explain_split_write(const ChunkKey& key);
  void submit_write(const ChunkKey& key);
  void submit_repair(const ChunkKey& key);
  void submit_seal(const ChunkKey& key);
  void submit_read(const ChunkKey& key, const LayerSet& layers, BlockRange range, ReadMode mode);
  void submit_layer_read(const ChunkKey& key);
  void submit_summary(const ChunkKey& key);
  void submit_removal(const ChunkKey& key);
  void submit_owner_record();

  /// In format version 1, a restart forgets that the blocks of a lost page are still allocated.
  [[nodiscard]] bool may_have_leaked_blocks() const {
    return damage_.may_have_lost_page && was_formatted_as_version_1_;
  }
  void read_all_chunks();
  /// Restores the chunk if it is damaged. Returns whether it was.
  bool restore_chunk(const ChunkKey& key);
  void verify_chunk_table();
  /// Returns the volume's data.
  std::uint64_t verify_volume(VolumeId volume_id);
  void verify_volume_usage(const std::vector<PartitionId>& partition_ids);
  void verify_owner_record();

  StoreHarness& harness_;
  Random& random_;
  ChunkIndex chunks_per_volume_;
  std::uint32_t max_running_count_;
  std::uint32_t max_write_blocks_;
  double discard_probability_;
  double removal_probability_;
  LayerId layer_count_;

  std::map<ChunkKey, ChunkHistory> histories_;
  InjectedDamage damage_;
  /// Whether a block that is not data is damaged, and whether one in the data area is.
  bool is_metadata_damaged_ = false;
  bool is_page_damaged_ = false;
  bool was_formatted_as_version_1_ = false;
  /// The blocks that the model takes as data, although the store may hold none for them.
  std::uint64_t assumed_data_blocks_ = 0;
  /// The last acknowledged owner record, followed by those submitted after it.
  std::deque<std::string> owner_records_{""};
  /// The number of owner records that have been removed from `owner_records_`.
  std::uint64_t obsolete_owner_record_count_ = 0;
  std::optional<Removal> removal_;
  std::uint32_t running_count_ = 0;
  std::uint64_t next_sequence_ = 1;
  LogPosition reported_position_ = 0;
};

}  // namespace kobalt
