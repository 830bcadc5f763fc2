#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "client/attachment/shard_host.h"
#include "client/attachment/spread_policy.h"

namespace kobalt {

/// Sends each read and write of an attachment to the thread that owns its chunk: the attachment's
/// own, or one with a Shard. The methods are those of OperationDriver.
///
/// No rule relates two chunks, so it suffices that a chunk has one owner at a time. It changes
/// owner only while it is reconciled and has no operation, so no request waits for a move. Every
/// operation passes through this thread, which so orders it after earlier changes of the layers.
class ChunkRouter {
 public:
  /// Without a `host`, `driver` owns every chunk. The arguments outlive this object.
  ChunkRouter(OperationDriver& driver, ChunkStates& chunks, OperationDriver::Listener& listener,
              ShardHost* host);
  ChunkRouter(const ChunkRouter&) = delete;
  ChunkRouter& operator=(const ChunkRouter&) = delete;
  ~ChunkRouter();

  void read_blocks(const ChunkRead& request, Callback<ChunkFragment>&& callback);
  void write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer&& data, WritePurpose purpose,
                    Callback<void>&& callback);
  void wait_for_replication(Task task);
  void cancel_reads(ReaderId reader_id);
  /// Fails the operations of other threads, and ends the shards.
  void fail_operations();
  /// An empty batch tells its shard only the attachment's state.
  void send_batches(bool includes_empty = false);

  /// Returns whether another thread has a write that has not completed on this one.
  [[nodiscard]] bool has_write() const {
    return has_write_below(chunks_.attachment.layers.get_top() + 1);
  }
  /// Returns whether another thread may have an unacknowledged write below `layer_id`.
  [[nodiscard]] bool has_write_below(LayerId layer_id) const;

 private:
  using Kind = ShardOperation::Kind;

  /// An operation whose chunk another thread owns.
  struct Operation {
    Kind kind = Kind::kRead;
    ChunkRead request;
    Callback<ChunkFragment> read_callback;
    /// For the other kinds.
    Callback<void> callback;
    /// Kept until the write is sent.
    Buffer data;
    WritePurpose purpose = WritePurpose::kWrite;
    /// The top layer when the write was submitted.
    LayerId layer_id = 0;
    /// Set once the shard has abandoned the write.
    std::optional<Error> failure;
  };

  /// A chunk with operations on another thread.
  struct RemoteChunk {
    std::uint32_t running_count = 0;
    /// After an abandoned write, the operations that wait for the chunk to return to this thread.
    std::vector<std::size_t> held_ids;
  };

  /// Moves the chunk if that is due and possible. Returns whether another thread owns it.
  bool route_chunk(ChunkIndex chunk_index, std::size_t block_count, bool& has_moved);
  void update_policy(TimePoint now);
  [[nodiscard]] std::size_t get_owner(ChunkIndex chunk_index) const;
  void set_owner(ChunkIndex chunk_index, std::size_t member_index);

  std::size_t add_operation(Operation operation);
  Operation remove_operation(std::size_t operation_id);
  void submit_operation(Operation operation, bool has_moved);
  void queue_for_shard(std::size_t member_index, ShardOperation operation);
  void handle_results(ShardResults results);
  void handle_result(std::size_t operation_id, Result<ChunkFragment>& result);
  void take_chunk_back(ChunkIndex chunk_index, const std::vector<std::size_t>& held_ids);
  void defer_failure(Operation operation, const Error& error);
  void destroy_shards();

  OperationDriver& driver_;
  ChunkStates& chunks_;
  OperationDriver::Listener& listener_;
  ShardHost* host_;
  std::size_t home_index_;
  ShardHost::RouterId router_id_ = 0;

  SpreadPolicy policy_;
  /// Since the policy's last update.
  std::uint64_t operation_count_ = 0;
  TimePoint update_time_;
  std::vector<std::optional<Duration>> busy_times_;

  /// The member index by chunk. This thread owns the chunks beyond its end.
  std::vector<std::uint8_t> owners_;
  absl::flat_hash_map<ChunkIndex, RemoteChunk> remote_chunks_;
  /// By operation id.
  std::vector<std::optional<Operation>> operations_;
  std::vector<std::size_t> free_ids_;
  /// The unsent batch of each member that has been a helper.
  std::map<std::size_t, ShardBatch> batches_;
  bool is_send_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace kobalt
