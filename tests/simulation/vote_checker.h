#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <tuple>
#include <vector>

#include "base/block_table.h"
#include "protocol/messages/block_messages.h"
#include "simulation/cluster.h"
#include "simulation/disk_inspector.h"
#include "simulation/workload.h"

namespace kobalt {

/// Checks, whenever a copy of a chunk starts to vote in a row, that each quorum of voting copies
/// has every acknowledged write, as data or as unknown. The acknowledgements come from the guests,
/// the versions from the wire, and the copies from the disks, so no state of the recovery is
/// trusted.
///
/// It has no effect on the run. It ends when an operator confirms a loss of data.
class VoteChecker {
 public:
  VoteChecker(Environment& environment, Cluster& cluster, Workload& workload);
  VoteChecker(const VoteChecker&) = delete;
  VoteChecker& operator=(const VoteChecker&) = delete;
  ~VoteChecker();

 private:
  struct StoredWrite {
    Version version;
    LayerId layer_id;
  };

  struct BlockState {
    /// The first version that carried each guest operation's data.
    absl::flat_hash_map<OperationId, StoredWrite> sent_writes;
    StoredWrite acknowledged_write{};
    /// A seal or a fold may remove the entry of a discard.
    Version last_discard_version;
  };

  using ChunkState = absl::btree_map<BlockIndex, BlockState>;

  /// Indexes in VolumeChecker::get_writes.
  struct WriteCursor {
    std::size_t next_index = 0;
    std::vector<std::size_t> pending_indexes;
  };

  struct ServerState {
    /// The process, its epoch and its PartitionTable::get_change_count at the last check.
    std::tuple<std::uint64_t, Epoch, std::uint64_t> revision;
    /// A chunk can start to vote without a change of `revision`.
    bool has_recovering_chunk = false;
    /// For each chunk that votes, the epoch of the last change of its members.
    absl::flat_hash_map<ChunkKey, Epoch> voting_epochs;
  };

  void observe_request(MethodId method_id, const Message& message);
  void record_sent_write(const Result<BlockRequest>& request);
  void collect_acknowledgements(Workload::VolumeSlot& slot);
  void check_servers();
  void check_server(ServerNode& server);
  void check_quorums(ServerNode& server, const ChunkKey& key);
  /// Returns the blocks whose acknowledged write the server's voting copy lacks.
  std::vector<BlockIndex> list_missing_blocks(ServerNode& server, const ChunkKey& key);

  Environment& environment_;
  Cluster& cluster_;
  Workload& workload_;
  absl::btree_map<ChunkKey, ChunkState> chunks_;
  absl::flat_hash_map<VolumeId, WriteCursor> cursors_;
  absl::flat_hash_map<ServerId, ServerState> servers_;
  /// The disks that the current check has opened.
  absl::flat_hash_map<const SimulatedDisk*, std::unique_ptr<DiskInspector>> inspectors_;
  bool is_loss_confirmed_ = false;
  Scheduler::EventId event_id_ = 0;
};

}  // namespace kobalt
