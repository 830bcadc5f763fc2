#pragma once

#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/lifetime.h"
#include "gateway/block/fence_check.h"
#include "gateway/libvirt/guest_recovery.h"
#include "gateway/libvirt/virsh.h"
#include "gateway/nbd/nbd_server.h"
#include "io/timer.h"

namespace kobalt::libvirt {

/// Runs a GuestRecovery in the background for each client process of one NBD export that may need
/// it. Destruction ends them.
class GuestWatcher {
 public:
  /// Watches the processes in `state.clients` now, and the connected ones after each resize. The
  /// references outlive this object. `guest_handler` runs once, when a client is libvirt's QEMU.
  GuestWatcher(EventLoop& loop, VirshPool& pool, const proto::LocalExport& state,
               nbd::Server& server, Volume& volume, const ClientGate& gate, Task guest_handler);

  void handle_connection(const proto::ClientId& client);

 private:
  struct Watch {
    explicit Watch(EventLoop& loop) : timer(loop) {}
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { stop_source.request_stop(); }

    proto::ClientId client;
    std::stop_source stop_source;
    /// Only the running pass uses it, on another thread.
    std::shared_ptr<GuestRecovery> recovery;
    int failure_count = 0;
    /// The process has connected since the last pass started.
    bool has_connected = false;
    std::optional<FenceCheck> fence_check;
    /// The checks since the last one that has succeeded.
    std::uint32_t fence_check_count = 0;
    /// A check has succeeded since the last pass started.
    bool is_fence_excluded = false;
    Timer timer;
    Lifetime lifetime;
  };

  void look_for_guest(std::uint32_t pid);
  void add_watch(const proto::ProcessId& process);
  void start_pass(Watch& watch);
  /// Starts the next pass when a read has succeeded, or after a timeout.
  void check_fence(Watch& watch);
  void finish_pass(Watch& watch, std::uint64_t size_bytes,
                   const Result<GuestRecovery::NextStep>& step);
  [[nodiscard]] ConnectionState get_connection_state(std::uint32_t pid) const;

  EventLoop& loop_;
  VirshPool& pool_;
  nbd::Server& server_;
  Volume& volume_;
  const ClientGate& gate_;
  Task guest_handler_;
  std::string volume_name_;
  std::string socket_name_;
  /// By pid.
  std::map<std::uint32_t, Watch> watches_;
  /// The chunk that the next FenceCheck reads.
  std::uint64_t checked_chunk_index_ = 0;
  Lifetime lifetime_;
};

}  // namespace kobalt::libvirt
