#include "api/preconditions.h"

#include <algorithm>

namespace kobalt {
namespace {

Result<void> check_sequence(const ApiCall& call, const proto::VolumeInfo& volume,
                            std::uint64_t command_sequence) {
  const std::optional<std::uint64_t> known_sequence = call.session.get_known_sequence();
  if (known_sequence && command_sequence > *known_sequence &&
      !call.arguments.contains("snapshot")) {
    return make_error(ErrorCode::kConflict,
                      "another command changed volume '{}' at sequence={}, after known_sequence={}",
                      volume.name(), command_sequence, *known_sequence);
  }
  return {};
}

}  // namespace

Result<void> check_no_later_session(const ApiCall& call, const proto::VolumeInfo& volume) {
  std::uint64_t latest_id = 0;
  for (const auto& [gateway_name, session_id] : volume.session_ids()) {
    latest_id = std::max(latest_id, session_id);
  }
  return check_sequence(call, volume, latest_id);
}

Result<void> check_volume_unchanged(const ApiCall& call, const proto::VolumeInfo& volume) {
  // A leader of release 0.2.0 reports only the sessions.
  return check_no_later_session(call, volume).and_then([&] {
    return check_sequence(call, volume, volume.command_sequence());
  });
}

Error classify_gateway_conflict(const ApiCall& call, Error error) {
  if (error.code != ErrorCode::kConflict || !call.get_flag("force")) {
    return error;
  }
  // The gateway may be running another command. A repetition with a key makes its own check.
  const Result<proto::VolumeInfo> volume = call.session.fetch_volume(call.get_string("name"));
  if (!volume || !call.session.get_known_sequence() ||
      (volume->command_sequence() != 0 &&
       (!call.request.idempotency_key.empty() || check_volume_unchanged(call, *volume)))) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

}  // namespace kobalt
