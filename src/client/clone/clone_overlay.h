#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "client/clone/origin.h"

namespace kobalt {

/// The blocks of an attachment over those of its origin, if it has one. The methods are those of
/// OperationDriver.
class CloneOverlay {
 public:
  /// `origin` may be null.
  CloneOverlay(Attachment& attachment, std::shared_ptr<Origin> origin);

  [[nodiscard]] Attachment& get_attachment() const { return attachment_; }
  [[nodiscard]] bool uses_origin() const { return uses_origin_; }
  /// Requires a clone.
  [[nodiscard]] Origin& get_origin() const { return *origin_; }
  /// Records that the volume holds every block of its origin.
  void stop_using_origin();

  void read_blocks(const ChunkRead& request, Callback<ChunkFragment>&& callback) {
    uses_origin_ ? read_clone_blocks(request, std::move(callback))
                 : attachment_.get_router().read_blocks(request, std::move(callback));
  }
  void write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer&& data,
                    Callback<void>&& callback, WritePurpose purpose = WritePurpose::kWrite);
  void cancel_reads(ReaderId reader_id);
  void list_chunks(ChunkRange range, Callback<std::vector<ChunkIndex>> callback);

 private:
  /// A read of the origin that runs beside the read of the clone's own blocks. It is used only if
  /// the clone has none in the range. Whichever read ends first leaves its member for the other.
  struct Prefetch {
    std::optional<Result<ChunkFragment>> result;
    Callback<ChunkFragment> callback;
  };

  void release_origin_when_fenced();
  void read_clone_blocks(const ChunkRead& request, Callback<ChunkFragment> callback);
  /// Repeats a read whose absent blocks must be rewritten (rule R6), with the origin's content.
  void read_with_origin_data(ChunkRead request, Callback<ChunkFragment> callback);
  /// Returns null if the read may not need the origin.
  std::shared_ptr<Prefetch> start_prefetch(const ChunkRead& request);
  void record_own_blocks(ChunkIndex chunk_index);

  Attachment& attachment_;
  std::shared_ptr<Origin> origin_;
  std::shared_ptr<void> origin_reader_;
  Timer fence_check_timer_;
  bool uses_origin_;
  /// By chunk index: whether this attachment has written or read a block of the clone's own.
  std::vector<bool> has_own_blocks_;
  Lifetime lifetime_;
};

}  // namespace kobalt
