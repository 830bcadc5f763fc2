#include "storage/format/log_record.h"

#include <algorithm>
#include <cstring>

#include "base/byte_codec.h"

namespace kobalt::storage {
namespace {

enum class RecordType : std::uint8_t {
  kVersion1Chunk = 1,
  kChunkDeletion = 2,
  kFreeSpace = 3,
  kBitmap = 4,
  kOwner = 5,
  kCheckpointProgress = 6,
  kChunk = 7,
  kPagedLayers = 8,
  kCheckpointPiece = 9,
  kDiskStatus = 10,
  kDroppedWrites = 11,
};

constexpr unsigned kMigratedFlag = 1;
constexpr unsigned kLeakedBlocksFlag = 2;

/// Appends to a payload, which is complete when the writer is destroyed. It collects the small
/// fields first, because each insertion into the vector costs more than copying them.
class RecordWriter {
 public:
  explicit RecordWriter(LogPayload& payload) : payload_(payload) {}
  RecordWriter(LogPayload& payload, RecordType type) : payload_(payload) { write_values(type); }
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;
  ~RecordWriter() { flush_buffer(); }

  /// Appends values that have no padding, as they are in memory.
  template <typename... Values>
  void write_values(const Values&... values) {
    static_assert((std::has_unique_object_representations_v<Values> && ...) &&
                  (sizeof(Values) + ...) <= kBufferBytes);
    std::byte* destination = extend_buffer((sizeof(Values) + ...));
    ((std::memcpy(destination, &values, sizeof(values)), destination += sizeof(values)), ...);
  }

  template <typename Element>
  void write_array(std::span<const Element> elements) {
    write_values(static_cast<std::uint32_t>(elements.size()));
    const ByteSpan bytes = std::as_bytes(elements);
    if (bytes.size() <= kBufferBytes) {
      copy_bytes(bytes, extend_buffer(bytes.size()));
    } else {
      flush_buffer();
      payload_.insert(payload_.end(), bytes.begin(), bytes.end());
    }
  }

 private:
  static constexpr std::size_t kBufferBytes = 192;

  std::byte* extend_buffer(std::size_t size_bytes) {
    if (buffered_bytes_ + size_bytes > kBufferBytes) {
      flush_buffer();
    }
    return buffer_.data() + std::exchange(buffered_bytes_, buffered_bytes_ + size_bytes);
  }

  void flush_buffer() {
    payload_.insert(payload_.end(), buffer_.data(),
                    buffer_.data() + std::exchange(buffered_bytes_, 0));
  }

  LogPayload& payload_;
  std::array<std::byte, kBufferBytes> buffer_;
  std::size_t buffered_bytes_ = 0;
};

class RecordReader {
 public:
  RecordReader(ByteSpan payload, const Geometry& geometry)
      : reader_(payload), geometry_(geometry) {}

  [[nodiscard]] bool has_failed() const { return reader_.has_failed(); }
  [[nodiscard]] bool is_complete() const { return reader_.is_complete(); }

  LogRecord read_record() {
    switch (static_cast<RecordType>(reader_.read_fixed<std::uint8_t>())) {
      case RecordType::kVersion1Chunk:
        return read_chunk_record(DiskFormat::kVersion1);
      case RecordType::kChunk:
        return read_chunk_record(DiskFormat::kVersion2);
      case RecordType::kChunkDeletion:
        return ChunkDeletionRecord{read_key()};
      case RecordType::kFreeSpace:
        return read_free_space_record();
      case RecordType::kBitmap:
        return read_bitmap_record();
      case RecordType::kOwner:
        return read_owner_record();
      case RecordType::kCheckpointProgress:
        return read_checkpoint_progress();
      case RecordType::kPagedLayers:
        return read_paged_layers_record();
      case RecordType::kCheckpointPiece:
        return read_checkpoint_piece_record();
      case RecordType::kDiskStatus:
        return read_disk_status_record();
      case RecordType::kDroppedWrites:
        return read_dropped_writes_record();
    }
    reader_.set_failed();
    return {};
  }

  LayerUpdate read_layer_update(DiskFormat format) {
    LayerUpdate update{
        read_value<LayerId>(), read_value<LayerAction>(), read_version(),
        format != DiskFormat::kVersion1 ? read_value<std::uint16_t>() : std::uint16_t{0},
        read_value<std::uint8_t>()};
    const SlotMask slots_with_page = read_value<std::uint8_t>();
    if (read_flag()) {
      presence_ = read_value<PresenceMask>();
      update.restored_presence = &presence_;
    }
    for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
      if (slots_with_page[slot]) {
        update.pages[slot] = read_value<BlockReference>();
        reader_.require_valid(geometry_.is_in_data_area({update.pages[slot].address, 1}));
      }
    }
    update.entries = read_array(entries_);
    reader_.require_valid(update.action <= LayerAction::kRestore &&
                          are_entries_valid(update.entries, geometry_));
    return update;
  }

 private:
  template <typename Value>
  Value read_value() {
    Value value{};
    if (const ByteSpan bytes = reader_.read_bytes(sizeof(value)); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof(value));
    }
    return value;
  }

  /// Copies the elements, because the payload does not align them.
  template <typename Element>
  std::span<const Element> read_array(std::vector<Element>& elements) {
    const ByteSpan bytes = reader_.read_bytes(read_value<std::uint32_t>() * sizeof(Element));
    elements.resize(bytes.size() / sizeof(Element));
    copy_bytes(bytes, std::as_writable_bytes(std::span(elements)).data());
    return elements;
  }

  Version read_version() { return {read_value<Generation>(), read_value<std::uint64_t>()}; }

  ChunkKey read_key() { return {read_value<VolumeId>(), read_value<ChunkIndex>()}; }

  bool read_flag() { return read_value<std::uint8_t>() != 0; }

  /// Reads the references of the blocks that hold `size_bytes`.
  std::span<const BlockReference> read_references(std::uint32_t size_bytes) {
    reader_.require_valid(size_bytes <= read_array(references_).size() * kBlockBytes);
    for (const BlockReference& block : references_) {
      reader_.require_valid(geometry_.is_in_data_area({block.address, 1}));
    }
    return references_;
  }

  ChunkRecord read_chunk_record(DiskFormat format) {
    ChunkRecord record{.origin = read_value<BlockOrigin>(), .format = format};
    ChunkAttributes& chunk = record.update.attributes;
    chunk = {.key = read_key(),
             .partition_id = read_value<PartitionId>(),
             .digest = read_value<Digest>(),
             .seal = read_version(),
             .highest_version = read_version()};
    if (format != DiskFormat::kVersion1) {
      chunk.unknown_block_count = read_value<std::uint32_t>();
      chunk.lost_slot_bits = read_value<std::uint8_t>();
      chunk.homes = read_value<HomeTable>();
    }
    if (read_flag()) {
      record.update.layer = read_layer_update(format);
    }
    return record;
  }

  FreeSpaceRecord read_free_space_record() {
    const FreeSpaceRecord record{read_array(runs_)};
    for (const BlockRun& run : record.runs) {
      reader_.require_valid(geometry_.is_in_data_area(run));
    }
    return record;
  }

  BitmapRecord read_bitmap_record() {
    const BitmapRecord record{read_value<std::uint64_t>(), read_array(words_)};
    const std::uint64_t word_count = geometry_.data_block_count / Geometry::kBlocksPerWord;
    reader_.require_valid(record.first_word <= word_count &&
                          record.words.size() <= word_count - record.first_word);
    return record;
  }

  OwnerRecord read_owner_record() {
    OwnerRecord record{read_value<BlockOrigin>(), read_value<std::uint32_t>()};
    record.blocks = read_references(record.size_bytes);
    return record;
  }

  CheckpointPieceRecord read_checkpoint_piece_record() {
    const auto size_bytes = read_value<std::uint32_t>();
    return {size_bytes, read_references(size_bytes)};
  }

  DiskStatusRecord read_disk_status_record() {
    const auto error_counts = read_value<DiskErrorCounts>();
    const auto flags = read_value<std::uint8_t>();
    return {error_counts, (flags & kMigratedFlag) != 0, read_key(),
            (flags & kLeakedBlocksFlag) != 0};
  }

  DroppedWritesRecord read_dropped_writes_record() {
    const DroppedWritesRecord record{read_key(), read_value<PartitionId>(),
                                     read_array(dropped_writes_)};
    for (const DroppedWrite& write : record.writes) {
      reader_.require_valid(write.first_block < write.end_block &&
                            write.end_block <= kBlocksPerChunk);
    }
    return record;
  }

  PagedLayersRecord read_paged_layers_record() {
    PagedLayersRecord record{read_value<std::uint8_t>(),
                             read_key(),
                             {read_value<std::uint32_t>(), read_value<LayerId>(), read_version(),
                              read_value<PresenceMask>()}};
    for (const LayerPageReference& page : read_array(layer_pages_)) {
      reader_.require_valid(geometry_.is_in_data_area({page.block.address, 1}));
      record.layers.pages.push_back(page);
    }
    reader_.require_valid(record.written_page_count <= layer_pages_.size());
    return record;
  }

  CheckpointProgress read_checkpoint_progress() {
    const CheckpointProgress record{read_value<LogPoint>(), read_value<CheckpointProgress::Phase>(),
                                    read_key(), read_value<std::uint64_t>()};
    reader_.require_valid(record.phase <= CheckpointProgress::Phase::kComplete);
    return record;
  }

  ByteReader reader_;
  const Geometry& geometry_;
  PresenceMask presence_{};
  std::vector<IndexEntry> entries_;
  std::vector<BlockRun> runs_;
  std::vector<std::uint64_t> words_;
  std::vector<BlockReference> references_;
  std::vector<LayerPageReference> layer_pages_;
  std::vector<DroppedWrite> dropped_writes_;
};

std::uint8_t encode_flag(bool flag) { return flag ? 1 : 0; }

void write_entries(RecordWriter& writer, std::span<const IndexEntry> entries, DiskFormat format) {
  std::vector<IndexEntry> copies;
  if (format == DiskFormat::kVersion1 && std::ranges::any_of(entries, &IndexEntry::is_unresolved)) {
    for (const IndexEntry& entry : entries) {
      copies.emplace_back(entry).is_unresolved = 0;
    }
    entries = copies;
  }
  writer.write_array(entries);
}

void write_layer_update(RecordWriter& writer, const LayerUpdate& update, DiskFormat format) {
  const SlotMask slots_with_page =
      update.replaced_slots.any() ? get_slots_with_page(update.pages) : SlotMask();
  writer.write_values(update.layer_id, update.action, update.highest_version.generation,
                      update.highest_version.sequence);
  if (format != DiskFormat::kVersion1) {
    writer.write_values(update.data_block_count);
  }
  writer.write_values(static_cast<std::uint8_t>(update.replaced_slots.to_ulong()),
                      static_cast<std::uint8_t>(slots_with_page.to_ulong()),
                      encode_flag(update.restored_presence != nullptr));
  if (update.restored_presence != nullptr) {
    writer.write_values(*update.restored_presence);
  }
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots_with_page[slot]) {
      writer.write_values(update.pages[slot]);
    }
  }
  write_entries(writer, update.entries, format);
}

}  // namespace

void encode_record(const ChunkRecord& record, LogPayload& payload) {
  const auto& [chunk, layer] = record.update;
  const bool is_version_1 = record.format == DiskFormat::kVersion1;
  RecordWriter writer(payload, is_version_1 ? RecordType::kVersion1Chunk : RecordType::kChunk);
  writer.write_values(record.origin, chunk.key.volume_id, chunk.key.chunk_index, chunk.partition_id,
                      chunk.digest, chunk.seal.generation, chunk.seal.sequence,
                      chunk.highest_version.generation, chunk.highest_version.sequence);
  if (!is_version_1) {
    writer.write_values(static_cast<std::uint32_t>(chunk.unknown_block_count),
                        static_cast<std::uint8_t>(chunk.lost_slot_bits), chunk.homes);
  }
  writer.write_values(encode_flag(layer.has_value()));
  if (layer) {
    write_layer_update(writer, *layer, record.format);
  }
}

void encode_record(const ChunkDeletionRecord& record, LogPayload& payload) {
  RecordWriter(payload, RecordType::kChunkDeletion)
      .write_values(record.key.volume_id, record.key.chunk_index);
}

void encode_record(const FreeSpaceRecord& record, LogPayload& payload) {
  RecordWriter(payload, RecordType::kFreeSpace).write_array(record.runs);
}

void encode_record(const BitmapRecord& record, LogPayload& payload) {
  RecordWriter writer(payload, RecordType::kBitmap);
  writer.write_values(record.first_word);
  writer.write_array(record.words);
}

void encode_record(const OwnerRecord& record, LogPayload& payload) {
  RecordWriter writer(payload, RecordType::kOwner);
  writer.write_values(record.origin, record.size_bytes);
  writer.write_array(record.blocks);
}

void encode_record(const CheckpointProgress& record, LogPayload& payload) {
  RecordWriter(payload, RecordType::kCheckpointProgress)
      .write_values(record.start, record.phase, record.next_key.volume_id,
                    record.next_key.chunk_index, record.next_word);
}

void encode_record(const PagedLayersRecord& record, LogPayload& payload) {
  const PagedLayers& layers = record.layers;
  RecordWriter writer(payload, RecordType::kPagedLayers);
  writer.write_values(record.written_page_count, record.key.volume_id, record.key.chunk_index,
                      layers.data_block_count, layers.highest_layer_id,
                      layers.highest_version.generation, layers.highest_version.sequence,
                      layers.presence);
  writer.write_array<LayerPageReference>(layers.pages);
}

void encode_record(const CheckpointPieceRecord& record, LogPayload& payload) {
  RecordWriter writer(payload, RecordType::kCheckpointPiece);
  writer.write_values(record.size_bytes);
  writer.write_array(record.blocks);
}

void encode_record(const DiskStatusRecord& record, LogPayload& payload) {
  RecordWriter(payload, RecordType::kDiskStatus)
      .write_values(record.error_counts,
                    static_cast<std::uint8_t>((record.is_migrated ? kMigratedFlag : 0) |
                                              (record.has_leaked_blocks ? kLeakedBlocksFlag : 0)),
                    record.last_migrated_key.volume_id, record.last_migrated_key.chunk_index);
}

void encode_record(const DroppedWritesRecord& record, LogPayload& payload) {
  RecordWriter writer(payload, RecordType::kDroppedWrites);
  writer.write_values(record.key.volume_id, record.key.chunk_index, record.partition_id);
  writer.write_array(record.writes);
}

bool decode_records(ByteSpan payload, const Geometry& geometry,
                    absl::FunctionRef<void(const LogRecord&)> visitor) {
  RecordReader reader(payload, geometry);
  while (!reader.is_complete()) {
    const LogRecord record = reader.read_record();
    if (reader.has_failed()) {
      return false;
    }
    visitor(record);
  }
  return true;
}

void visit_written_blocks(const LogRecord& record,
                          absl::FunctionRef<void(BlockReference)> function) {
  if (const auto* chunk = std::get_if<ChunkRecord>(&record);
      chunk != nullptr && chunk->origin == BlockOrigin::kWritten && chunk->update.layer) {
    for (const BlockReference& page : chunk->update.layer->pages) {
      if (page.address != 0) {
        function(page);
      }
    }
    for (const IndexEntry& entry : chunk->update.layer->entries) {
      if (entry.kind == EntryKind::kData) {
        function(entry.get_reference());
      }
    }
  } else if (const auto* owner = std::get_if<OwnerRecord>(&record);
             owner != nullptr && owner->origin == BlockOrigin::kWritten) {
    std::ranges::for_each(owner->blocks, function);
  } else if (const auto* paged = std::get_if<PagedLayersRecord>(&record)) {
    for (const LayerPageReference& page :
         std::span(paged->layers.pages).last(paged->written_page_count)) {
      function(page.block);
    }
  } else if (const auto* piece = std::get_if<CheckpointPieceRecord>(&record)) {
    std::ranges::for_each(piece->blocks, function);
  }
}

bool append_to_layer_page(const LayerUpdate& layer, LogPayload& page) {
  // The first byte counts the layers.
  const std::size_t old_size_bytes = std::max<std::size_t>(page.size(), 1);
  page.resize(old_size_bytes);
  const auto layer_count = std::to_integer<std::size_t>(page.front());
  {
    RecordWriter writer(page);
    write_layer_update(writer, layer, DiskFormat::kVersion2);
  }
  if (layer_count == kMaxLayersPerPage || page.size() > kBlockBytes) {
    page.resize(old_size_bytes);
    return false;
  }
  page.front() = static_cast<std::byte>(layer_count + 1);
  return true;
}

bool decode_layer_page(ByteSpan page, const Geometry& geometry,
                       absl::FunctionRef<void(const LayerUpdate&)> visitor) {
  const auto layer_count = std::to_integer<std::size_t>(page.front());
  RecordReader reader(page.subspan(1), geometry);
  for (std::size_t index = 0; index < layer_count; ++index) {
    const LayerUpdate layer = reader.read_layer_update(DiskFormat::kVersion2);
    if (reader.has_failed()) {
      return false;
    }
    visitor(layer);
  }
  return layer_count <= kMaxLayersPerPage;
}

}  // namespace kobalt::storage
