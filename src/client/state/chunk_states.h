#pragma once

#include <cstdint>

#include "client/cluster/cluster_model.h"
#include "client/state/attachment_state.h"
#include "client/state/current_replicas.h"
#include "client/state/pending_writes.h"
#include "client/state/reconciled_chunks.h"
#include "client/state/volume_load.h"

namespace kobalt {

/// Everything that the state machines of one attachment read and change on one thread. It is data,
/// and performs no I/O. No rule relates the states of two chunks.
struct ChunkStates {
  /// The references outlive this object. See ReconciledChunks for `unreconciled_count`.
  ChunkStates(ClusterModel& cluster_model, const AttachmentState& attachment_state,
              ChunkIndex unreconciled_count)
      : cluster(cluster_model),
        attachment(attachment_state),
        reconciled(unreconciled_count),
        current_replicas(cluster, attachment.volume_id),
        load(cluster.get_tuning()),
        last_sequence(attachment_state.base_sequence) {}

  /// Has no member while the map is older than the attachment.
  [[nodiscard]] ReplicaSet locate_chunk(ChunkIndex chunk_index) const {
    const ClusterMap& map = cluster.get_map();
    if (map.epoch < attachment.first_epoch || map.epoch < attachment.min_epoch) {
      return {};
    }
    return {map, map.locate_chunk(attachment.volume_id, chunk_index)};
  }

  /// Returns BlockRequestHeader::founding_id.
  [[nodiscard]] std::optional<std::uint64_t> find_request_founding_id() const {
    return cluster.get_founding_id() ? std::optional(attachment.founding_id) : std::nullopt;
  }

  [[nodiscard]] Version allocate_version() {
    KOBALT_CHECK(!attachment.is_read_only() && !attachment.is_fenced);
    return {attachment.generation, ++last_sequence};
  }

  /// Versions are compared only within a chunk, so consecutive seals of different chunks get the
  /// same one and can share a request.
  [[nodiscard]] Version allocate_seal_version(ChunkIndex chunk_index) {
    if (last_sequence != last_seal_sequence || reconciled.requires_seal(chunk_index)) {
      last_seal_sequence = allocate_version().sequence;
    }
    return {attachment.generation, last_sequence};
  }

  /// Forgets what this thread knew of a reconciled chunk before another thread owned it.
  void adopt_chunk(ChunkIndex chunk_index) {
    reconciled.mark_reconciled(chunk_index);
    if (!is_mutated("threads_keep_current_replicas")) {
      current_replicas.forget_chunk(chunk_index);
    }
  }

  ClusterModel& cluster;
  const AttachmentState& attachment;
  ReconciledChunks reconciled;
  PendingWrites pending_writes;
  CurrentReplicas current_replicas;
  VolumeLoad load;
  std::uint64_t last_sequence;
  std::optional<std::uint64_t> last_seal_sequence;
};

}  // namespace kobalt
