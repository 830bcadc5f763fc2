#pragma once

#include <optional>

#include "base/lifetime.h"
#include "io/timer.h"
#include "protocol/rpc/monitor_channel.h"
#include "server/disk/disk_set.h"
#include "server/view_journal.h"

namespace kobalt {

/// Rule R15: continues the previous process's incarnation while the registration of a new one
/// waits. To clients and peers the restart is then a pause, so nothing that they saw may be lost.
class IncarnationResumer {
 public:
  using Handler = std::function<void(const proto::Registration&)>;

  /// The references outlive this object. `handler` runs once the view is restored and a disk
  /// serves.
  IncarnationResumer(EventLoop& loop, const ServerOptions& options, DiskSet& disks,
                     MonitorChannel& monitors, ClusterView& view, const ViewJournal& journal,
                     Handler handler);

  /// Whether a resumption may succeed although no monitor answers.
  [[nodiscard]] bool is_independent_of_monitors();
  /// Called when every path has been tried. Resumes after `delay`, unless cancel_resumption is
  /// first.
  void schedule_resumption(Duration delay);
  void cancel_resumption();

 private:
  [[nodiscard]] const std::optional<SavedView>& get_saved_view();
  [[nodiscard]] DiskList select_resumable_disks() const;
  void start_resumption();
  void retract_stop(const DiskList& disks);
  void finish_resumption();
  [[nodiscard]] Result<void> restore_view();

  const ServerOptions& options_;
  DiskSet& disks_;
  MonitorChannel& monitors_;
  ClusterView& view_;
  const ViewJournal& journal_;
  Handler handler_;
  bool has_loaded_view_ = false;
  std::optional<SavedView> saved_;
  /// The disks for which the monitors have retracted the stop.
  DiskList retracted_disks_;
  Timer timer_;
  /// Resetting it discards the running step.
  std::optional<Lifetime> attempt_{std::in_place};
};

}  // namespace kobalt
