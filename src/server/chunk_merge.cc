#include "server/chunk_merge.h"

#include <algorithm>
#include <memory>

#include "protocol/layer_codec.h"
#include "server/chunk_buckets.h"
#include "server/chunk_image.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// The pacing cost, in blocks, of loading and comparing the versions of a chunk.
constexpr std::size_t kComparisonCost = 8;

bool has_version(const BlockTable& layer, const BlockExtent& extent) {
  for (std::uint32_t index = extent.range.first_block; index < extent.range.get_end_block();
       ++index) {
    if (layer[index].version != extent.version) {
      return false;
    }
  }
  return true;
}

/// Compares versions with the source, then fetches and stores the needed blocks piece by piece.
class ChunkMerge : public std::enable_shared_from_this<ChunkMerge> {
 public:
  ChunkMerge(const ReplicaContext& context, const ChunkMergeRequest& request,
             Callback<std::uint64_t> callback)
      : context_(context),
        request_(request),
        partition_id_(context.locate_chunk(request.key)),
        layer_map_(context.view.get_layer_map(request.key.volume_id)),
        callback_(std::move(callback)) {}

  void start_merge() { pace_step(kComparisonCost, &ChunkMerge::fold_own_chunk); }

 private:
  /// Returns a callback that ends the merge on an error, and otherwise runs `step` with the value.
  template <typename... Value>
  auto make_continuation(void (ChunkMerge::*step)(const Value&...)) {
    return context_.lifetime.guard([self = shared_from_this(), step](const auto& result) {
      if (!result) {
        self->finish_merge(forward_error(result));
      } else if (self->check_still_valid()) {
        (*self.*step)(static_cast<const Value&>(*result)...);
      }
    });
  }

  void pace_step(std::size_t block_count, void (ChunkMerge::*step)()) {
    context_.pacer.submit_work(request_.urgency, block_count, [self = shared_from_this(), step] {
      if (self->check_still_valid()) {
        (*self.*step)();
      }
    });
  }

  /// Ends the merge, and returns false, if the chunk is no longer this server's to change.
  bool check_still_valid() {
    if (context_.view.is_deleted(request_.key.volume_id)) {
      finish_merge({});
      return false;
    }
    Result<void> unchanged = check_members_unchanged(context_, partition_id_, request_.start_epoch);
    if (context_.view.get_layer_map(request_.key.volume_id).revision != layer_map_.revision) {
      unchanged = make_error(ErrorCode::kConflict, "a snapshot was deleted during the merge");
    }
    if (!unchanged) {
      finish_merge(unchanged);
    }
    return unchanged.has_value();
  }

  template <typename Request, typename Reply>
  void call_source(Method<Request, Reply> method, Request request,
                   void (ChunkMerge::*step)(const Reply&)) {
    *request.mutable_chunk() = encode_chunk_id(request_.key);
    request.set_layer_map_revision(layer_map_.revision);
    context_.peers.call_peer(request_.source_id, method, std::move(request),
                             request_.urgency == Urgency::kUrgent ? 2s : 5s,
                             make_continuation(step));
  }

  void fold_own_chunk() {
    if (layer_map_.rules.empty()) {
      read_own_versions();
    } else {
      get_store().fold_chunk(request_.key, layer_map_,
                             make_continuation(&ChunkMerge::read_own_versions));
    }
  }

  void read_own_versions() {
    get_store().read_layers(request_.key, make_continuation(&ChunkMerge::compare_versions));
  }

  void compare_versions(const std::vector<ChunkFragment>& own_layers) {
    own_image_ = ChunkImage(own_layers);
    proto::CompareChunkRequest request;
    request.set_seal_generation(own_image_.get_seal().generation);
    request.set_seal_sequence(own_image_.get_seal().sequence);
    for (const Digest digest : own_image_.compute_range_digests()) {
      request.add_range_digests(digest);
    }
    call_source(kCompareChunk, std::move(request), &ChunkMerge::plan_merge);
  }

  void plan_merge(const std::vector<ChunkFragment>& source_layers) {
    source_image_ = ChunkImage(source_layers, layer_map_);
    plan_ = own_image_.plan_merge(source_image_);
    start_next_step();
  }

  void start_next_step() {
    if (next_step_index_ == plan_.steps.size()) {
      finish_steps();
      return;
    }
    const MergeStep& step = plan_.steps[next_step_index_++];
    merged_block_count_ += step.blocks.size();
    for (const std::uint32_t block_index : step.blocks) {
      context_.mismatches.record_merged_block(
          request_.key, block_index, source_image_.get_layer(step.layer_id)[block_index].version);
    }
    if (step.kind == MergeStep::Kind::kStoreZeros) {
      store_blocks(source_image_.get_layer(step.layer_id).build_fragment(step.blocks));
    } else {
      pace_step(step.blocks.size(), &ChunkMerge::fetch_blocks);
    }
  }

  void fetch_blocks() {
    const MergeStep& step = get_step();
    proto::FetchBlocksRequest request;
    request.set_is_urgent(request_.urgency == Urgency::kUrgent);
    request.mutable_block_indexes()->Add(step.blocks.begin(), step.blocks.end());
    *request.mutable_layers() = encode_layer_set(layer_map_.get_sources(step.layer_id));
    call_source(kFetchBlocks, std::move(request), &ChunkMerge::handle_blocks);
  }

  void handle_blocks(const ChunkFragment& fragment) {
    if (fragment.seal != source_image_.get_seal() || !verify_checksums(fragment)) {
      finish_merge(make_error(ErrorCode::kConflict, "the source's chunk changed during the merge"));
      return;
    }
    const MergeStep& step = get_step();
    ChunkFragment good_blocks = fragment;
    good_blocks.extents.clear();
    for (const BlockExtent& extent : fragment.extents) {
      if (extent.content != BlockContent::kUnknown) {
        good_blocks.extents.push_back(extent);
      } else {
        plan_.needs_unknown_block |= !has_version(own_image_.get_layer(step.layer_id), extent);
      }
    }
    if (step.kind == MergeStep::Kind::kFetchForSeal) {
      source_image_.add_fragment(step.layer_id, good_blocks);
      start_next_step();
    } else {
      store_blocks(std::move(good_blocks));
    }
  }

  void store_blocks(ChunkFragment fragment) {
    fragment.layer_id = get_step().layer_id;
    get_store().merge_fragment(partition_id_, request_.key, std::move(fragment),
                               request_.space_policy,
                               make_continuation(&ChunkMerge::start_next_step));
  }

  void finish_steps() {
    if (plan_.needs_unknown_block) {
      finish_merge(
          make_error(ErrorCode::kCorrupted,
                     "server {} has no good copy of a block of volume_id={} chunk_index={}",
                     request_.source_id, request_.key.volume_id, request_.key.chunk_index));
    } else if (std::exchange(plan_.adopts_seal, false)) {
      get_store().adopt_seal(partition_id_, request_.key, source_image_.get_seal(),
                             source_image_.build_layers(), request_.space_policy,
                             make_continuation(&ChunkMerge::finish_steps));
    } else {
      finish_merge({});
    }
  }

  [[nodiscard]] DiskStore& get_store() const { return context_.get_store(partition_id_); }
  [[nodiscard]] const MergeStep& get_step() const { return plan_.steps[next_step_index_ - 1]; }

  void finish_merge(const Result<void>& result) {
    // kFenced: the source knows that the volume was deleted, so there is nothing to merge.
    if (result || result.error().code == ErrorCode::kFenced) {
      callback_(merged_block_count_);
    } else {
      callback_(forward_error(result));
    }
  }

  const ReplicaContext& context_;
  ChunkMergeRequest request_;
  PartitionId partition_id_;
  LayerMap layer_map_;
  Callback<std::uint64_t> callback_;
  ChunkImage own_image_;
  ChunkImage source_image_;
  ChunkDifference plan_;
  std::size_t next_step_index_ = 0;
  std::uint64_t merged_block_count_ = 0;
};

}  // namespace

void merge_chunk(const ReplicaContext& context, const ChunkMergeRequest& request,
                 Callback<std::uint64_t> callback) {
  std::make_shared<ChunkMerge>(context, request, std::move(callback))->start_merge();
}

MergeOutcome classify_merge_error(const ReplicaContext& context, ServerId source_id,
                                  const Error& error) {
  // A full disk that could never finish its recovery would stop serving what it holds.
  const bool is_unusable =
      error.code == ErrorCode::kCorrupted || error.code == ErrorCode::kNoSpace ||
      error.code == ErrorCode::kRecovering || context.peers.is_unreachable(source_id);
  return is_unusable ? MergeOutcome::kSourceUnusable : MergeOutcome::kInterrupted;
}

Result<void> check_members_unchanged(const ReplicaContext& context, PartitionId partition_id,
                                     Epoch start_epoch) {
  if (context.is_stopping || !context.is_unchanged_since(partition_id, start_epoch)) {
    return make_error(ErrorCode::kConflict, "the members of partition_id={} changed after epoch={}",
                      partition_id, start_epoch);
  }
  return {};
}

}  // namespace kobalt
