#pragma once

#include <map>

#include "base/lifetime.h"
#include "io/timer.h"
#include "protocol/messages/commit.pb.h"
#include "protocol/rpc/monitor_channel.h"
#include "server/archive/archive_uploader.h"
#include "server/cluster_view.h"
#include "server/disk/disk.h"

namespace kobalt {

/// A server's part in the commit quorum (protocol/messages/commit.proto). It stores the id of the
/// monitors' latest commit on each intact disk and, as a witness, their archive on one. It runs for
/// the life of the process, because the server's own registration needs a quorum.
class CommitVoter {
 public:
  /// The references outlive the voter.
  CommitVoter(EventLoop& loop, ServerId server_id, const DiskList& disks, MonitorChannel& monitors,
              const ClusterView& view, ArchiveUploader& uploader);

 private:
  struct Copy {
    std::uint64_t copy_id = 0;
    std::uint64_t size_bytes = 0;
  };

  [[nodiscard]] proto::CommitReport build_report() const;
  [[nodiscard]] Disk* find_open_disk(std::uint64_t disk_id) const;
  /// Withdraws the disk's archive. Returns whether the server has stored a commit without it since.
  bool is_damaged_archive_replaced(Disk& disk);
  /// Returns whether it has begun to erase a damaged slot, after which the next poll follows.
  bool erase_damaged_slot();
  void send_poll();
  void finish_order(const Result<void>& result);
  void execute_order(const proto::CommitReport& report, proto::CommitOrder order);
  void write_archive(proto::CommitOrder order);
  void handle_full_disk(const proto::ArchiveOrder& archive, const Error& error);
  /// Makes the space of the slot without the archive available to the repetition of an order.
  void free_spare_slot(std::uint64_t disk_id, const Error& error);
  void publish_archive(proto::CommitOrder order, const proto::ArchiveLocation& location);
  /// Allocates the space of the archive's next copy, so that guests cannot take it.
  void extend_spare_slot(std::uint64_t disk_id, std::uint64_t archive_bytes, Task done);
  /// The same for a server that may become a witness when its disks are full.
  void prepare_for_first_copy(std::uint64_t archive_bytes);
  void store_commit(const proto::CommitOrder& order);

  ServerId server_id_;
  const DiskList& disks_;
  MonitorChannel& monitors_;
  const ClusterView& view_;
  ArchiveUploader& uploader_;
  /// The incomplete copy in the spare slot.
  Copy copy_;
  /// By disk id: the size of the spare slot's prefix that is known to be allocated.
  std::map<std::uint64_t, std::uint64_t> spare_slot_bytes_;
  /// By disk id: the last stored commit when the disk's archive was found to be damaged.
  std::map<std::uint64_t, std::uint64_t> damage_sequences_;
  /// The disk whose archive lacks the space for an append, and so needs a new copy, or 0.
  std::uint64_t full_disk_id_ = 0;
  /// The archive's size at the last warning about its space.
  std::uint64_t full_archive_bytes_ = 0;
  Timer timer_;
  /// Pending until the next check may run.
  Timer damage_check_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
