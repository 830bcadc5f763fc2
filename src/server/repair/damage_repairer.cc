#include "server/repair/damage_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/repair/chunk_source.h"
#include "server/repair/retained_repair.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRunningAttempts = 8;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 5s;
constexpr Duration kPollInterval = 1s;
constexpr Duration kRetainedSourceLifetime = 3s;

std::vector<BlockRange> list_slot_ranges(SlotMask slots) {
  std::vector<BlockRange> ranges;
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot]) {
      ranges.push_back({static_cast<BlockIndex>(slot * kBlocksPerSlot), kBlocksPerSlot});
    }
  }
  return ranges;
}

}  // namespace

DamageRepairer::DamageRepairer(const ReplicaContext& context)
    : context_(context), attempt_timer_(context.loop), poll_timer_(context.loop) {
  poll_timer_.start({}, [this] { poll_stores(); });
}

void DamageRepairer::report_damage(const ChunkKey& key) { track_chunk(key); }

void DamageRepairer::check_read(const ChunkKey& key, const Result<ChunkFragment>& fragment) {
  if (fragment ? count_blocks(*fragment, BlockContent::kUnknown) > 0
               : fragment.error().code == ErrorCode::kRecovering) {
    report_damage(key);
  }
}

void DamageRepairer::repair_chunk(const ChunkKey& key, Task done) {
  if (DamagedChunk* chunk = track_chunk(key)) {
    chunk->waiting_tasks.push_back(std::move(done));
    schedule_attempt(key, *chunk, context_.loop.get_time());
  } else {
    context_.loop.defer_task(context_.lifetime.guard(std::move(done)));
  }
}

void DamageRepairer::accept_loss(const ChunkKey& key) {
  const auto entry = chunks_.find(key);
  if (entry == chunks_.end()) {
    return;
  }
  DamagedChunk& chunk = entry->second;
  if (!chunk.loss) {
    chunk.should_revert = chunk.reversion == nullptr;
  } else if (chunk.unrepairable_ranges.empty()) {
    return;
  } else {
    spdlog::warn("an operator accepted the lost slots of volume_id={} chunk_index={}",
                 key.volume_id, key.chunk_index);
    chunk.loss->is_accepted = true;
  }
  chunk.retry_delay = {};
  repair_chunk(key, [] {});
}

void DamageRepairer::set_retained_sources(proto::RetainedSourceList list) {
  retained_sources_ = std::move(list);
  source_timer_.start(kRetainedSourceLifetime, [this] { retained_sources_.Clear(); });
}

std::uint64_t DamageRepairer::count_unknown_blocks(const ChunkKey& key) const {
  const auto entry = chunks_.find(key);
  return entry == chunks_.end() ? 0 : entry->second.unknown_block_count;
}

BlockFindings DamageRepairer::list_findings() const {
  BlockFindings findings;
  for (const ChunkKey& key : context_.undecided_writes.list_chunks()) {
    for (const BlockRange range :
         context_.undecided_writes.list_ranges(key, context_.loop.get_time())) {
      const std::size_t previous_count = findings.size();
      add_finding(findings, proto::BlockFinding::UNDECIDED_WRITE, key, range);
      if (findings.size() > previous_count) {
        const MemberList source_ids = context_.undecided_writes.list_sources(key);
        findings.back().mutable_server_ids()->Add(source_ids.begin(), source_ids.end());
      }
    }
  }
  // Each kind has its own limit, since only a reported finding can be resolved.
  for (const auto kind : {proto::BlockFinding::INDEX_LOST, proto::BlockFinding::NO_GOOD_COPY}) {
    BlockFindings kind_findings;
    for (const auto& [key, chunk] : chunks_) {
      if (chunk.loss.has_value() == (kind == proto::BlockFinding::INDEX_LOST)) {
        for (const BlockRange range : chunk.unrepairable_ranges) {
          add_finding(kind_findings, kind, key, range);
        }
      }
    }
    findings.insert(findings.end(), kind_findings.begin(), kind_findings.end());
  }
  return findings;
}

DamageRepairer::DamagedChunk* DamageRepairer::track_chunk(const ChunkKey& key) {
  if (const auto entry = chunks_.find(key); entry != chunks_.end()) {
    return &entry->second;
  }
  const PartitionId partition_id = context_.locate_chunk(key);
  if (!context_.partitions.has_copy(partition_id) || context_.view.is_deleted(key.volume_id)) {
    return nullptr;
  }
  spdlog::warn("found damage in volume_id={} chunk_index={}", key.volume_id, key.chunk_index);
  ++chunk_counts_[partition_id];
  update_partition(partition_id);
  DamagedChunk& chunk = chunks_[key];
  schedule_attempt(key, chunk, context_.loop.get_time());
  return &chunk;
}

void DamageRepairer::schedule_attempt(const ChunkKey& key, DamagedChunk& chunk, TimePoint time) {
  attempt_queue_.erase({chunk.next_attempt_time, key});
  chunk.next_attempt_time = chunk.waiting_tasks.empty() ? time : TimePoint::min();
  if (!chunk.is_running) {
    attempt_queue_.emplace(chunk.next_attempt_time, key);
  }
  attempt_timer_.start({}, [this] { start_due_attempts(); });
}

void DamageRepairer::forget_chunk(const ChunkKey& key) {
  chunks_.erase(key);
  const PartitionId partition_id = context_.locate_chunk(key);
  if (--chunk_counts_.at(partition_id) == 0) {
    chunk_counts_.erase(partition_id);
  }
}

void DamageRepairer::update_partition(PartitionId partition_id) {
  if (context_.partitions.is_member(partition_id)) {
    context_.partitions.update_progress(partition_id, [&](PartitionProgress& progress) {
      progress.set_damaged(chunk_counts_.contains(partition_id));
      progress.set_dropped_writes(unresolved_keys_.contains(partition_id));
    });
  }
}

void DamageRepairer::poll_stores() {
  poll_timer_.start(kPollInterval, [this] { poll_stores(); });
  // The attempts also find that a write has been decided, which no digest needs to show.
  for (const ChunkKey& key : context_.undecided_writes.list_chunks()) {
    const bool is_served = context_.partitions.has_copy(context_.locate_chunk(key)) &&
                           !context_.view.is_deleted(key.volume_id);
    context_.undecided_writes.retain_sources(
        key, is_served ? list_other_members(context_, key) : MemberList());
    report_damage(key);
  }
  for (const Disk* disk : context_.assignment.get_disks()) {
    DiskStore& store = disk->get_store();
    std::vector<ListedChunk> chunks = store.list_damaged_chunks();
    for (const ListedChunk& chunk : store.list_chunks_with_dropped_writes()) {
      if (context_.partitions.is_member(chunk.partition_id) &&
          !context_.view.is_deleted(chunk.key.volume_id)) {
        chunks.push_back(chunk);
      } else {
        store.resolve_dropped_writes(
            chunk.key, {}, true, context_.lifetime.guard([this](const Result<void>& /*result*/) {
              context_.partitions.invalidate_report();
            }));
      }
    }
    for (const ListedChunk& chunk : chunks) {
      // The archive and the quarantine have partition ids outside the map.
      if (context_.partitions.has_copy(chunk.partition_id) &&
          &context_.partitions.get_disk(chunk.partition_id) == disk) {
        report_damage(chunk.key);
      }
    }
  }
}

void DamageRepairer::start_due_attempts() {
  const TimePoint now = context_.loop.get_time();
  while (!attempt_queue_.empty()) {
    const auto [time, key] = *attempt_queue_.begin();
    DamagedChunk& chunk = chunks_.at(key);
    if (time > now) {
      attempt_timer_.start(time - now, [this] { start_due_attempts(); });
      return;
    }
    if (running_count_ >= kMaxRunningAttempts && chunk.waiting_tasks.empty()) {
      return;
    }
    attempt_queue_.erase(attempt_queue_.begin());
    ++running_count_;
    chunk.is_running = true;
    chunk.attempt_tasks = std::exchange(chunk.waiting_tasks, {});
    context_.background.submit_work(Urgency::kUrgent, 1,
                                    std::bind_front(&DamageRepairer::inspect_chunk, this, key));
  }
}

void DamageRepairer::inspect_chunk(const ChunkKey& key) {
  if (DiskStore* store = find_store(key)) {
    store->inspect_chunk(key, context_.lifetime.guard([this, key](Result<ChunkInspection> found) {
      if (!found) {
        finish_attempt(key, false);
      } else if (found->lost_slots.any()) {
        restore_slots(key, std::move(*found));
      } else {
        merge_from_members(key);
      }
    }));
  }
}

void DamageRepairer::restore_slots(const ChunkKey& key, ChunkInspection inspection) {
  using enum SlotRestoration::Fallback;
  if (find_store(key) == nullptr) {
    return;
  }
  DamagedChunk& chunk = chunks_.at(key);
  if (!chunk.loss || chunk.loss->slots != inspection.lost_slots ||
      chunk.loss->missing_digest != inspection.missing_digest) {
    chunk.loss = {inspection.lost_slots, inspection.missing_digest, context_.get_map_incarnation()};
    chunk.unrepairable_ranges.clear();
  }
  // A lost write may still be on its way to the other members, unless its epoch has ended.
  const bool is_fenced = context_.get_map_incarnation() > chunk.loss->incarnation;
  const auto fallback = chunk.loss->is_accepted ? kSurvivingEntries : kEveryMember;
  chunk.restoration = std::make_unique<SlotRestoration>(
      context_, key, std::move(inspection), is_fenced ? fallback : kNone,
      std::bind_front(&DamageRepairer::handle_restoration, this, key));
}

void DamageRepairer::handle_restoration(const ChunkKey& key, SlotRestoration::Outcome outcome) {
  using enum SlotRestoration::Outcome;
  DamagedChunk& chunk = chunks_.at(key);
  chunk.restoration.reset();
  if (outcome == kRestored) {
    spdlog::info("restored the lost slots of volume_id={} chunk_index={}", key.volume_id,
                 key.chunk_index);
    merge_from_members(key);
    return;
  }
  if (outcome == kLostTwice) {
    chunk.unrepairable_ranges = list_slot_ranges(chunk.loss->slots);
  }
  if ((outcome == kNeedsIncarnation || chunk.loss->is_accepted) &&
      context_.get_map_incarnation() == chunk.loss->incarnation) {
    context_.request_incarnation();
  }
  finish_attempt(key, false);
}

void DamageRepairer::merge_from_members(const ChunkKey& key) {
  if (DamagedChunk& chunk = chunks_.at(key); std::exchange(chunk.loss, std::nullopt)) {
    chunk.unrepairable_ranges.clear();
  }
  merge_from_sources(
      context_, {key, 0, context_.view.get_epoch(), Urgency::kUrgent},
      list_other_members(context_, key),
      [this, key, precondition = ChunkPrecondition(context_, key, context_.view.get_epoch())](
          const SourceErrors& errors) {
        resolve_dropped_writes(key, errors, precondition.check_unchanged().has_value());
      });
}

void DamageRepairer::resolve_dropped_writes(const ChunkKey& key, const SourceErrors& errors,
                                            bool are_members_unchanged) {
  const bool has_every_member_answered = std::ranges::all_of(
      errors,
      [](const SourceError& failure) { return failure.error.code == ErrorCode::kCorrupted; });
  DiskStore* store = find_store(key);
  if (store != nullptr && store->has_dropped_writes(key)) {
    store->resolve_dropped_writes(
        key, context_.view.get_layer_map(key.volume_id),
        are_members_unchanged &&
            satisfies_recovery(context_, key, RecoveryState::kUnverified, errors),
        context_.lifetime.guard([=, this](const Result<void>& /*result*/) {
          context_.partitions.invalidate_report();
          check_unknown_blocks(key, has_every_member_answered);
        }));
  } else if (store != nullptr) {
    check_unknown_blocks(key, has_every_member_answered);
  }
}

void DamageRepairer::check_unknown_blocks(const ChunkKey& key, bool has_every_member_answered) {
  const auto handle_layers = [=, this](const Result<std::vector<ChunkFragment>>& layers) {
    DiskStore* store = find_store(key);
    if (store == nullptr) {
      return;
    }
    DamagedChunk& chunk = chunks_.at(key);
    chunk.unknown_block_count = 0;
    std::vector<BlockRange> ranges;
    for (const ChunkFragment& layer : layers.value_or(std::vector<ChunkFragment>())) {
      for (const BlockExtent& extent : layer.extents) {
        if (extent.content == BlockContent::kUnknown) {
          ranges.push_back(extent.range);
          chunk.unknown_block_count += extent.range.block_count;
          // If the device returns the block again, the next attempt finds it intact.
          store->read_fragment(key, LayerSet(layer.layer_id), extent.range, ReadMode::kWithData,
                               kBackgroundIo, [](const Result<ChunkFragment>& /*fragment*/) {});
        }
      }
    }
    if (layers && has_every_member_answered) {
      chunk.unrepairable_ranges = ranges;
    }
    if (!ranges.empty() && (chunk.should_revert || chunk.reversion)) {
      revert_writes(key, *layers);
      return;
    }
    chunk.should_revert = false;
    if (!ranges.empty()) {
      repair_from_retained_copies(context_, key, *layers, retained_sources_,
                                  [this, key] { finish_attempt(key, false); });
      return;
    }
    finish_attempt(
        key, layers && !store->has_dropped_writes(key) && !context_.undecided_writes.contains(key));
  };
  if (DiskStore* store = find_store(key)) {
    store->read_layers(key, context_.lifetime.guard(handle_layers));
  }
}

void DamageRepairer::revert_writes(const ChunkKey& key,
                                   const std::vector<ChunkFragment>& own_layers) {
  DamagedChunk& chunk = chunks_.at(key);
  if (std::exchange(chunk.should_revert, false)) {
    chunk.reversion = std::make_unique<WriteReversion>(context_, key, own_layers);
  }
  chunk.reversion->run_attempt(own_layers.front().seal, [this, key](const Result<void>& result) {
    if (result) {
      chunks_.at(key).reversion.reset();
      chunks_.at(key).retry_delay = {};
    }
    finish_attempt(key, false);
  });
}

void DamageRepairer::finish_attempt(const ChunkKey& key, bool is_intact) {
  DamagedChunk& chunk = chunks_.at(key);
  KOBALT_CHECK(std::exchange(chunk.is_running, false));
  --running_count_;
  std::vector<Task> tasks = std::exchange(chunk.attempt_tasks, {});
  chunk.retry_delay = std::clamp(2 * chunk.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  if (is_intact && chunk.waiting_tasks.empty()) {
    forget_chunk(key);
  } else {
    schedule_attempt(key, chunk, context_.loop.get_time() + chunk.retry_delay);
  }
  const PartitionId partition_id = context_.locate_chunk(key);
  if (!is_intact && context_.partitions.has_copy(partition_id) &&
      context_.get_store(partition_id).has_dropped_writes(key)) {
    unresolved_keys_[partition_id].insert(key);
  } else if (const auto keys = unresolved_keys_.find(partition_id);
             keys != unresolved_keys_.end() && keys->second.erase(key) > 0 &&
             keys->second.empty()) {
    unresolved_keys_.erase(keys);
  }
  update_partition(partition_id);
  attempt_timer_.start({}, [this] { start_due_attempts(); });
  for (Task& task : tasks) {
    task();
  }
}

DiskStore* DamageRepairer::find_store(const ChunkKey& key) {
  const PartitionId partition_id = context_.locate_chunk(key);
  if (!context_.partitions.has_copy(partition_id) || context_.view.is_deleted(key.volume_id)) {
    finish_attempt(key, true);
    return nullptr;
  }
  return &context_.get_store(partition_id);
}

}  // namespace kobalt
