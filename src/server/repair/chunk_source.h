#pragma once

#include <span>
#include <vector>

#include "server/repair/chunk_image.h"
#include "server/replica_context.h"

namespace kobalt {

/// Reads one chunk from one other member. Requests fail as repair_methods.h describes, and may
/// outlive this object.
class ChunkSource {
 public:
  /// Uses the layer map that the server has now.
  ChunkSource(const ReplicaContext& context, const ChunkKey& key, ServerId server_id,
              Urgency urgency);

  /// Returns the versions in the ranges that differ from `known_image`, or all of them if the
  /// source has a newer seal or a lost slot.
  void fetch_versions(const ChunkImage& known_image, Callback<ChunkVersions> callback) const;

  /// Returns all versions. Fails unless the source's copy counts in quorums.
  void fetch_voting_versions(Callback<std::vector<ChunkFragment>> callback) const;

  /// Returns the source's present content of at most kMaxBlocksPerFetch ascending `blocks`, with
  /// verified checksums. If `allows_lost_slots` is set, that may be older than what it
  /// acknowledged.
  void fetch_blocks(LayerId layer_id, std::span<const BlockIndex> blocks, bool allows_lost_slots,
                    Callback<ChunkFragment> callback) const;

  /// Completes the chunk and its layer map in `request`, and sends it.
  void fetch_hashes(proto::HashBlocksRequest request,
                    Callback<proto::HashBlocksReply> callback) const;

 private:
  template <typename Request, typename Reply>
  void call_source(Method<Request, Reply> method, Request request,
                   std::type_identity_t<Callback<Reply>> callback,
                   std::uint64_t data_bytes = 0) const;

  const ReplicaContext& context_;
  ChunkKey key_;
  ServerId server_id_;
  Urgency urgency_;
  std::uint64_t layer_map_revision_;
};

/// Detects that what a server has read of a chunk, here or elsewhere, no longer applies.
class ChunkPrecondition {
 public:
  ChunkPrecondition(const ReplicaContext& context, const ChunkKey& key, Epoch start_epoch);

  /// Fails with kFenced if the volume was deleted, and with kConflict if the server has no usable
  /// copy, the members changed after `start_epoch`, or the copy or the layer map after the
  /// construction.
  [[nodiscard]] Result<void> check_unchanged() const;

 private:
  const ReplicaContext& context_;
  ChunkKey key_;
  Epoch start_epoch_;
  std::uint16_t copy_revision_;
  std::uint64_t layer_map_revision_;
};

/// Returns the members of the chunk's partition without this server, the fastest first.
MemberList list_other_members(const ReplicaContext& context, const ChunkKey& key);

/// Returns the data of `extent`, which has at most kMaxBlocksPerFetch blocks, from the first other
/// member that has all of it intact in that version. Asks no silent member. Fails with kCorrupted
/// if none has.
void fetch_intact_extent(const ReplicaContext& context, const ChunkKey& key, LayerId layer_id,
                         const BlockExtent& extent, Callback<ChunkFragment> callback);

}  // namespace kobalt
