#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "server/repair/content_vote.h"
#include "server/repair/damage_repairer.h"
#include "server/repair/quarantine_catalog.h"

namespace kobalt {

/// The unit of a scrub: kMaxBlocksPerFetch aligned blocks of one layer.
struct ScrubPiece {
  ChunkKey key;
  LayerId layer_id = 0;
  BlockIndex first_block = 0;

  friend auto operator<=>(const ScrubPiece&, const ScrubPiece&) = default;
};

/// Reads pieces from the disk and compares their bytes with the other replicas', which finds the
/// wrong content that passes a block's checksum (rule R11). A block that the others outvote goes to
/// the quarantine and becomes unknown. One without a majority is checked again until it has one.
class ContentChecker {
 public:
  struct Counts {
    std::uint64_t checked_count = 0;
    std::uint64_t corrupt_count = 0;
    std::uint64_t mismatched_count = 0;
    std::uint64_t uncompared_count = 0;
  };
  using CountsCallback = absl::AnyInvocable<void(const Counts&)>;

  enum class PeerAction : std::uint8_t {
    kNone,
    /// A replica that disagrees checks the piece too.
    kCheckOnMismatch,
  };

  ContentChecker(const ReplicaContext& context, DamageRepairer& damage_repairer,
                 QuarantineCatalog& quarantine);

  /// The caller has the chunk repaired if a block was corrupt or mismatched.
  void check_piece(const ScrubPiece& piece, PeerAction peer_action, CountsCallback callback);

  /// Answers kHashBlocks, and checks the piece if `sender_hashes` dispute one of its blocks.
  /// Requires membership.
  void hash_piece(const ScrubPiece& piece, BlockHashes sender_hashes,
                  Callback<BlockHashes> callback);

  /// Returns the blocks without a majority.
  [[nodiscard]] BlockFindings list_findings() const;
  [[nodiscard]] VolumeBlockCounts count_disputed_blocks() const;

 private:
  struct Check {
    ScrubPiece piece;
    ChunkFragment fragment;
    ContentVote vote;
    proto::HashBlocksRequest request;
    /// Last first.
    MemberList remaining_replica_ids;
    CountsCallback callback;
  };

  void read_piece(const ScrubPiece& piece, Callback<ChunkFragment> callback) const;
  void ask_next_replica(std::unique_ptr<Check> check);
  void apply_verdicts(Check& check);
  void record_dispute(const ScrubPiece& piece, std::vector<BlockIndex> blocks);
  void schedule_dispute_checks();
  void check_and_repair_piece(const ScrubPiece& piece);
  /// Returns the other replicas in the reverse of the order in which this server asks them.
  [[nodiscard]] MemberList list_voters(const ChunkKey& key) const;

  const ReplicaContext& context_;
  DamageRepairer& damage_repairer_;
  QuarantineCatalog& quarantine_;
  /// A peer that did not answer is not asked again before this time.
  absl::flat_hash_map<ServerId, TimePoint> peer_retry_times_;
  absl::btree_map<ScrubPiece, std::vector<BlockIndex>> disputed_blocks_;
  Timer dispute_timer_;
};

}  // namespace kobalt
