#include "client/volume/discarder.h"

#include <algorithm>
#include <memory>

#include "client/volume/chunk_search.h"

namespace kobalt {
namespace {

constexpr std::size_t kMaxConcurrentListingCount = 3;
/// A listing adds a round trip, so it must be able to save more than a few reads.
constexpr ChunkIndex kMaxUnlistedChunkCount = 2;

ByteRange select_listing_range(ByteRange remaining) {
  if (const ByteRange prefix = remaining.get_write_prefix(); prefix.size_bytes < kBlockBytes) {
    return prefix;
  }
  remaining.size_bytes -= remaining.size_bytes % kBlockBytes;
  return limit_to_chunks(remaining, kMaxListingChunkCount);
}

bool has_data(const ChunkFragment& versions) {
  return std::ranges::any_of(versions.extents, [](const BlockExtent& extent) {
    return extent.content != BlockContent::kZero;
  });
}

}  // namespace

void Discarder::discard_range(ByteRange range, const DiscardObserver& observer,
                              Callback<void> callback) {
  process_pieces(range, select_listing_range, kMaxConcurrentListingCount,
                 std::bind_front(&Discarder::discard_listed_chunks, this, observer),
                 std::move(callback));
}

void Discarder::discard_listed_chunks(const DiscardObserver& observer, ByteRange range,
                                      Callback<void> callback) {
  find_nonempty_chunks(
      blocks_, admission_, range, kMaxUnlistedChunkCount,
      [this, observer, range,
       callback = std::move(callback)](Result<std::vector<ChunkIndex>> chunk_indexes) mutable {
        chunk_indexes ? process_chunks(admission_, range, std::move(*chunk_indexes),
                                       std::bind_front(&Discarder::discard_piece, this, observer),
                                       std::move(callback))
                      : callback(forward_error(chunk_indexes));
      });
}

void Discarder::discard_piece(const DiscardObserver& observer, ByteRange piece,
                              Callback<void> callback) {
  if (piece.size_bytes < kBlockBytes) {
    write_piece(observer, piece, std::move(callback));
    return;
  }
  struct Decision {
    Decision(EventLoop& loop, Callback<void> completion)
        : timer(loop), callback(std::move(completion)) {}

    /// Pending until the decision is made.
    Timer timer;
    Callback<void> callback;
  };
  const Attachment& attachment = blocks_.get_attachment();
  auto decision = std::make_unique<Decision>(attachment.get_loop(), std::move(callback));
  // A write needs only a quorum, whereas the read may also have to wait for a reconciliation.
  // The read's callback owns the timer, and outlives this object in an origin that clones share.
  decision->timer.start(std::max(kMaxHedgeDelay + kMaxPollInterval,
                                 attachment.get_chunks().load.large_read_delay.get_delay()),
                        lifetime_.guard([this, observer, piece, &completion = decision->callback] {
                          write_piece(observer, piece, std::move(completion));
                        }));
  blocks_.read_blocks({piece.get_chunk_index(), piece.get_blocks(), ReadContent::kVersionsOnly},
                      [this, observer, piece,
                       decision = std::move(decision)](const Result<ChunkFragment>& versions) {
                        if (!decision->timer.is_pending()) {
                          return;
                        }
                        decision->timer.cancel();
                        if (versions && !has_data(*versions)) {
                          decision->callback({});
                        } else {
                          write_piece(observer, piece, std::move(decision->callback));
                        }
                      });
}

void Discarder::write_piece(const DiscardObserver& observer, ByteRange piece,
                            Callback<void> callback) {
  using Action = DiscardObserver::Action;
  if (!observer.begin_piece) {
    writer_.write_piece(piece, {}, std::move(callback));
  } else if (const Action action = observer.begin_piece(piece); action == Action::kWrite) {
    writer_.write_piece(
        piece, {}, [observer, piece, callback = std::move(callback)](Result<void> result) mutable {
          if (result) {
            observer.end_piece(piece);
          }
          callback(std::move(result));
        });
  } else {
    blocks_.get_attachment().get_loop().defer_task(
        lifetime_.guard([action, callback = std::move(callback)]() mutable {
          callback(action == Action::kSkip
                       ? Result<void>()
                       : make_error(ErrorCode::kFailedPrecondition, "the discard was abandoned"));
        }));
  }
}

}  // namespace kobalt
