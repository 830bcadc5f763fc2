#include "storage/volume_limiter.h"

#include <algorithm>
#include <utility>

namespace kobalt::storage {
namespace {

constexpr std::uint64_t kLargeTransferBlocks = 8;
/// A disk counts as shared for this long after transfers of two volumes.
constexpr Duration kSharingPeriod = std::chrono::seconds(1);

std::size_t get_flow_index(std::uint64_t transfer_blocks) {
  return transfer_blocks >= kLargeTransferBlocks ? 1 : 0;
}

}  // namespace

bool VolumeLimiter::admit_or_hold(ChunkOperation& operation) {
  const VolumeId volume_id = operation.key.volume_id;
  const std::uint64_t transfer_blocks = operation.demand.transfer_blocks;
  const bool is_chunk_held = !held_chunks_.empty() && held_chunks_.contains(operation.key);
  if (transfer_blocks == 0 && !is_chunk_held) {
    return true;
  }
  if (const VolumeId previous_id = std::exchange(last_volume_id_, volume_id);
      previous_id != volume_id && previous_id != 0) {
    sharing_end_time_ = loop_.get_time() + kSharingPeriod;
  }
  Flows& flows = volumes_[volume_id];
  const std::size_t flow_index = get_flow_index(transfer_blocks);
  if (!is_chunk_held && flows[flow_index].held_operations.empty() &&
      try_start_operation(flows, operation)) {
    return true;
  }
  HeldChunk& chunk = held_chunks_.try_emplace(operation.key, HeldChunk{flow_index}).first->second;
  ++chunk.operation_count;
  flows[chunk.flow_index].held_operations.push_back(std::move(operation));
  return false;
}

bool VolumeLimiter::finish_transfer(VolumeId volume_id, std::uint64_t transfer_blocks) {
  const auto volume = volumes_.find(volume_id);
  if (volume == volumes_.end()) {
    return false;
  }
  Flows& flows = volume->second;
  flows[get_flow_index(transfer_blocks)].running_blocks -= transfer_blocks;
  if (!flows[0].held_operations.empty() || !flows[1].held_operations.empty()) {
    ready_volume_ids_.push_back(volume_id);
    return true;
  }
  if (flows[0].running_blocks + flows[1].running_blocks == 0) {
    volumes_.erase(volume);
  }
  return false;
}

std::optional<ChunkOperation> VolumeLimiter::take_ready_operation() {
  for (; !ready_volume_ids_.empty(); ready_volume_ids_.pop_back()) {
    const auto volume = volumes_.find(ready_volume_ids_.back());
    if (volume == volumes_.end()) {
      continue;
    }
    for (Flow& flow : volume->second) {
      if (!flow.held_operations.empty() &&
          try_start_operation(volume->second, flow.held_operations.front())) {
        ChunkOperation operation = std::move(flow.held_operations.front());
        flow.held_operations.pop_front();
        if (--held_chunks_.at(operation.key).operation_count == 0) {
          held_chunks_.erase(operation.key);
        }
        return operation;
      }
    }
  }
  return std::nullopt;
}

std::list<ChunkOperation> VolumeLimiter::take_held_operations() {
  std::list<ChunkOperation> operations;
  for (auto& [volume_id, flows] : std::exchange(volumes_, {})) {
    for (Flow& flow : flows) {
      operations.splice(operations.end(), flow.held_operations);
    }
  }
  held_chunks_.clear();
  operations.sort(
      [](const auto& left, const auto& right) { return left.sequence < right.sequence; });
  return operations;
}

bool VolumeLimiter::try_start_operation(Flows& flows, const ChunkOperation& operation) const {
  const std::uint64_t transfer_blocks = operation.demand.transfer_blocks;
  std::uint64_t& running_blocks = flows[get_flow_index(transfer_blocks)].running_blocks;
  if (transfer_blocks > 0 && running_blocks >= max_running_blocks_ &&
      loop_.get_time() < sharing_end_time_) {
    return false;
  }
  running_blocks += transfer_blocks;
  return true;
}

}  // namespace kobalt::storage
