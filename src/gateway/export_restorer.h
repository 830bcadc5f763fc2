#pragma once

#include <optional>
#include <string>

#include "gateway/exports/gateway_host.h"
#include "io/timer.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// After a gateway starts, resumes every volume of which the monitors list it as the holder or the
/// standby, and every snapshot that it has saved. It retries until each is exported or refused.
class ExportRestorer {
 public:
  /// Completes asynchronously, and succeeds if the target is then exported.
  using ResumeFunction = absl::AnyInvocable<void(const proto::VolumeInfo& target, Callback<void>)>;

  /// `completion` fails with kInUse if another gateway of this name has kept running with some of
  /// the volumes. `monitors` and `resume_export` must run no callback after this is destroyed.
  ExportRestorer(EventLoop& loop, MonitorChannel& monitors, GatewayHost& host,
                 std::string gateway_name, ResumeFunction resume_export, Callback<void> completion);

  [[nodiscard]] bool is_complete() const { return completion_ == nullptr; }
  /// Returns whether a snapshot with an address of release 0.1.0 for `name` is yet to be resumed.
  [[nodiscard]] bool has_legacy_snapshot(const std::string& name) const;

 private:
  void resume_volumes(const std::string& start_after);
  void resume_snapshots();
  void resume_snapshot(const proto::LocalExport& state, Callback<void> callback);
  void record_result(const std::string& name, const Result<void>& result);
  void finish_pass();

  MonitorChannel& monitors_;
  GatewayHost& host_;
  std::string gateway_name_;
  ResumeFunction resume_export_;
  Callback<void> completion_;
  Timer retry_timer_;
  bool has_pass_failed_ = false;
  /// This pass was refused because of another gateway of this name.
  std::optional<Error> duplicate_error_;
  int refused_pass_count_ = 0;
};

}  // namespace kobalt
