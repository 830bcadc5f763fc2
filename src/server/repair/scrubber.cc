#include "server/repair/scrubber.h"

#include <algorithm>

#include "base/block_table.h"
#include "base/mutation.h"
#include "server/store_query.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSettlePollInterval = 50ms;
/// The attempts take about 4 s in total.
constexpr int kMaxRestorationCount = 12;
constexpr Duration kMaxBackgroundDelay = 1s;

}  // namespace

Scrubber::Scrubber(const ReplicaContext& context, Components components)
    : context_(context), components_(components), timer_(context.loop) {
  context.loop.defer_task(
      context.lifetime.guard([this] { components_.quarantine.load_catalog([] {}); }));
  // Early in the interval, so that a server that restarts often still scrubs.
  timer_.start(context.options.scrub_interval / 64, [this] { start_round(0); });
}

void Scrubber::request_round(std::uint64_t round) {
  context_.mismatches.start_counting();
  components_.scheduler.request_full_comparison();
  start_round(round);
}

proto::ScrubReport Scrubber::build_report() const {
  proto::ScrubReport report = last_report_;
  report.set_progress_blocks(round_ ? round_->report.checked_blocks() : 0);
  if (completion_time_) {
    report.set_age_seconds((context_.loop.get_time() - *completion_time_) / 1s);
  }
  for (const BlockFindings& findings :
       {components_.damage_repairer.list_findings(), components_.content_checker.list_findings(),
        components_.quarantine.get_findings()}) {
    report.mutable_findings()->Add(findings.begin(), findings.end());
  }
  for (const VolumeBlockCounts& counts : {components_.content_checker.count_disputed_blocks(),
                                          components_.quarantine.get_block_counts()}) {
    for (const auto& [volume_id, block_count] : counts) {
      (*report.mutable_altered_block_counts())[volume_id] += block_count;
    }
  }
  if (is_mutated("r11_omit_altered_counts")) {
    report.clear_altered_block_counts();
  }
  return report;
}

void Scrubber::start_round(std::uint64_t round) {
  timer_.cancel();
  round_ = std::make_unique<Round>();
  round_->report.set_completed_round(round);
  next_background_time_ = context_.loop.get_time() + context_.options.scrub_interval;
  check_all_copies();
  std::vector<PartitionId> partition_ids = context_.partitions.get_partitions();
  if (partition_ids.empty()) {
    schedule_step({});
    return;
  }
  // A random start gives every partition a turn even if restarts cut the rounds short.
  const auto offset =
      static_cast<std::ptrdiff_t>(context_.loop.generate_random() % partition_ids.size());
  std::ranges::rotate(partition_ids, partition_ids.begin() + offset);
  query_stores(context_, &DiskStore::get_partition_digests, partition_ids, partition_ids,
               round_->lifetime.guard([this, partition_ids](const auto& digests) {
                 for (std::size_t index = 0; index < partition_ids.size(); ++index) {
                   if (!digests || (*digests)[index] != 0) {
                     round_->partition_ids.push_back(partition_ids[index]);
                   }
                 }
                 schedule_step({});
               }));
}

void Scrubber::schedule_step(Duration delay) {
  timer_.start(delay, [this] { run_step(); });
}

void Scrubber::run_step() {
  if (round_->rewritten_disk_count < context_.assignment.get_disks().size()) {
    rewrite_next_disk();
  } else if (!round_->pieces.empty()) {
    check_next_piece();
  } else if (round_->damaged_key) {
    repair_damaged_chunk();
  } else if (!round_->chunks.empty()) {
    list_next_chunk();
  } else if (!round_->partition_ids.empty()) {
    list_next_partition();
  } else if (round_->is_requested() && !components_.scheduler.is_settled()) {
    schedule_step(kSettlePollInterval);
  } else {
    finish_round();
  }
}

void Scrubber::rewrite_next_disk() {
  Disk& disk = *context_.assignment.get_disks()[round_->rewritten_disk_count++];
  disk.get_store().rewrite_metadata(
      round_->lifetime.guard([this](const Result<void>& /*result*/) { schedule_step({}); }));
}

void Scrubber::list_next_partition() {
  const PartitionId partition_id = round_->partition_ids.back();
  round_->partition_ids.pop_back();
  if (!check_copy(partition_id)) {
    schedule_step({});
    return;
  }
  context_.get_store(partition_id)
      .list_chunks({partition_id}, round_->lifetime.guard([this](auto lists) {
        if (lists) {
          round_->chunks = std::move(lists->front());
        } else {
          round_->report.set_is_partial(true);
        }
        schedule_step({});
      }));
}

void Scrubber::list_next_chunk() {
  const ChunkKey key = round_->chunks.back().key;
  round_->chunks.pop_back();
  const PartitionId partition_id = context_.locate_chunk(key);
  if (!check_copy(partition_id)) {
    schedule_step({});
    return;
  }
  DiskStore& store = context_.get_store(partition_id);
  store.evict_index_pages(key);
  store.inspect_chunk(key, round_->lifetime.guard([this, key](const auto& inspection) {
    list_pieces(key, inspection.value_or(ChunkInspection()));
  }));
}

void Scrubber::list_pieces(const ChunkKey& key, const ChunkInspection& inspection) {
  // The blocks of a lost slot cannot be read, and its restoration may wait for a new epoch.
  if (inspection.lost_slots.any() && round_->restoration_count < kMaxRestorationCount) {
    if (round_->restoration_count++ == 0) {
      round_->report.set_corrupt_blocks(round_->report.corrupt_blocks() + 1);
    }
    round_->chunks.push_back({.key = key});
    components_.damage_repairer.repair_chunk(key, round_->lifetime.guard([this] {
      schedule_step(kSettlePollInterval * round_->restoration_count);
    }));
    return;
  }
  round_->restoration_count = 0;
  for (const ChunkFragment& layer : inspection.layers) {
    for (const BlockRange range : find_data_ranges(layer, kMaxBlocksPerFetch)) {
      round_->pieces.push_back({key, layer.layer_id, range.first_block});
    }
  }
  context_.background.submit_work(Urgency::kBackground, 1,
                                  round_->lifetime.guard([this] { schedule_step({}); }));
}

void Scrubber::check_next_piece() {
  using enum ContentChecker::PeerAction;
  const ScrubPiece piece = round_->pieces.back();
  round_->pieces.pop_back();
  const auto add_counts = [this, key = piece.key](const ContentChecker::Counts& counts) {
    proto::ScrubReport& report = round_->report;
    report.set_checked_blocks(report.checked_blocks() + counts.checked_count);
    report.set_corrupt_blocks(report.corrupt_blocks() + counts.corrupt_count);
    report.set_mismatched_blocks(report.mismatched_blocks() + counts.mismatched_count);
    report.set_uncompared_blocks(report.uncompared_blocks() + counts.uncompared_count);
    if (counts.corrupt_count + counts.mismatched_count > 0) {
      round_->damaged_key = key;
    }
    // The piece is paid for afterwards, when its cost is known.
    const int block_count = static_cast<int>(counts.checked_count);
    context_.background.submit_work(
        Urgency::kBackground, block_count + 1,
        round_->lifetime.guard([=, this] { schedule_step(get_block_delay() * block_count); }));
  };
  // In a requested round, every replica checks the piece anyway.
  components_.content_checker.check_piece(piece, round_->is_requested() ? kNone : kCheckOnMismatch,
                                          round_->lifetime.guard(add_counts));
}

void Scrubber::repair_damaged_chunk() {
  const ChunkKey key = *std::exchange(round_->damaged_key, std::nullopt);
  components_.damage_repairer.repair_chunk(key, round_->lifetime.guard([this, key] {
    round_->report.set_unrepaired_blocks(round_->report.unrepaired_blocks() +
                                         components_.damage_repairer.count_unknown_blocks(key));
    schedule_step({});
  }));
}

bool Scrubber::check_copy(PartitionId partition_id) {
  const bool has_copy = context_.partitions.has_copy(partition_id);
  if (!has_copy &&
      context_.view.get_map().rows[partition_id].replicas.contains(context_.options.server_id)) {
    round_->report.set_is_partial(true);
  }
  return has_copy;
}

void Scrubber::check_all_copies() {
  for (std::size_t index = 0; index < context_.view.get_map().rows.size(); ++index) {
    check_copy(static_cast<PartitionId>(index));
  }
}

void Scrubber::finish_round() {
  check_all_copies();
  if (!round_->report.is_partial()) {
    completion_time_ = context_.loop.get_time();
  }
  if (round_->is_requested()) {
    last_report_ = round_->report;
    last_report_.set_mismatched_blocks(last_report_.mismatched_blocks() +
                                       context_.mismatches.finish_counting());
  }
  round_.reset();
  timer_.start(std::max(next_background_time_ - context_.loop.get_time(), Duration::zero()),
               [this] { start_round(0); });
}

Duration Scrubber::get_block_delay() const {
  if (round_->is_requested()) {
    return {};
  }
  std::uint64_t used_bytes = kBlockBytes;
  for (const Disk* disk : context_.assignment.get_disks()) {
    used_bytes += disk->get_store().get_usage().used_bytes;
  }
  return std::min<Duration>(context_.options.scrub_interval / (used_bytes / kBlockBytes),
                            kMaxBackgroundDelay / kMaxBlocksPerFetch);
}

}  // namespace kobalt
