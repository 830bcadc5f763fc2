#include "server/archive/archive_layout.h"

#include "base/byte_range.h"
#include "base/concurrent.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

/// `offset_bytes` is a multiple of the block size.
void write_pieces(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                  std::string_view bytes, Callback<void> callback,
                  SpacePolicy space_policy = SpacePolicy::kUseWholeReserve) {
  const std::uint64_t first_index = offset_bytes / kArchivePieceBytes;
  const std::uint64_t end_bytes = offset_bytes + bytes.size();
  const auto write_piece = [&](std::size_t index, Callback<void> piece_callback) {
    const std::uint64_t start_bytes =
        std::max(offset_bytes, (first_index + index) * kArchivePieceBytes);
    const std::string_view piece = bytes.substr(
        start_bytes - offset_bytes, kArchivePieceBytes - start_bytes % kArchivePieceBytes);
    const BlockRange range = ByteRange{start_bytes, piece.size()}.get_blocks();
    ChunkFragment fragment{.extents = {{range, BlockContent::kData, {1, store.get_log_position()}}},
                           .data = Buffer::allocate_zeroed(range.block_count * kBlockBytes)};
    copy_bytes(to_byte_span(piece), fragment.data.data());
    compute_checksums(fragment);
    store.merge_fragment(kArchivePartition, get_slot_key(slot, start_bytes), std::move(fragment),
                         space_policy, std::move(piece_callback));
  };
  run_concurrently((end_bytes - 1) / kArchivePieceBytes + 1 - first_index, write_piece,
                   std::move(callback));
}

}  // namespace

proto::KnownState get_known_state(const ClusterView& view, const DiskList& open_disks) {
  proto::KnownState known;
  known.set_epoch(view.get_epoch());
  store_founding_id(view.get_founding_id(), known);
  known.set_generation_revision(view.get_generation_revision());
  for (const Disk* disk : open_disks) {
    const proto::DiskRecord& record = disk->get_record();
    known.set_epoch(std::max(known.epoch(), record.epoch()));
    known.set_generation_revision(
        std::max(known.generation_revision(), record.generation_revision()));
    known.set_archive_sequence(std::max(known.archive_sequence(), record.archive().sequence()));
    if (record.commit().sequence() > known.commit().sequence()) {
      *known.mutable_commit() = record.commit();
    }
  }
  return known;
}

proto::CommitReport build_commit_report(ServerId server_id, const ClusterView& view,
                                        const DiskList& open_disks) {
  proto::CommitReport report;
  report.set_server_id(server_id);
  *report.mutable_known_state() = get_known_state(view, open_disks);
  for (const Disk* disk : open_disks) {
    const proto::DiskRecord& record = disk->get_record();
    report.set_archived_sequence(std::max(report.archived_sequence(), record.archived_sequence()));
    proto::CommitDisk& entry = *report.add_disks();
    entry.set_disk_id(disk->get_store().get_label().disk_id);
    // Only a disk that passes the check gets a new incarnation, which has no final position.
    if (record.incarnations().empty()) {
      entry.set_unchecked_position(0);
    } else if (record.incarnations().rbegin()->has_final_log_position()) {
      entry.set_unchecked_position(record.incarnations().rbegin()->final_log_position());
    }
    if (record.archive().has_commit()) {
      *entry.mutable_archive_commit() = record.archive().commit();
      entry.set_archive_bytes(record.archive().size_bytes());
    }
  }
  return report;
}

void append_to_slot(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                    std::string content, Callback<void> callback) {
  KOBALT_CHECK(!content.empty());
  const std::uint64_t tail_bytes = offset_bytes % kBlockBytes;
  if (tail_bytes == 0) {
    write_pieces(store, slot, offset_bytes, content, std::move(callback));
    return;
  }
  // The partial block is written again with the same prefix.
  const std::uint64_t start_bytes = offset_bytes - tail_bytes;
  store.read_fragment(
      get_slot_key(slot, start_bytes), LayerSet(0), ByteRange{start_bytes, tail_bytes}.get_blocks(),
      ReadMode::kWithCachedData,
      [&store, slot, start_bytes, tail_bytes, content = std::move(content),
       callback = std::move(callback)](const Result<ChunkFragment>& block) mutable {
        if (!block) {
          callback(forward_error(block));
        } else if (block->data.size() != kBlockBytes) {
          callback(make_error(ErrorCode::kCorrupted, "the archive is unreadable at offset_bytes={}",
                              start_bytes));
        } else {
          content.insert(0, to_string_view(block->data.get_span().first(tail_bytes)));
          write_pieces(store, slot, start_bytes, content, std::move(callback));
        }
      });
}

void preallocate_slot(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                      std::uint64_t size_bytes, Callback<void> callback) {
  write_pieces(store, slot, offset_bytes, std::string(size_bytes, '\0'), std::move(callback),
               SpacePolicy::kKeepReserve);
}

void read_slot_piece(DiskStore& store, VolumeId slot, std::uint64_t offset_bytes,
                     std::uint64_t slot_bytes, Callback<std::string> callback) {
  const std::uint64_t size_bytes = std::min(kArchivePieceBytes, slot_bytes - offset_bytes);
  const BlockRange range = ByteRange{offset_bytes, size_bytes}.get_blocks();
  store.read_fragment(
      get_slot_key(slot, offset_bytes), LayerSet(0), range, ReadMode::kWithData,
      [=, callback = std::move(callback)](const Result<ChunkFragment>& blocks) mutable {
        if (!blocks || blocks->checksums.size() != range.block_count) {
          callback(
              make_error(ErrorCode::kCorrupted, "offset_bytes={} is unreadable", offset_bytes));
        } else {
          callback(std::string(to_string_view(blocks->data.get_span().first(size_bytes))));
        }
      });
}

absl::btree_set<VolumeId> list_damaged_slots(const DiskStore& store) {
  absl::btree_set<VolumeId> slots;
  if (const DiskErrorCounts counts = store.get_error_counts();
      counts.mismatched_block_count + counts.unreadable_block_count > 0) {
    for (const ListedChunk& chunk : store.list_damaged_chunks()) {
      if (chunk.partition_id == kArchivePartition && chunk.lost_slots.any()) {
        slots.insert(chunk.key.volume_id);
      }
    }
  }
  return slots;
}

void erase_slot(DiskStore& store, const ChunkKey& first_key, Callback<void> callback) {
  store.collect_chunks(
      first_key, std::nullopt,
      [&store, callback = std::move(callback)](const Result<CollectionProgress>& progress) mutable {
        if (progress && progress->next_key) {
          erase_slot(store, *progress->next_key, std::move(callback));
        } else {
          callback(progress.map([](const auto& /*progress*/) {}));
        }
      });
}

}  // namespace kobalt
