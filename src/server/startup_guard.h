#pragma once

#include <memory>

#include "base/lifetime.h"
#include "io/timer.h"
#include "protocol/rpc/monitor_channel.h"
#include "server/disk/disk_set.h"
#include "server/server_options.h"

namespace kobalt {

/// Keeps a process from opening its disks while another one runs as the same server. Opening
/// writes, and a disk's lock does not cover a second device node, as of a dual-ported disk.
class StartupGuard {
 public:
  StartupGuard(const RpcContext& context, const ServerOptions& options, MonitorChannel& monitors,
               DiskSet& disks);

  /// Binds the server's address, and waits until the monitors answer that they do not hear from the
  /// server on another machine. Fails if the address cannot be bound or the monitors refuse the
  /// server, and during a wait for them, if DiskSet::validate_paths fails.
  /// If no monitor answers and `may_resume` holds, it succeeds after DiskSet::assume_ownership.
  void wait_until_exclusive(std::function<bool()> may_resume, Callback<void> callback);
  /// Until then, connections to the address are closed at once.
  void release_address() { listener_.reset(); }

 private:
  void bind_address(TimePoint deadline);
  void query_monitors(Duration timeout);
  void handle_error(const Error& error);
  void repeat_query(const std::string& reason);

  const RpcContext& context_;
  const ServerOptions& options_;
  MonitorChannel& monitors_;
  DiskSet& disks_;
  std::function<bool()> may_resume_;
  Callback<void> callback_;
  std::unique_ptr<Listener> listener_;
  bool has_inspected_paths_ = false;
  bool has_found_other_machine_ = false;
  /// Until then, the registered server may still be closing its disks.
  TimePoint release_deadline_{};
  std::string logged_reason_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
