#pragma once

#include <memory>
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
  void release_origin_when_fenced();
  void read_clone_blocks(const ChunkRead& request, Callback<ChunkFragment> callback);

  Attachment& attachment_;
  std::shared_ptr<Origin> origin_;
  std::shared_ptr<void> origin_reader_;
  Timer fence_check_timer_;
  bool uses_origin_;
  Lifetime lifetime_;
};

}  // namespace kobalt
