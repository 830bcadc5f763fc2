#include "server/disk_balancer.h"

#include <spdlog/spdlog.h>

#include <bitset>

#include "base/units.h"
#include "server/disk/partition_bitmap.h"
#include "server/repair/chunk_source.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIdleInterval = 1s;
constexpr Duration kCleanupInterval = 20ms;
/// A disk that is this full is watched more closely, because guests may fill the rest quickly.
constexpr double kAlertFill = 0.6;
constexpr Duration kAlertInterval = 100ms;
/// Measuring partitions reads their index, so a plan that none fitted is tried less and less often,
/// until a disk's fill changes by one step.
constexpr Duration kRetryInterval = 5s;
constexpr Duration kMaxRetryInterval = 1h;
constexpr std::uint64_t kFillStepCount = 200;
/// A batch ends with the partition that takes it to this size.
constexpr std::uint64_t kBatchBytes = 64 * kMiB;
constexpr std::size_t kMaxEmptyPartitionsPerBatch = 2048;
constexpr std::size_t kMaxCandidates = 64;
/// The batch stops voting once a pass has copied this little, or after this many passes.
constexpr std::uint64_t kFinalPassBlocks = 64;
constexpr int kMaxPassCount = 6;
/// A batch that has not voted for this long is abandoned. The doubling lets slow disks finish.
constexpr Duration kMinLockTimeout = 1s;
constexpr int kMaxLockTimeoutDoublingCount = 6;
/// Guests that keep writing and discarding can call for the reverse of each move.
constexpr int kMaxMovesPerPartition = 4;
constexpr Duration kMoveCountInterval = 1h;

/// Counts a whole block for the layer's record and for each slot's index. An estimate below the
/// true size would let a move overshoot, and call for its reverse.
std::uint64_t estimate_stored_bytes(const ChunkFragment& layer) {
  std::uint64_t block_count = 1;
  std::bitset<kBlocksPerChunk / kBlocksPerSlot> slots;
  for (const BlockExtent& extent : layer.extents) {
    const auto [first_block, extent_block_count] = extent.range;
    block_count += extent.content == BlockContent::kZero ? 0 : extent_block_count;
    for (std::uint32_t slot = first_block / kBlocksPerSlot;
         slot * kBlocksPerSlot < std::uint32_t{first_block} + extent_block_count; ++slot) {
      slots.set(slot);
    }
  }
  return (block_count + slots.count()) * kBlockBytes;
}

}  // namespace

DiskBalancer::DiskBalancer(const ReplicaContext& context, RepairScheduler& scheduler,
                           GarbageCollector& garbage_collector, PositionReporter report_positions)
    : context_(context),
      scheduler_(scheduler),
      garbage_collector_(garbage_collector),
      report_positions_(std::move(report_positions)),
      timer_(context.loop) {
  timer_.start(kIdleInterval, [this] { plan_moves(); });
}

template <typename Function>
auto DiskBalancer::continue_with(Function function) {
  return batch_->lifetime.guard([this, function = std::move(function)](auto result) mutable {
    if (result) {
      function(std::move(*result));
      return;
    }
    abandon_batch(result.error());
  });
}

void DiskBalancer::abandon_batch(const Error& error) {
  spdlog::warn("cannot move partitions to disk {}: {}", batch_->target->get_path(), error.message);
  cancel_batch();
  conditions_.is_running = false;
  timer_.start(kRetryInterval, [this] { plan_moves(); });
}

void DiskBalancer::apply_orders(const proto::DiskOrders& orders) {
  conditions_.must_drain = orders.must_drain_locally();
  impaired_server_ids_ = {orders.impaired_server_ids().begin(), orders.impaired_server_ids().end()};
}

void DiskBalancer::cancel_batch() {
  if (batch_ != nullptr && batch_->copier != nullptr) {
    context_.assignment.end_move();
    resume_partitions();
  }
  batch_.reset();
  timer_.start({}, [this] { plan_moves(); });
}

void DiskBalancer::resume_partitions() {
  // The partitions have missed the writes that arrived while they were locked.
  if (std::exchange(batch_->is_locked, false)) {
    scheduler_.handle_row_changes(
        context_.partitions.restart_partitions(batch_->partition_ids, RecoveryState::kNone));
  }
}

void DiskBalancer::plan_moves() {
  DiskAssignment& assignment = context_.assignment;
  timer_.start(kIdleInterval, [this] { plan_moves(); });
  if (assignment.has_absent_disk()) {
    conditions_.is_running = false;
    return;
  }
  if (!assignment.can_begin_move()) {
    scheduler_.handle_row_changes(context_.partitions.follow_map(RecoveryState::kNone));
    timer_.start(kCleanupInterval, [this] { plan_moves(); });
    return;
  }
  for (Disk* disk : select_disks(assignment.get_disks(), &Disk::is_draining)) {
    delete_empty_copies(*disk);
  }
  conditions_.are_loads_changing = !conditions_.is_running && !context_.partitions.is_settled();
  conditions_.is_repair_blocked = !scheduler_.get_problem().empty();
  const std::vector<DiskLoad> loads =
      assignment.compute_loads(context_.partitions.get_partitions());
  const std::vector<LocalMove> moves = plan_local_moves(loads, conditions_);
  std::vector<std::uint64_t> summary{moves.size(), impaired_server_ids_.empty() ? 0U : 1U,
                                     conditions_.is_repair_blocked ? 1U : 0U};
  for (const DiskLoad& load : loads) {
    summary.push_back(kFillStepCount * load.space.used_bytes / load.space.capacity_bytes);
    if (load.space.is_fuller_than(kAlertFill)) {
      timer_.start(kAlertInterval, [this] { plan_moves(); });
    }
  }
  const TimePoint now = context_.loop.get_time();
  if (now >= move_count_reset_time_) {
    move_counts_.clear();
    move_count_reset_time_ = now + kMoveCountInterval;
  }
  if (conditions_.is_running || summary != last_summary_ || now >= retry_time_) {
    retry_interval_ = summary == last_summary_ && !conditions_.must_drain
                          ? std::clamp(2 * retry_interval_, kRetryInterval, kMaxRetryInterval)
                          : kRetryInterval;
    last_summary_ = std::move(summary);
    retry_time_ = now + retry_interval_;
    remaining_moves_.assign(moves.rbegin(), moves.rend());
    start_next_batch();
  }
}

/// A server keeps the partitions that it left before the first volume was created, and would put
/// them back on this disk when it joins them again.
void DiskBalancer::delete_empty_copies(Disk& disk) {
  std::vector<PartitionId> partition_ids =
      list_partitions(disk.get_record().partitions(), context_.view.get_map().rows.size());
  std::erase_if(partition_ids, [&](PartitionId id) { return context_.partitions.is_member(id); });
  if (partition_ids.empty()) {
    return;
  }
  disk.get_store().get_partition_digests(
      partition_ids,
      context_.lifetime.guard([this, partition_ids, epoch = context_.view.get_epoch()](
                                  const Result<std::vector<Digest>>& digests) {
        std::vector<PartitionId> empty_ids;
        for (std::size_t index = 0; digests && index < digests->size(); ++index) {
          if ((*digests)[index] == 0 && context_.view.get_epoch() == epoch) {
            empty_ids.push_back(partition_ids[index]);
          }
        }
        context_.assignment.delete_copies(empty_ids);
      }));
}

bool DiskBalancer::can_move(PartitionId partition_id, bool is_urgent) const {
  const PartitionRow& row = context_.get_row(partition_id);
  const auto is_impaired = [&](ServerId server_id) {
    return impaired_server_ids_.contains(server_id) || context_.peers.is_silent(server_id);
  };
  return context_.assignment.find_disk(partition_id) == batch_->source && !row.is_moving() &&
         context_.partitions.get_recovery(partition_id) == RecoveryState::kNone &&
         (is_urgent || (row.replicas.size() == kReplicaCount &&
                        std::ranges::none_of(row.replicas, is_impaired)));
}

void DiskBalancer::start_next_batch() {
  timer_.cancel();
  for (; !remaining_moves_.empty(); batch_.reset()) {
    batch_ = std::make_unique<Batch>();
    batch_->limits = remaining_moves_.back();
    remaining_moves_.pop_back();
    batch_->source = context_.assignment.get_disks()[batch_->limits.source_index];
    batch_->target = context_.assignment.get_disks()[batch_->limits.target_index];
    // A brief stall is better than a full disk.
    const DiskUsage usage = batch_->source->get_store().get_usage();
    const bool is_urgent = SpaceUsage{usage.capacity_bytes, usage.used_bytes}.is_nearly_full();
    std::vector<PartitionId> partition_ids;
    std::ranges::copy_if(context_.partitions.get_partitions(), std::back_inserter(partition_ids),
                         [&](PartitionId id) { return can_move(id, is_urgent); });
    if (!batch_->source->is_draining()) {
      std::erase_if(partition_ids,
                    [&](PartitionId id) { return move_counts_[id] >= kMaxMovesPerPartition; });
    }
    if (partition_ids.empty()) {
      continue;
    }
    // Servers that balance at the same time should not lock the same partitions.
    const auto offset =
        static_cast<std::ptrdiff_t>(context_.loop.generate_random() % partition_ids.size());
    std::ranges::rotate(partition_ids, partition_ids.begin() + offset);
    batch_->source->get_store().get_partition_digests(
        partition_ids, continue_with([this, partition_ids](const std::vector<Digest>& digests) {
          select_empty_partitions(partition_ids, digests);
          measure_next_candidate();
        }));
    return;
  }
  batch_.reset();
  conditions_.is_running = false;
  timer_.start(kIdleInterval, [this] { plan_moves(); });
}

void DiskBalancer::select_empty_partitions(const std::vector<PartitionId>& partition_ids,
                                           const std::vector<Digest>& digests) {
  const std::size_t max_count =
      std::min(batch_->limits.max_empty_count, kMaxEmptyPartitionsPerBatch);
  for (std::size_t index = 0; index < partition_ids.size(); ++index) {
    if (digests[index] == 0 && batch_->partition_ids.size() < max_count) {
      batch_->partition_ids.push_back(partition_ids[index]);
    } else if (digests[index] != 0 && batch_->candidates.size() < kMaxCandidates) {
      batch_->candidates.push_back(partition_ids[index]);
    }
  }
}

void DiskBalancer::measure_next_candidate() {
  if (batch_->candidates.empty() ||
      batch_->selected_bytes >= std::min(kBatchBytes, batch_->limits.max_bytes / 2)) {
    begin_move();
    return;
  }
  batch_->source->get_store().list_chunks(
      {batch_->candidates.back()},
      continue_with([this](std::vector<std::vector<ChunkSummary>> lists) {
        batch_->unmeasured_chunks = std::move(lists.front());
        batch_->candidate_bytes = 0;
        measure_next_chunk();
      }));
}

void DiskBalancer::measure_next_chunk() {
  const bool fits = batch_->selected_bytes + batch_->candidate_bytes <= batch_->limits.max_bytes;
  if (!fits || batch_->unmeasured_chunks.empty()) {
    if (fits && (batch_->candidate_bytes > 0 || batch_->source->is_draining())) {
      batch_->partition_ids.push_back(batch_->candidates.back());
      batch_->selected_bytes += batch_->candidate_bytes;
    }
    batch_->candidates.pop_back();
    measure_next_candidate();
    return;
  }
  const ChunkKey key = batch_->unmeasured_chunks.back().key;
  batch_->unmeasured_chunks.pop_back();
  // A damaged chunk counts as empty here, and keeps its partition from moving later.
  batch_->source->get_store().read_layers(
      key, batch_->lifetime.guard([this](const Result<std::vector<ChunkFragment>>& layers) {
        for (const ChunkFragment& layer : layers.value_or(std::vector<ChunkFragment>())) {
          batch_->candidate_bytes += estimate_stored_bytes(layer);
        }
        measure_next_chunk();
      }));
}

void DiskBalancer::begin_move() {
  std::erase_if(batch_->partition_ids, [&](PartitionId id) {
    return !context_.partitions.is_member(id) || !can_move(id, true);
  });
  if (batch_->partition_ids.empty() || !context_.assignment.can_begin_move()) {
    start_next_batch();
    return;
  }
  std::ranges::sort(batch_->partition_ids);
  context_.assignment.begin_move(batch_->partition_ids, *batch_->source, *batch_->target);
  batch_->copier = std::make_unique<PartitionCopier>(
      context_.background, batch_->source->get_store(), batch_->target->get_store(),
      batch_->partition_ids, std::bind_front(fetch_intact_extent, std::cref(context_)),
      batch_->limits.uses_reserve ? SpacePolicy::kUseCatchUpReserve : SpacePolicy::kKeepReserve);
  copy_differences();
}

void DiskBalancer::copy_differences() {
  // A locked batch does not vote, so guests may wait for it.
  const Urgency urgency = batch_->is_locked ? Urgency::kGuest : Urgency::kUrgent;
  batch_->copier->copy_differences(
      urgency, continue_with([this](std::uint64_t block_count) {
        if (batch_->is_locked) {
          batch_->copier->list_equal_partitions(continue_with(
              [this](std::vector<PartitionId> equal) { commit_move(std::move(equal)); }));
          return;
        }
        if (block_count <= kFinalPassBlocks || ++batch_->pass_count == kMaxPassCount) {
          lock_batch();
        }
        copy_differences();
      }));
}

void DiskBalancer::lock_batch() {
  batch_->is_locked = true;
  context_.assignment.lock_move();
  const Duration timeout = kMinLockTimeout * (1 << lock_timeout_count_);
  timer_.start(timeout, [this, timeout] {
    lock_timeout_count_ = std::min(lock_timeout_count_ + 1, kMaxLockTimeoutDoublingCount);
    abandon_batch(
        {ErrorCode::kTimeout, fmt::format("the last pass took over {}", format_duration(timeout))});
  });
}

void DiskBalancer::commit_move(std::vector<PartitionId> copied_partitions) {
  spdlog::debug("moving {} partitions with {} from disk {} to disk {}", copied_partitions.size(),
                format_size(batch_->selected_bytes), batch_->source->get_path(),
                batch_->target->get_path());
  conditions_.is_running = !copied_partitions.empty();
  for (const PartitionId partition_id : copied_partitions) {
    ++move_counts_[partition_id];
  }
  context_.assignment.commit_move(std::move(copied_partitions), [this] {
    timer_.cancel();
    lock_timeout_count_ = 0;
    resume_partitions();
    // The copy may hold layers that were deleted while it was made.
    garbage_collector_.collect_all_volumes();
    // If the target rolls back before the monitors know its position, the source's copy is needed.
    batch_->target->save_record(batch_->lifetime.guard([this](const Result<void>& /*saved*/) {
      report_positions_(batch_->lifetime.guard([this] { cancel_batch(); }));
    }));
  });
}

}  // namespace kobalt
