#include "api/retries.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "admin/attachments.h"
#include "admin/trash.h"
#include "admin/volumes.h"
#include "api/preconditions.h"
#include "api/targets.h"
#include "base/content_hash.h"
#include "protocol/messages/access_methods.h"

namespace kobalt {
namespace {

constexpr std::string_view kStartedStage = "started";
constexpr std::string_view kCompletedStage = "completed";
constexpr std::string_view kDetachingStage = "detaching";
constexpr std::string_view kRefusedStage = "refused";
constexpr std::string_view kResolvedStage = "resolved";

/// The errors after which a caller does not repeat a request.
constexpr std::array kFinalErrorCodes = {
    ErrorCode::kInvalidArgument, ErrorCode::kPermissionDenied,
    ErrorCode::kNotFound,        ErrorCode::kAlreadyExists,
    ErrorCode::kInUse,           ErrorCode::kFailedPrecondition,
    ErrorCode::kFenced};

Result<void> record_token(const ApiCall& call, std::uint64_t token,
                          std::initializer_list<std::uint64_t> detail_tokens = {}) {
  proto::CommandQuery query;
  query.set_request_token(token);
  query.mutable_detail_tokens()->Add(detail_tokens.begin(), detail_tokens.end());
  return call.session.call_monitor(kRecordCommand, query).map(kIgnoreReply);
}

Result<bool> has_token(const ApiCall& call, std::uint64_t token) {
  proto::CommandQuery query;
  query.set_request_token(token);
  const auto found = call.session.call_monitor(kFindCommand, query);
  if (!found && found.error().code != ErrorCode::kNotFound) {
    return forward_error(found);
  }
  return found.has_value();
}

Result<std::uint64_t> fetch_token_sequence(const ApiCall& call, std::uint64_t token) {
  proto::CommandQuery query;
  query.set_request_token(token);
  query.set_needs_sequence(true);
  return call.session.call_monitor(kFindCommand, query).map(&proto::StateSequence::sequence);
}

std::uint64_t derive_stage_token(const ApiCall& call, std::string_view stage) {
  const std::string identity = fmt::format("{} {}", derive_request_token(call), stage);
  return compute_content_hash(to_byte_span(identity)) | kStageTokenMask;
}

Result<void> record_stage(const ApiCall& call, std::string_view stage) {
  return record_token(call, derive_stage_token(call, stage));
}

Result<bool> has_stage(const ApiCall& call, std::string_view stage) {
  return has_token(call, derive_stage_token(call, stage));
}

std::string format_error_stage(ErrorCode code) {
  return fmt::format("error {}", static_cast<int>(code));
}

Result<void> record_refusal(const ApiCall& call, ErrorCode code) {
  return record_stage(call, format_error_stage(code)).and_then([&] {
    return record_stage(call, kRefusedStage);
  });
}

/// Fails with the code of the final error that another copy of the call has recorded, if any.
Result<void> check_not_refused(const ApiCall& call) {
  const Result<bool> is_refused = has_stage(call, kRefusedStage);
  if (!is_refused || !*is_refused) {
    return is_refused.map(kIgnoreReply);
  }
  ErrorCode recorded_code = ErrorCode::kFailedPrecondition;
  for (const ErrorCode code : kFinalErrorCodes) {
    const Result<bool> is_recorded = has_stage(call, format_error_stage(code));
    if (!is_recorded) {
      return forward_error(is_recorded);
    }
    recorded_code = *is_recorded ? code : recorded_code;
  }
  // The other copy's monitor may have stopped before it recorded the request token.
  return record_token(call, derive_request_token(call)).and_then([&]() -> Result<void> {
    return make_error(recorded_code,
                      "this request was refused before; use a new Idempotency-Key to try it again");
  });
}

/// Ensures that the journal has the call's request token, so that the leader executes no other
/// copy.
Result<void> record_outcome(const ApiCall& call, std::optional<ErrorCode> code) {
  const std::uint64_t token = derive_request_token(call);
  return has_token(call, token).and_then([&](bool is_recorded) {
    if (is_recorded) {
      // The leader also reports success for a token that a concurrent, refused copy has recorded.
      return check_not_refused(call);
    }
    return (code ? record_refusal(call, *code) : Result<void>()).and_then([&] {
      return record_token(call, token);
    });
  });
}

std::string format_target_stage(const proto::VolumeInfo& volume) {
  return fmt::format("volume {} {}", volume.volume_id(), volume.snapshot_id());
}

/// `name` is VOLUME or VOLUME@SNAPSHOT. The result has only `volume_id` and `snapshot_id`.
Result<proto::VolumeInfo> fetch_target_ids(Session& session, const std::string& name) {
  return resolve_target(session, name).map([](const ResolvedTarget& resolved) {
    proto::VolumeInfo target;
    target.set_volume_id(resolved.reference.volume_id);
    target.set_snapshot_id(resolved.reference.snapshot_id);
    return target;
  });
}

/// See check_same_targets. `fetch_ids` returns the ids of the targets as text.
Result<void> pin_ids(const ApiCall& call, absl::FunctionRef<Result<std::string>()> fetch_ids) {
  if (call.request.idempotency_key.empty()) {
    return {};
  }
  const Result<std::string> ids = fetch_ids();
  if (get_error_code(ids) == ErrorCode::kNotFound && !call.session.get_known_sequence()) {
    // Without a sequence, the change could select a volume that takes the name just now.
    return has_stage(call, kResolvedStage).and_then([&](bool is_resolved) {
      return is_resolved ? ids.map(kIgnoreReply) : Result<void>();
    });
  }
  if (!ids) {
    // The change itself reports an invalid or absent name, or recognizes its earlier effect.
    return std::ranges::count(kFinalErrorCodes, ids.error().code) > 0 ? Result<void>()
                                                                      : forward_error(ids);
  }
  const std::uint64_t ids_token =
      derive_stage_token(call, fmt::format("{} {}", kResolvedStage, *ids));
  return has_stage(call, kResolvedStage).and_then([&](bool is_resolved) {
    if (!is_resolved) {
      return record_token(call, derive_stage_token(call, kResolvedStage), {ids_token});
    }
    return has_token(call, ids_token).and_then([&](bool is_same) -> Result<void> {
      if (is_same) {
        return {};
      }
      return make_error(ErrorCode::kNotFound,
                        "the name of this request's volume or snapshot has been reused since "
                        "the first request with this Idempotency-Key");
    });
  });
}

/// Returns the export session of the call's gateway, or else the oldest one. Returns 0 for none.
std::uint64_t find_session_id(const ApiCall& call, const proto::VolumeInfo& volume) {
  std::optional<std::uint64_t> found_id;
  for (const auto& [gateway_name, session_id] : volume.session_ids()) {
    if (call.arguments.value("gateway", gateway_name) == gateway_name) {
      found_id = std::min(found_id.value_or(session_id), session_id);
    }
  }
  return found_id.value_or(0);
}

/// Identifies the attachment that the call found at `stage`. The monitors record none of a
/// snapshot.
std::string format_attachment_stage(const ApiCall& call, std::string_view stage,
                                    const proto::VolumeInfo& volume) {
  if (call.arguments.contains("snapshot")) {
    return fmt::format("{} {}", stage, format_target_stage(volume));
  }
  return fmt::format("{} {} {} {}", stage, volume.volume_id(), volume.exclusive_generation(),
                     find_session_id(call, volume));
}

std::string format_gateways_stage(const proto::VolumeInfo& volume) {
  const std::map<std::string, std::uint64_t> sorted_ids(volume.session_ids().begin(),
                                                        volume.session_ids().end());
  return fmt::format("gateways {}", sorted_ids);
}

/// Returns a volume with the id 0 if none has the call's name, or the call's snapshot, whose id it
/// also sets.
Result<proto::VolumeInfo> fetch_named_volume(const ApiCall& call) {
  const std::string name = call.get_string("name");
  Result<proto::VolumeInfo> volume =
      call.arguments.contains("snapshot")
          ? fetch_target_ids(call.session, name + "@" + call.get_string("snapshot"))
          : call.session.fetch_volume(name);
  return get_error_code(volume) == ErrorCode::kNotFound ? proto::VolumeInfo() : std::move(volume);
}

Result<void> record_attachment(const ApiCall& call, std::string_view stage,
                               const proto::VolumeInfo& volume) {
  return record_token(call, derive_stage_token(call, stage),
                      {derive_stage_token(call, format_attachment_stage(call, stage, volume))});
}

/// The first copy of the call records the attachment, and later ones compare it.
Result<CallProgress> compare_attachment(const ApiCall& call, const proto::VolumeInfo& volume) {
  return has_stage(call, kStartedStage).and_then([&](bool has_started) -> Result<CallProgress> {
    if (!has_started) {
      // The recorded attachment must be one that the caller has seen.
      if (const Result<void> unchanged = check_volume_unchanged(call, volume); !unchanged) {
        return forward_error(unchanged);
      }
      return record_token(
                 call, derive_stage_token(call, kStartedStage),
                 {derive_stage_token(call, format_target_stage(volume)),
                  derive_stage_token(call, format_gateways_stage(volume)),
                  derive_stage_token(call, format_attachment_stage(call, kStartedStage, volume))})
          .map([] { return CallProgress::kFirstCopy; });
    }
    const Result<bool> is_target = has_stage(call, format_target_stage(volume));
    if (!is_target || !*is_target) {
      return is_target.map([](bool /*value*/) { return CallProgress::kSuperseded; });
    }
    return has_stage(call, format_attachment_stage(call, kStartedStage, volume))
        .map([](bool is_same) {
          return is_same ? CallProgress::kPending : CallProgress::kReattached;
        });
  });
}

Result<CallProgress> fetch_progress(const ApiCall& call) {
  const Result<bool> has_completed = has_stage(call, kCompletedStage);
  const Result<proto::VolumeInfo> volume =
      has_completed.and_then([&](bool /*value*/) { return fetch_named_volume(call); });
  if (!volume) {
    return forward_error(volume);
  }
  if (volume->volume_id() == 0) {
    return *has_completed ? CallProgress::kCompleted : CallProgress::kFirstCopy;
  }
  if (!call.arguments.contains("snapshot")) {
    call.session.pin_name({call.get_string("name"), volume->volume_id()});
  }
  if (!*has_completed) {
    return compare_attachment(call, *volume);
  }
  return has_stage(call, format_attachment_stage(call, kCompletedStage, *volume))
      .map([](bool is_same) {
        return is_same ? CallProgress::kCompleted : CallProgress::kSuperseded;
      });
}

/// Returns the present state of the volume that an earlier copy of the call has changed.
Result<proto::VolumeInfo> fetch_recorded_target(const ApiCall& call) {
  const std::string name = call.arguments.value("new_name", call.get_string("name"));
  return call.session.fetch_volume(name).and_then([&](const proto::VolumeInfo& volume) {
    return has_stage(call, format_target_stage(volume))
        .and_then([&](bool is_target) -> Result<proto::VolumeInfo> {
          if (!is_target) {
            return make_error(ErrorCode::kNotFound,
                              "this request has taken effect, and '{}' now names another volume",
                              name);
          }
          wait_for_settings(call.session, name);
          return volume;
        });
  });
}

}  // namespace

std::uint64_t derive_request_token(const ApiCall& call) {
  const HttpRequest& request = call.request;
  if (request.idempotency_key.empty()) {
    return call.session.get_loop().generate_random() | 1U;
  }
  // A key that is reused for another request must not suppress that one.
  const std::string identity =
      fmt::format("{}\n{}\n{} {}\n{}", call.token.name(), request.idempotency_key, request.method,
                  request.target, call.arguments.dump());
  return compute_content_hash(to_byte_span(identity)) | 1U;
}

std::uint64_t derive_attach_token(const ApiCall& call) {
  return call.request.idempotency_key.empty() ? 0 : derive_stage_token(call, "attach");
}

Result<bool> has_recorded_progress(const ApiCall& call) {
  if (call.request.idempotency_key.empty()) {
    return false;
  }
  Result<bool> is_recorded = has_token(call, derive_request_token(call));
  for (const std::string_view stage : {kResolvedStage, kStartedStage}) {
    is_recorded = is_recorded.and_then([&](bool has_earlier) {
      return has_earlier ? Result<bool>(true) : has_stage(call, stage);
    });
  }
  return is_recorded;
}

Result<std::optional<std::uint64_t>> fetch_outcome_sequence(const ApiCall& call) {
  if (call.request.idempotency_key.empty()) {
    return std::nullopt;
  }
  const Result<std::uint64_t> sequence = fetch_token_sequence(call, derive_request_token(call));
  if (get_error_code(sequence) == ErrorCode::kNotFound) {
    return std::nullopt;
  }
  return sequence.map([](std::uint64_t value) { return std::optional(value); });
}

Result<HttpResponse> track_conflict(const ApiCall& call, std::uint64_t known_sequence,
                                    absl::FunctionRef<Result<HttpResponse>()> operation) {
  if (call.request.idempotency_key.empty()) {
    return operation();
  }
  const std::string stage = fmt::format("conflict {}", known_sequence);
  const Result<bool> is_refused = has_stage(call, stage).and_then([&](bool has_conflict) {
    // A concurrent copy may have caused the conflict by taking effect.
    return has_conflict ? has_token(call, derive_request_token(call)).map(std::logical_not())
                        : Result<bool>(false);
  });
  return is_refused.and_then([&](bool has_conflict) -> Result<HttpResponse> {
    if (has_conflict) {
      return make_error(ErrorCode::kConflict,
                        "this request was refused before, because its volume had changed after "
                        "known_sequence={}",
                        known_sequence);
    }
    Result<HttpResponse> response = operation();
    if (get_error_code(response) != ErrorCode::kConflict) {
      return response;
    }
    return record_stage(call, stage).and_then([&] { return std::move(response); });
  });
}

Result<bool> has_opened_export(const ApiCall& call) {
  return has_token(call, derive_attach_token(call));
}

Result<void> run_unless_completed(const ApiCall& call, absl::FunctionRef<Result<void>()> workflow) {
  if (call.request.idempotency_key.empty()) {
    return workflow();
  }
  return has_stage(call, kCompletedStage).and_then([&](bool has_completed) {
    return has_completed ? Result<void>()
                         : workflow().and_then([&] { return record_stage(call, kCompletedStage); });
  });
}

Result<void> tolerate_repetition(const ApiCall& call, const Result<void>& result) {
  if (get_error_code(result) != ErrorCode::kNotFound || call.request.idempotency_key.empty()) {
    return result;
  }
  return has_token(call, derive_request_token(call)).and_then([&](bool is_recorded) {
    return is_recorded ? Result<void>() : result;
  });
}

Result<void> check_same_targets(const ApiCall& call, const std::vector<std::string>& names) {
  return pin_ids(call, [&]() -> Result<std::string> {
    std::string ids;
    for (const std::string& name : names) {
      const Result<proto::VolumeInfo> target = fetch_target_ids(call.session, name);
      if (!target) {
        return forward_error(target);
      }
      ids += format_target_stage(*target);
    }
    return ids;
  });
}

Result<void> pin_targets(const ApiCall& call, const std::vector<std::string>& names) {
  return tolerate_repetition(call, check_same_targets(call, names));
}

Result<void> pin_trashed_volume(const ApiCall& call, const VolumeReference& trashed) {
  const auto fetch_ids = [&] {
    return fetch_trashed_volume(call.session, trashed).map(format_target_stage);
  };
  return tolerate_repetition(call, pin_ids(call, fetch_ids));
}

Result<HttpResponse> track_outcome(const ApiCall& call,
                                   absl::FunctionRef<Result<HttpResponse>()> operation) {
  if (call.request.idempotency_key.empty() || call.request.method == "GET") {
    return operation();
  }
  return check_not_refused(call).and_then([&]() -> Result<HttpResponse> {
    Result<HttpResponse> response = operation();
    const std::optional<ErrorCode> code = get_error_code(response);
    if (code && std::ranges::count(kFinalErrorCodes, *code) == 0) {
      return response;
    }
    return record_outcome(call, code).and_then([&] { return std::move(response); });
  });
}

Result<proto::VolumeInfo> track_target(const ApiCall& call, VolumeWorkflow fetch_target,
                                       VolumeWorkflow change) {
  if (call.request.idempotency_key.empty()) {
    return change();
  }
  return has_token(call, derive_request_token(call)).and_then([&](bool is_repeated) {
    if (is_repeated) {
      return fetch_recorded_target(call);
    }
    Result<proto::VolumeInfo> volume = fetch_target()
                                           .and_then([&](const auto& target) {
                                             return record_stage(call, format_target_stage(target));
                                           })
                                           .and_then(change);
    // A concurrent copy may have removed the name.
    return volume ? volume : tolerate_repetition(call, forward_error(volume)).and_then([&] {
      return fetch_recorded_target(call);
    });
  });
}

Result<bool> record_detach_start(const ApiCall& call) {
  if (call.request.idempotency_key.empty()) {
    return false;
  }
  Result<bool> has_started = has_stage(call, kDetachingStage);
  if (has_started && call.arguments.contains("snapshot")) {
    // The monitors record no attachment of a snapshot.
    return record_stage(call, kDetachingStage).map([&] { return *has_started; });
  }
  if (!has_started || *has_started) {
    return has_started;
  }
  return call.session.fetch_volume(call.get_string("name"))
      .and_then([&](const proto::VolumeInfo& volume) -> Result<bool> {
        const std::string gateway_name = call.arguments.value("gateway", volume.holder());
        if (gateway_name.empty() ||
            (gateway_name != volume.holder() && gateway_name != volume.standby())) {
          return false;
        }
        return record_stage(call, kDetachingStage).map([] { return true; });
      });
}

Result<bool> has_concurrent_detach(const ApiCall& call) {
  if (call.request.idempotency_key.empty()) {
    return false;
  }
  return has_token(call, derive_repetition_token(derive_stage_token(call, kDetachingStage)));
}

Result<void> report_pending_effect(const ApiCall& call, const Result<void>& result) {
  if (get_error_code(result) != ErrorCode::kFailedPrecondition ||
      call.request.idempotency_key.empty()) {
    return result;
  }
  return has_token(call, derive_request_token(call)).and_then([&](bool is_recorded) {
    return is_recorded ? make_error(ErrorCode::kUnavailable, "{}", result.error().message) : result;
  });
}

Result<HttpResponse> track_progress(
    const ApiCall& call, absl::FunctionRef<Result<HttpResponse>(CallProgress)> workflow) {
  if (call.request.idempotency_key.empty()) {
    return workflow(CallProgress::kFirstCopy);
  }
  // Two copies that run concurrently would both find the old attachment, and both force an attach.
  static std::mutex mutex;
  static std::set<std::uint64_t> running_tokens;
  const std::uint64_t token = derive_request_token(call);
  if (const std::scoped_lock lock(mutex); !running_tokens.insert(token).second) {
    return make_error(ErrorCode::kUnavailable, "a request with this idempotency key is running");
  }
  const absl::Cleanup erase_token = [token] {
    const std::scoped_lock lock(mutex);
    running_tokens.erase(token);
  };
  return fetch_progress(call).and_then(workflow).and_then([&](HttpResponse response) {
    return fetch_named_volume(call)
        .and_then(
            [&](const auto& volume) { return record_attachment(call, kCompletedStage, volume); })
        .map([&] { return std::move(response); });
  });
}

Result<std::uint64_t> fetch_start_sequence(const ApiCall& call) {
  return fetch_token_sequence(call, derive_stage_token(call, kStartedStage));
}

Result<void> check_same_gateways(const ApiCall& call, const proto::VolumeInfo& volume) {
  return has_stage(call, format_gateways_stage(volume)).and_then([&](bool is_same) -> Result<void> {
    if (is_same) {
      return {};
    }
    return make_error(ErrorCode::kConflict,
                      "the gateways of volume '{}' have changed since the first request with this "
                      "Idempotency-Key",
                      volume.name());
  });
}

bool release_abandoned_attachments(const ApiCall& call) {
  bool has_released = false;
  for (const std::string& name :
       call.arguments.value("names", std::vector{call.get_string("name")})) {
    const Result<proto::VolumeInfo> volume =
        call.session.fetch_volume(name.substr(0, name.find('@')));
    // The release waits for a lease, and fails if the holder renews it.
    if (volume && volume->holder().find(kApiHolderMark) != std::string::npos) {
      has_released |= detach_volume(call.session, {.name = volume->name(),
                                                   .gateway_name = volume->holder(),
                                                   .is_forced = true})
                          .has_value();
    }
  }
  return has_released;
}

}  // namespace kobalt
