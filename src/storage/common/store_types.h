#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "base/chunk_fragment.h"
#include "base/types.h"

// The parameters and results of DiskStore.
namespace kobalt {

/// Written when a disk is formatted, and constant afterwards.
struct DiskLabel {
  ClusterId cluster_id = 0;
  ServerId server_id = 0;
  /// Random, and different after every format.
  std::uint64_t disk_id = 0;
  /// If set, the store must be opened through an EncryptedDevice.
  bool is_encrypted = false;
};

/// The numeric values are stored. Release 0.1.0 opens only version 1.
enum class DiskFormat : std::uint8_t { kVersion1 = 1, kVersion2 = 2 };

struct FormatStatus {
  DiskFormat format = DiskFormat::kVersion2;
  /// Whether blocks of version 1 are still being converted in the background.
  bool is_migrating = false;
};

struct StoreOptions {
  /// The memory for cached index pages and for index changes that are not in a page yet. A quarter
  /// of it caches data blocks instead, unless the device is memory.
  std::uint64_t index_cache_bytes = std::uint64_t{256} << 20;
  /// The most memory for the ReadIndex, which also takes at most 1.5 GB per stored TB.
  std::uint64_t read_index_bytes = 0;
  /// If set, the read index grows only while this returns true. Called from any thread.
  bool (*has_spare_memory)() = nullptr;
  /// Limits the log of a disk that is being formatted. The log has at least 1 MiB. Small values of
  /// this and the next two fields make rare paths frequent.
  std::uint64_t max_log_bytes = std::uint64_t{1} << 40;
  /// The log size that starts a checkpoint, unless the checkpoint itself is of comparable size.
  std::uint64_t checkpoint_interval_bytes = std::uint64_t{256} << 20;
  /// A commit accepts further mutations until it has this much data.
  std::uint64_t max_commit_data_bytes = std::uint64_t{8} << 20;
  /// An idle store confirms its last commit after one to two times this delay.
  Duration confirmation_delay = std::chrono::milliseconds(5);
  /// A device operation that fails is repeated eight times. The delay starts here and doubles.
  Duration first_retry_delay = std::chrono::milliseconds(1);
};

/// The fields of StoreOptions that can change while the store is open.
struct MemoryLimits {
  std::uint64_t index_cache_bytes = 0;
  std::uint64_t read_index_bytes = 0;

  friend bool operator==(const MemoryLimits&, const MemoryLimits&) = default;
};

struct DiskUsage {
  /// The space for data and its index, including the reserve.
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  /// Whether new allocations fail (from 92% of the capacity).
  bool is_full = false;
};

/// Counted since the disk was formatted; in format version 1, since it was opened.
struct DiskErrorCounts {
  /// Reads and writes that succeeded only when they were repeated.
  std::uint64_t transient_error_count = 0;
  /// Blocks of data or index that the device could not read in any attempt.
  std::uint64_t unreadable_block_count = 0;
  /// Blocks of data or index with the wrong content: corrupted, or their write was lost.
  std::uint64_t mismatched_block_count = 0;

  friend bool operator==(const DiskErrorCounts&, const DiskErrorCounts&) = default;
};

/// A chunk has one *slot* for each 128 blocks. One index page has a slot's entries in one layer.
inline constexpr std::uint32_t kBlocksPerSlot = 128;
inline constexpr std::uint32_t kSlotCount = kBlocksPerChunk / kBlocksPerSlot;
using SlotMask = std::bitset<kSlotCount>;

struct ChunkSummary {
  ChunkKey key;
  /// Includes the entries that were lost with an index page.
  Digest digest = 0;
  /// The highest of the seal and the content versions. After a fold it may be higher.
  Version highest_version;
  /// The slots in which entries of any layer are known to be lost.
  SlotMask lost_slots;

  friend bool operator==(const ChunkSummary&, const ChunkSummary&) = default;
};

/// What a store knows of one chunk, damaged or not.
struct ChunkInspection {
  /// As DiskStore::read_layers returns them. A lost entry appears as an absent block.
  std::vector<ChunkFragment> layers;
  SlotMask lost_slots;
  /// The sum of hash_block_version() of the lost entries, including those overwritten since.
  Digest missing_digest = 0;
};

struct ListedChunk {
  ChunkKey key;
  PartitionId partition_id = 0;
  /// No block of the chunk is in a higher layer.
  LayerId highest_layer_id = 0;
  SlotMask lost_slots;

  friend bool operator==(const ListedChunk&, const ListedChunk&) = default;
};

struct VolumeUsage {
  VolumeId volume_id = 0;
  std::uint64_t data_block_count = 0;
  /// No data is in a higher layer. It does not fall while the volume has data.
  LayerId highest_layer_id = 0;

  friend bool operator==(const VolumeUsage&, const VolumeUsage&) = default;
};

/// Exceeds the number of a volume's snapshots, plus one for its present state.
inline constexpr std::size_t kMaxViewCount = 320;

enum class ReadMode : std::uint8_t {
  kVersionsOnly,
  kWithData,
  /// As kWithData, but a single block may come from memory, so damage on the device stays
  /// unnoticed.
  kWithCachedData,
  /// As kWithCachedData, but extents may have kOmittedVersion if that saves reading an index page.
  /// Such a result has no unknown block.
  kWithOptionalVersions,
  /// As kWithData, but it also reads a damaged chunk, as if the lost entries were absent. The
  /// result may then hold older versions than the replica has acknowledged.
  kSurvivingData,
};

enum class SpacePolicy : std::uint8_t {
  /// A merge that increases the used space fails with kNoSpace on a full disk.
  kKeepReserve,
  /// It may use the smallest part of the reserve. For the new copy of a block that is shared with a
  /// snapshot or an origin, and of which a guest discards a part.
  kUseDiscardReserve,
  /// It may use slightly more. For a replica that fetches missed writes, with which the others may
  /// have reached that limit.
  kUseCatchUpReserve,
  /// It may use part of the reserve.
  kUseReserve,
  /// It may use a smaller part, which leaves room for the guests' overwrites of unknown blocks.
  kUseRepairReserve,
  /// Beyond that part, in format version 2, a data block that overwrites none is stored as unknown,
  /// which takes no space. For the merges that a read depends on.
  kUseReserveOrOmitData,
  /// It may use more than any other write. For the monitors' archive, without which no volume can
  /// be deleted to free space.
  kUseWholeReserve,
};

/// The first block of a request. It has no initializers, so that an array of them costs nothing.
struct BlockAccess {
  VolumeId volume_id;
  ChunkIndex chunk_index;
  std::uint16_t block_index;
  bool is_write;

  [[nodiscard]] ChunkKey get_key() const { return {volume_id, chunk_index}; }
};

/// Whose share of the disk's time a request uses.
struct IoContext {
  /// Repair, scrub and moves share one queue. Otherwise the request joins that of its volume.
  bool is_background = false;
  /// A read that has not started by then fails with kTimeout.
  TimePoint deadline = TimePoint::max();
};

inline constexpr IoContext kBackgroundIo{.is_background = true};

}  // namespace kobalt
