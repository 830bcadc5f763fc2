#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <tuple>
#include <vector>

#include "base/lifetime.h"
#include "client/attachment/chunk_request_batcher.h"
#include "client/attachment/replication_drain.h"
#include "client/cluster/server_pool.h"
#include "client/common/operation_pool.h"
#include "client/machines/currency_check_machine.h"
#include "client/machines/listing_machine.h"
#include "client/machines/read_machine.h"
#include "client/machines/reconcile_machine.h"
#include "client/machines/write_machine.h"

namespace kobalt {

/// Runs the state machines of one attachment. It turns their actions into requests, timers and
/// callbacks, and replies into their events. Its only rule is R3: it detects that the attachment is
/// fenced before a machine sees the reply.
class OperationDriver {
  /// A machine, with what the driver needs in order to run it.
  template <typename Machine, typename Value>
  struct Operation {
    template <typename... Arguments>
    Operation(PoolHandle<Operation> own_handle, OperationDriver& owner,
              Callback<Value>&& completion, Arguments&&... arguments)
        : handle(own_handle),
          driver(owner),
          callback(std::move(completion)),
          machine(owner.chunks_, std::forward<Arguments>(arguments)...) {}

    void handle_deadline(TimePoint now) {
      if (now >= deadline) {
        deadline = kNever;
        advance_unless_waiting(now);
      }
    }
    void advance_unless_waiting(TimePoint now) {
      if (!is_waiting) {
        driver.perform_actions(*this, machine.advance_state(now));
      }
    }

    PoolHandle<Operation> handle;
    OperationDriver& driver;
    /// Null once it has run.
    Callback<Value> callback;
    TimePoint deadline = kNever;
    /// The operation is among the waiters of its chunk.
    bool is_waiting = false;
    /// Set for a completed write that still awaits a member.
    std::optional<std::uint64_t> drain_ticket;
    Machine machine;
  };

  using Read = Operation<ReadMachine, ChunkFragment>;
  using Write = Operation<WriteMachine, void>;
  using Reconciliation = Operation<ReconcileMachine, void>;
  using CurrencyCheck = Operation<CurrencyCheckMachine, void>;
  using Listing = Operation<ListingMachine, std::vector<ChunkIndex>>;

 public:
  /// The memory and the timers of the operations of all drivers of one Client.
  class Pools {
   public:
    explicit Pools(EventLoop& loop) : loop_(loop), pools_(loop, loop, loop, loop, loop) {}

    /// Lets the reads and writes that were refused for their epoch start over.
    void handle_map_change();

   private:
    friend class OperationDriver;

    template <typename T>
    OperationPool<T>& get_pool() {
      return std::get<OperationPool<T>>(pools_);
    }

    EventLoop& loop_;
    std::tuple<OperationPool<Write>, OperationPool<Read>, OperationPool<Reconciliation>,
               OperationPool<CurrencyCheck>, OperationPool<Listing>>
        pools_;
  };

  class Listener {
   public:
    /// Must set AttachmentState::is_fenced and call fail_operations.
    virtual void fence_attachment() = 0;
    virtual void handle_abandoned_write() = 0;
    /// If not, a read that needs a reconciliation fails with kConflict, possibly inside its call.
    [[nodiscard]] virtual bool may_reconcile() const { return true; }
    /// Whether writing what a read has returned decides the blocks in every layer.
    [[nodiscard]] virtual bool may_rewrite() const { return false; }
    /// Whether an absent block has the content of an origin instead of zeros.
    [[nodiscard]] virtual bool uses_origin() const { return true; }

   protected:
    ~Listener() = default;
  };

  /// The references outlive this object.
  OperationDriver(Pools& pools, ServerPool& servers, ChunkStates& chunks, Listener& listener);
  OperationDriver(const OperationDriver&) = delete;
  OperationDriver& operator=(const OperationDriver&) = delete;
  ~OperationDriver();

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] const ChunkStates& get_chunks() const { return chunks_; }

  void read_blocks(const ChunkRead& request, Callback<ChunkFragment> callback);
  /// Empty `data` discards the blocks.
  void write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer data, WritePurpose purpose,
                    Callback<void> callback);
  /// Returns the chunks that may have blocks; see ListingMachine.
  void list_chunks(ChunkRange range, Callback<std::vector<ChunkIndex>> callback);
  /// Starts to reconcile a chunk for which no guest request waits, and which is not being
  /// reconciled. `callback` runs, possibly at once, when that has ended or a guest request has
  /// taken it over.
  void reconcile_chunk(ChunkIndex chunk_index, ReconcilePriority priority, Callback<void> callback);
  /// Defers `task` when the writes completed so far have reached, or were skipped on, every member.
  void wait_for_replication(Task task) { drain_.wait_for_writes(std::move(task)); }

  /// Returns true only if the chunk is reconciled, and has no read and no pending write.
  [[nodiscard]] bool is_chunk_idle(ChunkIndex chunk_index) const;

  /// See Volume::cancel_reads. Must not be called from an operation's callback.
  void cancel_reads(ReaderId reader_id);
  /// Fails every operation with kFenced.
  void fail_operations();

 private:
  template <typename T>
  using Waiters = absl::flat_hash_map<ChunkIndex, std::vector<PoolHandle<T>>>;

  template <typename T, typename Value, typename... Arguments>
  void start_operation(Callback<Value>& callback, Arguments&&... arguments);
  /// Destroys the operation, and returns its callback.
  template <typename T>
  auto destroy_operation(T& operation);
  /// Passes the callback of each operation of this driver to `handler`.
  template <typename Handler>
  void destroy_operations(Handler handler);
  template <typename Value>
  void defer_fenced_error(Callback<Value> callback);

  // Each of these may destroy the operation and run its callback.
  void perform_actions(Read& read, const ReadActions& actions);
  void perform_actions(Write& write, const WriteActions& actions);
  void perform_actions(Reconciliation& reconciliation, const ReconcileActions& actions);
  void perform_actions(CurrencyCheck& check, const CurrencyCheckActions& actions);
  void perform_actions(Listing& listing, const ListingActions& actions);
  template <typename T>
  void perform_common_actions(T& operation, const Actions& actions);
  template <typename T>
  void set_deadline(T& operation, TimePoint deadline);

  template <typename T>
  void send_block_requests(T& operation, MemberMask members, MethodId method_id, BlockCall& call);
  void send_reads(Read& read, const ReadActions& actions);
  void send_writes(Write& write, const WriteActions& actions);
  [[nodiscard]] BlockRequestHeader build_block_header(Epoch epoch, ChunkIndex chunk_index,
                                                      BlockRange range) const;
  template <typename T>
  void send_chunk_requests(T& operation, MemberMask members, const ReconcileMachine::Seal* seal);
  void send_merges(Reconciliation& reconciliation, MemberMask members);
  void send_listing_request(Listing& listing, ServerId server_id);
  void report_acknowledged_write(const WriteMachine& machine);
  void send_hints(const ReplicaSet& replica_set, MemberMask members);

  void handle_reply(Read& read, RequestTag tag, Result<BlockReply>& reply);
  void handle_reply(Write& write, RequestTag tag, Result<BlockReply>& reply);
  template <typename T>
  static void handle_digest(PoolHandle<T> handle, RequestTag tag,
                            const Result<proto::ChunkDigest>& reply);
  void report_full_server(const Error& error);

  void rewrite_blocks(const ReadMachine& machine);
  [[nodiscard]] bool should_ask_origin(const ReadMachine& machine) const;
  void reconcile_for_guest(ChunkIndex chunk_index);
  void handle_write_decision(ChunkIndex chunk_index);
  template <typename T>
  void resume_waiters(Waiters<T>& waiters, ChunkIndex chunk_index, const Result<void>& result = {});

  Pools& pools_;
  ServerPool& servers_;
  EventLoop& loop_;
  ChunkStates& chunks_;
  const AttachmentState& attachment_;
  Listener& listener_;
  Waiters<Read> waiting_reads_;
  Waiters<Write> held_writes_;
  absl::flat_hash_map<ChunkIndex, Reconciliation*> reconciliations_;
  /// The number of reads, by chunk index modulo the size.
  std::array<std::uint32_t, 256> read_counts_{};
  ChunkRequestBatcher batcher_;
  ReplicationDrain drain_;
  TimePoint next_full_warning_time_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace kobalt
