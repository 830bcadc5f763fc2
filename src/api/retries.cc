#include "api/retries.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "admin/attachments.h"
#include "base/content_hash.h"
#include "protocol/messages/access_methods.h"

namespace kobalt {
namespace {

constexpr std::string_view kStartedStage = "started";
constexpr std::string_view kCompletedStage = "completed";
constexpr std::string_view kDetachingStage = "detaching";
constexpr std::string_view kRefusedStage = "refused";

/// The errors after which a caller does not repeat a request.
constexpr std::array kFinalErrorCodes = {
    ErrorCode::kInvalidArgument, ErrorCode::kPermissionDenied,
    ErrorCode::kNotFound,        ErrorCode::kAlreadyExists,
    ErrorCode::kInUse,           ErrorCode::kFailedPrecondition,
    ErrorCode::kFenced};

Result<void> record_token(const ApiCall& call, std::uint64_t token) {
  proto::CommandQuery query;
  query.set_request_token(token);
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

std::uint64_t derive_stage_token(const ApiCall& call, std::string_view stage) {
  const std::string identity = fmt::format("{} {}", derive_request_token(call), stage);
  return compute_content_hash(to_byte_span(identity)) | 1U;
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

/// The first copy of the call records the attachment, and later ones compare it.
Result<CallProgress> compare_attachment(const ApiCall& call, const proto::VolumeInfo& volume) {
  const std::string attachment_stage =
      fmt::format("{} {}", volume.volume_id(), volume.exclusive_generation());
  return has_stage(call, kStartedStage).and_then([&](bool has_started) -> Result<CallProgress> {
    if (!has_started) {
      return record_stage(call, attachment_stage)
          .and_then([&] { return record_stage(call, kStartedStage); })
          .map([] { return CallProgress::kFirstCopy; });
    }
    return has_stage(call, attachment_stage).map([](bool is_same) {
      return is_same ? CallProgress::kPending : CallProgress::kReattached;
    });
  });
}

Result<CallProgress> fetch_progress(const ApiCall& call) {
  return has_stage(call, kCompletedStage).and_then([&](bool has_completed) -> Result<CallProgress> {
    if (has_completed || call.arguments.contains("snapshot")) {
      return has_completed ? CallProgress::kCompleted : CallProgress::kFirstCopy;
    }
    const Result<proto::VolumeInfo> volume = call.session.fetch_volume(call.get_string("name"));
    if (get_error_code(volume) == ErrorCode::kNotFound) {
      return CallProgress::kFirstCopy;
    }
    return volume.and_then([&](const auto& info) { return compare_attachment(call, info); });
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

Result<void> tolerate_repetition(const ApiCall& call, const Result<void>& result) {
  if (get_error_code(result) != ErrorCode::kNotFound || call.request.idempotency_key.empty()) {
    return result;
  }
  return has_token(call, derive_request_token(call)).and_then([&](bool is_recorded) {
    return is_recorded ? Result<void>() : result;
  });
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

Result<bool> record_detach_start(const ApiCall& call) {
  if (call.request.idempotency_key.empty()) {
    return false;
  }
  if (Result<bool> has_started = has_stage(call, kDetachingStage); !has_started || *has_started) {
    return has_started;
  }
  if (call.arguments.contains("snapshot")) {
    // The monitors record no attachment of a snapshot.
    return record_stage(call, kDetachingStage).map([] { return false; });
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
    return record_stage(call, kCompletedStage).map([&] { return std::move(response); });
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
