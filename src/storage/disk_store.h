#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/chunk_fragment.h"
#include "base/layers.h"
#include "base/result.h"
#include "base/types.h"
#include "io/block_device.h"
#include "io/event_loop.h"
#include "storage/common/store_types.h"

namespace kobalt {

struct ChunkPage {
  /// In key order.
  std::vector<ChunkSummary> chunks;
  /// The first key of the next page, unless this is the last.
  std::optional<ChunkKey> next_key;
};

struct VolumeGarbage {
  VolumeId volume_id = 0;
  /// Unset for a deleted volume.
  std::optional<LayerMap> layer_map;
};

struct CollectionProgress {
  /// The number of chunks that were folded or deleted.
  std::size_t chunk_count = 0;
  /// The first key of the next batch, unless this was the last.
  std::optional<ChunkKey> next_key;
};

/// The durable replicas on one disk. A chunk has one seal and one digest, which cover the blocks of
/// all its layers. A layer exists while it has a block.
///
/// Ordering (rule R4): an operation observes every operation submitted before it on the same
/// blocks, chunks or partitions, and completes only when all that it changed or reports is on
/// stable storage. A crash applies each mutation to each block entirely or not at all.
///
/// Device errors: a read or write that fails, or a read of wrong content, is repeated for about a
/// quarter of a second (see StoreOptions). After that:
/// - If it was a write or a flush, or the errors are widespread, the store is *offline*: it calls
///   the failure handler once and completes every operation with kIoError. Nothing counts as
///   damaged, and a new store can open the disk later, as after a power loss.
/// - A data block becomes unknown.
/// - An index page is lost, and its chunk is *damaged*. Reads, seals and seal adoptions of a
/// damaged
///   chunk fail with kRecovering, as does a merge of a block that may be older than a lost entry.
///   Other merges are stored, folds skip the chunk, and inspect_chunk and kSurvivingData read it.
///
/// Both kinds of damage end if the device returns the right content again, which the store checks
/// whenever an operation meets them. In the last commit before a crash, until it is confirmed,
/// recovery corrects one bit per block. More damage is indistinguishable from a torn write, so it
/// drops the commit. The log position and has_dropped_writes show that.
///
/// Operations wait for log space and data space in a queue, so the caller must bound their number.
///
/// A chunk is always passed with the same partition id. The store must not be destroyed inside one
/// of its callbacks; destroying it at any other time is equivalent to a crash.
class DiskStore {
 public:
  using FailureHandler = absl::AnyInvocable<void(const Error&)>;

  virtual ~DiskStore() = default;

  /// Returns a store that is not open yet. `device` must outlive it.
  static std::unique_ptr<DiskStore> create(EventLoop& loop, BlockDevice& device,
                                           const StoreOptions& options,
                                           FailureHandler failure_handler);

  /// Recovers the store from the device. Call this, salvage_disk or format_disk, once, before
  /// anything else. Errors, none of which calls the failure handler or discards anything: kNotFound
  /// for a blank device; kFailedPrecondition for foreign data or an unknown format version;
  /// kCorrupted for a store with damaged metadata, in which case get_label is valid; kIoError for a
  /// device that is not working at present; kInvalidArgument if it has less than 8 MiB.
  virtual void open_disk(Callback<void> callback) = 0;

  /// Like open_disk, but the store never writes to the device, and every mutation fails with
  /// kFailedPrecondition. It skips damaged commits and a damaged owner record. inspect_chunk
  /// reports a chunk that misses a skipped change as damaged, unless that was its last change.
  virtual void salvage_disk(Callback<void> callback) = 0;

  /// Creates and opens an empty store, whatever the device holds. A crash during the call leaves a
  /// device that is blank, corrupted, unchanged or formatted.
  virtual void format_disk(const DiskLabel& label, DiskFormat format, Callback<void> callback) = 0;

  /// Raises the format to version 2, unless it is that already. From the callback on, release 0.1.0
  /// refuses the disk. Existing blocks are converted in the background, also after a restart.
  virtual void upgrade_format(Callback<void> callback) = 0;

  /// Extends the data area to the device's present size. Has no effect if the device has not grown,
  /// or in format version 1.
  virtual void grow_disk(Callback<void> callback) = 0;

  /// May precede open_disk. An open store frees the excess in the background. A read index that
  /// was disabled when the store opened stays so.
  virtual void set_memory_limits(const MemoryLimits& limits) = 0;

  [[nodiscard]] virtual FormatStatus get_format_status() const = 0;
  [[nodiscard]] virtual DiskErrorCounts get_error_counts() const = 0;
  [[nodiscard]] virtual const DiskLabel& get_label() const = 0;
  /// Returns the number of durable commits that hold a caller's mutation. It covers every completed
  /// mutation, no crash or power loss makes it lower, and nothing else makes it higher (rule R10).
  [[nodiscard]] virtual LogPosition get_log_position() const = 0;
  /// `observer` receives the log position now, and after each commit before any operation that
  /// depends on it completes. It runs on the store's thread. Requires an open store.
  virtual void set_position_observer(std::function<void(LogPosition)> observer) = 0;
  [[nodiscard]] virtual DiskUsage get_usage() const = 0;

  /// Rule R1, within `fragment.layer_id`: stores each block whose version is higher than the stored
  /// effective version, and each data block whose version equals the content version of an unknown
  /// block. The caller has verified the checksums. A kUnknown extent is stored as unknown, and
  /// `fragment.seal` is ignored.
  ///
  /// Fails with kConflict and no effect if a block to store is kOmittedData and the stored content
  /// version differs from it. A volume's write of over 64 KiB may be stored in pieces, so after
  /// kNoSpace some of its blocks may be stored.
  virtual void merge_fragment(PartitionId partition_id, const ChunkKey& key, ChunkFragment fragment,
                              SpacePolicy space_policy, const IoContext& io,
                              Callback<void> callback) = 0;
  void merge_fragment(PartitionId partition_id, const ChunkKey& key, ChunkFragment fragment,
                      SpacePolicy space_policy, Callback<void> callback) {
    merge_fragment(partition_id, key, std::move(fragment), space_policy, {}, std::move(callback));
  }

  /// Rule R6: `layers`, in ascending order, describe a whole chunk that has `seal`. If that is
  /// higher than the stored seal, the store adopts in one atomic commit the seal and the described
  /// content (absent included, and for unlisted layers) of every block whose effective version is
  /// lower. Otherwise it merges each layer. Fails as merge_fragment does, and with kNoSpace if the
  /// changes exceed one commit, which holds at least those of one whole layer.
  virtual void adopt_seal(PartitionId partition_id, const ChunkKey& key, Version seal,
                          std::vector<ChunkFragment> layers, SpacePolicy space_policy,
                          Callback<void> callback) = 0;

  /// Rule R6: stores `seal` if it is higher than every version in the chunk and the chunk's digest
  /// is `expected_digest`. Succeeds without effect if the stored seal equals `seal`. Otherwise
  /// fails with kConflict. Works on a chunk that has no blocks, and on a full disk.
  virtual void seal_chunk(PartitionId partition_id, const ChunkKey& key, Version seal,
                          Digest expected_digest, Callback<void> callback) = 0;

  /// Loads what requests for these blocks will need of the index into the processor's cache, which
  /// is faster than the dependent misses of one request after the other. It has no other effect.
  virtual void prefetch_index(std::span<const BlockAccess> /*accesses*/) const {}

  /// Returns the seal and, for each block of `range`, the highest version in `layers` (from the
  /// uppermost layer that has it), as of one instant. kWithData verifies the data, and reports a
  /// bad block as kUnknown, as does every later read until the block is replaced or readable.
  virtual void read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range,
                             ReadMode mode, const IoContext& io,
                             Callback<ChunkFragment> callback) = 0;
  void read_fragment(const ChunkKey& key, const LayerSet& layers, BlockRange range, ReadMode mode,
                     Callback<ChunkFragment> callback) {
    read_fragment(key, layers, range, mode, {}, std::move(callback));
  }

  /// Returns the seal and the versions of each stored layer, in ascending order and as of one
  /// instant; for a chunk without layers, one fragment without extents.
  virtual void read_layers(const ChunkKey& key, Callback<std::vector<ChunkFragment>> callback) = 0;

  /// Like read_layers, but it also reads a damaged chunk. It checks the chunk's whole index, and so
  /// ends damage that the device no longer has.
  virtual void inspect_chunk(const ChunkKey& key, Callback<ChunkInspection> callback) = 0;

  /// Returns the chunks that are damaged or store a block as unknown, in key order and in time
  /// proportional to their number. In format version 1, a restart forgets them until they are read.
  [[nodiscard]] virtual std::vector<ListedChunk> list_damaged_chunks() const = 0;

  /// Returns whether recovery has dropped a commit that changed the chunk. That commit may have
  /// been acknowledged, so the chunk must not count in a quorum (rule R10). The result survives a
  /// restart, except in format version 1.
  [[nodiscard]] virtual bool has_dropped_writes(const ChunkKey& key) const = 0;
  /// Returns those chunks, in key order.
  [[nodiscard]] virtual std::vector<ListedChunk> list_chunks_with_dropped_writes() const = 0;
  /// Returns the log position of the commit that open_disk has dropped, or 0.
  [[nodiscard]] virtual LogPosition get_dropped_position() const = 0;
  /// Forgets the chunk's dropped writes if it has them all again, or if `is_unconditional`. A write
  /// to a layer that is garbage in `layer_map` is not needed.
  virtual void resolve_dropped_writes(const ChunkKey& key, LayerMap layer_map,
                                      bool is_unconditional, Callback<void> callback) = 0;

  /// Ends the damage of a chunk in one atomic commit. Of `layers`, which are in ascending order, it
  /// stores each block of `lost_slots` whose version is higher than the surviving content version,
  /// even below the seal. Fails with kConflict and no effect unless the chunk has exactly `seal`
  /// and `lost_slots`, and otherwise as adopt_seal does. It may use the reserve. In format version
  /// 2, if the changes exceed one commit, it stores some layers, marks every slot as lost and fails
  /// with kConflict, so that the caller starts over with less to restore.
  virtual void restore_slots(const ChunkKey& key, Version seal, SlotMask lost_slots,
                             std::vector<ChunkFragment> layers, Callback<void> callback) = 0;

  /// Makes a data block durably unknown and frees its space, so that a merge of an equal version
  /// replaces it. Fails with kConflict unless it has `version`. See also storage/quarantine.h.
  virtual void invalidate_block(const ChunkKey& key, LayerId layer_id, std::uint32_t block_index,
                                Version version, Callback<void> callback) = 0;
  /// Gives up an unknown block of `replacement.layer_id` for the block of `replacement`, which is
  /// absent or has no data, whatever the versions and the seal. Has no effect unless the stored
  /// block is durably unknown and has `version`.
  virtual void revert_block(const ChunkKey& key, std::uint32_t block_index, Version version,
                            ChunkFragment replacement, Callback<void> callback) = 0;

  /// Drops the garbage layers, and merges every other layer that a rule covers into its target,
  /// keeping the higher content version of each block. It copies no data and works on a full disk.
  /// A chunk that is left with no layer and no seal disappears. The layers are folded one at a
  /// time, lowest first and each atomically, and later operations may run between them.
  virtual void fold_chunk(const ChunkKey& key, LayerMap layer_map, Callback<void> callback) = 0;
  /// Folds one batch of a volume's chunks, from `first_key` on. Without `layer_map` it deletes
  /// them, as delete_partitions does.
  virtual void collect_chunks(const ChunkKey& first_key, std::optional<LayerMap> layer_map,
                              Callback<CollectionProgress> callback) = 0;
  /// Returns the volumes for which collect_chunks may have work. It reads only memory, and returns
  /// a volume with many chunks without examining all of them.
  virtual void select_collectable_volumes(std::vector<VolumeGarbage> volumes,
                                          Callback<std::vector<VolumeId>> callback) = 0;

  /// Returns one summary per key, with digest 0 for a chunk that the store lacks.
  virtual void summarize_chunks(std::vector<ChunkKey> keys,
                                Callback<std::vector<ChunkSummary>> callback) = 0;

  /// Returns, for each partition, the summaries of its chunks in key order. A long listing takes
  /// several steps, and so is not as of one instant.
  virtual void list_chunks(std::vector<PartitionId> partition_ids,
                           Callback<std::vector<std::vector<ChunkSummary>>> callback) = 0;

  /// Returns one digest per partition. Like the two queries above, it reads only the index pages
  /// of writes that were acknowledged without them.
  virtual void get_partition_digests(std::vector<PartitionId> partition_ids,
                                     Callback<std::vector<Digest>> callback) = 0;

  /// Returns the digests of the partition's buckets (storage/common/bucket_digests.h). Their number
  /// grows with the partition, and their sum is its digest.
  virtual void get_bucket_digests(PartitionId partition_id,
                                  Callback<std::vector<Digest>> callback) = 0;

  /// Returns one page, from `first_key` on, of the chunks whose bucket differs from another copy's
  /// `bucket_digests`, of which there is at least one. A page that is not the last may be empty.
  virtual void list_differing_chunks(PartitionId partition_id, std::vector<Digest> bucket_digests,
                                     const ChunkKey& first_key, Callback<ChunkPage> callback) = 0;

  /// Completes when every mutation that was submitted before it is durable or has failed.
  virtual void wait_for_mutations(Callback<void> callback) = 0;

  /// Rule R12: returns the first `max_count` chunks of a volume, from `first_key` to before
  /// `end_chunk_index`, that have a block, even a discarded one, or a lost slot. It reads only
  /// memory.
  virtual void list_volume_chunks(const ChunkKey& first_key, ChunkIndex end_chunk_index,
                                  std::size_t max_count,
                                  Callback<std::vector<ListedChunk>> callback) = 0;

  /// Returns the volumes that have data in the partitions, sorted, each with the data of all its
  /// layers. That covers the mutations that completed before the call, and possibly later ones. The
  /// store keeps counting for the partitions of the last call, so a call visits only the chunks of
  /// those that it adds or omits. Fails with kFailedPrecondition until the disk has migrated to
  /// format version 2, as does the next method.
  virtual void measure_volumes(std::vector<PartitionId> partition_ids,
                               Callback<std::vector<VolumeUsage>> callback) = 0;

  /// `views` are the layers of the volume and of each of its snapshots, at most kMaxViewCount.
  /// Returns for each the data blocks in the partitions that deleting it alone would free. It reads
  /// the index of the chunks with several layers, in the background and not as of one instant.
  virtual void measure_exclusive_data(VolumeId volume_id, std::vector<LayerSet> views,
                                      std::vector<PartitionId> partition_ids,
                                      Callback<std::vector<std::uint64_t>> callback) = 0;

  /// Returns the volumes that have at least one chunk here, sorted.
  [[nodiscard]] virtual std::vector<VolumeId> list_volumes() const = 0;

  /// Removes the chunks and frees their space, in pieces that do not delay other operations. The
  /// caller submits no mutation of those chunks until the callback has run. A crash may leave some
  /// chunks, or some of their layers.
  virtual void delete_partitions(std::vector<PartitionId> partition_ids,
                                 Callback<void> callback) = 0;

  /// Atomically replaces the owner's opaque record, of at most 1 MiB. It is durable before any
  /// mutation submitted after this call is. Works on a full disk.
  virtual void write_owner_record(std::string record, Callback<void> callback) = 0;
  /// Returns the record last written, or an empty one.
  [[nodiscard]] virtual std::string_view get_owner_record() const = 0;

  /// Writes the owner record, the log and both superblocks again from memory. An open store never
  /// reads them, so damage there would otherwise stay hidden until the next start. Also
  /// starts to discard all free space.
  virtual void rewrite_metadata(Callback<void> callback) = 0;
  /// Makes the next lookups in the chunk read its index pages from the disk, and so verify them.
  virtual void evict_index_pages(const ChunkKey& key) = 0;
};

}  // namespace kobalt
