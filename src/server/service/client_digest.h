#pragma once

#include "base/mutation.h"
#include "placement/stable_hash.h"
#include "protocol/messages/server.pb.h"
#include "server/cluster_view.h"
#include "storage/disk_store.h"

// Rule R6: the digest that a client compares and seals is the stored one plus a hash of the layer
// map's revision. A copy that has folded a deleted snapshot could otherwise equal one that missed
// the snapshot's blocks and still serves it.
namespace kobalt {

/// Returns the client's digest of an empty chunk. Call it when the store's operation is submitted.
inline Digest get_empty_digest(const ClusterView& view, VolumeId volume_id) {
  const std::uint64_t revision = view.get_layer_map(volume_id).revision;
  return revision == 0 || is_mutated("r6_digest_without_layer_map")
             ? 0
             : hash_pair(volume_id, revision);
}

inline proto::ChunkDigest encode_client_digest(const ChunkSummary& summary, Digest empty_digest) {
  proto::ChunkDigest digest;
  if (summary.lost_slots.any()) {
    digest.set_is_recovering(true);
  } else {
    digest.set_digest(summary.digest + empty_digest);
    digest.set_highest_generation(summary.highest_version.generation);
  }
  return digest;
}

}  // namespace kobalt
