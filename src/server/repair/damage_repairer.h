#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "io/timer.h"
#include "protocol/messages/retained_repair.pb.h"
#include "server/repair/block_findings.h"
#include "server/repair/chunk_merge.h"
#include "server/repair/slot_restoration.h"
#include "server/repair/write_reversion.h"

namespace kobalt {

/// Repairs the chunks that have an unknown block (rule R1), a lost slot, or a dropped or undecided
/// write (rule R10). Digests show none of them, so no comparison would find them. A chunk is tried
/// with growing delays until it is intact, and its partition counts as incomplete meanwhile.
class DamageRepairer {
 public:
  explicit DamageRepairer(const ReplicaContext& context);

  /// Starts the repair, unless the damage is already known.
  void report_damage(const ChunkKey& key);
  /// Calls report_damage if the result of a read from the store shows damage.
  void check_read(const ChunkKey& key, const Result<ChunkFragment>& fragment);
  /// Runs `done` after an attempt that starts now or later.
  void repair_chunk(const ChunkKey& key, Task done);
  /// See kAcceptLostSlots.
  void accept_loss(const ChunkKey& key);
  /// See kOfferRetainedSources.
  void set_retained_sources(proto::RetainedSourceList list);

  /// Returns how many blocks the chunk's last attempt left unknown.
  [[nodiscard]] std::uint64_t count_unknown_blocks(const ChunkKey& key) const;
  /// Returns the damage that no other member can repair.
  [[nodiscard]] BlockFindings list_findings() const;

 private:
  /// Identifies the entries that a chunk has lost.
  struct Loss {
    SlotMask slots;
    Digest missing_digest = 0;
    /// The server's incarnation in its map when it learned of the loss.
    Incarnation incarnation = 0;
    bool is_accepted = false;
  };

  struct DamagedChunk {
    TimePoint next_attempt_time;
    Duration retry_delay{};
    bool is_running = false;
    std::vector<Task> waiting_tasks;
    /// The tasks that were waiting when the running attempt started.
    std::vector<Task> attempt_tasks;
    std::optional<Loss> loss;
    std::unique_ptr<SlotRestoration> restoration;
    /// An operator has given up the damaged writes, and the next attempt creates `reversion`.
    bool should_revert = false;
    std::unique_ptr<WriteReversion> reversion;
    std::uint64_t unknown_block_count = 0;
    /// What the last attempt that reached every member could not repair.
    std::vector<BlockRange> unrepairable_ranges;
  };

  /// Returns null if the server does not serve the chunk.
  DamagedChunk* track_chunk(const ChunkKey& key);
  /// A chunk with waiting tasks precedes all others, whatever `time` is.
  void schedule_attempt(const ChunkKey& key, DamagedChunk& chunk, TimePoint time);
  void forget_chunk(const ChunkKey& key);
  void update_partition(PartitionId partition_id);
  void poll_stores();
  void start_due_attempts();

  // The steps of one attempt.
  void inspect_chunk(const ChunkKey& key);
  void restore_slots(const ChunkKey& key, ChunkInspection inspection);
  void handle_restoration(const ChunkKey& key, SlotRestoration::Outcome outcome);
  void merge_from_members(const ChunkKey& key);
  void resolve_dropped_writes(const ChunkKey& key, const SourceErrors& errors,
                              bool are_members_unchanged);
  void check_unknown_blocks(const ChunkKey& key, bool has_every_member_answered);
  void revert_writes(const ChunkKey& key, const std::vector<ChunkFragment>& own_layers);
  void finish_attempt(const ChunkKey& key, bool is_intact);

  /// Returns null, and finishes the attempt, if the server no longer serves the chunk.
  DiskStore* find_store(const ChunkKey& key);

  const ReplicaContext& context_;
  absl::btree_map<ChunkKey, DamagedChunk> chunks_;
  /// The chunks without a running attempt, by `next_attempt_time`, so that none starves.
  absl::btree_set<std::pair<TimePoint, ChunkKey>> attempt_queue_;
  absl::flat_hash_map<PartitionId, std::size_t> chunk_counts_;
  /// The chunks whose last attempt left dropped writes. No set is empty.
  absl::btree_map<PartitionId, absl::btree_set<ChunkKey>> unresolved_keys_;
  std::size_t running_count_ = 0;
  proto::RetainedSourceList retained_sources_;
  /// Clears the sources unless the leader repeats them.
  Timer source_timer_{context_.loop};
  Timer attempt_timer_;
  Timer poll_timer_;
};

}  // namespace kobalt
