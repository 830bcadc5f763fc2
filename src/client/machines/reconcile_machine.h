#pragma once

#include <cstdint>
#include <optional>

#include "client/machines/actions.h"
#include "client/quorum/digest_tally.h"
#include "client/state/chunk_states.h"

namespace kobalt {

enum class ReconcilePriority : std::uint8_t {
  /// Postpones a chunk with an absent member, because sealing it would store a record for every
  /// empty chunk of a thin volume.
  kBackground,
  /// A snapshot waits: seals the chunk without an absent member.
  kSnapshot,
  /// A guest request waits: also never postpones.
  kGuest,
};

struct ReconcileActions : Actions {
  /// The machine has ended unless this is kPending. See get_error for kFailed.
  enum class Outcome : std::uint8_t { kPending, kReconciled, kPostponed, kFailed };

  Outcome outcome = Outcome::kPending;
  /// Resume the chunk's held writes.
  bool release_writes = false;
  MemberMask request_digests;
  /// Have each of these merge the chunk from the others.
  MemberMask request_merges;
  /// Send get_seal.
  MemberMask request_seals;
  MemberMask hint_repair;
};

/// Rule R6 for one chunk. Each *round* holds the chunk's new writes, compares digests, merges if no
/// quorum agrees, and seals. A round that fails releases the writes before the next one starts.
///
/// advance_state must also be called when a write of the chunk is acknowledged or abandoned.
class ReconcileMachine {
 public:
  struct Seal {
    std::uint64_t sequence = 0;
    Digest expected_digest = 0;
  };

  ReconcileMachine(ChunkStates& chunks, ChunkIndex chunk_index, ReconcilePriority priority);
  ReconcileMachine(const ReconcileMachine&) = delete;
  ReconcileMachine& operator=(const ReconcileMachine&) = delete;
  /// Ends the holding of writes.
  ~ReconcileMachine();

  ReconcileActions advance_state(TimePoint now);
  /// `reply` is the member's digest, or any value for an acknowledged seal.
  ReconcileActions handle_reply(RequestTag tag, const Result<Digest>& reply, TimePoint now);
  /// Takes effect with the next event.
  void raise_to_guest_priority() { priority_ = ReconcilePriority::kGuest; }

  [[nodiscard]] ChunkIndex get_chunk_index() const { return chunk_index_; }
  [[nodiscard]] const ReplicaSet& get_replica_set() const { return tally_.get_replica_set(); }
  [[nodiscard]] std::uint32_t get_attempt() const { return step_index_; }
  [[nodiscard]] const Seal& get_seal() const { return seal_; }
  /// kCorrupted or kNoSpace: no quorum could merge.
  [[nodiscard]] const Error& get_error() const { return *error_; }

 private:
  enum class State : std::uint8_t {
    kBackingOff,
    /// Holds new writes, and waits until no write is unacknowledged.
    kDraining,
    kComparing,
    kMerging,
    kSealing,
  };

  void enter_state(State state, const ReplicaSet& replica_set, TimePoint now);
  ReconcileActions start_round(TimePoint now);
  ReconcileActions continue_draining(TimePoint now);
  ReconcileActions continue_comparing(TimePoint now);
  ReconcileActions evaluate_digests(TimePoint now);
  [[nodiscard]] MemberMask select_merge_members();
  ReconcileActions continue_merging(TimePoint now);
  ReconcileActions start_sealing(Digest digest, TimePoint now);
  ReconcileActions continue_sealing(TimePoint now);
  /// Sends the step's request to the responsive members that lack it, and waits for a quorum.
  ReconcileActions wait_for_quorum(MemberMask ReconcileActions::* requests, TimePoint now);
  ReconcileActions wait_for_replies(TimePoint now);
  ReconcileActions fail_round(TimePoint now);
  ReconcileActions time_out_round(TimePoint now);
  ReconcileActions mark_reconciled();
  [[nodiscard]] bool has_quorum(MemberMask members) const;
  [[nodiscard]] MemberMask select_awaited(TimePoint now) const;
  [[nodiscard]] Duration get_step_timeout() const;
  [[nodiscard]] Duration get_grace_period() const;
  [[nodiscard]] bool is_for_guest() const { return priority_ == ReconcilePriority::kGuest; }

  ChunkStates& chunks_;
  ChunkIndex chunk_index_;
  ReconcilePriority priority_;
  State state_ = State::kBackingOff;
  /// Whether every member reported a digest in this round.
  bool is_every_member_present_ = false;
  bool is_background_merge_ = false;
  /// Whether the next merge includes every member that has reported a digest.
  bool should_merge_all_ = true;
  std::uint32_t step_index_ = 0;
  std::uint32_t round_count_ = 0;
  /// Of comparisons and seals. Each doubles their timeout.
  std::uint32_t timeout_count_ = 0;
  std::uint32_t obsolete_round_count_ = 0;
  /// The merges that completed after their timeout. Each doubles the timeout of a merge.
  std::uint32_t slow_merge_count_ = 0;
  /// The step of a merge that has timed out and has had no reply since.
  std::optional<std::uint32_t> late_merge_step_index_;
  std::uint32_t merge_count_ = 0;
  std::uint32_t failed_merge_count_ = 0;
  TimePoint start_time_;
  TimePoint step_time_;
  /// When the next round starts, or the members that have failed in this step are asked again.
  TimePoint retry_time_ = TimePoint::min();
  /// No merge starts before this time, unless every member has reported a digest.
  TimePoint blocked_merge_end_time_ = TimePoint::min();
  /// The replies of this step.
  DigestTally tally_;
  Seal seal_;
  std::optional<Error> error_;
};

}  // namespace kobalt
