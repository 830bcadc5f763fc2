#include "client/chunk_opening.h"

#include "base/mutation.h"
#include "client/attachment.h"
#include "client/digest_query.h"
#include "protocol/position_codec.h"
#include "protocol/server_methods.h"

namespace kobalt {
namespace {

constexpr Duration kInitialStepTimeout = std::chrono::milliseconds(40);
/// The opening fails after this many permanent failures, by when each quorum has probably been
/// tried. That releases the held writes, which may free space or replace a corrupt block.
constexpr std::uint32_t kMaxFailedMergeCount = 32;

}  // namespace

ChunkOpening::ChunkOpening(Attachment& attachment, ChunkIndex chunk_index, bool requires_seal,
                           Callback<void> callback)
    : attachment_(attachment),
      chunk_index_(chunk_index),
      requires_seal_(requires_seal),
      callback_(std::move(callback)),
      start_time_(attachment.get_loop().get_time()),
      step_timeout_(kInitialStepTimeout),
      timer_(attachment.get_loop()) {
  start_round();
}

void ChunkOpening::start_step(MemberMask members) {
  pending_ = members;
  step_lifetime_.emplace();
  timer_.start(step_timeout_, [this] {
    step_timeout_ =
        std::min(2 * step_timeout_, attachment_.get_servers().get_tuning().request_timeout);
    start_round();
  });
}

void ChunkOpening::start_round() {
  start_step({});
  // After a failed round, the quorum that replies first may be one that cannot merge.
  const Duration grace_period =
      std::max(attachment_.get_servers().get_latency_model().hedge.get_delay(),
               std::min((attachment_.get_loop().get_time() - start_time_) / 4, step_timeout_ / 2));
  query_digests(attachment_, {&chunk_index_, 1}, grace_period,
                step_lifetime_->guard([this](ChunkIndex /*chunk_index*/, const DigestTally& tally) {
                  handle_digests(tally);
                }));
}

void ChunkOpening::retry_round() {
  step_lifetime_.emplace();
  timer_.start(get_retry_delay(attachment_.get_loop().get_time() - start_time_),
               [this] { start_round(); });
}

void ChunkOpening::handle_digests(const DigestTally& tally) {
  tally_ = DigestTally(tally.get_membership());
  const std::optional<Digest> agreed_digest = tally.find_agreed_digest();
  if (!requires_seal_ &&
      (tally.is_unanimous() || (agreed_digest && is_mutated("r6_open_without_seal")))) {
    finish_opening({});
  } else if (agreed_digest) {
    seal_chunk(*agreed_digest);
  } else if (!tally.get_membership().has_quorum(tally.get_reporters())) {
    attachment_.get_servers().get_map_fetcher().poll_map();
    retry_round();
  } else {
    is_every_member_present_ = tally.is_complete();
    merge_chunk(select_merge_members(tally));
  }
}

MemberMask ChunkOpening::select_merge_members(const DigestTally& tally) {
  MemberMask members = tally.get_reporters();
  if (merge_count_++ == 0) {
    return members;
  }
  // One member may hold the only, corrupt copy of an interrupted write, or be cut off from its
  // peers. A random smaller quorum excludes it eventually.
  const Membership& membership = tally.get_membership();
  const std::size_t first_index = attachment_.get_loop().generate_random() % membership.get_size();
  for (std::size_t offset = 0; offset < membership.get_size(); ++offset) {
    const MemberMask remaining =
        MemberMask(members).reset((first_index + offset) % membership.get_size());
    if (membership.has_quorum(remaining)) {
      members = remaining;
    }
  }
  return members;
}

void ChunkOpening::merge_chunk(MemberMask members) {
  start_step(members);
  const Membership& membership = tally_.get_membership();
  membership.visit_members(members, [&](std::size_t member_index, ServerId server_id) {
    proto::MergeChunkRequest request;
    *request.mutable_header() = attachment_.build_client_header(membership.get_epoch());
    request.set_chunk_index(chunk_index_);
    membership.visit_members(MemberMask(members).reset(member_index),
                             [&](std::size_t /*source_index*/, ServerId source_id) {
                               request.add_source_server_ids(source_id);
                             });
    attachment_.get_servers().get_server(server_id).call_chunk_method(
        kMergeChunk, std::move(request),
        step_lifetime_->guard([this, member_index](const Result<proto::ChunkDigest>& reply) {
          handle_merge_reply(member_index, reply);
        }));
  });
}

void ChunkOpening::handle_merge_reply(std::size_t member_index,
                                      const Result<proto::ChunkDigest>& reply) {
  if (attachment_.detect_fencing(reply) ||
      (reply && attachment_.detect_later_generation(reply->highest_generation()))) {
    return;
  }
  pending_.reset(member_index);
  if (reply && !reply->is_recovering()) {
    tally_.record_digest(member_index, reply->digest());
  }
  if (const std::optional<Digest> agreed_digest = tally_.find_agreed_digest()) {
    seal_chunk(*agreed_digest);
  } else if (!reply && is_permanent_failure(reply.error().code) &&
             ++failed_merge_count_ == kMaxFailedMergeCount) {
    finish_opening(forward_error(reply));
  } else if (pending_.none()) {
    retry_round();
  }
}

bool ChunkOpening::is_permanent_failure(ErrorCode error_code) const {
  // An absent member may return with a valid copy.
  return error_code == ErrorCode::kNoSpace ||
         (error_code == ErrorCode::kCorrupted && is_every_member_present_);
}

void ChunkOpening::seal_chunk(Digest digest) {
  const Membership& membership = tally_.get_membership();
  start_step(membership.get_all_members());
  // This seal may reach a member at any later time, so only a newer one decides the chunk.
  requires_seal_ = true;
  sealed_.reset();
  proto::SealChunkRequest request;
  *request.mutable_header() = attachment_.build_client_header(membership.get_epoch());
  request.set_chunk_index(chunk_index_);
  request.set_sequence(attachment_.allocate_version().sequence);
  request.set_expected_digest(digest);
  membership.visit_members(pending_, [&](std::size_t member_index, ServerId server_id) {
    ServerConnection& server = attachment_.get_servers().get_server(server_id);
    auto handler =
        step_lifetime_->guard([this, member_index](const Result<proto::DiskPosition>& reply) {
          handle_seal_reply(member_index, reply);
        });
    server.call_chunk_method(
        kSealChunk, request,
        [&server, partition_id = membership.get_partition_id(),
         handler = std::move(handler)](const Result<proto::DiskPosition>& reply) mutable {
          if (reply) {
            server.record_position(decode_disk_position(*reply));
          } else {
            server.hint_repair(partition_id);
          }
          handler(reply);
        });
  });
}

void ChunkOpening::handle_seal_reply(std::size_t member_index,
                                     const Result<proto::DiskPosition>& reply) {
  if (attachment_.detect_fencing(reply)) {
    return;
  }
  pending_.reset(member_index);
  sealed_[member_index] = reply.has_value();
  const Membership& membership = tally_.get_membership();
  if (membership.has_quorum(sealed_) || (reply && is_mutated("r6_seal_one_copy"))) {
    // An earlier hint may have been served before any member had the seal.
    membership.visit_members(~sealed_ & ~pending_, [&](std::size_t /*index*/, ServerId server_id) {
      attachment_.get_servers().get_server(server_id).hint_repair(membership.get_partition_id());
    });
    finish_opening({});
  } else if (!membership.has_quorum(sealed_ | pending_)) {
    retry_round();
  }
}

void ChunkOpening::finish_opening(Result<void> result) {
  Callback<void> callback = std::move(callback_);
  callback(std::move(result));
}

}  // namespace kobalt
