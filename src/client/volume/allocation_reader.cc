#include "client/volume/allocation_reader.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>

#include "client/volume/chunk_search.h"
#include "client/volume/range_splitter.h"

namespace kobalt {
namespace {

constexpr ChunkIndex kMaxReadChunkCount = 32;
constexpr std::size_t kMaxCachedReplyExtentCount = 256;
/// Bounds how late the reader of a snapshot, which has no lease, learns of its deletion.
constexpr Duration kMaxCacheAge = std::chrono::seconds(1);
constexpr Duration kSealCheckInterval = std::chrono::milliseconds(200);

/// Moves the part of `uncovered` before `end_bytes` to the end of `extents`.
void append_allocation(std::vector<AllocationExtent>& extents, ByteRange& uncovered,
                       std::uint64_t end_bytes, AllocationExtent kind) {
  end_bytes = std::min(end_bytes, uncovered.get_end());
  if (end_bytes <= uncovered.offset_bytes) {
    return;
  }
  const ByteRange added{uncovered.offset_bytes, end_bytes - uncovered.offset_bytes};
  if (extents.empty() || extents.back().has_data != kind.has_data ||
      extents.back().is_written != kind.is_written) {
    extents.push_back(kind);
  }
  extents.back().size_bytes += added.size_bytes;
  uncovered.remove_prefix(added);
}

std::vector<AllocationExtent> build_allocation(
    ByteRange range, const absl::btree_map<ChunkIndex, ChunkFragment>& fragments) {
  std::vector<AllocationExtent> extents;
  for (const auto& [chunk_index, fragment] : fragments) {
    const std::uint64_t base = std::uint64_t{chunk_index} * kChunkBytes;
    for (const BlockExtent& extent : fragment.extents) {
      append_allocation(extents, range,
                        base + (std::uint64_t{extent.range.first_block} * kBlockBytes), {});
      append_allocation(extents, range,
                        base + (std::uint64_t{extent.range.get_end_block()} * kBlockBytes),
                        {.has_data = extent.content != BlockContent::kZero, .is_written = true});
    }
  }
  append_allocation(extents, range, range.get_end(), {});
  return extents;
}

}  // namespace

void AllocationReader::read_allocation(ByteRange range, Callback<Extents> callback) {
  EventLoop& loop = blocks_.get_attachment().get_loop();
  Extents extents = read_cache(range);
  if (!extents.empty() && blocks_.get_attachment().get_state().is_read_only()) {
    admission_.run_work<Extents>(
        {},
        [this, &loop, extents = std::move(extents)](Callback<Extents> finish) mutable {
          loop.start_timer(
              kLocalCompletionDelay,
              lifetime_.guard([extents = std::move(extents), finish = std::move(finish)]() mutable {
                finish(std::move(extents));
              }));
        },
        std::move(callback));
    return;
  }
  const ChunkStates& chunks = blocks_.get_attachment().get_chunks();
  Answer answer{.range = limit_to_chunks(range, search_chunk_count_), .time = loop.get_time()};
  if (!extents.empty()) {
    // Only the servers can tell that no later attachment has written, because this machine's clock
    // may have stopped. The last answer merely limits the query to one extent.
    answer.range = {range.offset_bytes, extents.front().size_bytes};
  } else if (chunks.pending_writes.is_empty() &&
             !blocks_.get_attachment().get_router().has_write()) {
    answer.last_sequence = chunks.last_sequence;
  }
  find_nonempty_chunks(blocks_, admission_, answer.range, kMaxReadChunkCount,
                       [this, answer, callback = std::move(callback)](
                           Result<std::vector<ChunkIndex>> chunk_indexes) mutable {
                         chunk_indexes ? read_chunks(std::move(answer), std::move(*chunk_indexes),
                                                     std::move(callback))
                                       : callback(forward_error(chunk_indexes));
                       });
}

void AllocationReader::read_chunks(Answer answer, std::vector<ChunkIndex> chunk_indexes,
                                   Callback<Extents> callback) {
  if (chunk_indexes.size() > kMaxReadChunkCount) {
    answer.range = limit_to_chunks(
        answer.range, chunk_indexes[kMaxReadChunkCount] - answer.range.get_chunk_index());
  }
  const ByteRange range = answer.range;
  const auto fragments = std::make_shared<absl::btree_map<ChunkIndex, ChunkFragment>>();
  const auto read_piece = [this, fragments](ByteRange piece, Callback<void> piece_callback) {
    read_versions(piece, [piece, fragments, piece_callback = std::move(piece_callback)](
                             Result<ChunkFragment> fragment) mutable {
      piece_callback(fragment.map([&](ChunkFragment& versions) {
        if (!versions.extents.empty()) {
          fragments->emplace(piece.get_chunk_index(), std::move(versions));
        }
      }));
    });
  };
  process_chunks(admission_, range, std::move(chunk_indexes), read_piece,
                 [this, fragments, answer = std::move(answer),
                  callback = std::move(callback)](const Result<void>& result) mutable {
                   callback(result.map([&] {
                     const ChunkIndex chunk_count = get_chunk_range(answer.range).get_count();
                     if (chunk_count >= kMaxReadChunkCount) {
                       const auto found_count =
                           static_cast<ChunkIndex>(std::max<std::size_t>(fragments->size(), 1));
                       search_chunk_count_ = std::min(
                           chunk_count / found_count * kMaxReadChunkCount, kMaxListingChunkCount);
                     }
                     answer.extents = build_allocation(answer.range, *fragments);
                     if (!answer.last_sequence) {
                       return std::move(answer.extents);
                     }
                     last_answer_ = std::move(answer);
                     return last_answer_.extents;
                   }));
                 });
}

void AllocationReader::read_versions(ByteRange piece, Callback<ChunkFragment> callback) {
  ChunkRead request{piece.get_chunk_index(), piece.get_blocks(), ReadContent::kVersionsOnly};
  const Attachment& attachment = blocks_.get_attachment();
  if (attachment.get_chunks().reconciled.is_reconciled(request.chunk_index)) {
    blocks_.read_blocks(request, std::move(callback));
    return;
  }
  request.reader_id = generate_reader_id();
  auto timer = std::make_unique<Timer>(attachment.get_loop());
  cancel_when_seal_waits(*timer, request);
  blocks_.read_blocks(
      request, [range = request.range, timer = std::move(timer),
                callback = std::move(callback)](Result<ChunkFragment> versions) mutable {
        if (!timer->is_pending()) {
          versions = ChunkFragment{.extents = {{range, BlockContent::kOmittedData}}};
        }
        timer->cancel();
        callback(std::move(versions));
      });
}

void AllocationReader::cancel_when_seal_waits(Timer& timer, const ChunkRead& request) {
  timer.start(kSealCheckInterval, lifetime_.guard([this, &timer, request] {
    Attachment& attachment = blocks_.get_attachment();
    const ChunkStates& chunks = attachment.get_chunks();
    const ReplicaSet members = chunks.locate_chunk(request.chunk_index);
    // A merge is also recorded as blocked if a member was merely late for one round.
    if (chunks.reconciled.allows_rewrites(request.chunk_index) &&
        chunks.cluster.select_responsive(members, attachment.get_loop().get_time()) !=
            members.get_all_members()) {
      attachment.get_driver().cancel_reads(request.reader_id);
    } else {
      cancel_when_seal_waits(timer, request);
    }
  }));
}

AllocationReader::Extents AllocationReader::read_cache(ByteRange range) {
  const Attachment& attachment = blocks_.get_attachment();
  const TimePoint now = attachment.get_loop().get_time();
  Answer& answer = last_answer_;
  if (answer.last_sequence != attachment.get_chunks().last_sequence ||
      now > answer.time + kMaxCacheAge || range.offset_bytes <= answer.range.offset_bytes ||
      range.offset_bytes >= answer.range.get_end()) {
    return {};
  }
  while (answer.range.offset_bytes + answer.extents[answer.first_index].size_bytes <=
         range.offset_bytes) {
    answer.range.remove_prefix({0, answer.extents[answer.first_index++].size_bytes});
  }
  Extents extents;
  std::uint64_t end_bytes = answer.range.offset_bytes;
  for (std::size_t index = answer.first_index;
       index < answer.extents.size() && range.size_bytes > 0 &&
       extents.size() < kMaxCachedReplyExtentCount;
       ++index) {
    end_bytes += answer.extents[index].size_bytes;
    append_allocation(extents, range, end_bytes,
                      {0, answer.extents[index].has_data, answer.extents[index].is_written});
  }
  return extents;
}

}  // namespace kobalt
