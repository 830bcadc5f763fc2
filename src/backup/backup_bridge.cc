#include "backup/backup_bridge.h"

#include <algorithm>

#include "backup/block_index.h"

namespace kobalt {
namespace {

/// Keeps a bridge within one frame.
constexpr std::size_t kMaxRangeCount = 500'000;

std::vector<ByteRange> decode_ranges(const proto::BackupBridge& bridge) {
  std::vector<ByteRange> ranges;
  std::uint64_t end_bytes = 0;
  for (int index = 0; index + 1 < bridge.ranges_size(); index += 2) {
    ranges.push_back(
        {end_bytes + bridge.ranges(index) * kBlockBytes, bridge.ranges(index + 1) * kBlockBytes});
    end_bytes = ranges.back().get_end();
  }
  return ranges;
}

/// `ranges` may overlap.
void encode_ranges(std::vector<ByteRange> ranges, proto::BackupBridge& bridge) {
  std::ranges::sort(ranges, {}, &ByteRange::offset_bytes);
  bridge.clear_ranges();
  std::uint64_t end_bytes = 0;
  for (const ByteRange range : ranges) {
    if (const std::uint64_t start_bytes = std::max(range.offset_bytes, end_bytes);
        start_bytes < range.get_end()) {
      bridge.add_ranges((start_bytes - end_bytes) / kBlockBytes);
      bridge.add_ranges((range.get_end() - start_bytes) / kBlockBytes);
      end_bytes = range.get_end();
    }
  }
}

Result<void> extend_bridge(const Repository& repository, const StoredBackup& predecessor,
                           const StoredBackup& backup, proto::BackupBridge bridge) {
  std::vector<ByteRange> ranges = decode_ranges(bridge);
  const auto add_range = [&](ByteRange range) -> Result<void> {
    if (ranges.size() >= kMaxRangeCount) {
      return make_error(ErrorCode::kFailedPrecondition, "the backups differ in over {} ranges",
                        kMaxRangeCount);
    }
    ranges.push_back(range);
    return {};
  };
  return visit_index_differences(repository, predecessor.manifest.root(), backup.manifest.root(),
                                 add_range)
      .and_then([&] {
        encode_ranges(std::move(ranges), bridge);
        return repository.write_record(predecessor.id, BackupRecordKind::kBridge, bridge);
      });
}

}  // namespace

Result<void> write_bridge(const Repository& repository, const StoredBackup& backup) {
  Result<BackupListing> listing = repository.list_records(backup.id.family);
  if (!listing) {
    return forward_error(listing);
  }
  std::erase_if(*listing, [](const auto& entry) { return !entry.second.is_complete(); });
  if (listing->size() < 2 || listing->rbegin()->first != backup.id) {
    return {};
  }
  Result<proto::BackupBridge> bridge;
  bridge->set_snapshot_fingerprint(backup.manifest.snapshot_fingerprint());
  if (listing->rbegin()->second.has_bridge) {
    bridge = read_bridge(repository, backup.id);
  }
  return bridge.and_then([&](const proto::BackupBridge& own) {
    return repository.read_manifest(std::next(listing->rbegin())->first)
        .and_then([&](const StoredBackup& predecessor) {
          return extend_bridge(repository, predecessor, backup, own);
        });
  });
}

Result<proto::BackupBridge> read_bridge(const Repository& repository, BackupId id) {
  return repository.read_record<proto::BackupBridge>(id, BackupRecordKind::kBridge);
}

void add_bridge_ranges(std::vector<ByteRange> ranges, proto::BackupBridge& bridge) {
  std::ranges::copy(decode_ranges(bridge), std::back_inserter(ranges));
  encode_ranges(std::move(ranges), bridge);
}

Result<void> BridgedSource::visit_changes(ChangeVisitor visitor) {
  const std::vector<ByteRange> ranges = decode_ranges(bridge_);
  auto next = ranges.begin();
  std::uint64_t visited_bytes = 0;
  const auto visit_ranges_before = [&](std::uint64_t limit_bytes) {
    Result<void> result;
    for (; result && next != ranges.end(); ++next) {
      const std::uint64_t start_bytes = std::max(next->offset_bytes, visited_bytes);
      if (const std::uint64_t end_bytes = std::min(next->get_end(), limit_bytes);
          start_bytes < end_bytes) {
        result = visitor({start_bytes, end_bytes - start_bytes}, /*is_zero=*/false);
      }
      if (next->get_end() > limit_bytes) {
        break;
      }
    }
    return result;
  };
  const auto visit_change = [&](ByteRange range, bool is_zero) {
    return visit_ranges_before(range.offset_bytes).and_then([&] {
      visited_bytes = range.get_end();
      return visitor(range, is_zero);
    });
  };
  return source_.visit_changes(visit_change).and_then([&] {
    return visit_ranges_before(size_bytes_);
  });
}

}  // namespace kobalt
