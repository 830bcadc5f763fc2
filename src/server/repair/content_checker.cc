#include "server/repair/content_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fragment_blocks.h"
#include "base/mutation.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using enum ContentVote::Verdict;

constexpr Duration kPeerRetryDelay = 30s;
constexpr Duration kDisputeInterval = 5s;

}  // namespace

ContentChecker::ContentChecker(const ReplicaContext& context, DamageRepairer& damage_repairer,
                               QuarantineCatalog& quarantine)
    : context_(context),
      damage_repairer_(damage_repairer),
      quarantine_(quarantine),
      dispute_timer_(context.loop) {}

void ContentChecker::check_piece(const ScrubPiece& piece, PeerAction peer_action,
                                 CountsCallback callback) {
  read_piece(piece, [this, piece, peer_action,
                     callback = std::move(callback)](const Result<ChunkFragment>& result) mutable {
    if (!result) {
      damage_repairer_.check_read(piece.key, result);
    }
    const ChunkFragment fragment = result.value_or(ChunkFragment());
    const BlockHashes hashes = hash_blocks(fragment);
    proto::HashBlocksRequest request;
    request.set_layer_id(piece.layer_id);
    request.set_first_block(piece.first_block);
    if (peer_action == PeerAction::kCheckOnMismatch) {
      *request.mutable_sender_hashes() = hashes;
    }
    ask_next_replica(
        std::make_unique<Check>(Check{piece, fragment, ContentVote(hashes), std::move(request),
                                      list_voters(piece.key), std::move(callback)}));
  });
}

void ContentChecker::hash_piece(const ScrubPiece& piece, BlockHashes sender_hashes,
                                Callback<BlockHashes> callback) {
  read_piece(piece, [this, piece, sender_hashes = std::move(sender_hashes),
                     callback = std::move(callback)](const Result<ChunkFragment>& result) mutable {
    Result<BlockHashes> hashes = result.map(hash_blocks);
    if (hashes && !sender_hashes.empty()) {
      damage_repairer_.check_read(piece.key, result);
      ContentVote vote(*hashes);
      vote.add_replica(sender_hashes);
      if (!vote.list_blocks(kDisputed).empty()) {
        check_and_repair_piece(piece);
      }
    }
    callback(std::move(hashes));
  });
}

BlockFindings ContentChecker::list_findings() const {
  BlockFindings findings;
  for (const auto& [piece, blocks] : disputed_blocks_) {
    for (const BlockIndex index : blocks) {
      add_finding(findings, proto::BlockFinding::NO_MAJORITY, piece.key, {index, 1});
    }
  }
  return findings;
}

VolumeBlockCounts ContentChecker::count_disputed_blocks() const {
  VolumeBlockCounts counts;
  for (const auto& [piece, blocks] : disputed_blocks_) {
    counts[piece.key.volume_id] += blocks.size();
  }
  return counts;
}

void ContentChecker::read_piece(const ScrubPiece& piece, Callback<ChunkFragment> callback) const {
  const PartitionId partition_id = context_.locate_chunk(piece.key);
  if (!context_.partitions.has_copy(partition_id)) {
    callback(ChunkFragment());
    return;
  }
  context_.get_store(partition_id)
      .read_fragment(piece.key, LayerSet(piece.layer_id), {piece.first_block, kMaxBlocksPerFetch},
                     ReadMode::kWithData, kBackgroundIo,
                     context_.lifetime.guard(std::move(callback)));
}

void ContentChecker::ask_next_replica(std::unique_ptr<Check> check) {
  if (check->remaining_replica_ids.empty() || check->vote.is_every_block_confirmed() ||
      is_mutated("r11_scrub_ignores_content")) {
    apply_verdicts(*check);
    return;
  }
  const ServerId replica_id = check->remaining_replica_ids.back();
  check->remaining_replica_ids.pop_back();
  const ChunkSource source(context_, check->piece.key, replica_id, Urgency::kBackground);
  proto::HashBlocksRequest request = check->request;
  source.fetch_hashes(std::move(request), [this, replica_id, check = std::move(check)](
                                              const Result<proto::HashBlocksReply>& reply) mutable {
    if (reply) {
      check->vote.add_replica(reply->hashes());
    } else {
      peer_retry_times_[replica_id] = context_.loop.get_time() + kPeerRetryDelay;
    }
    ask_next_replica(std::move(check));
  });
}

void ContentChecker::apply_verdicts(Check& check) {
  const ScrubPiece& piece = check.piece;
  const std::vector<BlockIndex> outvoted_indexes = check.vote.list_blocks(kOutvoted);
  std::vector<BlockIndex> disputed_indexes = check.vote.list_blocks(kDisputed);
  const std::uint64_t corrupt_count = count_blocks(check.fragment, BlockContent::kUnknown);
  const Counts counts{count_blocks(check.fragment, BlockContent::kData) + corrupt_count,
                      corrupt_count, outvoted_indexes.size() + disputed_indexes.size(),
                      check.vote.list_blocks(kUncompared).size()};
  // A dispute does not end because the other side is unreachable.
  if (!disputed_indexes.empty() || counts.uncompared_count == 0) {
    record_dispute(piece, std::move(disputed_indexes));
  }
  std::vector<QuarantinedBlock> blocks;
  visit_fragment_blocks(check.fragment, [&](std::uint32_t index, const FragmentBlock& block) {
    if (std::ranges::binary_search(outvoted_indexes, index)) {
      blocks.push_back({piece.key, piece.layer_id, index, block.extent->version,
                        Buffer::copy_from({block.data, kBlockBytes})});
    }
  });
  quarantine_.add_blocks(std::move(blocks), std::bind_front(std::move(check.callback), counts));
}

void ContentChecker::record_dispute(const ScrubPiece& piece, std::vector<BlockIndex> blocks) {
  const bool was_disputed = disputed_blocks_.erase(piece) > 0;
  if (blocks.empty()) {
    return;
  }
  for (std::size_t index = 0; !was_disputed && index < blocks.size(); ++index) {
    spdlog::error("no two replicas agree on the content of volume_id={} offset_bytes={}",
                  piece.key.volume_id, get_volume_offset(piece.key, blocks[index]));
  }
  disputed_blocks_.emplace(piece, std::move(blocks));
  schedule_dispute_checks();
}

void ContentChecker::schedule_dispute_checks() {
  if (!disputed_blocks_.empty() && !dispute_timer_.is_pending()) {
    dispute_timer_.start(kDisputeInterval, [this] {
      // A check may erase its piece. The following ones are checked once they are reported.
      std::vector<ScrubPiece> pieces;
      for (auto entry = disputed_blocks_.begin();
           entry != disputed_blocks_.end() && pieces.size() < kMaxReportedFindings; ++entry) {
        pieces.push_back(entry->first);
      }
      for (const ScrubPiece& piece : pieces) {
        check_and_repair_piece(piece);
      }
      schedule_dispute_checks();
    });
  }
}

void ContentChecker::check_and_repair_piece(const ScrubPiece& piece) {
  check_piece(piece, PeerAction::kNone, [this, key = piece.key](const Counts& counts) {
    if (counts.corrupt_count + counts.mismatched_count > 0) {
      damage_repairer_.report_damage(key);
    }
  });
}

MemberList ContentChecker::list_voters(const ChunkKey& key) const {
  // Each replica asks its successor first, so that all have the same load. A target has only copied
  // its content from the replicas, and gets no vote.
  const ServerSet& replicas = context_.get_row(context_.locate_chunk(key)).replicas;
  const std::size_t own_index =
      std::ranges::find(replicas, context_.options.server_id) - replicas.begin();
  MemberList voter_ids;
  for (std::size_t offset = replicas.size(); offset > 0; --offset) {
    const ServerId replica_id = replicas[(own_index + offset) % replicas.size()];
    const auto retry_time = peer_retry_times_.find(replica_id);
    const bool is_skipped = context_.peers.is_silent(replica_id) &&
                            retry_time != peer_retry_times_.end() &&
                            retry_time->second > context_.loop.get_time();
    if (replica_id != context_.options.server_id && !is_skipped) {
      voter_ids.push_back(replica_id);
    }
  }
  return voter_ids;
}

}  // namespace kobalt
