#include "server/repair/chunk_merge.h"

#include <algorithm>
#include <memory>

#include "base/mutation.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

/// The pacing cost, in blocks, of loading and comparing the versions of a chunk.
constexpr std::size_t kComparisonCost = 8;
/// The second step reads at the source while the first writes here.
constexpr std::size_t kMaxRunningSteps = 2;
constexpr std::size_t kMaxRunningGuestSteps = 8;
/// A source that takes longer also reports the guests' writes that have arrived here meanwhile.
constexpr Duration kMaxOwnImageAge = std::chrono::milliseconds(20);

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
        source_(context, request.key, request.source_id, request.urgency),
        precondition_(context, request.key, request.start_epoch),
        callback_(std::move(callback)) {}

  void start_merge() { pace_work(kComparisonCost, &ChunkMerge::fold_own_chunk); }

 private:
  /// Returns a callback that ends the merge on an error, and otherwise calls `method` with
  /// `arguments` and the result's value, if it has one.
  template <typename Function, typename... Arguments>
  auto make_continuation(Function method, Arguments... arguments) {
    return context_.lifetime.guard(
        [self = shared_from_this(), method, arguments...]<typename T>(const Result<T>& result) {
          if (!result) {
            self->finish_merge(forward_error(result));
          } else if (self->check_still_valid()) {
            result.map([&](const auto&... value) { (*self.*method)(arguments..., value...); });
          }
        });
  }

  /// For a change of the own store, whose lost slot must not pass for the source's lost copy.
  Callback<void> make_store_continuation(void (ChunkMerge::*method)()) {
    return [next = make_continuation(method)](const Result<void>& result) mutable {
      next(result.map_error(convert_lost_slot_error));
    };
  }

  template <typename Function, typename... Arguments>
  void pace_work(std::size_t block_count, Function method, Arguments... arguments) {
    context_.background.submit_work(
        request_.urgency, block_count,
        std::bind_front(make_continuation(method, arguments...), Result<void>()));
  }

  /// Ends the merge if the chunk is no longer this server's to change. Returns whether it goes on.
  bool check_still_valid() {
    if (const Result<void> unchanged = precondition_.check_unchanged(); !unchanged) {
      finish_merge(unchanged);
    }
    return callback_ != nullptr;
  }

  void fold_own_chunk() {
    if (get_layer_map().rules.empty()) {
      read_own_versions();
    } else {
      get_store().fold_chunk(request_.key, get_layer_map(),
                             make_store_continuation(&ChunkMerge::read_own_versions));
    }
  }

  void read_own_layers(void (ChunkMerge::*method)(const std::vector<ChunkFragment>&)) {
    get_store().read_layers(request_.key, [next = make_continuation(method)](
                                              Result<std::vector<ChunkFragment>> layers) mutable {
      next(std::move(layers).map_error(convert_lost_slot_error));
    });
  }

  void read_own_versions() { read_own_layers(&ChunkMerge::compare_versions); }

  void compare_versions(const std::vector<ChunkFragment>& own_layers) {
    own_image_ = ChunkImage(own_layers);
    source_.fetch_versions(own_image_,
                           make_continuation(&ChunkMerge::plan_merge, context_.loop.get_time()));
  }

  void plan_merge(TimePoint own_image_time, const ChunkVersions& versions) {
    source_image_ = ChunkImage(versions.layers, get_layer_map());
    source_seal_ = source_image_.get_seal();
    has_source_lost_slots_ = versions.lost_slots.any();
    if (has_source_lost_slots_ && !is_mutated("r10_merge_ignores_lost_slots")) {
      // The seal would make the lost entries count as absent.
      source_image_.remove_seal();
      is_incomplete_ = true;
    }
    plan_ = own_image_.plan_merge(source_image_);
    if (!plan_.steps.empty() && context_.loop.get_time() - own_image_time > kMaxOwnImageAge) {
      read_own_layers(&ChunkMerge::revise_plan);
    } else {
      start_plan();
    }
  }

  void revise_plan(const std::vector<ChunkFragment>& own_layers) {
    own_image_ = ChunkImage(own_layers);
    plan_ = own_image_.plan_merge(source_image_);
    start_plan();
  }

  void start_plan() {
    if (request_.space_policy == SpacePolicy::kUseReserveOrOmitData) {
      unasked_ids_ = list_other_members(context_, request_.key);
    }
    fetch_further_copies();
  }

  /// Finds out which blocks have a copy besides the source's.
  void fetch_further_copies() {
    if (unasked_ids_.empty()) {
      skip_verified_writes();
      check_unknown_blocks();
      return;
    }
    const ServerId member_id = unasked_ids_.back();
    unasked_ids_.pop_back();
    if (member_id == request_.source_id || context_.peers.is_unreachable(member_id)) {
      fetch_further_copies();
      return;
    }
    ChunkSource(context_, request_.key, member_id, request_.urgency)
        .fetch_versions(own_image_,
                        std::bind_front(&ChunkMerge::handle_further_copy, shared_from_this()));
  }

  void handle_further_copy(const Result<ChunkVersions>& versions) {
    if (versions) {
      further_copies_.emplace_back(versions->layers, get_layer_map());
    } else if (versions.error().code != ErrorCode::kRecovering &&
               versions.error().code != ErrorCode::kIoError) {
      finish_merge(forward_error(versions));
    }
    if (check_still_valid()) {
      fetch_further_copies();
    }
  }

  /// Whether the block is sealed, was acknowledged, or has a second copy. Any other would be sealed
  /// with one copy, so that one lost disk destroyed both it and the content that it replaces.
  [[nodiscard]] bool may_omit_data(LayerId layer_id, BlockIndex index) const {
    const Version version = source_image_.get_layer(layer_id)[index].version;
    const bool is_rule_mutated =
        context_.may_lack_acknowledged_write(request_.key)
            ? is_mutated("r10_omit_only_copy")
            : is_mutated("r6_omit_beside_absent_member") && further_copies_.empty();
    return version <= source_seal_ || is_rule_mutated ||
           context_.acknowledged_writes.contains(request_.key, version) ||
           std::ranges::any_of(further_copies_, [&](const ChunkImage& image) {
             const BlockTable::Block& block = image.get_layer(layer_id)[index];
             return block.version == version && block.content == BlockContent::kOmittedData;
           });
  }

  /// A full copy that may lack an acknowledged write does without the writes that it cannot omit,
  /// if their holder has shown that this disk lost none of its acknowledgements. At the source,
  /// such a write may have replaced an acknowledged one of an earlier holder, unless there was
  /// none or this copy has the holder's seal.
  void skip_verified_writes() {
    const auto is_verified = [this](Version version) {
      return context_.holder_reports.is_generation_verified(request_.key.volume_id,
                                                            version.generation) &&
             (version.generation == 1 || version.generation == own_image_.get_seal().generation);
    };
    if (request_.space_policy != SpacePolicy::kUseReserveOrOmitData ||
        !context_.may_lack_acknowledged_write(request_.key) ||
        (plan_.adopts_seal && !is_verified(source_seal_))) {
      return;
    }
    for (MergeStep& step : plan_.steps) {
      const auto is_skipped = [&](BlockIndex index) {
        return step.kind != MergeStep::Kind::kStoreZeros && !may_omit_data(step.layer_id, index) &&
               is_verified(source_image_.get_layer(step.layer_id)[index].version);
      };
      has_skipped_write_ |= std::erase_if(step.blocks, is_skipped) > 0;
    }
    std::erase_if(plan_.steps, [](const MergeStep& step) { return step.blocks.empty(); });
    plan_.adopts_seal &= !has_skipped_write_;
  }

  [[nodiscard]] SpacePolicy choose_space_policy(const MergeStep& step) const {
    const bool needs_data =
        request_.space_policy == SpacePolicy::kUseReserveOrOmitData &&
        !std::ranges::all_of(step.blocks,
                             std::bind_front(&ChunkMerge::may_omit_data, this, step.layer_id));
    return needs_data ? SpacePolicy::kUseReserve : request_.space_policy;
  }

  void check_unknown_blocks() {
    if (plan_.unknown_blocks.empty()) {
      record_undecided_writes({});
      start_steps();
    } else {
      unasked_ids_ = list_other_members(context_, request_.key);
      fetch_member_versions();
    }
  }

  /// Finds out what the other members hold of the blocks that are unknown at the source.
  void fetch_member_versions() {
    if (unasked_ids_.empty() || is_incomplete_) {
      plan_unknown_blocks();
      start_steps();
      return;
    }
    const ServerId member_id = unasked_ids_.back();
    unasked_ids_.pop_back();
    // A member that does not answer may hold the only good copy, and may return.
    is_incomplete_ = context_.peers.is_unreachable(member_id);
    if (member_id == request_.source_id || is_incomplete_) {
      fetch_member_versions();
      return;
    }
    ChunkSource(context_, request_.key, member_id, request_.urgency)
        .fetch_versions(own_image_, std::bind_front(&ChunkMerge::handle_member_versions,
                                                    shared_from_this(), member_id));
  }

  void handle_member_versions(ServerId member_id, const Result<ChunkVersions>& versions) {
    if (versions) {
      member_images_[member_id] = ChunkImage(versions->layers, get_layer_map());
    } else {
      is_incomplete_ = true;
    }
    if (check_still_valid()) {
      fetch_member_versions();
    }
  }

  /// What the other members' copies show about a needed block that is unknown at the source.
  enum class Verdict : std::uint8_t {
    /// A member offers the block, or a majority of the replicas can read around it. A damaged write
    /// that was never acknowledged must not replace the others' older content.
    kAvoidable,
    /// A majority of the replicas has it as unknown.
    kLost,
    /// It was acknowledged if this replica stored it too, and then lost it.
    kUndecided,
  };

  [[nodiscard]] Verdict classify_unknown_block(const DamagedWrite& write) const {
    const auto has_content = [&](const ChunkImage& image, BlockContent content) {
      const BlockTable::Block& block = image.get_layer(write.layer_id)[write.block_index];
      return block.version == write.version && block.content == content;
    };
    const auto has_unknown_copy = [&](ServerId server_id) {
      const auto image = member_images_.find(server_id);
      return image == member_images_.end() ? server_id == request_.source_id
                                           : has_content(image->second, BlockContent::kUnknown);
    };
    const auto may_have_stored = [&](ServerId server_id) {
      return server_id == context_.options.server_id || has_unknown_copy(server_id);
    };
    if (std::ranges::any_of(member_images_, [&](const auto& member) {
          return has_content(member.second, BlockContent::kOmittedData);
        })) {
      return Verdict::kAvoidable;
    }
    const auto& replicas = context_.get_row(partition_id_).replicas;
    if (replicas.has_majority(has_unknown_copy)) {
      return Verdict::kLost;
    }
    if (!context_.may_lack_acknowledged_write(request_.key) ||
        !replicas.has_majority(may_have_stored)) {
      return Verdict::kAvoidable;
    }
    return is_mutated("r10_adopt_undecided_write") ? Verdict::kLost : Verdict::kUndecided;
  }

  /// Stores lost blocks as unknown. Otherwise one of them would keep a new replica from ever being
  /// synchronized, and so stop every later rebuild of the partition.
  void plan_unknown_blocks() {
    if (is_incomplete_) {
      return;
    }
    std::vector<DamagedWrite> undecided_writes;
    for (const auto& [layer_id, blocks] : plan_.unknown_blocks) {
      MergeStep step{MergeStep::Kind::kStoreUnknown, layer_id};
      for (const BlockIndex index : blocks) {
        const DamagedWrite write{index, layer_id, source_image_.get_layer(layer_id)[index].version};
        const Verdict verdict = classify_unknown_block(write);
        if (verdict == Verdict::kLost) {
          step.blocks.push_back(index);
        } else if (verdict != Verdict::kUndecided || !is_mutated("r10_skip_undecided_write")) {
          is_incomplete_ = true;
          if (verdict == Verdict::kUndecided) {
            undecided_writes.push_back(write);
          }
        }
      }
      if (!step.blocks.empty()) {
        plan_.steps.push_back(std::move(step));
      }
    }
    record_undecided_writes(undecided_writes);
  }

  void record_undecided_writes(const std::vector<DamagedWrite>& writes) {
    context_.undecided_writes.record_writes(request_.key, request_.source_id, writes,
                                            context_.loop.get_time());
  }

  void start_steps() {
    const std::size_t max_count =
        request_.urgency == Urgency::kGuest ? kMaxRunningGuestSteps : kMaxRunningSteps;
    for (; running_step_count_ < max_count && next_step_index_ < plan_.steps.size();
         ++running_step_count_) {
      start_step(&plan_.steps[next_step_index_++]);
    }
    if (running_step_count_ == 0) {
      finish_steps();
    }
  }

  void start_step(const MergeStep* step) {
    const BlockTable& source_layer = source_image_.get_layer(step->layer_id);
    merged_block_count_ += step->blocks.size();
    for (const std::uint32_t block_index : step->blocks) {
      context_.mismatches.record_merged_block(request_.key, block_index,
                                              source_layer[block_index].version);
    }
    if (step->kind == MergeStep::Kind::kStoreZeros ||
        step->kind == MergeStep::Kind::kStoreUnknown) {
      store_blocks(step, source_layer.build_fragment(step->blocks));
    } else {
      pace_work(step->blocks.size(), &ChunkMerge::fetch_blocks, step);
    }
  }

  void fetch_blocks(const MergeStep* step) {
    source_.fetch_blocks(step->layer_id, step->blocks, has_source_lost_slots_,
                         make_continuation(&ChunkMerge::handle_blocks, step));
  }

  void handle_blocks(const MergeStep* step, const ChunkFragment& fragment) {
    if (fragment.seal != source_seal_) {
      finish_merge(make_error(ErrorCode::kConflict, "the source's chunk was sealed meanwhile"));
      return;
    }
    ChunkFragment good_blocks = fragment;
    good_blocks.extents.clear();
    for (const BlockExtent& extent : fragment.extents) {
      if (extent.content != BlockContent::kUnknown) {
        good_blocks.extents.push_back(extent);
      } else {
        is_incomplete_ |= !has_version(own_image_.get_layer(step->layer_id), extent);
      }
    }
    if (step->kind == MergeStep::Kind::kFetchForSeal) {
      source_image_.add_fragment(step->layer_id, good_blocks);
      finish_step();
    } else {
      store_blocks(step, std::move(good_blocks));
    }
  }

  void store_blocks(const MergeStep* step, ChunkFragment fragment) {
    fragment.layer_id = step->layer_id;
    get_store().merge_fragment(partition_id_, request_.key, std::move(fragment),
                               choose_space_policy(*step), get_io_context(request_.urgency),
                               make_store_continuation(&ChunkMerge::finish_step));
  }

  void finish_step() {
    KOBALT_CHECK(running_step_count_ > 0);
    --running_step_count_;
    start_steps();
  }

  void finish_steps() {
    if (is_incomplete_) {
      finish_merge(
          make_error(ErrorCode::kCorrupted,
                     "server {} has no good copy of a block of volume_id={} chunk_index={}",
                     request_.source_id, request_.key.volume_id, request_.key.chunk_index));
    } else if (has_skipped_write_ && get_store().has_dropped_writes(request_.key)) {
      // A holder's position does not cover the dropped commit.
      finish_merge(make_error(ErrorCode::kNoSpace,
                              "the disk has no room for a write to volume_id={} chunk_index={}",
                              request_.key.volume_id, request_.key.chunk_index));
    } else if (std::exchange(plan_.adopts_seal, false)) {
      adopt_seal(source_image_.build_layers());
    } else {
      finish_merge({});
    }
  }

  void adopt_seal(std::vector<ChunkFragment> layers) {
    KOBALT_CHECK(source_seal_ > own_image_.get_seal() && running_step_count_ == 0);
    get_store().adopt_seal(partition_id_, request_.key, source_seal_, std::move(layers),
                           request_.space_policy,
                           make_store_continuation(&ChunkMerge::finish_steps));
  }

  [[nodiscard]] DiskStore& get_store() const { return context_.get_store(partition_id_); }
  [[nodiscard]] const LayerMap& get_layer_map() const {
    return context_.view.get_layer_map(request_.key.volume_id);
  }

  /// Only the first call has an effect.
  void finish_merge(const Result<void>& result) {
    Callback<std::uint64_t> callback = std::exchange(callback_, nullptr);
    if (!callback) {
      return;
    }
    // kFenced: the volume was deleted, so there is nothing to merge.
    if (result || result.error().code == ErrorCode::kFenced) {
      callback(merged_block_count_);
    } else {
      callback(forward_error(result));
    }
  }

  const ReplicaContext& context_;
  ChunkMergeRequest request_;
  PartitionId partition_id_;
  ChunkSource source_;
  ChunkPrecondition precondition_;
  /// Null once the merge has ended.
  Callback<std::uint64_t> callback_;
  ChunkImage own_image_;
  ChunkImage source_image_;
  MemberList unasked_ids_;
  /// Those of the other members that have answered, if the source has an unknown block.
  absl::btree_map<ServerId, ChunkImage> member_images_;
  /// The same for kUseReserveOrOmitData.
  std::vector<ChunkImage> further_copies_;
  bool has_skipped_write_ = false;
  Version source_seal_;
  bool has_source_lost_slots_ = false;
  /// The source cannot supply a block that this server may need.
  bool is_incomplete_ = false;
  ChunkDifference plan_;
  std::size_t next_step_index_ = 0;
  std::size_t running_step_count_ = 0;
  std::uint64_t merged_block_count_ = 0;
};

}  // namespace

void merge_chunk(const ReplicaContext& context, const ChunkMergeRequest& request,
                 Callback<std::uint64_t> callback) {
  KOBALT_CHECK(request.source_id != context.options.server_id);
  const auto start_merge = [&context, request](SpacePolicy space_policy,
                                               Callback<std::uint64_t> finish) {
    ChunkMergeRequest attempt = request;
    attempt.space_policy = space_policy;
    std::make_shared<ChunkMerge>(context, attempt, std::move(finish))->start_merge();
  };
  const bool is_replica = context.get_row(context.locate_chunk(request.key))
                              .replicas.contains(context.options.server_id);
  if (request.space_policy == SpacePolicy::kKeepReserve && is_replica) {
    // It may have missed partial discards, which the other replicas stored in their reserve.
    start_merge(SpacePolicy::kUseCatchUpReserve, std::move(callback));
  } else if (request.space_policy != SpacePolicy::kUseReserveOrOmitData) {
    start_merge(request.space_policy, std::move(callback));
  } else if (!is_replica) {
    // The target of a move would count as synchronized without the data.
    start_merge(SpacePolicy::kUseReserve, std::move(callback));
  } else {
    // A disk with room need not wait for the other members.
    start_merge(SpacePolicy::kUseRepairReserve, [start_merge, callback = std::move(callback)](
                                                    const Result<std::uint64_t>& result) mutable {
      get_error_code(result) == ErrorCode::kNoSpace
          ? start_merge(SpacePolicy::kUseReserveOrOmitData, std::move(callback))
          : callback(result);
    });
  }
}

void merge_from_sources(const ReplicaContext& context, ChunkMergeRequest request,
                        MemberList source_ids, absl::AnyInvocable<void(SourceErrors)> callback) {
  if (source_ids.empty()) {
    context.loop.defer_task(
        context.lifetime.guard(std::bind_front(std::move(callback), SourceErrors())));
    return;
  }
  request.source_id = source_ids.back();
  source_ids.pop_back();
  merge_from_sources(
      context, request, std::move(source_ids),
      [&context, request, callback = std::move(callback)](SourceErrors errors) mutable {
        merge_chunk(context, request,
                    [request, errors = std::move(errors),
                     callback = std::move(callback)](const Result<std::uint64_t>& result) mutable {
                      if (!result) {
                        errors.push_back({request.source_id, result.error()});
                      }
                      callback(std::move(errors));
                    });
      });
}

MergeOutcome classify_unreachable_source(const ReplicaContext& context, ServerId source_id) {
  if (context.peers.is_given_up(source_id)) {
    return MergeOutcome::kSourceLost;
  }
  return context.peers.is_connected(source_id) ? MergeOutcome::kSourceDelayed
                                               : MergeOutcome::kSourceUnusable;
}

bool satisfies_recovery(const ReplicaContext& context, const ChunkKey& key, RecoveryState recovery,
                        const SourceErrors& errors) {
  const PartitionRow& row = context.get_row(context.locate_chunk(key));
  return std::ranges::all_of(errors, [&](const SourceError& failure) {
    return satisfies_recovery(recovery,
                              classify_merge_error(context, failure.source_id, failure.error),
                              is_dispensable_member(row, failure.source_id));
  });
}

MergeOutcome classify_merge_error(const ReplicaContext& context, ServerId source_id,
                                  const Error& error) {
  if (error.code == ErrorCode::kRecovering) {
    return MergeOutcome::kSourceLost;
  }
  if (context.peers.is_unreachable(source_id)) {
    return classify_unreachable_source(context, source_id);
  }
  // A full disk that could never finish its recovery would stop serving what it holds.
  if (error.code == ErrorCode::kNoSpace) {
    return MergeOutcome::kSourceDelayed;
  }
  return error.code == ErrorCode::kCorrupted ? MergeOutcome::kSourceUnusable
                                             : MergeOutcome::kInterrupted;
}

Error convert_lost_slot_error(Error error) {
  if (error.code == ErrorCode::kRecovering) {
    error.code = ErrorCode::kCorrupted;
  }
  return error;
}

}  // namespace kobalt
