#include <gmock/gmock.h>

#include "disk_store_fixture.h"
#include "storage/common/bucket_digests.h"

namespace kobalt {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr PartitionId kPartitionId = 1;
constexpr std::size_t kChunkCount = 1500;

class BucketDigestTest : public DiskStoreTest {
 protected:
  static ChunkKey get_key(std::size_t index) {
    return {1, static_cast<ChunkIndex>(index * kPartitionCount)};
  }

  void write_chunks(std::size_t chunk_count) {
    for (std::size_t index = 0; index < chunk_count; ++index) {
      ASSERT_TRUE(write_blocks(get_key(index), {0, 1}));
    }
  }

  std::vector<Digest> get_bucket_digests() {
    return call_store<std::vector<Digest>>(&DiskStore::get_bucket_digests, kPartitionId).value();
  }

  /// Computes the digests from a listing, as release 0.2.0 does for any `bucket_count`.
  std::vector<Digest> compute_bucket_digests(std::size_t bucket_count) {
    const auto lists = call_store<std::vector<std::vector<ChunkSummary>>>(
        &DiskStore::list_chunks, std::vector{kPartitionId});
    std::vector<Digest> digests(bucket_count);
    for (const ChunkSummary& chunk : lists.value().front()) {
      digests[get_bucket_index(chunk.key, bucket_count)] +=
          hash_chunk_digest(chunk.key, chunk.digest);
    }
    return digests;
  }

  std::vector<ChunkKey> list_differing_keys(const std::vector<Digest>& bucket_digests) {
    std::vector<ChunkKey> keys;
    for (std::optional<ChunkKey> next_key = ChunkKey{}; next_key;) {
      const ChunkPage page = call_store<ChunkPage>(&DiskStore::list_differing_chunks, kPartitionId,
                                                   bucket_digests, *next_key)
                                 .value();
      EXPECT_LE(page.chunks.size(), 256);
      for (const ChunkSummary& chunk : page.chunks) {
        keys.push_back(chunk.key);
      }
      next_key = page.next_key;
    }
    return keys;
  }
};

TEST_F(BucketDigestTest, FollowsGrowthOverwritesDeletionsAndRestarts) {
  EXPECT_THAT(get_bucket_digests(), ElementsAre(0));
  for (const auto& [chunk_count, bucket_count] : {std::pair{5U, 1U}, {100, 32}, {1500, 1024}}) {
    write_chunks(chunk_count);
    EXPECT_EQ(get_bucket_digests(), compute_bucket_digests(bucket_count));
  }
  const std::vector<Digest> digests = get_bucket_digests();
  ASSERT_TRUE(write_blocks({6, 0}, {0, 1}));
  EXPECT_NE(get_bucket_digests(), digests);
  ASSERT_TRUE(delete_volume(6));
  EXPECT_EQ(get_bucket_digests(), digests);
  ASSERT_TRUE(open_disk());
  EXPECT_EQ(get_bucket_digests(), digests);
}

TEST_F(BucketDigestTest, ListsOnlyTheBucketOfAChangedChunk) {
  write_chunks(kChunkCount);
  const std::vector<Digest> digests = get_bucket_digests();
  EXPECT_THAT(list_differing_keys(digests), IsEmpty());
  ASSERT_TRUE(write_blocks(get_key(1400), {3, 1}));
  const std::vector<ChunkKey> keys = list_differing_keys(digests);
  EXPECT_THAT(keys, Contains(get_key(1400)));
  EXPECT_LT(keys.size(), 10);
}

TEST_F(BucketDigestTest, ListsEveryChunkOnceForAnEmptyCopy) {
  write_chunks(kChunkCount);
  const std::vector<ChunkKey> keys = list_differing_keys({0});
  ASSERT_THAT(keys, SizeIs(kChunkCount));
  for (std::size_t index = 0; index < kChunkCount; ++index) {
    EXPECT_EQ(keys[index], get_key(index));
  }
}

TEST_F(BucketDigestTest, ComparesWithAnyNumberOfBuckets) {
  write_chunks(kChunkCount);
  for (const std::size_t bucket_count : {1, 93, 96, 1024}) {
    const std::vector<Digest> digests = compute_bucket_digests(bucket_count);
    EXPECT_THAT(list_differing_keys(digests), IsEmpty());
    ASSERT_TRUE(write_blocks(get_key(bucket_count), {3, 1}));
    EXPECT_THAT(list_differing_keys(digests), Contains(get_key(bucket_count)));
  }
}

}  // namespace
}  // namespace kobalt
