#pragma once

#include "base/lifetime.h"
#include "io/timer.h"
#include "protocol/rpc/monitor_channel.h"
#include "server/archive/archive_uploader.h"
#include "server/cluster_view.h"
#include "server/disk/disk_set.h"

namespace kobalt {

/// Fails if `error` ends a registration. After any other error the server tries again.
Result<void> check_refusal(const Error& error);

struct RegisteredIncarnation {
  Incarnation incarnation = 0;
  bool was_stopped_cleanly = false;
};

/// Takes a server through the registration of rule R10: open the disks, take the rollback check,
/// format the disks that are not needed, store the pending incarnation, and register. It repeats
/// all of that after any error that may pass. Disks that serve already keep serving throughout.
class Registrar {
 public:
  using Handler = std::function<void(const Result<RegisteredIncarnation>&)>;

  /// `handler` runs after each registration, or once with an error that needs an operator.
  Registrar(EventLoop& loop, const ServerOptions& options, DiskSet& disks, MonitorChannel& monitors,
            ClusterView& view, ArchiveUploader& uploader, Handler handler);

  /// Requests a registration that is sent after this call.
  void request_registration();
  /// Formats the disks that may be, and registers only if the set of disks has changed by then.
  void update_registration();
  /// `handler` runs once, when every path has been tried and none refuses the start.
  void set_opening_handler(Task handler) { opening_handler_ = std::move(handler); }
  /// Rule R15: the server has begun to serve, so it is treated as a running one that registers
  /// again.
  void record_resumption() { has_registered_ = true; }
  [[nodiscard]] bool is_registering() const { return is_registering_; }

 private:
  void open_disks();
  void fetch_registration();
  void check_disks(proto::Registration registration);
  [[nodiscard]] Result<void> validate_machine() const;
  [[nodiscard]] Result<void> validate_monitors() const;
  void store_pending_incarnation();
  [[nodiscard]] bool has_pending_incarnation(const Disk* disk) const;
  void send_registration();
  void send_request();
  void handle_reply(const proto::RegisterServerReply& reply);
  void handle_error(const Error& error);

  const ServerOptions& options_;
  DiskSet& disks_;
  MonitorChannel& monitors_;
  ClusterView& view_;
  ArchiveUploader& uploader_;
  Handler handler_;
  Task opening_handler_ = [] {};
  /// Tells this process's pending incarnations from those of a copy of its disks.
  std::uint64_t nonce_;

  bool is_registering_ = false;
  bool is_requested_ = false;
  /// The disks may hold an incarnation whose registration has not completed.
  bool has_pending_request_ = false;
  bool has_validated_paths_ = false;
  bool has_registered_ = false;
  proto::RegisterServerRequest request_;
  /// The open disks of `request_`, which come first in it.
  DiskList open_disks_;
  std::string last_error_message_;
  Timer step_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
