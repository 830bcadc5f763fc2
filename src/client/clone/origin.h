#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <memory>
#include <vector>

#include "client/attachment/attachment.h"
#include "client/clone/cached_read.h"

namespace kobalt {

/// The snapshot from which clones read the blocks that they lack, with its own origins beneath.
class Origin {
 public:
  /// `parent` is null unless the snapshot is that of a clone.
  Origin(AttachmentContext& context, OriginCache& cache, const proto::Origin& snapshot,
         std::uint64_t founding_id, std::shared_ptr<Origin> parent);

  /// Each clone holds the result until it is fenced or flattened. When none does, the origin's
  /// reads fail: servers refuse those of a restricted gateway that has lost its clones, and they
  /// would never end.
  [[nodiscard]] std::shared_ptr<void> add_reader();
  [[nodiscard]] bool is_fenced() const { return snapshot_.get_state().is_fenced; }

  /// Completes `own_blocks`, the result of `request` on a clone. May call back at once. Data comes
  /// through the cache, and then has the form of CachedRead::take_result.
  void fill_absent_blocks(const ChunkRead& request, ChunkFragment own_blocks,
                          Callback<ChunkFragment> callback);
  /// Bypasses the cache, and returns each block's own version.
  void read_blocks(const ChunkRead& request, Callback<ChunkFragment> callback) {
    read_beneath(request, to_block_mask(request.range), {}, std::move(callback));
  }
  void cancel_reads(ReaderId reader_id);
  /// Adds the chunks of `range` in which the origin may have blocks to the ascending `listed`.
  void list_chunks(ChunkRange range, std::vector<ChunkIndex> listed,
                   Callback<std::vector<ChunkIndex>> callback);

 private:
  /// A read that notices its cancellation only when its timer expires or its request ends.
  struct PollingRead {
    ReaderId reader_id = ReaderId::kNone;
    bool is_cancelled = false;
  };

  void remove_reader();
  /// Adds to `upper` the `needed` blocks that it lacks. Other blocks of the result that `upper`
  /// lacks may be missing or outdated.
  void read_beneath(const ChunkRead& request, BlockMask needed, ChunkFragment upper,
                    Callback<ChunkFragment> callback);
  /// Reads at least the `needed` blocks of this snapshot, without its parent. Neither fails nor
  /// waits longer than get_stall_timeout because of any other block.
  void read_needed_blocks(ChunkRead request, const BlockMask& needed,
                          Callback<ChunkFragment> callback);
  void read_ranges(const ChunkRead& request, const std::vector<BlockRange>& ranges,
                   Callback<ChunkFragment> callback);
  /// Returns how long a read waits for a request that also covers blocks that it does not need.
  [[nodiscard]] Duration get_stall_timeout();
  void continue_read(std::unique_ptr<CachedRead> read, ReaderId reader_id, TimePoint start_time,
                     Callback<ChunkFragment> callback);

  OriginCache& cache_;
  OriginKey key_;
  std::shared_ptr<Origin> parent_;
  std::shared_ptr<void> parent_reader_;
  std::size_t reader_count_ = 0;
  Attachment snapshot_;
  std::list<PollingRead> polling_reads_;
  Timer fence_timer_;
  Lifetime lifetime_;
};

/// The origins of the clones of one Client. Each exists while a clone uses it.
class OriginTable {
 public:
  OriginTable(AttachmentContext& context, std::shared_ptr<OriginCache> cache)
      : context_(context), cache_(std::move(cache)) {}

  /// `snapshots` has the nearest first. Returns null if it is empty.
  std::shared_ptr<Origin> open_origin(
      const google::protobuf::RepeatedPtrField<proto::Origin>& snapshots,
      std::uint64_t founding_id);

 private:
  AttachmentContext& context_;
  std::shared_ptr<OriginCache> cache_;
  /// By snapshot and by the number of origins beneath it, which flattening reduces.
  absl::btree_map<std::pair<OriginKey, int>, std::weak_ptr<Origin>> origins_;
};

}  // namespace kobalt
