#include "server/archive/deletion_log.h"

#include <absl/container/btree_map.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/concurrent.h"
#include "base/units.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/deletion_log_methods.h"
#include "protocol/messages/server_methods.h"
#include "server/archive/archive_layout.h"

namespace kobalt {
namespace {

using Segments = google::protobuf::RepeatedPtrField<proto::DeletionSegment>;

constexpr std::uint64_t kSegmentSlackBytes = 256 * kKiB;
/// Guests wait while a page is encoded.
constexpr int kPageSize = 1024;
constexpr std::size_t kMaxReplyBytes = kMiB;
constexpr Duration kDamageCheckInterval = std::chrono::seconds(5);

template <typename Predicate>
void erase_segments(Segments& segments, Predicate predicate) {
  segments.erase(std::remove_if(segments.begin(), segments.end(), predicate), segments.end());
}

bool is_complete(const proto::DeletionSegment& segment) {
  return segment.revision() >= segment.start_revision();
}

/// Returns whether a table of `revision` descends from that of `segment` without a recovery.
bool is_same_history(const proto::DeletionSegment& segment, std::uint64_t revision) {
  const std::uint64_t last_revision = std::max(segment.revision(), segment.start_revision());
  return last_revision <= revision && !spans_recovery(last_revision, revision);
}

/// Returns the segment that gets the changes of a table of `revision`, which may be a new one.
proto::DeletionSegment select_segment(const Disk& disk, std::uint64_t revision) {
  const Segments& segments = disk.get_record().deletion_segments();
  if (!segments.empty()) {
    const proto::DeletionSegment& last = *segments.rbegin();
    if (is_same_history(last, revision) &&
        (!is_complete(last) ||
         last.size_bytes() <= compute_segment_limit(last, disk.get_disk_id()))) {
      return last;
    }
  }
  proto::DeletionSegment segment;
  segment.set_start_revision(revision);
  while (std::ranges::count(segments, segment.slot(), &proto::DeletionSegment::slot) > 0) {
    segment.set_slot(segment.slot() + 1);
  }
  return segment;
}

/// Leaves a slot free for the next segment.
void store_segment(Segments& segments, const proto::DeletionSegment& segment) {
  erase_segments(segments, [&](const proto::DeletionSegment& other) {
    return other.slot() == segment.slot() ||
           (is_complete(segment) && is_same_history(other, segment.start_revision()));
  });
  *segments.Add() = segment;
  if (segments.size() == kDeletionSlotCount) {
    segments.erase(segments.begin());
  }
}

/// The result is empty if the segment is damaged. The other disks have the same deletions.
void read_segment(const ReplicaContext& context, DiskStore& store,
                  const proto::DeletionSegment& segment,
                  Callback<proto::GenerationUpdate> callback) {
  const auto read_piece = [&](std::size_t index, Callback<std::string> finish) {
    read_slot_piece(store, get_deletion_slot(segment.slot()), index * kArchivePieceBytes,
                    segment.size_bytes(), context.lifetime.guard(std::move(finish)));
  };
  collect_concurrently<std::string>(
      (segment.size_bytes() + kArchivePieceBytes - 1) / kArchivePieceBytes, read_piece,
      [callback = std::move(callback)](const Result<std::vector<std::string>>& pieces) mutable {
        proto::GenerationUpdate deletions;
        if (!pieces || !deletions.ParseFromString(fmt::to_string(fmt::join(*pieces, "")))) {
          spdlog::error("a segment of a deletion log is unreadable");
          deletions.Clear();
        }
        callback(std::move(deletions));
      });
}

proto::GenerationUpdate build_reply(const proto::ReadDeletionLogRequest& request,
                                    const std::vector<proto::GenerationUpdate>& segments) {
  absl::btree_map<std::pair<std::uint64_t, VolumeId>, const proto::GenerationEntry*> entries;
  for (const proto::GenerationUpdate& segment : segments) {
    for (const proto::GenerationEntry& entry : segment.entries()) {
      if (request.after_revision() < entry.revision() &&
          entry.revision() < request.before_revision()) {
        entries[{entry.revision(), entry.volume_id()}] = &entry;
      }
    }
  }
  proto::GenerationUpdate reply;
  std::size_t size_bytes = 0;
  for (const auto& [key, entry] : entries) {
    if (size_bytes >= kMaxReplyBytes && entry->revision() != reply.revision()) {
      reply.set_is_partial(true);
      break;
    }
    *reply.add_entries() = *entry;
    reply.set_revision(entry->revision());
    size_bytes += entry->ByteSizeLong();
  }
  return reply;
}

void read_deletion_log(const ReplicaContext& context, const proto::ReadDeletionLogRequest& request,
                       Responder responder) {
  if (request.server_id() != context.options.server_id) {
    responder.send_error({ErrorCode::kUnavailable, "another server has this address"});
    return;
  }
  std::vector<std::pair<DiskStore*, proto::DeletionSegment>> segments;
  for (const Disk* disk : context.assignment.get_disks()) {
    for (const proto::DeletionSegment& segment : disk->get_record().deletion_segments()) {
      if (segment.revision() > request.after_revision() &&
          segment.start_revision() < request.before_revision()) {
        segments.emplace_back(&disk->get_store(), segment);
      }
    }
  }
  collect_concurrently<proto::GenerationUpdate>(
      segments.size(),
      [&](std::size_t index, Callback<proto::GenerationUpdate> finish) {
        read_segment(context, *segments[index].first, segments[index].second, std::move(finish));
      },
      [request, responder = std::move(responder)](const auto& contents) mutable {
        responder.send_result(contents.map(std::bind_front(build_reply, request)));
      });
}

}  // namespace

std::uint64_t compute_segment_limit(const proto::DeletionSegment& segment, std::uint64_t disk_id) {
  constexpr std::uint64_t kStepCount = 256;
  const std::uint64_t growth_bytes = segment.table_bytes() + kSegmentSlackBytes;
  return segment.table_bytes() + growth_bytes + growth_bytes * (disk_id % kStepCount) / kStepCount;
}

void extend_segment(proto::DeletionSegment& segment, std::uint64_t page_bytes,
                    std::uint64_t page_revision, std::uint64_t table_revision) {
  segment.set_size_bytes(segment.size_bytes() + page_bytes);
  if (!is_complete(segment)) {
    segment.set_table_bytes(segment.size_bytes());
    // An entry that has changed since the segment began has taken its older deletions along.
    segment.set_start_revision(table_revision);
  }
  segment.set_revision(page_revision);
}

DeletionLog::DeletionLog(const ReplicaContext& context)
    : context_(context), damage_timer_(context.loop) {
  schedule_damage_check();
}

void DeletionLog::schedule_damage_check() {
  damage_timer_.start(kDamageCheckInterval, [this] {
    for (Disk* disk : context_.assignment.get_disks()) {
      if (!context_.is_stopping && writers_[disk->get_index()].expired()) {
        replace_damaged_slot(*disk);
      }
    }
    schedule_damage_check();
  });
}

void DeletionLog::replace_damaged_slot(Disk& disk) {
  const absl::btree_set<VolumeId> slots = list_damaged_slots(disk.get_store());
  if (slots.empty() || *slots.begin() > get_deletion_slot(0)) {
    return;
  }
  const VolumeId slot = *slots.begin();
  spdlog::warn("replacing a damaged segment of the deletion log of {}", disk.get_path());
  erase_segments(*disk.get_record().mutable_deletion_segments(),
                 [&](const auto& segment) { return get_deletion_slot(segment.slot()) == slot; });
  disk.save_record();
  const auto writer = std::make_shared<Writer>(disk.get_index(), disk.get_disk_id());
  writers_[disk.get_index()] = writer;
  save_deletions(disk, [] {});
  erase_slot(disk.get_store(), {slot, 0},
             context_.lifetime.guard([this, writer](const Result<void>& /*result*/) {
               if (find_disk(*writer) != nullptr) {
                 write_next_page(writer);
               }
             }));
}

void DeletionLog::save_deletions(const Disk& disk, Task done) {
  if (!context_.view.is_enabled(Feature::kDeletionLogs) ||
      context_.view.get_deletion_revision() == 0) {
    done();
    return;
  }
  std::shared_ptr<Writer> writer = writers_[disk.get_index()].lock();
  const bool is_running = writer != nullptr && writer->disk_id == disk.get_disk_id();
  if (!is_running) {
    writer = std::make_shared<Writer>(disk.get_index(), disk.get_disk_id());
    writers_[disk.get_index()] = writer;
  }
  writer->tasks.emplace_back(context_.view.get_deletion_revision(), std::move(done));
  if (!is_running) {
    write_next_page(writer);
  }
}

Disk* DeletionLog::find_disk(const Writer& writer) const {
  const DiskList& disks = context_.assignment.get_disks();
  const auto disk = std::ranges::find(disks, writer.disk_index, &Disk::get_index);
  return disk != disks.end() && (*disk)->get_disk_id() == writer.disk_id ? *disk : nullptr;
}

void DeletionLog::write_next_page(const std::shared_ptr<Writer>& writer) {
  const Disk& disk = *find_disk(*writer);
  const ClusterView& view = context_.view;
  proto::DeletionSegment segment = select_segment(disk, view.get_generation_revision());
  auto& tasks = writer->tasks;
  while (!tasks.empty() && is_complete(segment) && tasks.front().first <= segment.revision()) {
    Task task = std::move(tasks.front().second);
    tasks.erase(tasks.begin());
    task();
  }
  if (tasks.empty()) {
    writers_.erase(writer->disk_index);
    return;
  }
  proto::GenerationUpdate deletions = view.build_deletion_update(segment.revision(), kPageSize);
  deletions.clear_base_revision();
  deletions.clear_is_partial();
  std::string content = deletions.SerializeAsString();
  const std::uint64_t offset_bytes = segment.size_bytes();
  extend_segment(segment, content.size(), deletions.revision(), view.get_generation_revision());
  append_to_slot(
      disk.get_store(), get_deletion_slot(segment.slot()), offset_bytes, std::move(content),
      context_.lifetime.guard(std::bind_front(&DeletionLog::finish_page, this, writer, segment)));
}

void DeletionLog::finish_page(const std::shared_ptr<Writer>& writer,
                              const proto::DeletionSegment& segment, const Result<void>& result) {
  Disk* disk = find_disk(*writer);
  if (disk == nullptr) {
    writer->disk_id = 0;
    return;
  }
  Segments& segments = *disk->get_record().mutable_deletion_segments();
  if (result) {
    store_segment(segments, segment);
    // The record is durable before the deletions that follow. An error closes the disk.
    disk->save_record();
    write_next_page(writer);
    return;
  }
  spdlog::warn("cannot extend the deletion log of {}: {}", disk->get_path(),
               result.error().message);
  if (result.error().code == ErrorCode::kCorrupted) {
    erase_segments(segments, [&](const auto& other) { return other.slot() == segment.slot(); });
    disk->save_record();
  }
  // A full disk gets room only from the deletions. The next one saves these too.
  writer->disk_id = 0;
  for (auto& [revision, task] : std::exchange(writer->tasks, {})) {
    task();
  }
}

void register_deletion_log_method(const ReplicaContext& context, RpcServer& rpc_server) {
  rpc_server.register_method(kReadDeletionLog,
                             std::bind_front(read_deletion_log, std::cref(context)));
}

}  // namespace kobalt
