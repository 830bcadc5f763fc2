#pragma once

#include <deque>
#include <string>
#include <vector>

#include "protocol/rpc/monitor_channel.h"
#include "server/archive/archive_uploader.h"
#include "server/disk_controller.h"
#include "server/registrar.h"
#include "server/repair/garbage_collector.h"
#include "server/repair/repair_scheduler.h"
#include "server/repair/scrubber.h"

namespace kobalt {

/// Reports the state of the server to the monitors, and carries out their replies.
class HeartbeatSender {
 public:
  struct Components {
    MonitorChannel& monitors;
    ArchiveUploader& uploader;
    RepairScheduler& scheduler;
    Scrubber& scrubber;
    GarbageCollector& garbage_collector;
    const DiskSet& disks;
    DiskController& disk_controller;
    const Registrar& registrar;
  };

  /// `refusal_handler` runs if the monitors no longer accept this incarnation.
  HeartbeatSender(const ReplicaContext& context, Components components,
                  absl::AnyInvocable<void(const Error&)> refusal_handler);

  /// Sends the next heartbeat without delay. `done`, if set, runs when the monitors have accepted
  /// one that was built after this call.
  void expedite_heartbeat(Task done = nullptr);

 private:
  void send_heartbeat();
  [[nodiscard]] proto::HeartbeatRequest build_request();
  void save_known_state();
  /// Sets PeerPool::may_be_replaced unless a reply arrives in time.
  void restart_silence_timer();
  void handle_reply(const proto::HeartbeatReply& reply);

  const ReplicaContext& context_;
  Components components_;
  absl::AnyInvocable<void(const Error&)> refusal_handler_;
  /// See HeartbeatReply.
  Epoch inventory_epoch_ = 0;
  proto::PartitionReport report_;
  std::uint64_t report_sequence_ = 0;
  std::uint64_t delivered_report_sequence_ = 0;
  std::uint64_t check_round_ = 0;
  TimePoint check_start_time_;
  std::uint64_t completed_check_round_ = 0;
  std::uint64_t scrub_round_ = 0;
  bool is_expedited_ = false;
  /// The callbacks of expedite_heartbeat, oldest first.
  std::deque<Task> waiters_;
  TimePoint last_reply_time_;
  Timer timer_;
  Timer silence_timer_;
};

}  // namespace kobalt
