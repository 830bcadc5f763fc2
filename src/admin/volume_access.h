#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <optional>
#include <string>

#include "admin/interruptible_volume.h"
#include "admin/session.h"
#include "client/client.h"
#include "security/machine_agent.h"
#include "transfer/transfer.h"

namespace kobalt {

/// Attaches volumes to the workflow itself, for as long as it needs them. A cancellation fails
/// report_progress and the volumes' operations, so that the work ends and the volume is detached.
class VolumeAccess {
 public:
  using Work = absl::FunctionRef<Result<void>(Volume&)>;
  using DescribedWork = absl::FunctionRef<Result<void>(Volume&, const proto::VolumeInfo&)>;

  /// When wait_for_holder attaches the volume. A guest that restarts is detached for a moment.
  enum class Takeover : std::uint8_t { kWheneverDetached, kIfInitiallyDetached };

  /// kOwner leaves the front end's subscription to the owner, who calls abandon_work instead.
  enum class Cancellation : std::uint8_t { kFrontEnd, kOwner };

  explicit VolumeAccess(Session& session);
  /// An empty `holder_name` selects that of the process.
  VolumeAccess(Session& session, const std::string& holder_name, const ClientTuning& tuning,
               Cancellation cancellation = Cancellation::kFrontEnd);

  [[nodiscard]] Session& get_session() const { return session_; }
  [[nodiscard]] const std::string& get_holder_name() const { return holder_name_; }
  /// Returns a context that reports its progress here.
  [[nodiscard]] Transfer make_transfer();

  /// Attaches a volume or snapshot, runs `work` and detaches.
  Result<void> use_volume(const VolumeReference& reference, Work work);
  Result<void> use_attachment(const proto::AttachVolumeRequest& request, DescribedWork work);

  /// Fails if the volume is attached, or another client has used it since the workflow. A request
  /// with the returned `known_sequence` fails if that has changed.
  Result<std::uint64_t> check_last_writer(const VolumeReference& reference);

  /// Returns when `attached`, the workflow's attachment of `reference`, has at least `size_bytes`.
  Result<void> grow_volume(const VolumeReference& reference, const Volume& attached,
                           std::uint64_t size_bytes);

  /// Waits until `is_pending` is false for the volume, which takes a holder. The workflow is the
  /// holder if there is no other, as far as `takeover` allows.
  Result<void> wait_for_holder(const VolumeReference& reference, const std::string& activity,
                               bool (proto::VolumeInfo::*is_pending)() const, Takeover takeover);

  /// Shows `text`, and fails if the workflow was cancelled.
  Result<void> report_progress(std::string_view text);

  /// Cancels the workflow with `reason`. It also ends the wait for an attach, after which the
  /// monitors may still have this holder.
  void abandon_work(const Error& reason);

 private:
  /// Includes the command in key rotations.
  void start_agent();
  void handle_cancellation(const Error& reason);
  Result<DescribedVolume> attach_volume(const proto::AttachVolumeRequest& request);
  /// Detaches and destroys the last of `volumes_`.
  Result<void> detach_last_volume(VolumeId volume_id);
  /// Gives the holders, among them this workflow, a moment to act on the catalog.
  void wait_one_interval();

  Session& session_;
  std::string holder_name_;
  Client client_;
  /// The attachments of nested calls of use_attachment.
  std::list<InterruptibleVolume> volumes_;
  ProgressScope progress_;
  std::optional<Error> interruption_;
  bool is_abandoned_ = false;
  Result<FrontEnd::Subscription> cancellation_;
  std::optional<MachineAgent> agent_;
  Timer agent_timer_;
};

}  // namespace kobalt
