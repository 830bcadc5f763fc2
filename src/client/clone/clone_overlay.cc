#include "client/clone/clone_overlay.h"

#include <algorithm>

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
  auto fill_absent_blocks = [this, request, prefetch = start_prefetch(request),
                             callback =
                                 std::move(callback)](Result<ChunkFragment> own_blocks) mutable {
    if (get_error_code(own_blocks) == ErrorCode::kUnavailable && !request.has_asked_origin) {
      read_with_origin_data(request, std::move(callback));
      return;
    }
    if (!own_blocks) {
      callback(std::move(own_blocks));
      return;
    }
    // Once the volume is flattened the origin may be deleted, so a read that fails then starts
    // over.
    auto finish = lifetime_.guard(
        [this, request, callback = std::move(callback)](Result<ChunkFragment> blocks) mutable {
          blocks || uses_origin_ ? callback(std::move(blocks))
                                 : read_blocks(request, std::move(callback));
        });
    if (!own_blocks->extents.empty()) {
      record_own_blocks(request.chunk_index);
      prefetch.reset();
    }
    if (!prefetch) {
      origin_->fill_absent_blocks(request, std::move(*own_blocks), std::move(finish));
    } else if (prefetch->result) {
      finish(std::move(*prefetch->result));
    } else {
      prefetch->callback = std::move(finish);
    }
  };
  attachment_.get_router().read_blocks(request, std::move(fill_absent_blocks));
}

void CloneOverlay::read_with_origin_data(ChunkRead request, Callback<ChunkFragment> callback) {
  request.has_asked_origin = true;
  auto repeat_read = [this, request, callback = std::move(callback)](
                         const Result<ChunkFragment>& origin_blocks) mutable {
    // The origin's damaged block may be one that the clone has overwritten.
    if (!origin_blocks && origin_blocks.error().code != ErrorCode::kCorrupted && uses_origin_) {
      callback(forward_error(origin_blocks));
      return;
    }
    auto data = origin_blocks ? std::make_unique<Buffer>(origin_blocks->data) : nullptr;
    request.origin_data = data.get();
    read_blocks(request,
                [data = std::move(data), callback = std::move(callback)](
                    Result<ChunkFragment> blocks) mutable { callback(std::move(blocks)); });
  };
  origin_->fill_absent_blocks(request, {}, lifetime_.guard(std::move(repeat_read)));
}

std::shared_ptr<CloneOverlay::Prefetch> CloneOverlay::start_prefetch(const ChunkRead& request) {
  // A prefetch of several blocks could stall on one that the clone has overwritten, while it holds
  // the cache's claims for those that the read needs.
  if (request.content != ReadContent::kData || request.range.block_count > 1 ||
      (request.chunk_index < has_own_blocks_.size() && has_own_blocks_[request.chunk_index])) {
    return nullptr;
  }
  auto prefetch = std::make_shared<Prefetch>();
  origin_->fill_absent_blocks(request, {}, [prefetch](Result<ChunkFragment> blocks) {
    if (prefetch->callback) {
      prefetch->callback(std::move(blocks));
    } else {
      prefetch->result = std::move(blocks);
    }
  });
  return prefetch;
}

void CloneOverlay::record_own_blocks(ChunkIndex chunk_index) {
  has_own_blocks_.resize(std::max<std::size_t>(has_own_blocks_.size(), chunk_index + 1));
  has_own_blocks_[chunk_index] = true;
}

void CloneOverlay::write_blocks(ChunkIndex chunk_index, BlockRange range, Buffer&& data,
                                Callback<void>&& callback, WritePurpose purpose) {
  if (uses_origin_) {
    record_own_blocks(chunk_index);
  }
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
