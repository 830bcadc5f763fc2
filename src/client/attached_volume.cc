#include "client/attached_volume.h"

#include <memory>

#include "base/mutation.h"
#include "client/client_context.h"
#include "client/range_splitter.h"
#include "protocol/monitor_methods.h"

namespace kobalt {
namespace {

/// A process that exits after a detach loses the requests that it has queued for third replicas.
constexpr Duration kDetachDrainTimeout = std::chrono::milliseconds(100);
constexpr Duration kHandOverDrainTimeout = std::chrono::milliseconds(10);
constexpr Duration kDetachSweepTimeout = std::chrono::seconds(2);
constexpr Duration kDetachTimeout = std::chrono::seconds(10);
constexpr std::uint64_t kMaxAllocationQueryBytes = kMaxConcurrentPieceCount * kChunkBytes;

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

AttachedVolume::AttachedVolume(ClientContext& context, const proto::VolumeInfo& volume,
                               bool is_clean)
    : attachment_(context, volume, is_clean),
      writer_(attachment_),
      rate_limiter_(attachment_.get_loop()),
      depth_limiter_(attachment_.get_loop(),
                     attachment_.get_servers().get_tuning().max_volume_depth),
      meter_(context.meter, volume),
      drain_timer_(attachment_.get_loop()) {
  attachment_.set_settings_handler(std::bind_front(&AttachedVolume::apply_settings, this));
  apply_settings(volume);
}

bool AttachedVolume::apply_settings(const proto::VolumeInfo& volume) {
  size_bytes_ = volume.size_bytes();
  if (!is_detaching_) {
    rate_limiter_.set_limits(volume.limits());
  }
  if (volume.is_flattening() && !flattener_ && !is_detaching_) {
    flattener_.emplace(attachment_, writer_, size_bytes_);
  }
  return !settings_handler_ || settings_handler_(volume);
}

Result<void> AttachedVolume::validate_operation(Access access, ByteRange range,
                                                std::uint64_t max_bytes) const {
  if (is_detaching_) {
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is detached or detaching",
                      attachment_.get_name());
  }
  if (attachment_.is_fenced()) {
    return attachment_.make_fenced_error();
  }
  if (access == Access::kWrite && is_read_only()) {
    return make_error(ErrorCode::kPermissionDenied, "snapshot '{}' is read-only; clone it to write",
                      attachment_.get_name());
  }
  if (range.offset_bytes % kSectorBytes != 0 || range.size_bytes % kSectorBytes != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset_bytes={} and size_bytes={} must be multiples of {}",
                      range.offset_bytes, range.size_bytes, kSectorBytes);
  }
  if (range.offset_bytes > size_bytes_ || range.size_bytes > size_bytes_ - range.offset_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset_bytes={} size_bytes={} exceeds the {} bytes of volume '{}'",
                      range.offset_bytes, range.size_bytes, size_bytes_, attachment_.get_name());
  }
  if (range.size_bytes > max_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes={} exceeds the limit of {}",
                      range.size_bytes, max_bytes);
  }
  return {};
}

template <typename T>
bool AttachedVolume::admit_operation(Access access, ByteRange range, std::uint64_t max_bytes,
                                     Callback<T>& callback) {
  Result<void> validity = validate_operation(access, range, max_bytes);
  if (validity && range.size_bytes > 0) {
    ++pending_count_;
    return true;
  }
  attachment_.get_loop().defer_task(
      lifetime_.guard([validity = std::move(validity), callback = std::move(callback)]() mutable {
        callback(validity ? Result<T>() : forward_error(validity));
      }));
  return false;
}

template <typename T>
void AttachedVolume::complete_operation(Callback<T>& callback,
                                        std::type_identity_t<Result<T>> result) {
  if (--pending_count_ == 0 && detach_callback_) {
    stop_before_detach();
  }
  callback(std::move(result));
}

template <typename Function>
void AttachedVolume::submit_transfer(RequestKind kind, std::uint64_t size_bytes, Function start) {
  rate_limiter_.submit_operation(size_bytes, [=, this, start = std::move(start)]() mutable {
    // The metered latency omits only the delay of the volume's configured limits.
    depth_limiter_.submit_operation(
        [metered = meter_.start_operation(kind, size_bytes),
         start = std::move(start)](DepthLimiter::IntervalIndex start_interval) mutable {
          start(Transfer{metered, start_interval});
        });
  });
}

template <typename T>
void AttachedVolume::complete_transfer(const Transfer& transfer, Callback<T>& callback,
                                       std::type_identity_t<Result<T>> result) {
  meter_.finish_operation(transfer.metered, result.has_value());
  depth_limiter_.finish_operation(transfer.start_interval);
  complete_operation(callback, std::move(result));
}

void AttachedVolume::read_data(std::uint64_t offset_bytes, std::uint32_t size_bytes,
                               Callback<Buffer> callback) {
  const ByteRange range{offset_bytes, size_bytes};
  if (admit_operation(Access::kRead, range, kMaxIoBytes, callback)) {
    submit_transfer(RequestKind::kRead, size_bytes,
                    [this, range, callback = std::move(callback)](Transfer transfer) mutable {
                      read_range(range, transfer, std::move(callback));
                    });
  }
}

void AttachedVolume::read_range(ByteRange range, Transfer transfer, Callback<Buffer> callback) {
  if (range.get_chunk_prefix() != range) {
    read_chunks(range, transfer, std::move(callback));
    return;
  }
  attachment_.read_blocks({range.get_chunk_index(), range.get_blocks()},
                          [this, range, transfer,
                           callback = std::move(callback)](Result<ChunkFragment> fragment) mutable {
                            complete_transfer(
                                transfer, callback, fragment.map([range](ChunkFragment& blocks) {
                                  return expand_fragment(std::move(blocks), range.get_blocks())
                                      .slice(range.offset_bytes % kBlockBytes, range.size_bytes);
                                }));
                          });
}

void AttachedVolume::read_chunks(ByteRange range, Transfer transfer, Callback<Buffer> callback) {
  const ByteRange blocks = range.align_to_blocks();
  const Buffer output = Buffer::allocate(blocks.size_bytes);
  process_pieces(
      blocks, &ByteRange::get_chunk_prefix,
      [this, blocks, output](ByteRange piece, Callback<void> piece_callback) {
        attachment_.read_blocks(
            {piece.get_chunk_index(), piece.get_blocks()},
            [piece, piece_callback = std::move(piece_callback),
             target = output.slice(piece.offset_bytes - blocks.offset_bytes, piece.size_bytes)](
                const Result<ChunkFragment>& fragment) mutable {
              piece_callback(fragment.map([&](const ChunkFragment& content) {
                copy_fragment(content, piece.get_blocks(), target.get_span());
              }));
            });
      },
      [this, transfer, data = output.slice(range.offset_bytes % kBlockBytes, range.size_bytes),
       callback = std::move(callback)](const Result<void>& result) mutable {
        complete_transfer(transfer, callback, result.map([&] { return data; }));
      });
}

void AttachedVolume::write_data(std::uint64_t offset_bytes, Buffer data, Callback<void> callback) {
  const ByteRange range{offset_bytes, data.size()};
  if (admit_operation(Access::kWrite, range, kMaxIoBytes, callback)) {
    submit_write(range, std::move(data), std::move(callback));
  }
}

void AttachedVolume::discard_range(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                                   Callback<void> callback) {
  const ByteRange range{offset_bytes, size_bytes};
  if (admit_operation(Access::kWrite, range, size_bytes_, callback)) {
    submit_write(range, {}, std::move(callback));
  }
}

void AttachedVolume::submit_write(ByteRange range, Buffer data, Callback<void> callback) {
  const std::size_t size_bytes = data.size();
  submit_transfer(RequestKind::kWrite, size_bytes,
                  [this, range, data = std::move(data),
                   callback = std::move(callback)](Transfer transfer) mutable {
                    write_range(range, std::move(data), transfer, std::move(callback));
                  });
}

void AttachedVolume::write_range(ByteRange range, Buffer data, Transfer transfer,
                                 Callback<void> callback) {
  auto completion = [this, transfer, callback = std::move(callback)](Result<void> result) mutable {
    complete_transfer(transfer, callback, std::move(result));
  };
  if (range.get_write_prefix() == range) {
    writer_.write_piece(range, std::move(data), std::move(completion));
    return;
  }
  process_pieces(
      range, &ByteRange::get_write_prefix,
      [this, range, data = std::move(data)](ByteRange piece, Callback<void> piece_callback) {
        Buffer piece_data =
            data.empty() ? data
                         : data.slice(piece.offset_bytes - range.offset_bytes, piece.size_bytes);
        writer_.write_piece(piece, std::move(piece_data), std::move(piece_callback));
      },
      std::move(completion));
}

void AttachedVolume::get_allocation(std::uint64_t offset_bytes, std::uint64_t size_bytes,
                                    Callback<std::vector<AllocationExtent>> callback) {
  if (!admit_operation(Access::kRead, {offset_bytes, size_bytes}, size_bytes_, callback)) {
    return;
  }
  const ByteRange range{
      offset_bytes, std::min(size_bytes, kMaxAllocationQueryBytes - (offset_bytes % kChunkBytes))};
  auto fragments = std::make_shared<absl::btree_map<ChunkIndex, ChunkFragment>>();
  process_pieces(
      range, &ByteRange::get_chunk_prefix,
      [this, fragments](ByteRange piece, Callback<void> piece_callback) {
        attachment_.read_blocks(
            {piece.get_chunk_index(), piece.get_blocks(), ReadContent::kVersionsOnly},
            [piece, fragments,
             piece_callback = std::move(piece_callback)](Result<ChunkFragment> fragment) mutable {
              piece_callback(fragment.map([&](ChunkFragment& versions) {
                fragments->emplace(piece.get_chunk_index(), std::move(versions));
              }));
            });
      },
      [this, range, fragments, callback = std::move(callback)](const Result<void>& result) mutable {
        complete_operation(callback,
                           result.map([&] { return build_allocation(range, *fragments); }));
      });
}

void AttachedVolume::drain_replication(Callback<void> callback) {
  attachment_.get_drain().wait_for_writes(
      lifetime_.guard([this, callback = std::move(callback)]() mutable {
        callback(is_fenced() ? attachment_.make_fenced_error() : Result<void>());
      }));
}

void AttachedVolume::detach_volume(Callback<void> callback) {
  request_detach(DetachKind::kFinal, std::move(callback));
}

void AttachedVolume::suspend_volume(Callback<void> callback) {
  request_detach(DetachKind::kSuspension, std::move(callback));
}

void AttachedVolume::hand_over_volume(Callback<void> callback) {
  request_detach(DetachKind::kHandOver, std::move(callback));
}

void AttachedVolume::request_detach(DetachKind kind, Callback<void> callback) {
  if (detach_callback_) {
    attachment_.get_loop().defer_task(
        lifetime_.guard([this, callback = std::move(callback)]() mutable {
          callback(make_error(ErrorCode::kFailedPrecondition, "volume '{}' is already detaching",
                              attachment_.get_name()));
        }));
    return;
  }
  is_detaching_ = true;
  rate_limiter_.set_limits({});
  detach_kind_ = kind;
  detach_callback_ = std::move(callback);
  if (pending_count_ == 0) {
    stop_before_detach();
  }
}

void AttachedVolume::stop_before_detach() {
  if (is_read_only()) {
    drain_timer_.start({}, [this] { std::exchange(detach_callback_, nullptr)({}); });
  } else if (flattener_) {
    flattener_->stop_copying([this] { drain_before_detach(); });
  } else {
    drain_before_detach();
  }
}

void AttachedVolume::drain_before_detach() {
  drain_timer_.start(
      detach_kind_ == DetachKind::kHandOver ? kHandOverDrainTimeout : kDetachDrainTimeout,
      [this] { sweep_before_detach(); });
  attachment_.get_drain().wait_for_writes(lifetime_.guard([this] {
    if (drain_timer_.is_pending()) {
      drain_timer_.cancel();
      sweep_before_detach();
    }
  }));
}

void AttachedVolume::sweep_before_detach() {
  // Unless the detach is final, a guest is waiting, and the next attachment can open the chunks.
  attachment_.get_sweep().finish_sweep(
      detach_kind_ == DetachKind::kFinal ? kDetachSweepTimeout : Duration(),
      lifetime_.guard([this] { release_attachment(); }));
}

void AttachedVolume::release_attachment() {
  attachment_.get_context().leases.remove_attachment(attachment_);
  proto::DetachVolumeRequest request;
  request.set_volume_id(attachment_.get_volume_id());
  request.set_generation(attachment_.get_generation());
  request.set_keeps_holder(detach_kind_ != DetachKind::kFinal);
  // No operation is pending, so every write was acknowledged or has closed its chunk.
  request.set_is_clean(!is_fenced() && (attachment_.get_opener().is_every_chunk_open() ||
                                        is_mutated("r6_always_detach_clean")));
  attachment_.get_servers().get_monitors().call_method(
      kDetachVolume, request, kDetachTimeout,
      lifetime_.guard([this](const Result<proto::Empty>& reply) {
        std::exchange(detach_callback_, nullptr)(reply.map([](const proto::Empty& /*empty*/) {}));
      }));
}

}  // namespace kobalt
