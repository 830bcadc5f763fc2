#include "event_search.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

using Kind = ChunkEvent::Kind;

constexpr ChunkKey kKey{1, 0};
constexpr BlockRange kWriteRange{0, 70};

ChunkFragment make_fragment(std::initializer_list<BlockRange> ranges, BlockContent content) {
  ChunkFragment fragment;
  for (const BlockRange range : ranges) {
    fragment.extents.push_back({range, content, {1, 2}});
  }
  return fragment;
}

ChunkEvent make_split_write(const Result<void>& result) {
  return {.kind = Kind::kMerge,
          .fragments = {make_fragment({kWriteRange}, BlockContent::kData)},
          .result = result,
          .may_be_split = true};
}

/// Returns whether a read may find exactly `stored_ranges` after a split write with `result`.
bool can_explain_read(const Result<void>& result, std::initializer_list<BlockRange> stored_ranges) {
  const ChunkEvent read{.kind = Kind::kReadLayers,
                        .fragments = {make_fragment(stored_ranges, BlockContent::kOmittedData)},
                        .result = Result<void>()};
  return explain_events(ChunkModel(kKey), {make_split_write(result), read}, {}).has_value();
}

/// Returns whether a summary may describe exactly `stored_range` of a later, concurrent write.
bool can_explain_summary(BlockRange stored_range) {
  ChunkModel observed(kKey);
  observed.merge_fragment(make_fragment({stored_range}, BlockContent::kData));
  const ChunkEvent summary{.kind = Kind::kSummary,
                           .summary = observed.get_summary(),
                           .end_index = 2,
                           .result = Result<void>()};
  return explain_events(ChunkModel(kKey), {summary, make_split_write({})}, {}).has_value();
}

TEST(EventSearchTest, OnlyAFailedWriteLacksPieces) {
  const Result<void> refusal = make_error(ErrorCode::kNoSpace, "the disk is full");
  EXPECT_TRUE(can_explain_read(refusal, {{0, 16}, {32, 16}, {64, 6}}));
  EXPECT_FALSE(can_explain_read(refusal, {{0, 16}, {32, 15}}));
  EXPECT_FALSE(can_explain_read(refusal, {kWriteRange}));
  EXPECT_TRUE(can_explain_read({}, {kWriteRange}));
  EXPECT_FALSE(can_explain_read({}, {{0, 16}, {32, 38}}));
}

TEST(EventSearchTest, SummaryMayTakeEffectBetweenPieces) {
  EXPECT_TRUE(can_explain_summary({0, 32}));
  EXPECT_FALSE(can_explain_summary({0, 31}));
  EXPECT_FALSE(can_explain_summary({16, 16}));
}

}  // namespace
}  // namespace kobalt
