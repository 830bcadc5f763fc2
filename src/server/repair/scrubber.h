#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "server/repair/content_checker.h"
#include "server/repair/repair_scheduler.h"

namespace kobalt {

/// Rewrites each disk's metadata, and passes every stored block to the ContentChecker. A background
/// round is spread over the scrub interval. A requested round runs as fast as the
/// BackgroundScheduler allows, and also compares every partition's versions with its other members.
class Scrubber {
 public:
  struct Components {
    ContentChecker& content_checker;
    DamageRepairer& damage_repairer;
    QuarantineCatalog& quarantine;
    RepairScheduler& scheduler;
  };

  Scrubber(const ReplicaContext& context, Components components);

  /// Replaces any running round.
  void request_round(std::uint64_t round);

  [[nodiscard]] proto::ScrubReport build_report() const;

 private:
  struct Round {
    /// The monitors' number in `completed_round`, or 0 in a background round, and the counts.
    proto::ScrubReport report;
    std::size_t rewritten_disk_count = 0;
    /// What remains, last first.
    std::vector<PartitionId> partition_ids;
    std::vector<ChunkSummary> chunks;
    std::vector<ScrubPiece> pieces;
    /// The chunk of `pieces`, if it needs a repair. That would hide its other bad blocks from the
    /// counts, so it follows the last piece.
    std::optional<ChunkKey> damaged_key;
    /// The attempts to restore the lost slots of the last of `chunks`.
    int restoration_count = 0;
    /// Guards the callbacks of this round.
    Lifetime lifetime;

    [[nodiscard]] bool is_requested() const { return report.completed_round() != 0; }
  };

  void start_round(std::uint64_t round);
  void schedule_step(Duration delay);
  void run_step();
  void rewrite_next_disk();
  void list_next_partition();
  void list_next_chunk();
  void list_pieces(const ChunkKey& key, const ChunkInspection& inspection);
  void check_next_piece();
  void repair_damaged_chunk();
  /// Returns whether the server has a usable copy, and marks the round as partial if it should.
  bool check_copy(PartitionId partition_id);
  void check_all_copies();
  void finish_round();
  [[nodiscard]] Duration get_block_delay() const;

  const ReplicaContext& context_;
  Components components_;
  std::unique_ptr<Round> round_;
  proto::ScrubReport last_report_;
  TimePoint next_background_time_;
  std::optional<TimePoint> completion_time_;
  Timer timer_;
};

}  // namespace kobalt
