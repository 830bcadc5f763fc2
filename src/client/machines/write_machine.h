#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/chunk_fragment.h"
#include "client/machines/actions.h"
#include "client/quorum/write_quorum.h"
#include "client/state/chunk_states.h"

namespace kobalt {

/// A discard of part of a block writes the rest of that block, which a full disk still accepts.
enum class WritePurpose : std::uint8_t { kWrite, kPartialDiscard };

struct WriteActions : Actions {
  /// Call advance_state when the chunk's reconciliation releases its writes.
  bool is_held = false;
  /// The write has just been acknowledged or abandoned: resume what waits for that.
  bool is_decided = false;
  /// Unless it is kUndecided, report this to the guest.
  WriteOutcome completion = WriteOutcome::kUndecided;
  /// The machine has ended; see finish_write.
  bool is_finished = false;
  MemberMask send;
  /// If it is not empty, this one of `send` is to forward the data to these others of `send`.
  MemberMask relay;
  MemberMask relay_peers;
};

/// Rule R5: a write or discard of whole blocks of one chunk. It completes at a quorum, and
/// continues until every member has replied. It repeats only the requests that have failed.
class WriteMachine {
 public:
  /// Empty `data` discards the blocks.
  WriteMachine(ChunkStates& chunks, ChunkIndex chunk_index, BlockRange range, Buffer data,
               WritePurpose purpose = WritePurpose::kWrite);
  WriteMachine(const WriteMachine&) = delete;
  WriteMachine& operator=(const WriteMachine&) = delete;

  WriteActions advance_state(TimePoint now);
  WriteActions handle_reply(RequestTag tag, std::optional<ErrorCode> error_code, TimePoint now);

  /// The last call, in any state. Returns the members that may lack the acknowledged write, which
  /// get a repair hint (rule R11).
  [[nodiscard]] MemberMask finish_write(TimePoint now);

  /// Returns the members that have refused an acknowledged write for lack of space.
  [[nodiscard]] MemberMask select_full_members() const {
    const bool is_acknowledged = state_ == State::kDelayed || state_ == State::kCompleted;
    return is_acknowledged ? quorum_.get_full() : MemberMask();
  }
  /// Whether a quorum has stored or outranked every lower version of the chunk.
  [[nodiscard]] bool covers_lower_versions() const {
    return chunks_.reconciled.is_reconciled(chunk_index_) &&
           !chunks_.pending_writes.has_unacknowledged_write_before(chunk_index_,
                                                                   get_extent().version);
  }

  [[nodiscard]] ChunkIndex get_chunk_index() const { return chunk_index_; }
  [[nodiscard]] const ChunkFragment& get_fragment() const { return fragment_; }
  [[nodiscard]] const ReplicaSet& get_replica_set() const { return quorum_.get_replica_set(); }
  /// See BlockRequestHeader::range.
  [[nodiscard]] BlockRange get_header_range() const {
    return purpose_ == WritePurpose::kPartialDiscard ? get_extent().range : BlockRange{};
  }
  [[nodiscard]] std::uint32_t get_attempt() const { return attempt_; }

 private:
  enum class State : std::uint8_t {
    /// Has no version, because the chunk is being reconciled (rule R6).
    kHeld,
    kReplicating,
    /// Durable on a quorum. The completion waits while another member applies backpressure.
    kDelayed,
    kCompleted,
    kAbandoned,
  };

  WriteActions start_replication(TimePoint now);
  WriteActions start_attempt(TimePoint now);
  void select_relay(WriteActions& actions, TimePoint now) const;
  WriteActions continue_replication(TimePoint now);
  WriteActions handle_quorum(TimePoint now);
  WriteActions abandon_write();
  WriteActions continue_trailing(TimePoint now);
  [[nodiscard]] bool should_resend(TimePoint now) const;
  MemberMask resend_to_missing_members(TimePoint now);
  [[nodiscard]] bool is_backpressured(TimePoint now) const;
  void add_to_backlogs(TimePoint now);
  void remove_from_backlogs(MemberMask members, TimePoint now);
  void set_delayed(bool is_delayed);
  [[nodiscard]] std::uint32_t get_backlog_cost() const;
  [[nodiscard]] bool is_large() const { return fragment_.data.size() >= kLargeRequestBytes; }
  [[nodiscard]] const BlockExtent& get_extent() const { return fragment_.extents.front(); }

  ChunkStates& chunks_;
  ChunkIndex chunk_index_;
  WritePurpose purpose_;
  State state_ = State::kHeld;
  /// No quorum was within reach at some time, so the latency says nothing about the load.
  bool has_met_fault_ = false;
  bool was_delayed_ = false;
  std::uint8_t resend_count_ = 0;
  std::uint32_t attempt_ = 0;
  ChunkFragment fragment_;
  WriteQuorum quorum_;
  TimePoint start_time_;
  /// The start of the attempt, and later the time of the quorum.
  TimePoint phase_time_;
  /// When the members that have failed may get the write again.
  TimePoint retry_time_ = TimePoint::min();
  /// The members in whose ReplicaBacklog the write is.
  MemberMask backlogged_;
  std::array<ReplicaBacklog::Ticket, kMaxMemberCount> tickets_{};
};

}  // namespace kobalt
