#include "backup/backup_content.h"

#include <set>
#include <utility>

#include "backup/index_writer.h"
#include "backup/task_pipeline.h"
#include "transfer/zero_blocks.h"

namespace kobalt {
namespace {

constexpr std::size_t kFrameBytes = 1 << 20;
constexpr std::size_t kMaxPackChangeCount = 4096;

struct ChangedRange {
  /// Within one leaf, and within kFrameBytes unless `is_zero`.
  ByteRange range;
  bool is_zero = false;
};

struct UploadedPack {
  std::vector<BackupExtent> extents;
  std::uint64_t size_bytes = 0;
};

/// Groups the nonzero blocks of one pack into frames. A frame lies within one leaf.
class FrameAssembler {
 public:
  explicit FrameAssembler(PackBuilder& pack) : pack_(pack) {}

  void add_zeros(ByteRange range) {
    if (range.size_bytes > 0) {
      extents_.push_back({range.offset_bytes / kBlockBytes,
                          static_cast<std::uint32_t>(range.size_bytes / kBlockBytes)});
    }
  }

  void add_data(std::uint64_t offset_bytes, const Buffer& data) {
    std::size_t end = 0;
    visit_nonzero_runs(data.get_span(), [&](std::size_t start, std::size_t size_bytes) {
      add_zeros({offset_bytes + end, start - end});
      add_run(offset_bytes + start, data.slice(start, size_bytes));
      end = start + size_bytes;
    });
    add_zeros({offset_bytes + end, data.size() - end});
  }

  std::vector<BackupExtent> take_extents() {
    close_frame();
    return std::move(extents_);
  }

 private:
  void add_run(std::uint64_t offset_bytes, Buffer data) {
    if (frame_bytes_ + data.size() > kFrameBytes || offset_bytes / kLeafBytes != leaf_index_) {
      close_frame();
    }
    leaf_index_ = offset_bytes / kLeafBytes;
    extents_.push_back({offset_bytes / kBlockBytes,
                        static_cast<std::uint32_t>(data.size() / kBlockBytes), std::nullopt,
                        static_cast<std::uint32_t>(frame_bytes_ / kBlockBytes)});
    frame_bytes_ += data.size();
    runs_.emplace_back(extents_.size() - 1, std::move(data));
  }

  void close_frame() {
    if (runs_.empty()) {
      return;
    }
    Buffer plaintext = runs_.front().second;
    if (runs_.size() > 1) {
      plaintext = Buffer::allocate(frame_bytes_);
      for (const auto& [index, data] : runs_) {
        copy_bytes(data.get_span(),
                   plaintext.data() + std::size_t{extents_[index].first_frame_block} * kBlockBytes);
      }
    }
    const proto::FrameLocation frame = pack_.append_frame(plaintext.get_span());
    for (const auto& [index, data] : std::exchange(runs_, {})) {
      extents_[index].frame = frame;
    }
    frame_bytes_ = 0;
  }

  PackBuilder& pack_;
  std::vector<BackupExtent> extents_;
  /// The open frame's data, each with its index in `extents_`.
  std::vector<std::pair<std::size_t, Buffer>> runs_;
  std::size_t frame_bytes_ = 0;
  std::uint64_t leaf_index_ = 0;
};

Result<UploadedPack> upload_changes(BackupSource& source, std::span<const ChangedRange> changes,
                                    PackBuilder pack) {
  std::vector<ByteRange> ranges;
  std::size_t data_bytes = 0;
  for (const ChangedRange& change : changes) {
    if (!change.is_zero) {
      ranges.push_back(change.range);
      data_bytes += change.range.size_bytes;
    }
  }
  Result<std::vector<Buffer>> buffers = source.read_ranges(ranges);
  if (!buffers) {
    return forward_error(buffers);
  }
  // Frames of incompressible data are slightly larger than it.
  pack.reserve_bytes(data_bytes + data_bytes / 16);
  FrameAssembler frames(pack);
  auto buffer = buffers->begin();
  for (const ChangedRange& change : changes) {
    change.is_zero ? frames.add_zeros(change.range)
                   : frames.add_data(change.range.offset_bytes, std::exchange(*buffer++, {}));
  }
  std::vector<BackupExtent> extents = frames.take_extents();
  return pack.upload_pack().map(
      [&] { return UploadedPack{std::move(extents), pack.get_size_bytes()}; });
}

/// `extents` are in one pack.
Result<void> download_extents(const Repository& repository, std::span<const BackupExtent> extents,
                              const RestoreSink& sink) {
  const auto slot = repository.get_pack_slots().acquire_slot();
  std::vector<proto::FrameLocation> frames;
  std::map<std::uint32_t, std::size_t> indexes_by_offset;
  for (const BackupExtent& extent : extents) {
    if (indexes_by_offset.try_emplace(extent.frame->offset_bytes(), frames.size()).second) {
      frames.push_back(*extent.frame);
    }
  }
  const Result<std::vector<Buffer>> plaintexts = repository.read_frames(frames);
  if (!plaintexts) {
    ObjectStore& store = repository.get_store();
    // A listing shows that a pack is missing. The credentials of a restore may be read-only.
    if (const std::string key = get_pack_key(frames.front());
        plaintexts.error().code == ErrorCode::kCorrupted &&
        get_error_code(store.get_object(key, ByteRange{0, 1})) != ErrorCode::kNotFound) {
      std::ignore = store.put_object(key + kSuspectSuffix, {});
    }
    return forward_error(plaintexts);
  }
  std::vector<RestoredRange> ranges;
  for (const BackupExtent& extent : extents) {
    const Buffer& plaintext = (*plaintexts)[indexes_by_offset[extent.frame->offset_bytes()]];
    const ByteRange range{std::uint64_t{extent.first_frame_block} * kBlockBytes,
                          std::uint64_t{extent.block_count} * kBlockBytes};
    if (range.get_end() > plaintext.size()) {
      return make_error(ErrorCode::kCorrupted, "object {} has a frame that is too short",
                        get_pack_key(*extent.frame));
    }
    ranges.push_back(
        {extent.first_block * kBlockBytes, plaintext.slice(range.offset_bytes, range.size_bytes)});
  }
  return sink(ranges);
}

using ErrorHandler = std::function<Result<void>(const Error&)>;

Result<void> propagate_error(const Error& error) { return tl::unexpected(error); }

/// Downloads the extents that `visit_leaves` passes to its argument.
Result<void> download_leaves(const Repository& repository,
                             absl::FunctionRef<Result<void>(const LeafVisitor&)> visit_leaves,
                             const RestoreSink& sink, const ErrorHandler& handle_error) {
  using Outcome = std::optional<Error>;
  TaskPipeline<Outcome> downloads(
      [&](const Outcome& error) { return error ? handle_error(*error) : Result<void>(); });
  const auto visit_leaf = [&](std::vector<BackupExtent> extents) {
    std::map<std::pair<BackupId, std::uint32_t>, std::vector<BackupExtent>> extents_by_pack;
    for (BackupExtent& extent : extents) {
      const std::pair pack(BackupId::get_writer(*extent.frame), extent.frame->pack_index());
      extents_by_pack[pack].push_back(std::move(extent));
    }
    Result<void> result;
    for (auto entry = extents_by_pack.begin(); result && entry != extents_by_pack.end(); ++entry) {
      result = downloads.add_task([&, selected = std::move(entry->second)]() -> Result<Outcome> {
        const Result<void> downloaded = download_extents(repository, selected, sink);
        return downloaded ? Outcome() : downloaded.error();
      });
    }
    return result;
  };
  return visit_leaves(visit_leaf).and_then([&] { return downloads.consume_results(); });
}

Result<void> read_packs(const Repository& repository, const StoredBackup& backup,
                        const RestoreSink& sink, const ErrorHandler& handle_error) {
  const auto visit_leaves = [&](const LeafVisitor& visit_leaf) {
    return visit_index(repository, backup.manifest.root(),
                       {[](const auto& /*node*/) { return true; }, visit_leaf, handle_error});
  };
  return download_leaves(repository, visit_leaves, sink, handle_error);
}

}  // namespace

Result<void> upload_content(const Repository& repository, BackupSource& source,
                            StoredBackup& backup) {
  BackupIndexWriter index(repository, backup.id, backup.manifest.root());
  std::uint64_t uploaded_bytes = 0;
  TaskPipeline<UploadedPack> uploads([&](UploadedPack pack) {
    uploaded_bytes += pack.size_bytes;
    Result<void> result;
    for (BackupExtent& extent : pack.extents) {
      result = result.and_then([&] { return index.add_extent(std::move(extent)); });
    }
    return result;
  });
  std::vector<ChangedRange> changes;
  std::size_t data_bytes = 0;
  const auto start_upload = [&] {
    data_bytes = 0;
    return uploads.add_task(
        [&, selected = std::exchange(changes, {}), pack_index = index.allocate_pack_index()] {
          const auto slot = repository.get_pack_slots().acquire_slot();
          return upload_changes(source, selected, {repository, backup.id, pack_index});
        });
  };
  const auto add_change = [&](ByteRange range, bool is_zero) {
    const std::uint64_t unit_bytes = is_zero ? kLeafBytes : kFrameBytes;
    Result<void> result;
    while (result && range.size_bytes > 0) {
      const ByteRange piece{
          range.offset_bytes,
          std::min(range.size_bytes, unit_bytes - range.offset_bytes % unit_bytes)};
      range.remove_prefix(piece);
      changes.push_back({piece, is_zero});
      data_bytes += is_zero ? 0 : piece.size_bytes;
      if (data_bytes >= kPackBytes || changes.size() == kMaxPackChangeCount) {
        result = start_upload();
      }
    }
    return result;
  };
  return source.visit_changes(add_change)
      .and_then([&] { return changes.empty() ? Result<void>() : start_upload(); })
      .and_then([&] { return uploads.consume_results(); })
      .and_then([&] { return index.finish_index(); })
      .map([&](proto::BackupDirectory root) {
        *backup.manifest.mutable_root() = std::move(root);
        backup.manifest.set_uploaded_bytes(uploaded_bytes + index.get_uploaded_bytes());
      });
}

Result<void> download_content(const Repository& repository, const StoredBackup& backup,
                              const RestoreSink& sink) {
  return read_packs(repository, backup, sink, propagate_error);
}

Result<std::vector<std::string>> verify_content(const Repository& repository,
                                                const StoredBackup& backup,
                                                const RestoreSink& sink) {
  std::set<std::string> problems;
  const auto record_problem = [&](const Error& error) -> Result<void> {
    if (error.code != ErrorCode::kCorrupted) {
      return tl::unexpected(error);
    }
    problems.insert(error.message);
    return {};
  };
  return read_packs(repository, backup, sink, record_problem).map([&] {
    return std::vector(problems.begin(), problems.end());
  });
}

Result<void> verify_added_content(const Repository& repository, const StoredBackup& predecessor,
                                  const StoredBackup& backup,
                                  absl::flat_hash_set<FrameKey>& verified_frames) {
  const auto visit_leaves = [&](const LeafVisitor& visit_leaf) {
    const auto visit_unverified = [&](std::vector<BackupExtent> extents) {
      std::erase_if(extents, [&](const BackupExtent& extent) {
        return !verified_frames.insert(get_frame_key(*extent.frame)).second;
      });
      return visit_leaf(std::move(extents));
    };
    return visit_added_extents(repository, predecessor.manifest.root(), backup.manifest.root(),
                               visit_unverified);
  };
  return download_leaves(
      repository, visit_leaves, [](auto /*ranges*/) { return Result<void>(); }, propagate_error);
}

}  // namespace kobalt
