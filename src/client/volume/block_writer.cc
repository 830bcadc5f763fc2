#include "client/volume/block_writer.h"

#include <algorithm>
#include <array>
#include <iterator>

#include "base/block_table.h"
#include "base/concurrent.h"

namespace kobalt {
namespace {

/// Returns a copy of `block` with `data` at `piece`. An empty buffer stands for zeros. `block` is
/// not changed, because a replica that is behind may still be sent it.
Buffer replace_bytes(const Buffer& block, ByteRange piece, const Buffer& data) {
  if (block.empty() && data.empty()) {
    return {};
  }
  Buffer result = Buffer::allocate(kBlockBytes);
  const auto copy_or_zero = [](const Buffer& source, std::byte* target, std::size_t size_bytes) {
    if (source.empty()) {
      std::fill_n(target, size_bytes, std::byte{0});
    } else {
      copy_bytes(source.get_span(), target);
    }
  };
  copy_or_zero(block, result.data(), kBlockBytes);
  copy_or_zero(data, result.data() + piece.offset_bytes % kBlockBytes, piece.size_bytes);
  return result;
}

}  // namespace

void BlockWriter::write_piece(ByteRange piece, Buffer data, Callback<void> callback) {
  const ByteRange blocks = piece.align_to_blocks();
  Lock* lock = find_lock(blocks);
  if (lock != nullptr && lock->accepts_writes && lock->blocks == blocks) {
    lock->writes.push_back({piece, std::move(data), std::move(callback)});
  } else if (lock != nullptr && lock->accepts_writes) {
    split_write(piece, data, lock->blocks, std::move(callback));
  } else if (lock != nullptr) {
    lock->waiters.emplace_back(
        [this, piece, data = std::move(data), callback = std::move(callback)]() mutable {
          write_piece(piece, std::move(data), std::move(callback));
        });
  } else if (piece == blocks) {
    blocks_.write_blocks(piece.get_chunk_index(), piece.get_blocks(), std::move(data),
                         std::move(callback));
  } else {
    lock =
        &locks_.emplace(blocks.offset_bytes, Lock{blocks, /*accepts_writes=*/true}).first->second;
    lock->writes.push_back({piece, std::move(data), std::move(callback)});
    blocks_.read_blocks({.chunk_index = piece.get_chunk_index(),
                         .range = piece.get_blocks(),
                         .is_after_pending_writes = true},
                        std::bind_front(&BlockWriter::handle_block_read, this, blocks));
  }
}

void BlockWriter::split_write(ByteRange piece, const Buffer& data, ByteRange block,
                              Callback<void> callback) {
  const std::array<ByteRange, 3> parts = {
      {{piece.offset_bytes, block.offset_bytes - piece.offset_bytes},
       block,
       {block.get_end(), piece.get_end() - block.get_end()}}};
  const auto write_part = [&](std::size_t index, Callback<void> part_callback) {
    const ByteRange part = parts.at(index);
    if (part.size_bytes == 0) {
      part_callback({});
      return;
    }
    write_piece(
        part,
        data.empty() ? data : data.slice(part.offset_bytes - piece.offset_bytes, part.size_bytes),
        std::move(part_callback));
  };
  run_concurrently(parts.size(), write_part, std::move(callback));
}

void BlockWriter::write_if_absent(ChunkIndex chunk_index, BlockRange range, ChunkFragment blocks,
                                  Callback<ChunkFragment> callback) {
  const ByteRange bytes{std::uint64_t{chunk_index} * kChunkBytes + range.first_block * kBlockBytes,
                        range.block_count * kBlockBytes};
  if (Lock* lock = find_lock(bytes)) {
    if (const std::vector<BlockRange> parts = split_at_locks(bytes); parts.size() > 1) {
      write_parts_if_absent(chunk_index, parts, blocks, std::move(callback));
      return;
    }
    lock->waiters.emplace_back(
        [=, this, blocks = std::move(blocks), callback = std::move(callback)]() mutable {
          write_if_absent(chunk_index, range, std::move(blocks), std::move(callback));
        });
    return;
  }
  locks_.emplace(bytes.offset_bytes, Lock{bytes});
  auto finish = [this, bytes,
                 callback = std::move(callback)](Result<ChunkFragment> result) mutable {
    release_lock(bytes);
    callback(std::move(result));
  };
  blocks_.get_attachment().get_router().read_blocks(
      {chunk_index, range, ReadContent::kVersionsOnly, /*is_after_pending_writes=*/true},
      [=, this, blocks = std::move(blocks),
       finish = std::move(finish)](const Result<ChunkFragment>& own) mutable {
        if (!own) {
          finish(forward_error(own));
          return;
        }
        BlockTable table(range);
        table.add_fragment(blocks);
        table.remove_blocks(*own);
        write_data_extents(chunk_index, table.build_fragment(),
                           [own, finish = std::move(finish)](const Result<void>& result) mutable {
                             finish(result.and_then([&] { return own; }));
                           });
      });
}

std::vector<BlockRange> BlockWriter::split_at_locks(ByteRange blocks) const {
  std::vector<BlockRange> parts;
  while (blocks.size_bytes > 0) {
    std::uint64_t end_bytes = blocks.get_end();
    const auto next = locks_.upper_bound(blocks.offset_bytes);
    if (next != locks_.begin() && has_overlap(std::prev(next)->second.blocks, blocks)) {
      end_bytes = std::min(end_bytes, std::prev(next)->second.blocks.get_end());
    } else if (next != locks_.end()) {
      end_bytes = std::min(end_bytes, next->first);
    }
    const ByteRange part{blocks.offset_bytes, end_bytes - blocks.offset_bytes};
    parts.push_back(part.get_blocks());
    blocks.remove_prefix(part);
  }
  return parts;
}

void BlockWriter::write_parts_if_absent(ChunkIndex chunk_index,
                                        const std::vector<BlockRange>& parts,
                                        const ChunkFragment& blocks,
                                        Callback<ChunkFragment> callback) {
  const auto write_part = [&](std::size_t index, Callback<ChunkFragment> part_callback) {
    write_if_absent(chunk_index, parts[index], blocks, std::move(part_callback));
  };
  collect_concurrently<ChunkFragment>(
      parts.size(), write_part,
      [callback = std::move(callback)](const Result<std::vector<ChunkFragment>>& result) mutable {
        callback(result.map([](const std::vector<ChunkFragment>& part_versions) {
          ChunkFragment versions;
          for (const ChunkFragment& part : part_versions) {
            std::ranges::copy(part.extents, std::back_inserter(versions.extents));
          }
          return versions;
        }));
      });
}

void BlockWriter::write_data_extents(ChunkIndex chunk_index, const ChunkFragment& blocks,
                                     Callback<void> callback) {
  std::size_t offset_bytes = 0;
  const auto write_extent = [&](std::size_t index, Callback<void> extent_callback) {
    const BlockExtent& extent = blocks.extents[index];
    if (extent.content != BlockContent::kData) {
      extent_callback({});
      return;
    }
    const std::size_t size_bytes = extent.range.block_count * kBlockBytes;
    blocks_.write_blocks(chunk_index, extent.range, blocks.data.slice(offset_bytes, size_bytes),
                         std::move(extent_callback));
    offset_bytes += size_bytes;
  };
  run_concurrently(blocks.extents.size(), write_extent, std::move(callback));
}

BlockWriter::Lock* BlockWriter::find_lock(ByteRange blocks) {
  if (locks_.empty()) {
    return nullptr;
  }
  const auto next = locks_.lower_bound(blocks.get_end());
  Lock* lock = next == locks_.begin() ? nullptr : &std::prev(next)->second;
  return lock != nullptr && lock->blocks.get_end() > blocks.offset_bytes ? lock : nullptr;
}

void BlockWriter::release_lock(ByteRange blocks) {
  auto lock = locks_.extract(blocks.offset_bytes);
  for (Task& waiter : lock.mapped().waiters) {
    waiter();
  }
  for (QueuedWrite& write : lock.mapped().writes) {
    write_piece(write.piece, std::move(write.data), std::move(write.callback));
  }
}

void BlockWriter::handle_block_read(ByteRange block, const Result<ChunkFragment>& previous) {
  std::vector<QueuedWrite>& writes = locks_.at(block.offset_bytes).writes;
  const bool has_whole_block = std::ranges::count(writes, block, &QueuedWrite::piece) > 0;
  const bool has_data = previous && !previous->data.empty();
  // Zeros written over zeros store nothing (rule R12).
  const bool is_unchanged =
      !has_data && std::ranges::all_of(writes, &Buffer::empty, &QueuedWrite::data);
  if (!has_whole_block && (!previous || is_unchanged)) {
    std::vector<QueuedWrite> completed_writes = std::exchange(writes, {});
    release_lock(block);
    for (QueuedWrite& write : completed_writes) {
      write.callback(previous ? Result<void>() : forward_error(previous));
    }
    return;
  }
  Buffer content;
  if (has_data) {
    content = Buffer::allocate(kBlockBytes);
    copy_fragment(*previous, block.get_blocks(), content.get_span());
  }
  modify_block(block, std::move(content));
}

void BlockWriter::modify_block(ByteRange block, Buffer content) {
  std::vector<QueuedWrite> writes = std::exchange(locks_.at(block.offset_bytes).writes, {});
  for (const QueuedWrite& write : writes) {
    content = write.piece == block ? write.data : replace_bytes(content, write.piece, write.data);
  }
  const WritePurpose purpose = std::ranges::any_of(writes, &Buffer::empty, &QueuedWrite::data)
                                   ? WritePurpose::kPartialDiscard
                                   : WritePurpose::kWrite;
  auto finish = [this, block, content,
                 writes = std::move(writes)](const Result<void>& result) mutable {
    // After a failed write, only a read can tell the block's content.
    if (const Lock& lock = locks_.at(block.offset_bytes);
        result && !lock.writes.empty() && lock.waiters.empty()) {
      modify_block(block, std::move(content));
    } else {
      release_lock(block);
    }
    for (QueuedWrite& write : writes) {
      write.callback(result);
    }
  };
  blocks_.write_blocks(block.get_chunk_index(), block.get_blocks(), std::move(content),
                       std::move(finish), purpose);
}

}  // namespace kobalt
