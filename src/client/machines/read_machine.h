#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/common/reader_id.h"
#include "client/machines/actions.h"
#include "client/quorum/read_quorum.h"
#include "client/state/chunk_states.h"

namespace kobalt {

struct ChunkRead {
  ChunkIndex chunk_index = 0;
  BlockRange range;
  ReadContent content = ReadContent::kData;
  /// Orders the read after the pending writes to `range`. New ones delay it further.
  bool is_after_pending_writes = false;
  /// In a clone, the rewrite of an absent block needs the origin's content. Unless this is set,
  /// such a read fails with kUnavailable.
  bool has_asked_origin = false;
  ReaderId reader_id = ReaderId::kNone;
  /// The origin's content of `range`, which is empty for zeros. It outlives the read. Without it,
  /// the clone's absent blocks wait for the seal.
  const Buffer* origin_data = nullptr;
};

struct BlockRewrite {
  BlockRange range;
  /// Empty for zeros.
  Buffer data;
  bool is_absent = false;
};

struct ReadActions : Actions {
  enum class Outcome : std::uint8_t {
    kPending,
    /// Reconcile the chunk, and then call advance_state.
    kNeedsReconciliation,
    /// Call advance_state when a write of the chunk has been acknowledged or abandoned.
    kWaitsForWrite,
    /// Unless the chunk's writes are held, start those of list_rewrites at once. Then proceed as
    /// for kNeedsReconciliation and kWaitsForWrite, and call advance_state when writes are released
    /// too.
    kNeedsRewrite,
    /// The machine has ended; see take_result.
    kSucceeded,
    /// The machine has ended, because no member has a valid copy of a block's newest version.
    kCorrupted,
  };

  Outcome outcome = Outcome::kPending;
  /// Run a CurrencyCheckMachine for the chunk.
  bool check_currency = false;
  MemberMask request_data;
  MemberMask request_versions;
  /// The replies to `request_data` may have kOmittedVersion.
  bool are_versions_optional = false;
};

/// Rules R7 and R8: a read of whole blocks of one chunk.
///
/// It asks the fewest members whose replies decide the result: one current replica, or else one for
/// data and the rest of a quorum for versions. It replaces a member that fails or is unresponsive
/// at once, and one that is late by a *hedge*. Every reply counts, however late.
///
/// A current replica may omit the versions. Such a reply never joins a quorum: it is the result if
/// it still suffices when it arrives, and otherwise the read starts again and asks for versions. It
/// waits for every pending write that it may include.
class ReadMachine {
 public:
  ReadMachine(ChunkStates& chunks, const ChunkRead& request) : chunks_(chunks), request_(request) {}

  ReadActions advance_state(TimePoint now);
  /// `fragment` is null if the request failed. The machine may move from it.
  ReadActions handle_reply(RequestTag tag, ChunkFragment* fragment, TimePoint now,
                           std::optional<TimePoint> server_clock = std::nullopt);

  [[nodiscard]] const ChunkRead& get_request() const { return request_; }
  [[nodiscard]] const ReplicaSet& get_replica_set() const { return quorum_.get_replica_set(); }
  [[nodiscard]] std::uint32_t get_attempt() const { return attempt_; }
  [[nodiscard]] ChunkFragment&& take_result() { return std::move(*result_); }
  /// Returns whether the read may still succeed after the chunk's reconciliation has failed.
  [[nodiscard]] bool may_succeed_without_seal() const {
    return !needs_seal_ &&
           chunks_.reconciled.allows_unsealed_reads(request_.chunk_index, request_.range);
  }
  /// Returns the content of the result's blocks that this attachment has not written.
  [[nodiscard]] std::vector<BlockRewrite> list_rewrites() const;

 private:
  enum class State : std::uint8_t {
    /// Waits for the chunk to be reconciled, or for pending writes.
    kBlocked,
    kQuerying,
    /// Has a result, which may include an unacknowledged write.
    kResolved,
  };

  struct Requests {
    MemberMask data;
    MemberMask versions;
  };

  ReadActions start_unless_blocked(TimePoint now);
  ReadActions start_attempt(TimePoint now);
  ReadActions continue_attempt(TimePoint now);
  [[nodiscard]] bool is_only_source_late(MemberMask responsive, TimePoint now) const;
  [[nodiscard]] bool should_start_over(MemberMask responsive, TimePoint now) const;
  /// Returns the members to which the read is to be hedged now, if any.
  [[nodiscard]] MemberMask select_hedge_targets(MemberMask responsive, TimePoint now);
  /// Returns whether the server is likely to reply much sooner than this read has waited.
  [[nodiscard]] bool is_much_faster(const ServerHealth& health, TimePoint now) const;
  /// Adds the requests that are needed besides the pending ones to `awaited`.
  void add_requests(MemberMask awaited, MemberMask preferred, ReadActions& actions, TimePoint now);
  /// Returns the fewest requests to `candidates` that, with `awaited`, can decide the read.
  [[nodiscard]] std::optional<Requests> plan_requests(MemberMask awaited, MemberMask candidates,
                                                      TimePoint now) const;
  [[nodiscard]] MemberMask select_data_sources(MemberMask members) const;
  /// Tells the MemberHistory which members lacked a part of the result.
  void record_completeness();
  ReadActions resolve_replies(TimePoint now);
  ReadActions handle_unversioned_reply(std::size_t member_index, ChunkFragment& fragment,
                                       TimePoint now);
  void record_latency(TimePoint now);
  ReadActions complete_when_acknowledged(TimePoint now);
  /// Returns the members whose replies can show that the lease has ended while this clock stopped.
  [[nodiscard]] MemberMask select_independent_clocks() const;
  /// Whether the lease was valid at `server_clock` of a member, even if this clock has stopped.
  [[nodiscard]] bool had_lease_at_server(std::size_t member_index,
                                         std::optional<TimePoint> server_clock) const;
  [[nodiscard]] bool is_valid_reply(const ChunkFragment& fragment) const;
  [[nodiscard]] bool has_abandoned_write() const {
    return abandoned_write_count_ != chunks_.reconciled.get_abandoned_write_count();
  }
  [[nodiscard]] Duration get_hedge_delay() const;
  [[nodiscard]] bool is_overdue(TimePoint now) const {
    return now - last_request_time_ >= kOverdueMultiplier * get_hedge_delay();
  }

  ChunkStates& chunks_;
  ChunkRead request_;
  State state_ = State::kBlocked;
  /// A member was unresponsive or has failed, so the latency says nothing about the load.
  bool has_met_fault_ = false;
  /// The attempt began while the chunk was unreconciled; see ReconciledChunks::allows_rewrites.
  bool is_provisional_ = false;
  /// It is provisional, and asks all members; see ReconciledChunks::allows_unsealed_reads.
  bool is_unsealed_ = false;
  /// The replies of all members have not decided it.
  bool needs_seal_ = false;
  /// A reply without versions has been useless.
  bool needs_versions_ = false;
  std::uint32_t attempt_ = 0;
  /// The count at the start of the attempt.
  std::uint64_t abandoned_write_count_ = 0;
  TimePoint start_time_ = kNever;
  TimePoint last_request_time_;
  /// How long to wait for the data of a version that only pending members have reported.
  Duration source_timeout_ = kMaxHedgeDelay;
  /// When the members that have failed may be asked again.
  TimePoint retry_time_ = kNever;
  /// The members that a hedge has replaced, and the time of the last request to one of them.
  MemberMask late_;
  TimePoint late_request_time_;
  ReadQuorum quorum_;
  std::optional<ChunkFragment> result_;
};

}  // namespace kobalt
