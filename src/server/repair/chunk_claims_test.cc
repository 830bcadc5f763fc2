#include "server/repair/chunk_claims.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

using enum ChunkClaims::Outcome;

const ChunkSummary kChunk{.key = {1, 7}, .digest = 100};

TEST(ChunkClaimsTest, SkipsChunkOnlyIfItWasMergedWithTheSameDigest) {
  ChunkClaims claims;
  ASSERT_EQ(claims.claim_chunk(kChunk), kClaimed);
  EXPECT_EQ(claims.claim_chunk(kChunk), kBusy);
  claims.release_chunk(kChunk, true);
  EXPECT_EQ(claims.claim_chunk(kChunk), kMerged);
  EXPECT_EQ(claims.claim_chunk({.key = kChunk.key, .digest = 101}), kClaimed);
}

TEST(ChunkClaimsTest, WaiterClaimsChunkWhoseMergeFailed) {
  ChunkClaims claims;
  ASSERT_EQ(claims.claim_chunk(kChunk), kClaimed);
  ChunkClaims::Outcome outcome = kBusy;
  claims.wait_for_release([&] { outcome = claims.claim_chunk(kChunk); });
  claims.release_chunk(kChunk, false);
  EXPECT_EQ(outcome, kClaimed);
}

TEST(ChunkClaimsTest, ForgetsOldMergesButNoClaim) {
  ChunkClaims claims;
  ASSERT_EQ(claims.claim_chunk(kChunk), kClaimed);
  for (ChunkIndex index = 0; index < 5000; ++index) {
    ASSERT_EQ(claims.claim_chunk({.key = {2, index}}), kClaimed);
    claims.release_chunk({.key = {2, index}}, true);
  }
  EXPECT_EQ(claims.claim_chunk(kChunk), kBusy);
  EXPECT_EQ(claims.claim_chunk({.key = {2, 0}}), kClaimed);
  EXPECT_EQ(claims.claim_chunk({.key = {2, 4999}}), kMerged);
}

}  // namespace
}  // namespace kobalt
