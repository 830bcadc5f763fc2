#pragma once

#include <cstdint>

#include "client/object_pool.h"
#include "client/read_quorum.h"
#include "client/server_connection.h"

namespace kobalt {

class Attachment;

struct ChunkRead {
  ChunkIndex chunk_index = 0;
  BlockRange range;
  ReadContent content = ReadContent::kData;
  /// Orders the read after the pending writes to `range`. The caller keeps new ones out.
  bool is_after_pending_writes = false;
};

/// A read of whole blocks of one chunk (rules R7 and R8). It destroys itself before its callback
/// runs.
class ReadOperation {
 public:
  ReadOperation(PoolHandle<ReadOperation> handle, Attachment& attachment, const ChunkRead& request,
                Callback<ChunkFragment> callback);

  /// Takes the next step, if any is possible. Each of these may destroy the operation.
  void advance_state();
  void handle_deadline();
  void handle_map_change();

  /// Destroys the operation and returns its callback.
  Callback<ChunkFragment> cancel_operation();

  [[nodiscard]] const Attachment& get_attachment() const { return attachment_; }

 private:
  enum class State : std::uint8_t {
    /// Waits for the chunk to be open (rule R6).
    kBlocked,
    /// Queries one current replica, or else the least loaded quorum and one member of it for data.
    kQueryingFewest,
    /// Hedging: queries a second current replica, or else every member that is not suspect, for
    /// data.
    kQueryingHealthy,
    /// Queries every member for data, and retries those that fail.
    kQueryingAll,
    /// Has a result, which may include an unacknowledged write.
    kResolved,
  };

  void start_unless_blocked();
  void start_attempt();
  void send_quorum_requests(MemberMask candidates);
  void send_requests(MemberMask members, ReadContent content);
  void handle_reply(RequestTag tag, Result<BlockReply>& reply);
  void evaluate_replies();
  void widen_requests();
  void complete_when_acknowledged();
  void set_deadline(TimePoint time);
  [[nodiscard]] bool is_valid_reply(const ChunkFragment& fragment) const;
  [[nodiscard]] bool is_epoch_obsolete() const;
  [[nodiscard]] bool is_large() const;
  [[nodiscard]] bool should_defer_hedge() const;
  [[nodiscard]] Duration get_hedge_delay() const;

  PoolHandle<ReadOperation> handle_;
  Attachment& attachment_;
  ServerPool& servers_;
  ChunkRead request_;
  State state_ = State::kBlocked;
  std::uint32_t attempt_ = 0;
  /// ChunkOpener::get_close_count at the start of the attempt.
  std::uint64_t close_count_ = 0;
  TimePoint start_time_;
  TimePoint deadline_ = kNever;
  ReadQuorum quorum_;
  ChunkFragment result_;
  Callback<ChunkFragment> callback_;
};

}  // namespace kobalt
