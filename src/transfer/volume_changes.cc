#include "transfer/volume_changes.h"

#include <algorithm>

#include "transfer/delta_file_v2.h"
#include "transfer/volume_reader.h"
#include "transfer/zero_blocks.h"

namespace kobalt {
namespace {

/// The parameters are those of DeltaWriter::write_change.
using ChangeVisitor =
    absl::FunctionRef<Result<void>(ByteRange range, ByteSpan base_data, ByteSpan data)>;

/// Visits the runs of blocks of `range` in which `data` differs from `base_data` or extends it.
Result<void> visit_differing_blocks(ByteRange range, ByteSpan base_data, ByteSpan data,
                                    ChangeVisitor visitor) {
  const auto is_unchanged = [&](std::size_t offset) {
    return offset < base_data.size() && to_string_view(base_data.subspan(offset, kBlockBytes)) ==
                                            to_string_view(data.subspan(offset, kBlockBytes));
  };
  Result<void> result;
  std::size_t start = 0;
  for (std::size_t end = 0; result && end <= data.size(); end += kBlockBytes) {
    if (end < data.size() && !is_unchanged(end)) {
      continue;
    }
    if (start < end) {
      const ByteSpan base_prefix = base_data.first(std::min(end, base_data.size()));
      result = visitor({range.offset_bytes + start, end - start}, base_prefix.subspan(start),
                       data.subspan(start, end - start));
    }
    start = end + kBlockBytes;
  }
  return result;
}

/// Visits the changes in ascending order. Leaves out discards of what the base does not hold, and
/// writes of what it holds already, such as the copies of a flatten.
Result<void> read_changes(const Transfer& transfer, std::string_view activity,
                          const VolumeChanges& source, ChangeVisitor visitor) {
  // The volume may have grown since the base.
  const auto clip_to_base = [&](ByteRange range) {
    const std::uint64_t end_bytes =
        std::clamp(source.base.get_size_bytes(), range.offset_bytes, range.get_end());
    return ByteRange{range.offset_bytes, end_bytes - range.offset_bytes};
  };
  Buffer base_data;
  ReadPipeline pipeline(transfer.loop);
  const auto read_overwritten_piece = [&](ByteRange piece) {
    const auto keep_base_data = [&](const Buffer& data) {
      base_data = data;
      return Result<void>();
    };
    const auto visit_piece = [&, piece](const Buffer& data) {
      return visit_differing_blocks(piece, base_data.get_span(), data.get_span(), visitor);
    };
    return pipeline.add_read(source.base, clip_to_base(piece), keep_base_data).and_then([&] {
      return pipeline.add_read(source.changes, piece, visit_piece);
    });
  };
  const auto read_discarded_piece = [&](ByteRange piece) {
    return pipeline.add_read(source.base, piece, [&, piece](const Buffer& data) {
      return visitor(piece, data.get_span(), {});
    });
  };
  const auto read_discarded_range = [&](ByteRange range) {
    return visit_written_ranges(transfer, activity, source.base, clip_to_base(range),
                                read_discarded_piece);
  };
  return visit_written_ranges(transfer, activity, source.changes,
                              {0, source.changes.get_size_bytes()}, read_overwritten_piece,
                              read_discarded_range)
      .and_then([&] { return pipeline.consume_remaining_reads(); });
}

}  // namespace

Result<ContentId> derive_content_id(const Transfer& transfer, const VolumeChanges& source) {
  ContentId id = source.base_id;
  const auto apply_change = [&](ByteRange range, ByteSpan base_data, ByteSpan data) {
    id.replace_blocks(range.offset_bytes, base_data, data);
    return Result<void>();
  };
  return read_changes(transfer, "Hashing the changes", source, apply_change).map([&] {
    return id;
  });
}

Result<ContentId> export_delta(Transfer& transfer, const VolumeChanges& source,
                               const DeltaHeader& header, Output& output) {
  DeltaWriter writer(output);
  const auto write_change = [&](ByteRange range, ByteSpan base_data, ByteSpan data) {
    transfer.copied_bytes += data.size();
    return writer.write_change(range, base_data, data);
  };
  return writer.write_header(header, source.base_id)
      .and_then([&] { return read_changes(transfer, "Copying", source, write_change); })
      .and_then([&] { return writer.finish_file(); });
}

Result<ContentId> export_full_delta(Transfer& transfer, Volume& volume, const DeltaHeader& header,
                                    Output& output) {
  DeltaWriter writer(output);
  const auto write_data = [&](std::uint64_t offset_bytes, const Buffer& data) {
    Result<void> result;
    visit_nonzero_runs(data.get_span(), [&](std::size_t start, std::size_t size_bytes) {
      transfer.copied_bytes += size_bytes;
      result = result.and_then([&] {
        return writer.write_change({offset_bytes + start, size_bytes}, {},
                                   data.get_span().subspan(start, size_bytes));
      });
    });
    return result;
  };
  return writer.write_header(header, {})
      .and_then([&] { return read_data(transfer, "Copying", volume, write_data); })
      .and_then([&] { return writer.finish_file(); });
}

}  // namespace kobalt
