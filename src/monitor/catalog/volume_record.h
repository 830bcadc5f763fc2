#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "monitor/state/change_draft.h"
#include "protocol/messages/volume.pb.h"

namespace kobalt {

// What the operations on volumes and on snapshots share.

inline constexpr std::size_t kMaxNameBytes = 63;

/// Makes untrusted text safe to show in a message.
std::string quote_text(const std::string& text);

/// Names appear in file paths, URIs and command lines, where the allowed ones need no escaping.
Result<void> validate_name(const std::string& name);

/// Fails if `name` is invalid, or a volume has it.
Result<void> check_name_available(const ChangeDraft& draft, const std::string& name);

Result<void> validate_holder(const std::string& holder);

/// Returns whether a request has the nonzero token that an earlier one stored.
inline bool is_repetition(std::uint64_t stored_token, std::uint64_t request_token) {
  return request_token != 0 && request_token == stored_token;
}

/// Returns a copy to edit. A nonzero `volume_id` selects the volume, whatever its name. A volume in
/// the trash is not found.
Result<proto::VolumeRecord> load_volume(const ChangeDraft& draft, const std::string& name,
                                        VolumeId volume_id = 0);

/// See unverified_volumes.h.
inline bool is_unverified(const proto::VolumeRecord& volume) {
  return volume.first_unverified_layer() != 0;
}
Result<void> check_verified(const proto::VolumeRecord& volume);

Result<void> check_detached(const proto::VolumeRecord& volume);

/// Fails with kUnavailable, on which the sender repeats its request, while the volume is in an open
/// snapshot group.
Result<void> check_ungrouped(const proto::VolumeRecord& volume);

/// Fails while the volume has the snapshot kImportMarker.
Result<void> check_no_import_marker(const proto::VolumeRecord& volume);
/// Also fails while the volume's layers include those of an uncommitted import.
Result<void> check_no_import(const proto::VolumeRecord& volume);

/// For a holder, which reads origins by their ids. Their names may be outdated.
proto::VolumeInfo describe_volume(const proto::VolumeRecord& volume);
/// For a user: with the present names of the origins.
proto::VolumeInfo describe_volume(const ChangeDraft& draft, const proto::VolumeRecord& volume);

/// The fields that every request to change a volume has.
struct VolumeCommand {
  template <typename Request>
  static VolumeCommand from_request(const Request& request, std::string action = {},
                                    std::string detail = {}) {
    return {request.name(),           request.volume_id(), request.request_token(),
            request.known_sequence(), std::move(action),   std::move(detail)};
  }

  std::string name;
  VolumeId volume_id = 0;
  std::uint64_t request_token = 0;
  std::uint64_t known_sequence = 0;
  /// For the audit log, which gets no entry if `action` is empty.
  std::string action;
  std::string detail;
};

/// Returns whether the command with this token has taken effect, on this volume or another.
bool has_taken_effect(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                      std::uint64_t request_token);
/// Fails if a command that began at `known_sequence` may have taken effect and been forgotten.
Result<void> check_within_journal(const ChangeDraft& draft, std::uint64_t known_sequence);
/// The same, and fails with kConflict if another command has changed the volume since.
Result<void> check_not_superseded(const ChangeDraft& draft, const proto::VolumeRecord& volume,
                                  std::uint64_t known_sequence);
/// Makes the volume refuse the requests of commands that began earlier. `request_token` may be 0.
void record_command(ChangeDraft& draft, proto::VolumeRecord& volume, std::uint64_t request_token);

using VolumeEdit = absl::FunctionRef<Result<void>(proto::VolumeRecord&)>;

/// Applies `edit`, unless it fails, or the command is superseded or has taken effect already. The
/// holder learns of the change at its next lease renewal.
Result<proto::VolumeInfo> update_volume(ChangeDraft& draft, const VolumeCommand& command,
                                        VolumeEdit edit);

}  // namespace kobalt
