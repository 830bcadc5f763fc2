#include "server/repair/seal_verification.h"

#include <absl/algorithm/container.h>

#include <memory>

#include "base/mutation.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

class SealVerification : public std::enable_shared_from_this<SealVerification> {
 public:
  SealVerification(const ReplicaContext& context, const ChunkKey& key, Callback<void> callback)
      : context_(context),
        key_(key),
        precondition_(context, key, context.view.get_epoch()),
        pending_ids_(context.get_row(context.locate_chunk(key)).get_members()),
        callback_(std::move(callback)) {}

  void request_versions() {
    for (const ServerId member_id : list_other_members(context_, key_)) {
      ChunkSource(context_, key_, member_id, Urgency::kGuest)
          .fetch_voting_versions(
              std::bind_front(&SealVerification::handle_versions, shared_from_this(), member_id));
    }
    context_.get_store(context_.locate_chunk(key_))
        .read_layers(key_, context_.lifetime.guard([self = shared_from_this()](auto layers) {
          self->handle_versions(self->context_.options.server_id, std::move(layers));
        }));
  }

 private:
  void handle_versions(ServerId member_id, const Result<std::vector<ChunkFragment>>& layers) {
    if (!callback_) {
      return;
    }
    if (const Result<void> unchanged = precondition_.check_unchanged(); !unchanged) {
      std::exchange(callback_, nullptr)(unchanged);
      return;
    }
    pending_ids_.erase(std::ranges::find(pending_ids_, member_id));
    if (layers) {
      images_[member_id] = ChunkImage(*layers, context_.view.get_layer_map(key_.volume_id));
    }
    const PartitionRow& row = context_.get_row(context_.locate_chunk(key_));
    const ServerId own_id = context_.options.server_id;
    const auto has_equal_copy = [&](ServerId server_id) {
      return images_.contains(own_id) && images_.contains(server_id) &&
             images_.at(own_id).has_same_blocks(images_.at(server_id));
    };
    const auto may_have_equal_copy = [&](ServerId server_id) {
      return has_equal_copy(server_id) || absl::c_linear_search(pending_ids_, server_id) ||
             absl::c_linear_search(pending_ids_, own_id);
    };
    if (row.has_quorum(has_equal_copy)) {
      std::exchange(callback_, nullptr)({});
    } else if (!row.has_quorum(may_have_equal_copy)) {
      std::exchange(callback_, nullptr)(
          make_error(ErrorCode::kConflict,
                     "no quorum has the blocks of volume_id={} chunk_index={} on server {}",
                     key_.volume_id, key_.chunk_index, own_id));
    }
  }

  const ReplicaContext& context_;
  ChunkKey key_;
  ChunkPrecondition precondition_;
  MemberList pending_ids_;
  absl::btree_map<ServerId, ChunkImage> images_;
  /// Null once the verification has ended.
  Callback<void> callback_;
};

}  // namespace

bool needs_seal_verification(const ReplicaContext& context, const Caller& caller,
                             VolumeId volume_id) {
  const GrantTable& grants = context.view.get_grants();
  return caller.role == PeerRole::kGateway && !is_mutated("r6_trust_restricted_seal") &&
         (context.view.get_first_mutable_layer(volume_id) > 0 ||
          grants.find_writable_layer(caller.credential_id, volume_id) != LayerId{0});
}

void verify_seal_quorum(const ReplicaContext& context, const ChunkKey& key,
                        Callback<void> callback) {
  std::make_shared<SealVerification>(context, key, std::move(callback))->request_versions();
}

}  // namespace kobalt
