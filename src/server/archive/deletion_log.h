#pragma once

#include <map>
#include <memory>
#include <vector>

#include "io/timer.h"
#include "protocol/rpc/rpc_server.h"
#include "server/replica_context.h"

namespace kobalt {

/// Saves every tombstone and layer map on each disk, so that a recovery from an outdated archive
/// can repeat the deletions whose data is gone.
///
/// A log is a few *segments*, each a concatenation of GenerationUpdate messages that begins with
/// the whole table. A new segment replaces one that has grown, but not one from before a recovery.
class DeletionLog {
 public:
  explicit DeletionLog(const ReplicaContext& context);

  /// Runs `done`, possibly inside this call, once the disk has the view's present deletions or has
  /// no room for them. Drops it if the disk closes.
  void save_deletions(const Disk& disk, Task done);

 private:
  struct Writer {
    std::uint16_t disk_index = 0;
    std::uint64_t disk_id = 0;
    /// In ascending order of the revision that each waits for.
    std::vector<std::pair<std::uint64_t, Task>> tasks;
  };

  [[nodiscard]] Disk* find_disk(const Writer& writer) const;
  void schedule_damage_check();
  /// Erases one damaged slot of the disk, if it has one, and then saves the deletions again.
  void replace_damaged_slot(Disk& disk);
  void write_next_page(const std::shared_ptr<Writer>& writer);
  void finish_page(const std::shared_ptr<Writer>& writer, const proto::DeletionSegment& segment,
                   const Result<void>& result);

  const ReplicaContext& context_;
  /// By the index of the disk. Owned by the callback of the running write, which a closed store may
  /// drop.
  std::map<std::uint16_t, std::weak_ptr<Writer>> writers_;
  Timer damage_timer_;
};

/// Returns the size above which a complete segment is replaced. It depends on the random `disk_id`,
/// because all disks of the cluster would otherwise read the whole table at the same time.
std::uint64_t compute_segment_limit(const proto::DeletionSegment& segment, std::uint64_t disk_id);

/// Accounts for a page that ends at `page_revision`, of a table that has reached `table_revision`.
void extend_segment(proto::DeletionSegment& segment, std::uint64_t page_bytes,
                    std::uint64_t page_revision, std::uint64_t table_revision);

/// Serves kReadDeletionLog.
void register_deletion_log_method(const ReplicaContext& context, RpcServer& rpc_server);

}  // namespace kobalt
