#include "api/sequences.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "admin/trash.h"
#include "api/retries.h"
#include "api/targets.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

constexpr auto kDestructiveOperationIds = std::to_array<std::string_view>(
    {"delete_volume", "trash_volume", "purge_volume", "rename_volume", "resize_volume",
     "detach_volume", "delete_snapshot", "roll_back_volume", "detach_snapshot"});

/// A change that has taken effect is not held back for longer by its response's sequence.
constexpr Duration kSequenceTimeout = std::chrono::seconds(2);

bool is_destructive(const std::string& operation_id, const ApiCall& call) {
  return std::ranges::count(kDestructiveOperationIds, operation_id) > 0 ||
         (operation_id == "attach_volume" && call.get_flag("force"));
}

HttpResponse make_response(Result<HttpResponse> result) {
  return result ? std::move(*result) : make_error_response(result.error());
}

HttpResponse add_sequence(HttpResponse response, const Result<std::uint64_t>& sequence) {
  if (sequence) {
    response.headers.emplace_back(kSequenceHeader, std::to_string(*sequence));
  }
  return response;
}

/// The sequence is read first, so it covers no change that the response lacks.
HttpResponse run_query(const ApiCall& call, absl::FunctionRef<Result<HttpResponse>()> operation) {
  const Result<proto::StateSequence> known = call.session.call_monitor(kGetSequence, {});
  return known ? add_sequence(make_response(operation()), known->sequence())
               : make_error_response(known.error());
}

/// Returns whether the call's name may select a volume that its caller has not seen.
Result<bool> is_name_reused(const ApiCall& call, std::uint64_t known_sequence) {
  proto::GetVolumeRequest request;
  request.set_name(call.get_string("name"));
  const auto list = call.session.call_monitor(kListSnapshots, request, kSequenceTimeout);
  if (get_error_code(list) == ErrorCode::kNotFound) {
    return false;
  }
  return list.map([&](const auto& found) { return found.name_sequence() > known_sequence; });
}

Result<std::uint64_t> fetch_current_sequence(const ApiCall& call) {
  return call.session.call_monitor(kGetSequence, {}, kSequenceTimeout)
      .map(&proto::StateSequence::sequence);
}

/// The sequence of the response covers no command that followed an earlier copy's effect.
Result<HttpResponse> run_change(const ApiCall& call,
                                absl::FunctionRef<Result<HttpResponse>()> operation) {
  return fetch_outcome_sequence(call).and_then([&](std::optional<std::uint64_t> outcome_sequence) {
    return operation().map([&](HttpResponse response) {
      return add_sequence(std::move(response),
                          outcome_sequence ? *outcome_sequence : fetch_current_sequence(call));
    });
  });
}

/// Like run_change, for a destructive call. A repetition also succeeds if another command has
/// overtaken it, so its response has `known_sequence`. So has one whose name has been reused.
Result<HttpResponse> run_checked_change(const ApiCall& call, std::uint64_t known_sequence,
                                        absl::FunctionRef<Result<HttpResponse>()> operation) {
  const auto fetch_sequence = [&] {
    return fetch_current_sequence(call).and_then([&](std::uint64_t current_sequence) {
      return is_name_reused(call, known_sequence).map([&](bool is_reused) {
        return is_reused ? known_sequence : current_sequence;
      });
    });
  };
  return has_recorded_progress(call).and_then([&](bool is_repetition) {
    return operation().map([&](HttpResponse response) {
      return add_sequence(std::move(response), is_repetition ? known_sequence : fetch_sequence());
    });
  });
}

Result<void> check_name_sequence(const std::string& name, std::uint64_t name_sequence,
                                 std::uint64_t known_sequence) {
  if (name_sequence > known_sequence) {
    return make_error(ErrorCode::kConflict,
                      "the name '{}' may have been reused at sequence={}, after known_sequence={}",
                      name, name_sequence, known_sequence);
  }
  return {};
}

/// Fails with kConflict if a name that the call selects may have selected something else at
/// `known_sequence`, and with kNotFound if it selects nothing.
Result<void> check_names_not_reused(const std::string& operation_id, const ApiCall& call,
                                    std::uint64_t known_sequence) {
  if (operation_id == "restore_volume" && call.get_integer("id") == 0) {
    return fetch_trashed_volume(call.session, {call.get_string("name")})
        .and_then([&](const proto::VolumeInfo& volume) {
          return check_name_sequence(volume.name(), volume.trash().sequence(), known_sequence);
        });
  }
  Result<void> result;
  for (const std::string& name : list_target_names(operation_id, call)) {
    result = result.and_then([&] { return resolve_target(call.session, name); })
                 .and_then([&](const ResolvedTarget& target) {
                   return check_name_sequence(name, target.name_sequence, known_sequence);
                 });
  }
  return result;
}

HttpResponse run_nondestructive_change(const std::string& operation_id, const ApiCall& call,
                                       std::uint64_t known_sequence,
                                       absl::FunctionRef<Result<HttpResponse>()> operation) {
  const Result<void> validity = check_names_not_reused(operation_id, call, known_sequence);
  const std::optional<ErrorCode> code = get_error_code(validity);
  if (code != ErrorCode::kConflict && code != ErrorCode::kNotFound) {
    return make_response(validity.and_then([&] { return run_change(call, operation); }));
  }
  // If an earlier copy has passed the check, the ids that it has recorded decide.
  const Result<bool> has_progress = has_recorded_progress(call);
  if (!has_progress || *has_progress) {
    return make_response(
        has_progress.and_then([&](bool /*value*/) { return run_change(call, operation); }));
  }
  if (code == ErrorCode::kConflict && !call.request.known_sequence.empty()) {
    return make_error_response(validity.error(), HttpStatus::precondition_failed);
  }
  // A caller that sends no sequence expects status 404 for a reused name.
  return make_response(track_outcome(call, [&]() -> Result<HttpResponse> {
    return make_error(ErrorCode::kNotFound, "{}", validity.error().message);
  }));
}

HttpResponse run_destructive_change(const ApiCall& call, std::uint64_t known_sequence,
                                    absl::FunctionRef<Result<HttpResponse>()> operation) {
  call.session.set_known_sequence(known_sequence);
  const absl::Cleanup clear_sequence = [&] { call.session.set_known_sequence(std::nullopt); };
  Result<HttpResponse> result =
      call.session.call_monitor(kGetSequence, {})
          .and_then([&](const proto::StateSequence& current) -> Result<HttpResponse> {
            if (known_sequence > current.sequence()) {
              return make_error(ErrorCode::kConflict,
                                "Kobalt-Sequence is {}, but the cluster has only reached {}",
                                known_sequence, current.sequence());
            }
            // A forced attach that finds its gateway attached sends no command that is checked.
            if (call.get_flag("may_exist") && call.request.idempotency_key.empty() &&
                is_name_reused(call, known_sequence).value_or(true)) {
              return make_error(ErrorCode::kConflict,
                                "the name '{}' may have been reused after known_sequence={}",
                                call.get_string("name"), known_sequence);
            }
            return track_conflict(call, known_sequence, [&] {
              return run_checked_change(call, known_sequence, operation);
            });
          });
  if (get_error_code(result) == ErrorCode::kConflict) {
    return make_error_response(result.error(), HttpStatus::precondition_failed);
  }
  return make_response(std::move(result));
}

}  // namespace

HttpResponse run_with_sequence(const std::string& operation_id, const ApiCall& call,
                               absl::FunctionRef<Result<HttpResponse>()> operation) {
  if (operation_id == "get_description") {
    return make_response(operation());
  }
  if (call.request.method == "GET") {
    return run_query(call, operation);
  }
  if (call.request.known_sequence.empty()) {
    if (is_destructive(operation_id, call)) {
      return make_error_response({ErrorCode::kFailedPrecondition,
                                  "this request needs the header Kobalt-Sequence; GET the volume, "
                                  "and send back the value of that response"},
                                 HttpStatus::precondition_required);
    }
    return call.request.failure_sequence == 0
               ? make_response(run_change(call, operation))
               : run_nondestructive_change(operation_id, call, call.request.failure_sequence,
                                           operation);
  }
  std::uint64_t known_sequence = 0;
  if (!absl::SimpleAtoi(call.request.known_sequence, &known_sequence)) {
    return make_error_response({ErrorCode::kInvalidArgument,
                                "the header Kobalt-Sequence must be the number from a response"});
  }
  return is_destructive(operation_id, call)
             ? run_destructive_change(call, known_sequence, operation)
             : run_nondestructive_change(operation_id, call, known_sequence, operation);
}

}  // namespace kobalt
