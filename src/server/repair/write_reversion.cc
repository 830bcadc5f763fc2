#include "server/repair/write_reversion.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/concurrent.h"
#include "base/fragment_blocks.h"
#include "server/repair/restoration_plan.h"

namespace kobalt {

WriteReversion::WriteReversion(const ReplicaContext& context, const ChunkKey& key,
                               std::span<const ChunkFragment> own_layers)
    : context_(context), key_(key) {
  for (const ChunkFragment& layer : own_layers) {
    visit_fragment_blocks(layer, [&](std::uint32_t index, const FragmentBlock& block) {
      if (block.extent->content == BlockContent::kUnknown) {
        writes_.push_back({static_cast<BlockIndex>(index), layer.layer_id, block.extent->version});
      }
    });
  }
}

void WriteReversion::run_attempt(Version own_seal, Callback<void> callback) {
  KOBALT_CHECK(callback_ == nullptr);
  callback_ = std::move(callback);
  member_ids_ = list_other_members(context_, key_);
  if (member_ids_.empty()) {
    context_.loop.defer_task(lifetime_.guard([this] { finish_attempt({}); }));
    return;
  }
  collect_concurrently<ChunkVersions>(
      member_ids_.size(),
      [this](std::size_t index, Callback<ChunkVersions> finish) {
        ChunkSource(context_, key_, member_ids_[index], Urgency::kGuest)
            .fetch_versions({}, std::move(finish));
      },
      lifetime_.guard([this, own_seal,
                       precondition = ChunkPrecondition(context_, key_, context_.view.get_epoch())](
                          const Result<std::vector<ChunkVersions>>& versions) {
        const Result<void> validity =
            versions ? precondition.check_unchanged() : forward_error(versions);
        validity ? handle_versions(*versions, own_seal) : finish_attempt(validity);
      }));
}

void WriteReversion::handle_versions(const std::vector<ChunkVersions>& versions, Version own_seal) {
  std::vector<ChunkImage> members;
  for (const ChunkVersions& member : versions) {
    if (member.lost_slots.any()) {
      finish_attempt(make_error(ErrorCode::kRecovering, "a member has lost a slot of the chunk"));
      return;
    }
    members.emplace_back(member.layers, context_.view.get_layer_map(key_.volume_id));
  }
  std::erase_if(writes_,
                [&](const DamagedWrite& write) { return must_keep(write, members, own_seal); });
  if (writes_.empty()) {
    finish_attempt({});
  } else if (!invalidation_incarnation_) {
    invalidate_blocks();
  } else if (context_.get_map_incarnation() == *invalidation_incarnation_) {
    await_incarnation();
  } else {
    revert_blocks(members, own_seal);
  }
}

bool WriteReversion::must_keep(const DamagedWrite& write, std::span<const ChunkImage> members,
                               Version own_seal) const {
  // After a change of the layer map, the members' images may have the block in another layer.
  if (context_.view.get_layer_map(key_.volume_id).resolve_layer(write.layer_id) != write.layer_id) {
    return true;
  }
  MemberList unknown_ids{context_.options.server_id};
  for (std::size_t index = 0; index < members.size(); ++index) {
    const BlockTable::Block& block = members[index].get_layer(write.layer_id)[write.block_index];
    const bool is_intact = block.content != BlockContent::kUnknown;
    if (is_intact &&
        (block.version == write.version || block.version > std::max(write.version, own_seal))) {
      return true;
    }
    if (block.version == write.version) {
      unknown_ids.push_back(member_ids_[index]);
    }
  }
  return context_.get_row(context_.locate_chunk(key_))
      .replicas.has_majority(
          [&](ServerId server_id) { return std::ranges::count(unknown_ids, server_id) > 0; });
}

void WriteReversion::invalidate_blocks() {
  DiskStore& store = context_.get_store(context_.locate_chunk(key_));
  run_concurrently(
      writes_.size(),
      [&](std::size_t index, Callback<void> finish) {
        const DamagedWrite& write = writes_[index];
        store.invalidate_block(
            key_, write.layer_id, write.block_index, write.version,
            [finish = std::move(finish)](const Result<void>& result) mutable {
              // kConflict: a later write has replaced the block.
              finish(get_error_code(result) == ErrorCode::kConflict ? Result<void>() : result);
            });
      },
      lifetime_.guard([this](const Result<void>& result) {
        if (!result) {
          finish_attempt(result);
          return;
        }
        invalidation_incarnation_ = context_.get_map_incarnation();
        await_incarnation();
      }));
}

void WriteReversion::revert_blocks(std::span<const ChunkImage> members, Version own_seal) {
  spdlog::warn("giving up the damaged writes of volume_id={} chunk_index={}: block_count={}",
               key_.volume_id, key_.chunk_index, writes_.size());
  DiskStore& store = context_.get_store(context_.locate_chunk(key_));
  run_concurrently(
      writes_.size(),
      [&](std::size_t index, Callback<void> finish) {
        const DamagedWrite& write = writes_[index];
        const ChunkImage& member =
            select_replacement(members, own_seal, write.layer_id, write.block_index);
        // The next repair fetches its data.
        ChunkFragment replacement =
            discard_data(member.get_layer(write.layer_id).build_fragment({&write.block_index, 1}));
        replacement.layer_id = write.layer_id;
        store.revert_block(key_, write.block_index, write.version, std::move(replacement),
                           std::move(finish));
      },
      lifetime_.guard([this](const Result<void>& result) { finish_attempt(result); }));
}

void WriteReversion::await_incarnation() {
  context_.request_incarnation();
  finish_attempt(make_error(ErrorCode::kUnavailable, "the new incarnation is not in the map yet"));
}

void WriteReversion::finish_attempt(const Result<void>& result) {
  std::exchange(callback_, nullptr)(result);
}

}  // namespace kobalt
