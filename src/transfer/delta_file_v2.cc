#include "transfer/delta_file_v2.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/byte_codec.h"
#include "base/content_hash.h"
#include "transfer/volume_reader.h"
#include "transfer/zero_blocks.h"

namespace kobalt {
namespace {

constexpr std::size_t kRecordHeaderBytes = 24;
constexpr std::size_t kHashBytes = sizeof(std::uint64_t);
constexpr std::size_t kMaxPayloadBytes =
    kTransferBytes + (kTransferBytes / kBlockBytes * kHashBytes);

std::uint64_t hash_block(ByteSpan block) {
  return is_zero_block(block) ? 0 : compute_content_hash(block);
}

/// `record` includes the space for the hash.
std::uint64_t hash_record(ByteSpan record, std::uint64_t chain_hash) {
  return compute_content_hash(record.first(record.size() - kHashBytes), chain_hash);
}

/// Returns whether each block of `present` is either the base's or the result's. An empty `result`
/// stands for zeros. Clears `is_exact_base` if a block is not the base's.
bool has_only_known_blocks(ByteSpan present, ByteSpan base_hashes, ByteSpan result,
                           bool& is_exact_base) {
  ByteReader hashes(base_hashes);
  for (std::size_t start = 0; start < present.size(); start += kBlockBytes) {
    const ByteSpan block = present.subspan(start, kBlockBytes);
    const bool is_base = hashes.read_fixed<std::uint64_t>() == hash_block(block);
    const bool is_result = result.empty()
                               ? is_zero_block(block)
                               : std::memcmp(block.data(), &result[start], kBlockBytes) == 0;
    is_exact_base = is_exact_base && is_base;
    if (!is_base && !is_result) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool DeltaFileV2::is_full_copy(ByteSpan head) {
  ByteReader reader(head);
  reader.read_bytes(Cursor().offset_bytes + kRecordHeaderBytes);
  return find_delta_version(head) == kVersion && reader.read_string().empty() &&
         !reader.has_failed();
}

Result<DeltaHeader> DeltaFileV2::verify_file(const Transfer& transfer) {
  const auto ignore_change = [](const Change& /*change*/) { return Result<void>(); };
  return read_header()
      .and_then([&] { return visit_changes(transfer, "Verifying the file", ignore_change); })
      .map([&] { return header_; });
}

Result<bool> DeltaFileV2::matches_base(const Transfer& transfer, Volume& volume,
                                       ContentIdSource get_volume_id) {
  bool is_match = true;
  is_exact_base_ = true;
  ContentId id_change;
  const auto compare_blocks = [&](const Change& change, const Buffer& present) {
    is_match = is_match && has_only_known_blocks(present.get_span(), change.base_hashes.get_span(),
                                                 change.data.get_span(), is_exact_base_);
    id_change.replace_blocks(change.range.offset_bytes, present.get_span(), change.data.get_span());
    return Result<void>();
  };
  ReadPipeline pipeline(transfer.loop);
  const auto read_range = [&](const Change& change) {
    return is_match
               ? pipeline.add_read(volume, change.range, std::bind_front(compare_blocks, change))
               : Result<void>();
  };
  return visit_changes(transfer, "Verifying the base", read_range)
      .and_then([&] { return pipeline.consume_remaining_reads(); })
      .and_then([&]() -> Result<bool> {
        if (!is_match) {
          return false;
        }
        return get_volume_id().map([&](ContentId id) { return (id += id_change) == result_id_; });
      });
}

Result<DeltaFileV2::Record> DeltaFileV2::read_record(Cursor& cursor) const {
  const Result<Buffer> size_field =
      get_file().read_bytes({cursor.offset_bytes, sizeof(std::uint32_t)});
  if (!size_field) {
    return forward_error(size_field);
  }
  const auto payload_bytes = ByteReader(size_field->get_span()).read_fixed<std::uint32_t>();
  const ByteRange location{cursor.offset_bytes, kRecordHeaderBytes + payload_bytes + kHashBytes};
  if (payload_bytes > kMaxPayloadBytes || location.get_end() > get_file().get_size_bytes()) {
    return make_damage_error(cursor.offset_bytes);
  }
  return get_file().read_bytes(location).and_then([&](const Buffer& bytes) -> Result<Record> {
    const std::uint64_t hash = hash_record(bytes.get_span(), cursor.chain_hash);
    if (ByteReader(bytes.get_span().last(kHashBytes)).read_fixed<std::uint64_t>() != hash) {
      return make_damage_error(cursor.offset_bytes);
    }
    cursor = {location.get_end(), hash};
    ByteReader reader(bytes.get_span().subspan(size_field->size()));
    return Record{reader.read_fixed<DeltaRecordKind>(),
                  {reader.read_fixed<std::uint64_t>(), reader.read_fixed<std::uint64_t>()},
                  bytes.slice(kRecordHeaderBytes, payload_bytes)};
  });
}

Result<void> DeltaFileV2::read_header() {
  return read_record(first_change_).and_then([&](const Record& record) -> Result<void> {
    ByteReader reader(record.payload.get_span());
    header_ = {record.range.size_bytes, std::string(reader.read_string()),
               std::string(reader.read_string())};
    if (record.kind != DeltaRecordKind::kHeader || !reader.is_complete()) {
      return make_damage_error(0);
    }
    return {};
  });
}

std::optional<DeltaFile::Change> DeltaFileV2::decode_change(const Record& record) const {
  const ByteRange range = record.range;
  const std::size_t hash_bytes = range.size_bytes / kBlockBytes * kHashBytes;
  const std::size_t data_bytes = record.kind == DeltaRecordKind::kData ? range.size_bytes : 0;
  if ((record.kind != DeltaRecordKind::kData && record.kind != DeltaRecordKind::kDiscard) ||
      !is_valid_range(range, header_.volume_bytes) || range.size_bytes == 0 ||
      range.size_bytes > kTransferBytes || record.payload.size() != hash_bytes + data_bytes) {
    return std::nullopt;
  }
  return Change{range, record.payload.slice(hash_bytes, data_bytes),
                record.payload.slice(0, hash_bytes)};
}

bool DeltaFileV2::accept_end(const Record& record, const Cursor& cursor) {
  if (!end_hash_) {
    end_hash_ = cursor.chain_hash;
    result_id_ = ContentId::decode_bytes(to_string_view(record.payload.get_span()));
  }
  return result_id_ && end_hash_ == cursor.chain_hash &&
         (cursor.offset_bytes == get_file().get_size_bytes() || get_file().is_block_device());
}

Result<void> DeltaFileV2::visit_changes(const Transfer& transfer, std::string_view activity,
                                        ChangeVisitor visitor) {
  std::uint64_t previous_end_bytes = 0;
  for (Cursor cursor = first_change_;;) {
    const std::uint64_t record_offset = cursor.offset_bytes;
    const Result<Record> record =
        transfer.report_position(activity, record_offset, get_file().get_size_bytes())
            .and_then([&] { return read_record(cursor); });
    if (!record) {
      return forward_error(record);
    }
    if (record->kind == DeltaRecordKind::kEnd) {
      return accept_end(*record, cursor) ? Result<void>() : make_damage_error(record_offset);
    }
    const std::optional<Change> change = decode_change(*record);
    if (!change || change->range.offset_bytes < previous_end_bytes) {
      return make_damage_error(record_offset);
    }
    previous_end_bytes = change->range.get_end();
    if (Result<void> visited = visitor(*change); !visited) {
      return visited;
    }
  }
}

Result<void> DeltaWriter::write_header(const DeltaHeader& header, ContentId base_id) {
  result_id_ = base_id;
  std::string prefix(kDeltaMagic);
  StringWriter(prefix).write_fixed(DeltaFileV2::kVersion);
  std::string names;
  StringWriter writer(names);
  writer.write_string(header.base_snapshot);
  writer.write_string(header.snapshot);
  return output_.append_data(Buffer::copy_from(to_byte_span(prefix))).and_then([&] {
    return write_record(DeltaRecordKind::kHeader, {0, header.volume_bytes}, {to_byte_span(names)});
  });
}

Result<void> DeltaWriter::write_change(ByteRange range, ByteSpan base_data, ByteSpan data) {
  KOBALT_CHECK(range.offset_bytes >= previous_end_bytes_ && range.size_bytes <= kTransferBytes);
  KOBALT_CHECK(base_data.size() <= range.size_bytes &&
               (data.empty() || data.size() == range.size_bytes));
  previous_end_bytes_ = range.get_end();
  result_id_.replace_blocks(range.offset_bytes, base_data, data);
  std::vector<std::uint64_t> base_hashes(range.size_bytes / kBlockBytes);
  for (std::size_t start = 0; start < base_data.size(); start += kBlockBytes) {
    base_hashes[start / kBlockBytes] = hash_block(base_data.subspan(start, kBlockBytes));
  }
  return write_record(data.empty() ? DeltaRecordKind::kDiscard : DeltaRecordKind::kData, range,
                      {std::as_bytes(std::span(base_hashes)), data});
}

Result<ContentId> DeltaWriter::finish_file() {
  return write_record(DeltaRecordKind::kEnd, {}, {to_byte_span(result_id_.encode_bytes())})
      .and_then([&] { return output_.commit_output(); })
      .map([&] { return result_id_; });
}

Result<void> DeltaWriter::write_record(DeltaRecordKind kind, ByteRange range,
                                       std::initializer_list<ByteSpan> payload_parts) {
  std::uint32_t payload_bytes = 0;
  for (const ByteSpan part : payload_parts) {
    payload_bytes += part.size();
  }
  const Buffer record = Buffer::allocate(kRecordHeaderBytes + payload_bytes + kHashBytes);
  SpanWriter writer(record.get_span());
  writer.write_fixed(payload_bytes);
  writer.write_fixed(kind);
  writer.write_fixed(range.offset_bytes);
  writer.write_fixed(range.size_bytes);
  for (const ByteSpan part : payload_parts) {
    writer.write_bytes(part);
  }
  chain_hash_ = hash_record(record.get_span(), chain_hash_);
  writer.write_fixed(chain_hash_);
  return output_.append_data(record);
}

}  // namespace kobalt
