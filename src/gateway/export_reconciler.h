#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/export_dispatcher.h"
#include "io/timer.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// Makes a gateway's exports match its attachment records: after its start, and whenever the leader
/// reports a difference. It retries until each is exported or refused.
class ExportReconciler {
 public:
  /// Completes asynchronously, and succeeds if the target is then exported.
  using ResumeFunction = absl::AnyInvocable<void(const proto::VolumeInfo& target, Callback<void>)>;

  /// `completion` fails with kInUse if another gateway of this name has kept running with some of
  /// the volumes. `monitors` and `resume_export` must run no callback after this is destroyed.
  ExportReconciler(EventLoop& loop, MonitorChannel& monitors, GatewayHost& host,
                   ExportDispatcher& dispatcher, proto::GatewayIdentity identity,
                   ResumeFunction resume_export, Callback<void> completion);

  [[nodiscard]] bool is_complete() const { return completion_ == nullptr; }
  /// Starts a pass if the exports keep differing from GatewayInstructions.attachment_digest.
  void compare_digest(std::uint64_t attachment_digest);
  /// Adds the exports that the last pass could not resume because of an error of this machine.
  void add_failures(proto::GatewayReport& report) const;
  /// Follows an attach. A release of that export may cause the same difference as an earlier one.
  void forget_difference() { difference_count_ = 0; }

 private:
  /// The name of each export that a pass checks.
  using Targets = std::map<ExportKey, std::string>;

  void start_pass();
  /// Finds the volumes by their holder, which a leader of release 0.2.0 supports too.
  void resume_volumes(const std::string& start_after, Callback<void> callback);
  void list_records(proto::ListAttachmentsRequest request, Targets recorded,
                    Callback<void> callback);
  void reconcile_targets(Targets targets, Callback<void> callback);
  void reconcile_target(const ExportKey& key, const std::string& name, Callback<void> callback);
  void drop_snapshot(const ExportKey& key, Callback<void> callback);
  void record_result(const std::string& name, const Result<void>& result);
  void finish_pass();

  MonitorChannel& monitors_;
  GatewayHost& host_;
  ExportDispatcher& dispatcher_;
  proto::GatewayIdentity identity_;
  ResumeFunction resume_export_;
  Callback<void> completion_;
  Timer retry_timer_;
  bool is_converging_ = false;
  /// The leader's digest minus that of the exports, and how many polls in a row have had it.
  std::uint64_t digest_difference_ = 0;
  std::uint64_t difference_count_ = 0;
  bool has_pass_failed_ = false;
  /// The messages of this machine's errors in the running pass, and in the last one.
  std::vector<std::string> local_errors_;
  std::vector<std::string> reported_errors_;
  /// This pass was refused because of another gateway of this name.
  std::optional<Error> duplicate_error_;
  int refused_pass_count_ = 0;
};

}  // namespace kobalt
