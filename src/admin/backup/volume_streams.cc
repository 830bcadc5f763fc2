#include "admin/backup/volume_streams.h"

#include <deque>

#include "backup/task_pipeline.h"
#include "base/units.h"

namespace kobalt {
namespace {

/// One listing covers this much of a volume, so empty segments are listed in parallel.
constexpr std::uint64_t kSegmentBytes = 16 * kGiB;
/// Per thread. It is small, so that guests' requests never queue behind many of a backup.
constexpr std::size_t kMaxOperationCount = 4;

/// Calls `start(item, Callback<T>)` on the loop for each item, and passes the results to `consume`.
template <typename T, typename Item, typename Start, typename Consume>
Result<void> run_operations(BackupAttempt& attempt, std::span<const Item> items, Start start,
                            Consume consume) {
  std::deque<std::future<Result<T>>> operations;
  Result<void> result;
  for (auto item = items.begin(); !operations.empty() || (result && item != items.end());) {
    if (result && item != items.end() && operations.size() < kMaxOperationCount) {
      operations.push_back(attempt.start_on_loop<T>(std::bind_front(start, std::cref(*item++))));
      result = attempt.check_cancellation();
      continue;
    }
    const Result<void> consumed = operations.front().get().map(consume);
    operations.pop_front();
    result = result ? consumed : result;
  }
  return result;
}

}  // namespace

Result<void> SnapshotSource::visit_changes(ChangeVisitor visitor) {
  using Segment = std::pair<ByteRange, std::vector<AllocationExtent>>;
  std::vector<ByteRange> ranges;
  for (std::uint64_t offset = 0; changes_ != nullptr && offset < size_bytes_;
       offset += kSegmentBytes) {
    ranges.push_back({offset, std::min(kSegmentBytes, size_bytes_ - offset)});
  }
  const auto begin_segment = [&](ByteRange range) {
    return read_allocation(range).map(
        [&](std::vector<AllocationExtent> extents) { return Segment(range, std::move(extents)); });
  };
  return process_in_parallel(ranges, begin_segment, [&](Segment segment) {
    return visit_segment(segment.first, std::move(segment.second), visitor);
  });
}

Result<std::vector<AllocationExtent>> SnapshotSource::read_allocation(ByteRange range) {
  const auto start_query = [this, range](Callback<std::vector<AllocationExtent>> callback) {
    changes_->get_allocation(range.offset_bytes, range.size_bytes, std::move(callback));
  };
  return attempt_.check_cancellation().and_then(
      [&] { return attempt_.start_on_loop<std::vector<AllocationExtent>>(start_query).get(); });
}

Result<void> SnapshotSource::visit_segment(ByteRange range, std::vector<AllocationExtent> extents,
                                           ChangeVisitor visitor) {
  while (true) {
    for (const AllocationExtent& extent : extents) {
      const ByteRange covered{range.offset_bytes, extent.size_bytes};
      range.remove_prefix(covered);
      if (extent.has_data || (extent.is_written && discards_ != Discards::kUnchanged)) {
        if (Result<void> visited =
                visitor(covered, !extent.has_data && discards_ == Discards::kZero);
            !visited) {
          return visited;
        }
      }
    }
    if (range.size_bytes == 0) {
      return {};
    }
    Result<std::vector<AllocationExtent>> next = read_allocation(range);
    if (!next) {
      return forward_error(next);
    }
    extents = std::move(*next);
  }
}

Result<std::vector<Buffer>> SnapshotSource::read_ranges(std::span<const ByteRange> ranges) {
  std::vector<Buffer> buffers;
  const auto start_read = [this](ByteRange range, Callback<Buffer> callback) {
    content_.read_data(range.offset_bytes, range.size_bytes, std::move(callback));
  };
  const auto keep_data = [&](Buffer data) {
    attempt_.add_progress(data.size());
    buffers.push_back(std::move(data));
  };
  return run_operations<Buffer>(attempt_, ranges, start_read, keep_data).map([&] {
    return std::move(buffers);
  });
}

RestoreSink make_volume_sink(BackupAttempt& attempt, Volume& volume) {
  return [&](std::span<const RestoredRange> ranges) {
    const auto start_write = [&](const RestoredRange& range, Callback<void> callback) {
      attempt.add_progress(range.data.size());
      volume.write_data(range.offset_bytes, range.data, std::move(callback));
    };
    return run_operations<void>(attempt, ranges, start_write, [] {});
  };
}

}  // namespace kobalt
