#include "transfer/raw_image.h"

#include <deque>

#include "base/units.h"
#include "transfer/image_format.h"
#include "transfer/operation_window.h"
#include "transfer/volume_reader.h"
#include "transfer/zero_blocks.h"

namespace kobalt {
namespace {

/// A stream's pieces wait in memory until the volume covers them, so each resize serves this many.
constexpr std::size_t kMaxQueuedPieceCount = 256;

void write_nonzero_blocks(Transfer& transfer, OperationWindow& window, Volume& volume,
                          std::uint64_t offset_bytes, const Buffer& data) {
  visit_nonzero_runs(data.get_span(), [&](std::size_t start, std::size_t size_bytes) {
    transfer.copied_bytes += size_bytes;
    volume.write_data(offset_bytes + start, data.slice(start, size_bytes),
                      window.add_operation(size_bytes));
  });
  transfer.loop.run_once(Duration::zero());
}

Buffer pad_to_blocks(const Buffer& data) {
  if (data.size() % kBlockBytes == 0) {
    return data;
  }
  Buffer padded = Buffer::allocate_zeroed(ByteRange{0, data.size()}.align_to_blocks().size_bytes);
  copy_bytes(data.get_span(), padded.data());
  return padded;
}

/// Writes consecutive pieces to a volume that it grows.
class VolumeAppender {
 public:
  VolumeAppender(Transfer& transfer, Volume& volume, VolumeGrower grow_volume)
      : transfer_(transfer), volume_(volume), grow_volume_(grow_volume), window_(transfer.loop) {}

  Result<void> append_blocks(const Buffer& data) {
    bool has_data = false;
    visit_nonzero_runs(data.get_span(), [&](std::size_t, std::size_t) { has_data = true; });
    if (has_data) {
      pieces_.push_back({size_bytes_, data});
    }
    size_bytes_ += data.size();
    // One write per piece keeps the stream and the volume busy at the same time.
    const bool should_write =
        pieces_.size() > kMaxQueuedPieceCount || (!pieces_.empty() && is_first_piece_covered());
    return should_write ? write_first_piece() : window_.get_result();
  }

  Result<void> finish_writes() {
    Result<void> result = grow_volume_(size_bytes_);
    while (result && !pieces_.empty()) {
      result = transfer_.report_position("Copying", pieces_.front().offset_bytes, size_bytes_)
                   .and_then([&] { return write_first_piece(); });
    }
    return result.and_then([&] { return window_.wait_for_operations(); });
  }

 private:
  struct Piece {
    std::uint64_t offset_bytes;
    Buffer data;
  };

  [[nodiscard]] bool is_first_piece_covered() const {
    return pieces_.front().offset_bytes + pieces_.front().data.size() <= volume_.get_size_bytes();
  }

  Result<void> write_first_piece() {
    return (is_first_piece_covered() ? Result<void>() : grow_volume_(size_bytes_)).and_then([&] {
      write_nonzero_blocks(transfer_, window_, volume_, pieces_.front().offset_bytes,
                           pieces_.front().data);
      pieces_.pop_front();
      return window_.get_result();
    });
  }

  Transfer& transfer_;
  Volume& volume_;
  VolumeGrower grow_volume_;
  OperationWindow window_;
  std::deque<Piece> pieces_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace

Result<void> import_raw_file(Transfer& transfer, const ImageSource& file, Volume& volume) {
  OperationWindow window(transfer.loop);
  const std::uint64_t size_bytes = file.get_size_bytes();
  for (std::uint64_t offset = 0;; offset += kTransferBytes) {
    const Result<std::uint64_t> data_offset =
        window.get_result().and_then([&] { return file.find_data(offset); });
    if (!data_offset) {
      return forward_error(data_offset);
    }
    if (*data_offset >= size_bytes) {
      return window.wait_for_operations();
    }
    offset = *data_offset / kTransferBytes * kTransferBytes;
    const ByteRange piece{offset, std::min<std::uint64_t>(kTransferBytes, size_bytes - offset)};
    const Result<Buffer> data =
        transfer.report_position("Copying", offset, size_bytes).and_then([&] {
          return file.read_bytes(piece.align_to_blocks());
        });
    if (!data) {
      return forward_error(data);
    }
    write_nonzero_blocks(transfer, window, volume, offset, *data);
  }
}

Result<StreamSummary> import_raw_stream(Transfer& transfer, InputStream& stream, Volume& volume,
                                        VolumeGrower grow_volume) {
  VolumeAppender appender(transfer, volume, grow_volume);
  for (StreamSummary summary;;) {
    const Result<Buffer> piece =
        transfer.report_progress("Copying: " + format_size(summary.size_bytes)).and_then([&] {
          return stream.read_piece(transfer);
        });
    if (!piece) {
      return forward_error(piece);
    }
    if (piece->empty()) {
      return appender.finish_writes().map([&] { return summary; });
    }
    summary.size_bytes += piece->size();
    summary.tail +=
        to_string_view(piece->get_span().last(std::min(piece->size(), kSignatureAreaBytes)));
    summary.tail.erase(0, summary.tail.size() - std::min(summary.tail.size(), kSignatureAreaBytes));
    if (const Result<void> appended = appender.append_blocks(pad_to_blocks(*piece)); !appended) {
      return forward_error(appended);
    }
  }
}

Result<ContentId> export_raw_image(Transfer& transfer, Volume& volume, Output& output) {
  std::uint64_t end_bytes = 0;
  const auto append_data = [&](std::uint64_t offset_bytes, const Buffer& data) {
    transfer.copied_bytes += data.size();
    const std::uint64_t hole_bytes =
        offset_bytes - std::exchange(end_bytes, offset_bytes + data.size());
    return output.append_zeros(hole_bytes).and_then([&] { return output.append_data(data); });
  };
  // A concurrent resize does not change the image.
  const std::uint64_t size_bytes = volume.get_size_bytes();
  return output.check_capacity(size_bytes)
      .and_then([&] { return read_content(transfer, "Copying", volume, append_data); })
      .and_then([&](ContentId id) {
        return output.append_zeros(size_bytes - end_bytes)
            .and_then([&] { return output.commit_output(); })
            .map([&] { return id; });
      });
}

}  // namespace kobalt
