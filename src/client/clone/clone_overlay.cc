#include "client/clone/clone_overlay.h"

#include "base/mutation.h"

namespace kobalt {
namespace {

constexpr Duration kFenceCheckInterval = std::chrono::seconds(1);

}  // namespace

CloneOverlay::CloneOverlay(Attachment& attachment, std::shared_ptr<Origin> origin)
    : attachment_(attachment),
      origin_(std::move(origin)),
      fence_check_timer_(attachment.get_loop()),
      uses_origin_(origin_ != nullptr) {
  if (origin_) {
    origin_reader_ = origin_->add_reader();
    release_origin_when_fenced();
  }
}

void CloneOverlay::release_origin_when_fenced() {
  if (attachment_.get_state().is_fenced) {
    origin_reader_.reset();
  } else {
    fence_check_timer_.start(kFenceCheckInterval, [this] { release_origin_when_fenced(); });
  }
}

void CloneOverlay::stop_using_origin() {
  uses_origin_ = false;
  origin_reader_.reset();
  attachment_.report_flattened();
}

void CloneOverlay::read_clone_blocks(const ChunkRead& request, Callback<ChunkFragment> callback) {
  // Once the volume is flattened the origin may be deleted, so a read that fails then starts over.
  auto fill_absent_blocks =
      [this, request, callback = std::move(callback)](Result<ChunkFragment> own_blocks) mutable {
        if (!own_blocks) {
          callback(std::move(own_blocks));
          return;
        }
        origin_->fill_absent_blocks(request, std::move(*own_blocks),
                                    lifetime_.guard([this, request, callback = std::move(callback)](
                                                        Result<ChunkFragment> blocks) mutable {
                                      blocks || uses_origin_
                                          ? callback(std::move(blocks))
                                          : read_blocks(request, std::move(callback));
                                    }));
      };
  attachment_.get_router().read_blocks(request, std::move(fill_absent_blocks));
}

void CloneOverlay::write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer&& data,
                                Callback<void>&& callback, WritePurpose purpose) {
  attachment_.get_router().write_blocks(chunk_index, range, std::move(data), purpose,
                                        std::move(callback));
}

void CloneOverlay::cancel_reads(ReaderId reader_id) {
  attachment_.get_router().cancel_reads(reader_id);
  if (origin_) {
    origin_->cancel_reads(reader_id);
  }
}

void CloneOverlay::list_chunks(ChunkRange range, Callback<std::vector<ChunkIndex>> callback) {
  if (!uses_origin_ || is_mutated("r12_ignore_origin")) {
    attachment_.get_driver().list_chunks(range, std::move(callback));
    return;
  }
  auto finish = lifetime_.guard([this, range, callback = std::move(callback)](
                                    Result<std::vector<ChunkIndex>> listed) mutable {
    listed || uses_origin_ ? callback(std::move(listed)) : list_chunks(range, std::move(callback));
  });
  attachment_.get_driver().list_chunks(range, [this, range, finish = std::move(finish)](
                                                  Result<std::vector<ChunkIndex>> own) mutable {
    own ? origin_->list_chunks(range, std::move(*own), std::move(finish)) : finish(std::move(own));
  });
}

}  // namespace kobalt
