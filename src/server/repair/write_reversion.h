#pragma once

#include <optional>
#include <span>
#include <vector>

#include "server/repair/chunk_source.h"

namespace kobalt {

/// Replaces the damaged writes of one chunk that an operator has given up with the other members'
/// blocks, which ends their wait for these writes (rule R10). It keeps the chunk's seal.
///
/// The blocks first become durably unknown, and the server takes a new incarnation. After that, no
/// member stores a copy from this server, and no client counts this server's acknowledgement.
class WriteReversion {
 public:
  /// Gives up the unknown blocks of `own_layers`, unless a member can supply them or a majority has
  /// them as unknown.
  WriteReversion(const ReplicaContext& context, const ChunkKey& key,
                 std::span<const ChunkFragment> own_layers);

  /// `callback` succeeds once nothing remains to do. It runs after this has returned, and may
  /// destroy this object.
  void run_attempt(Version own_seal, Callback<void> callback);

 private:
  void handle_versions(const std::vector<ChunkVersions>& versions, Version own_seal);
  [[nodiscard]] bool must_keep(const DamagedWrite& write, std::span<const ChunkImage> members,
                               Version own_seal) const;
  void invalidate_blocks();
  void revert_blocks(std::span<const ChunkImage> members, Version own_seal);
  void await_incarnation();
  void finish_attempt(const Result<void>& result);

  const ReplicaContext& context_;
  ChunkKey key_;
  std::vector<DamagedWrite> writes_;
  /// The server's incarnation in its map once all of `writes_` were durably unknown.
  std::optional<Incarnation> invalidation_incarnation_;
  // Of the running attempt.
  MemberList member_ids_;
  Callback<void> callback_;
  Lifetime lifetime_;
};

}  // namespace kobalt
