#include "store_workload.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/fragment_blocks.h"
#include "base/omitted_versions.h"

namespace kobalt {
namespace {

using Kind = ChunkEvent::Kind;

/// Bounds the search for the mutations that survived a crash.
constexpr std::uint32_t kMaxRunningPerChunk = 6;

template <typename Value>
Result<void> drop_value(const Result<Value>& result) {
  return result.map([](const Value&) {});
}

}  // namespace

StoreWorkload::StoreWorkload(StoreHarness& harness)
    : harness_(harness),
      random_(harness.scheduler.get_random()),
      chunks_per_volume_(random_.choose_value({1, 2, 2, 8, 8, 60, 600})),
      max_running_count_(random_.choose_value({1, 4, 16, 64})),
      max_write_blocks_(random_.choose_value({1, 4, 32, 300})),
      discard_probability_(random_.choose_value({0.0, 0.02, 0.2, 0.7})),
      removal_probability_(random_.choose_value({0.0, 0.002, 0.02, 0.05})),
      layer_count_(random_.choose_value({1, 1, 2, 5, 5})) {}

void StoreWorkload::submit_random_operation() {
  const ChunkKey key{random_.generate_between(1, kVolumeCount),
                     static_cast<ChunkIndex>(random_.generate_below(chunks_per_volume_))};
  if (!can_submit_to(key)) {
    return;
  }
  const std::uint64_t percentile = random_.generate_below(100);
  if (!removal_ && random_.generate_bool(removal_probability_)) {
    submit_removal(key);
  } else if (percentile < 65) {
    submit_write(key);
  } else if (percentile < 86) {
    submit_read(key, choose_layers(), choose_range(),
                random_.choose_value({ReadMode::kWithData, ReadMode::kWithCachedData,
                                      ReadMode::kWithOptionalVersions, ReadMode::kVersionsOnly}));
  } else if (percentile < 88) {
    submit_layer_read(key);
  } else if (percentile < 93) {
    submit_summary(key);
  } else if (percentile < 96) {
    submit_seal(key);
  } else if (percentile < 98 && !removal_) {
    submit_repair(key);
  } else if (random_.generate_bool(0.9)) {
    submit_owner_record();
  } else {
    ++running_count_;
    harness_.get_store().rewrite_metadata([this](Result<void>) { --running_count_; });
  }
}

void StoreWorkload::forget_running_operations() {
  running_count_ = 0;
  removal_.reset();
  for (auto& [key, history] : histories_) {
    history.running_count = 0;
    for (ChunkEvent& event : history.events) {
      event.end_index = event.end_index.value_or(history.events.size());
    }
  }
}

void StoreWorkload::note_damaged_block(ByteSpan block, bool is_in_data_area) {
  if (const std::optional<BlockIdentity> identity = identify_block(block)) {
    damage_.blocks.insert(*identity);
  } else {
    is_metadata_damaged_ = true;
    is_page_damaged_ |= is_in_data_area;
  }
}

void StoreWorkload::note_detected_damage() {
  damage_.may_have_lost_page |=
      is_page_damaged_ && harness_.get_store().get_error_counts().mismatched_block_count > 0;
}

bool StoreWorkload::restore_chunk(const ChunkKey& key) {
  Result<ChunkInspection> inspection = harness_.inspect_chunk(key);
  if (!inspection || inspection->lost_slots.none()) {
    return false;
  }
  ChunkHistory& history = get_history(key);
  std::optional<ChunkModel> model = explain_events(history.model, history.events, damage_);
  EXPECT_TRUE(model.has_value());
  const auto restore_from = [&](const std::vector<ChunkFragment>& layers) {
    return harness_.call_store<void>(&DiskStore::restore_slots, key, inspection->layers.at(0).seal,
                                     inspection->lost_slots, layers);
  };
  // Without reads, nothing tells which interrupted mutations and folds took effect.
  if (model && std::ranges::all_of(history.events, [](const ChunkEvent& event) {
        return event.kind > Kind::kRemove || (event.result && !event.layer_map);
      })) {
    std::vector<ChunkFragment> layers = model->describe_layers(BlockContent::kData);
    for (ChunkFragment& layer : layers) {
      fill_fragment_data(key, layer);
    }
    const Result<void> result = restore_from(layers);
    if (result) {
      history = {std::move(*model)};
      return true;
    }
    if (result.error().code == ErrorCode::kConflict) {
      // The layers exceed one commit. The store has taken some, and marked every slot as lost.
      inspection = harness_.inspect_chunk(key);
      EXPECT_TRUE(inspection.value().lost_slots.all()) << result.error().message;
    } else {
      EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
    }
  }

  EXPECT_TRUE(restore_from({}));
  const std::vector<ChunkFragment> layers = harness_.inspect_chunk(key).value().layers;
  for (const ChunkFragment& layer : layers) {
    visit_fragment_blocks(layer, [&](std::uint32_t index, const FragmentBlock& block) {
      if (block.extent->content == BlockContent::kUnknown) {
        ++assumed_data_blocks_;
        damage_.blocks.insert(get_content_identity({key, index, block.extent->version}));
      }
    });
  }
  history = {ChunkModel(harness_.summarize_chunk(key), layers)};
  return true;
}

void StoreWorkload::verify_salvaged_store() {
  for (const auto& [key, history] : histories_) {
    const ChunkInspection inspection = harness_.inspect_chunk(key).value();
    for (const ChunkFragment& layer : inspection.layers) {
      const auto fragment = harness_.wait_for_result<ChunkFragment>([&](auto callback) {
        harness_.get_store().read_fragment(key, LayerSet(layer.layer_id), kWholeChunk,
                                           ReadMode::kSurvivingData, callback);
      });
      ASSERT_TRUE(fragment && has_expected_data(key, *fragment));
    }
  }
}

void StoreWorkload::read_all_chunks() {
  for (auto& [key, history] : histories_) {
    submit_layer_read(key);
    submit_summary(key);
    for (LayerId layer_id = 0; layer_id < layer_count_; ++layer_id) {
      submit_read(key, LayerSet(layer_id), kWholeChunk, ReadMode::kWithData);
    }
  }
  ASSERT_TRUE(harness_.scheduler.run_until([this] { return is_idle(); }));
  harness_.scheduler.run_until_idle();
}

void StoreWorkload::verify_store() {
  do {
    read_all_chunks();
    note_detected_damage();
  } while (damage_.may_have_lost_page && !testing::Test::HasFailure() &&
           std::ranges::count_if(
               histories_, [this](const auto& entry) { return restore_chunk(entry.first); }) > 0);
  if (harness_.get_failure_count() > 0) {
    return;
  }
  for (auto& [key, history] : histories_) {
    std::optional<ChunkModel> model = explain_events(history.model, history.events, damage_);
    ASSERT_TRUE(model.has_value()) << "no order explains the results of volume_id=" << key.volume_id
                                   << " chunk_index=" << key.chunk_index;
    history = {std::move(*model)};
  }
  verify_chunk_table();
  verify_owner_record();
}

void StoreWorkload::verify_no_space_leaks() {
  for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
    ASSERT_TRUE(harness_.delete_volume(volume_id));
  }
  ASSERT_TRUE(harness_.write_owner_record(""));
  harness_.scheduler.run_until_idle();
  note_detected_damage();
  if (!may_have_leaked_blocks()) {
    EXPECT_EQ(harness_.get_store().get_usage().used_bytes, 0);
  }
  if (is_metadata_damaged_) {
    return;
  }
  ASSERT_TRUE(harness_.open_disk());
  EXPECT_EQ(harness_.get_store().get_usage().used_bytes, 0);
  EXPECT_TRUE(harness_.get_store().list_volumes().empty());
}

void StoreWorkload::clear_model() {
  forget_running_operations();
  histories_.clear();
  was_formatted_as_version_1_ =
      harness_.get_store().get_format_status().format == DiskFormat::kVersion1;
  damage_ = {};
  is_metadata_damaged_ = is_page_damaged_ = false;
  assumed_data_blocks_ = 0;
  owner_records_ = {""};
  reported_position_ = 0;
}

StoreWorkload::ChunkHistory& StoreWorkload::get_history(const ChunkKey& key) {
  const auto entry = histories_.find(key);
  return entry != histories_.end()
             ? entry->second
             : histories_.emplace(key, ChunkHistory{ChunkModel(key)}).first->second;
}

ChunkEvent& StoreWorkload::start_event(const ChunkKey& key, ChunkEvent event) {
  ChunkHistory& history = get_history(key);
  ++history.running_count;
  ++running_count_;
  return history.events.emplace_back(std::move(event));
}

void StoreWorkload::finish_event(const ChunkKey& key, ChunkEvent& event,
                                 const Result<void>& result) {
  --get_history(key).running_count;
  --running_count_;
  event.end_index = get_history(key).events.size();
  if (result || result.error().code != ErrorCode::kIoError) {
    event.result = result;
    reported_position_ = harness_.get_store().get_log_position();
  }
}

Version StoreWorkload::choose_version(bool is_zero) {
  // The parity says whether a version is a discard, so that a repeated version has one content.
  const std::uint64_t sequence =
      random_.generate_bool(0.15)
          ? next_sequence_ - random_.generate_below(std::min<std::uint64_t>(next_sequence_, 50))
          : next_sequence_++;
  return {static_cast<Generation>(1 + sequence / 500), 2 * sequence + (is_zero ? 1 : 0)};
}

BlockRange StoreWorkload::choose_range() {
  const std::uint64_t block_count = random_.generate_between(1, max_write_blocks_);
  // The start of a chunk is hot, so that operations overlap.
  const std::uint64_t first_block =
      random_.generate_below(random_.generate_bool(0.3) ? 4 : kBlocksPerChunk - block_count + 1);
  return {static_cast<std::uint16_t>(first_block), static_cast<std::uint16_t>(block_count)};
}

BlockExtent StoreWorkload::choose_extent(BlockRange range) {
  if (random_.generate_bool(discard_probability_)) {
    return {range, BlockContent::kZero, choose_version(true)};
  }
  const BlockContent content =
      random_.generate_bool(0.02)
          ? random_.choose_value({BlockContent::kUnknown, BlockContent::kOmittedData})
          : BlockContent::kData;
  return {range, content, choose_version(false)};
}

LayerSet StoreWorkload::choose_layers() {
  LayerSet layers;
  for (LayerId layer_id = 0; layer_id < layer_count_; ++layer_id) {
    if (random_.generate_bool(0.8)) {
      layers.add_range({layer_id, layer_id});
    }
  }
  return layers;
}

LayerMap StoreWorkload::choose_layer_map() {
  const auto first = static_cast<LayerId>(random_.generate_between(1, layer_count_));
  LayerMap::Rule rule{{first, first + random_.choose_value({0U, 2U})}};
  if (random_.generate_bool(0.8)) {
    rule.target = random_.generate_below(first);
  }
  return {.rules = {rule}};
}

SpacePolicy StoreWorkload::choose_space_policy() {
  return random_.generate_bool(0.2) ? SpacePolicy::kUseReserve : SpacePolicy::kKeepReserve;
}

bool StoreWorkload::can_submit_to(const ChunkKey& key) {
  if (running_count_ >= max_running_count_ ||
      get_history(key).running_count >= kMaxRunningPerChunk) {
    return false;
  }
  return !removal_ || !removal_->covers_chunk(key) ||
         (removal_->layer_map && removal_->remaining_operation_count-- > 0);
}

/// The search tries each prefix of the pieces, for one write at a time. A full disk or a lost page
/// could refuse any subset of them.
bool StoreWorkload::can_explain_split_write(const ChunkKey& key) {
  const DiskUsage usage = harness_.get_store().get_usage();
  const std::uint64_t running_bytes =
      std::uint64_t{running_count_} * max_write_blocks_ * kBlockBytes;
  return !is_page_damaged_ && usage.used_bytes + running_bytes < usage.capacity_bytes / 10 * 8 &&
         std::ranges::none_of(
             get_history(key).events,
             [](const ChunkEvent& event) {
               return event.may_be_split && !(event.result && event.result->has_value());
             });
}

void StoreWorkload::submit_write(const ChunkKey& key) {
  ChunkFragment fragment{.extents = {choose_extent(choose_range())},
                         .layer_id = static_cast<LayerId>(random_.generate_below(layer_count_))};
  if (removal_ && removal_->layer_map) {
    fragment.layer_id = removal_->layer_map->resolve_layer(fragment.layer_id).value_or(0);
  }
  if (fragment.extents[0].content == BlockContent::kZero && random_.generate_bool(0.2)) {
    fragment.extents[0].range = random_.choose_value({kWholeChunk, BlockRange{100, 600}});
  }
  for (int attempt = 0; attempt < 3 && random_.generate_bool(0.3); ++attempt) {
    if (const BlockRange range = choose_range();
        range.first_block >= fragment.extents.back().range.get_end_block()) {
      fragment.extents.push_back(choose_extent(range));
    }
  }
  ChunkEvent& event = start_event(key, {Kind::kMerge, {fragment}});
  fill_fragment_data(key, fragment);
  // The store splits no merge of the background.
  const bool is_large = fragment.extents.size() == 1 && fragment.checksums.size() > kMinPieceBlocks;
  const IoContext io{.is_background =
                         (is_large && !can_explain_split_write(key)) || random_.generate_bool(0.1)};
  event.may_be_split = is_large && !io.is_background;
  harness_.get_store().merge_fragment(
      StoreHarness::get_partition_id(key), key, std::move(fragment), choose_space_policy(), io,
      [this, key, &event](Result<void> result) { finish_event(key, event, result); });
}

void StoreWorkload::submit_repair(const ChunkKey& key) {
  std::vector<ChunkFragment> layers = get_history(key).model.describe_layers(
      random_.choose_value({BlockContent::kData, BlockContent::kOmittedData}));
  const double drop_probability = random_.choose_value({0.0, 0.1, 0.9});
  const auto is_dropped = [&](const auto&) { return random_.generate_bool(drop_probability); };
  std::erase_if(layers, is_dropped);
  for (ChunkFragment& layer : layers) {
    auto& extents = layer.extents;
    extents.erase(std::remove_if(extents.begin(), extents.end(), is_dropped), extents.end());
  }
  const Version seal = random_.generate_bool(0.7) ? choose_version(false) : Version{};
  ChunkEvent& event = start_event(key, {Kind::kAdopt, layers, seal});
  for (ChunkFragment& layer : layers) {
    fill_fragment_data(key, layer);
  }
  harness_.get_store().adopt_seal(
      StoreHarness::get_partition_id(key), key, seal, std::move(layers), choose_space_policy(),
      [this, key, &event](Result<void> result) { finish_event(key, event, result); });
}

void StoreWorkload::submit_seal(const ChunkKey& key) {
  // The last summary is often current, and sometimes not.
  const ChunkHistory& history = get_history(key);
  Digest digest = history.model.get_summary().digest;
  for (const ChunkEvent& event : history.events) {
    digest = event.kind == Kind::kSummary ? event.summary.digest : digest;
  }
  ChunkEvent& event = start_event(key, {Kind::kSeal, {}, choose_version(false), digest});
  harness_.get_store().seal_chunk(
      StoreHarness::get_partition_id(key), key, event.seal, digest,
      [this, key, &event](Result<void> result) { finish_event(key, event, result); });
}

void StoreWorkload::submit_read(const ChunkKey& key, const LayerSet& layers, BlockRange range,
                                ReadMode mode) {
  ChunkEvent& event =
      start_event(key, {.kind = Kind::kRead, .layers = layers, .range = range, .mode = mode});
  harness_.get_store().prefetch_index(
      std::array{BlockAccess{key.volume_id, key.chunk_index, range.first_block, false},
                 BlockAccess{key.volume_id, key.chunk_index, kBlocksPerChunk, true}});
  harness_.get_store().read_fragment(key, layers, range, mode,
                                     [this, key, &event](Result<ChunkFragment> fragment) {
                                       if (fragment && has_omitted_versions(*fragment)) {
                                         // The model identifies the blocks by their data.
                                         EXPECT_TRUE(verify_checksums(*fragment));
                                         event.fragments.push_back(*fragment);
                                       } else if (fragment) {
                                         EXPECT_TRUE(has_expected_data(key, *fragment));
                                         event.fragments.emplace_back(*fragment).data = {};
                                       }
                                       finish_event(key, event, drop_value(fragment));
                                     });
}

void StoreWorkload::submit_layer_read(const ChunkKey& key) {
  ChunkEvent& event = start_event(key, {Kind::kReadLayers});
  harness_.get_store().read_layers(
      key, [this, key, &event](Result<std::vector<ChunkFragment>> fragments) {
        event.fragments = fragments.value_or(std::vector<ChunkFragment>());
        finish_event(key, event, drop_value(fragments));
      });
}

void StoreWorkload::submit_summary(const ChunkKey& key) {
  ChunkEvent& event = start_event(key, {Kind::kSummary});
  harness_.get_store().summarize_chunks(
      {key}, [this, key, &event](Result<std::vector<ChunkSummary>> summaries) {
        if (summaries) {
          event.summary = summaries->at(0);
        }
        finish_event(key, event, drop_value(summaries));
      });
}

void StoreWorkload::submit_removal(const ChunkKey& key) {
  const bool is_volume = random_.generate_bool(0.5);
  const bool is_fold = layer_count_ > 1 && random_.generate_bool(0.8);
  const PartitionId partition_id = StoreHarness::get_partition_id(key);
  removal_ = {[=](const ChunkKey& other) {
                if (is_volume) {
                  return other.volume_id == key.volume_id;
                }
                return is_fold ? other == key
                               : StoreHarness::get_partition_id(other) == partition_id;
              },
              is_fold ? std::optional(choose_layer_map()) : std::nullopt};
  std::vector<std::pair<ChunkKey, ChunkEvent*>> events;
  for (const auto& [other, history] : histories_) {
    if (removal_->covers_chunk(other)) {
      events.emplace_back(
          other, &start_event(other, {.kind = Kind::kRemove, .layer_map = removal_->layer_map}));
    }
  }
  auto callback = [this, events = std::move(events)](Result<void> result) {
    removal_.reset();
    for (const auto& [other, event] : events) {
      finish_event(other, *event, result);
    }
  };
  DiskStore& store = harness_.get_store();
  if (is_fold && is_volume) {
    harness_.collect_chunks({key.volume_id}, removal_->layer_map, std::move(callback));
  } else if (is_fold) {
    store.fold_chunk(key, *removal_->layer_map, std::move(callback));
  } else if (is_volume) {
    harness_.collect_chunks({key.volume_id}, std::nullopt, std::move(callback));
  } else {
    store.delete_partitions({partition_id}, std::move(callback));
  }
}

void StoreWorkload::submit_owner_record() {
  std::string record(random_.choose_value({0, 10, 4096, 10000}), '\0');
  random_.fill_bytes(std::as_writable_bytes(std::span(record)));
  const std::uint64_t record_index = obsolete_owner_record_count_ + owner_records_.size();
  owner_records_.push_back(record);
  ++running_count_;
  harness_.get_store().write_owner_record(std::move(record), [this,
                                                              record_index](Result<void> result) {
    --running_count_;
    for (; result && obsolete_owner_record_count_ < record_index; ++obsolete_owner_record_count_) {
      owner_records_.pop_front();
    }
  });
}

void StoreWorkload::verify_owner_record() {
  const std::string record(harness_.get_store().get_owner_record());
  EXPECT_TRUE(std::ranges::count(owner_records_, record) > 0) << "size_bytes=" << record.size();
  owner_records_ = {record};
}

std::uint64_t StoreWorkload::verify_volume(VolumeId volume_id) {
  std::uint64_t block_count = 0;
  std::vector<ChunkKey> keys;
  for (const auto& [key, history] : histories_) {
    if (key.volume_id == volume_id && history.model.count_layers() > 0) {
      block_count += history.model.count_data_blocks();
      keys.push_back(key);
    }
  }
  const auto chunks = harness_.call_store<std::vector<ListedChunk>>(
      &DiskStore::list_volume_chunks, ChunkKey{volume_id}, chunks_per_volume_, chunks_per_volume_);
  EXPECT_TRUE(std::ranges::equal(chunks.value(), keys, {}, &ListedChunk::key));
  return block_count * kBlockBytes;
}

void StoreWorkload::verify_volume_usage(const std::vector<PartitionId>& partition_ids) {
  std::vector<VolumeUsage> expected;
  for (const auto& [key, history] : histories_) {
    const std::uint64_t block_count = history.model.count_data_blocks();
    if (block_count > 0 &&
        std::ranges::count(partition_ids, StoreHarness::get_partition_id(key)) > 0) {
      if (expected.empty() || expected.back().volume_id != key.volume_id) {
        expected.push_back({key.volume_id});
      }
      expected.back().data_block_count += block_count;
      expected.back().highest_layer_id =
          std::max(expected.back().highest_layer_id, history.model.find_highest_data_layer());
    }
  }
  const FormatStatus status = harness_.get_store().get_format_status();
  const Result<std::vector<VolumeUsage>> volumes = harness_.measure_volumes(partition_ids);
  if (status.format == DiskFormat::kVersion1 || status.is_migrating) {
    EXPECT_EQ(get_error_code(volumes), ErrorCode::kFailedPrecondition);
  } else if (assumed_data_blocks_ == 0) {
    // The reported layer is an upper bound.
    for (std::size_t index = 0; index < std::min(volumes.value().size(), expected.size());
         ++index) {
      expected[index].highest_layer_id =
          std::max(expected[index].highest_layer_id, (*volumes)[index].highest_layer_id);
    }
    EXPECT_EQ(volumes.value(), expected);
  }
}

void StoreWorkload::verify_chunk_table() {
  DiskStore& store = harness_.get_store();
  std::uint64_t data_blocks = (store.get_owner_record().size() + kBlockBytes - 1) / kBlockBytes;
  std::uint64_t layer_count = 0;
  absl::btree_set<VolumeId> volume_ids;
  for (PartitionId partition_id = 0; partition_id < StoreHarness::kPartitionCount; ++partition_id) {
    const auto lists = harness_.wait_for_result<std::vector<std::vector<ChunkSummary>>>(
        [&](auto callback) { store.list_chunks({partition_id}, callback); });
    const auto digests = harness_.wait_for_result<std::vector<Digest>>(
        [&](auto callback) { store.get_partition_digests({partition_id}, callback); });
    ASSERT_TRUE(lists && digests);

    std::span<const ChunkSummary> summaries = lists->at(0);
    Digest expected_digest = 0;
    for (const auto& [key, history] : histories_) {
      const ChunkSummary expected = history.model.get_summary();
      if (StoreHarness::get_partition_id(key) != partition_id || expected.digest == 0) {
        continue;
      }
      ASSERT_FALSE(summaries.empty());
      ASSERT_EQ(summaries[0], expected);
      summaries = summaries.subspan(1);
      expected_digest += hash_chunk_digest(key, expected.digest);
      layer_count += history.model.count_layers();
      volume_ids.insert(key.volume_id);
    }
    EXPECT_TRUE(summaries.empty());
    EXPECT_EQ(digests->at(0), expected_digest);
  }
  EXPECT_TRUE(std::ranges::equal(store.list_volumes(), volume_ids));

  for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
    data_blocks += verify_volume(volume_id) / kBlockBytes;
  }
  // The store has counted for the first partitions since the previous call, unless it restarted.
  verify_volume_usage({0, 1, 2});
  verify_volume_usage({2, 3, 4});
  verify_volume_usage({0, 1, 2});
  constexpr std::uint64_t kMaxPagesPerLayer = 8;
  const std::uint64_t used_blocks = store.get_usage().used_bytes / kBlockBytes;
  EXPECT_GE(used_blocks + assumed_data_blocks_, data_blocks);
  if (!may_have_leaked_blocks()) {
    EXPECT_LE(used_blocks, data_blocks + layer_count * kMaxPagesPerLayer);
  }
}

}  // namespace kobalt
