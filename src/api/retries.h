#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/api_call.h"

namespace kobalt {

// What makes the repetition of a request safe, on any monitor. See "Retries" in
// docs/integrate/api.md.

/// Part of the holder's name in the temporary attachments of the API's workflows.
inline constexpr std::string_view kApiHolderMark = "the API of ";

/// Returns the nonzero `request_token` of the call's command. Repetitions of a request with an
/// idempotency key get the same one, so the leader executes the command once.
std::uint64_t derive_request_token(const ApiCall& call);

/// Returns the AttachExportRequest.attach_token of the call and its repetitions, or 0 without a
/// key.
std::uint64_t derive_attach_token(const ApiCall& call);

/// Returns whether a copy of the call has recorded its targets or its outcome.
Result<bool> has_recorded_progress(const ApiCall& call);

/// Returns the StateSequence at which an earlier copy of the call took effect or was refused.
Result<std::optional<std::uint64_t>> fetch_outcome_sequence(const ApiCall& call);

/// Runs `operation`, unless another copy of the call with `known_sequence` has got kConflict.
Result<HttpResponse> track_conflict(const ApiCall& call, std::uint64_t known_sequence,
                                    absl::FunctionRef<Result<HttpResponse>()> operation);

/// Returns whether a gateway has opened a volume's export for a copy of the call.
Result<bool> has_opened_export(const ApiCall& call);

/// Runs `workflow`, unless it has succeeded in an earlier copy of the call.
Result<void> run_unless_completed(const ApiCall& call, absl::FunctionRef<Result<void>()> workflow);

/// Turns kNotFound into success if an earlier copy of the call has removed the name that it looks
/// up.
Result<void> tolerate_repetition(const ApiCall& call, const Result<void>& result);

/// Precedes a change of the volumes or snapshots `names`. The first copy of the call records their
/// ids. A later copy that finds other ids fails with kNotFound. The session keeps to those ids.
Result<void> check_same_targets(const ApiCall& call, const std::vector<std::string>& names);

/// Like check_same_targets, but succeeds if the leader has the request token, and so ignores the
/// change.
Result<void> pin_targets(const ApiCall& call, const std::vector<std::string>& names);

/// Like pin_targets, for the volume that fetch_trashed_volume selects.
Result<void> pin_trashed_volume(const ApiCall& call, const VolumeReference& trashed);

/// Runs `operation`, unless another copy of the call was refused. A final outcome of a change with
/// a key is recorded before it is returned, even if nothing changed, so a late copy has no effect.
Result<HttpResponse> track_outcome(const ApiCall& call,
                                   absl::FunctionRef<Result<HttpResponse>()> operation);

using VolumeWorkflow = absl::FunctionRef<Result<proto::VolumeInfo>()>;

/// Runs `change` on the volume that `fetch_target` returns. A repetition returns that same volume,
/// which it looks up by the call's `new_name` or `name`, and never a later one of that name.
Result<proto::VolumeInfo> track_target(const ApiCall& call, VolumeWorkflow fetch_target,
                                       VolumeWorkflow change);

/// Precedes a detach. Returns whether a copy of the call may be what removes the attachment, so
/// that kNotFound means success.
Result<bool> record_detach_start(const ApiCall& call);
/// Returns whether a second copy of the call has passed record_detach_start.
Result<bool> has_concurrent_detach(const ApiCall& call);

/// Turns kFailedPrecondition, which is final, into kUnavailable if the leader has executed the
/// call's command, so that its completion is only pending.
Result<void> report_pending_effect(const ApiCall& call, const Result<void>& result);

/// What earlier copies of an attach or a detach have done.
enum class CallProgress : std::uint8_t {
  kFirstCopy,
  /// The volume's attachment is the one that the first copy found. That copy may still be running.
  kPending,
  /// The volume has had a new attachment since the first copy, which may have made it.
  kReattached,
  kCompleted,
  /// The name is another volume's now, or the attachment that a copy completed has been replaced.
  kSuperseded,
};

/// Runs `workflow` for an attach or a detach. A gateway executes those, so their progress is
/// recorded in the leader's command journal here. Without a key it is always kFirstCopy.
Result<HttpResponse> track_progress(const ApiCall& call,
                                    absl::FunctionRef<Result<HttpResponse>(CallProgress)> workflow);

/// Returns the StateSequence at which track_progress has recorded the call's first copy.
Result<std::uint64_t> fetch_start_sequence(const ApiCall& call);

/// Fails with kConflict unless the gateways of `volume` are those that the call's first copy found.
Result<void> check_same_gateways(const ApiCall& call, const proto::VolumeInfo& volume);

/// Releases the call's volumes from the temporary attachments of monitors that have stopped.
/// Returns whether there was one.
bool release_abandoned_attachments(const ApiCall& call);

}  // namespace kobalt
