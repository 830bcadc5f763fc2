#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "monitor/change_draft.h"
#include "protocol/volume.pb.h"

namespace kobalt {

// What the operations on volumes and on snapshots share.

inline constexpr std::size_t kMaxNameBytes = 63;

/// Makes untrusted text safe to show in a message.
std::string quote_text(const std::string& text);

/// Names appear in file paths, URIs and command lines, where the allowed ones need no escaping.
Result<void> validate_name(const std::string& name);

Result<void> validate_holder(const std::string& holder);

/// Returns whether a request has the nonzero token that an earlier one stored.
inline bool is_repetition(std::uint64_t stored_token, std::uint64_t request_token) {
  return request_token != 0 && request_token == stored_token;
}

/// Returns a copy to edit.
Result<proto::VolumeRecord> load_volume(const ChangeDraft& draft, const std::string& name);

Result<void> check_detached(const proto::VolumeRecord& volume);

proto::VolumeInfo describe_volume(const proto::VolumeRecord& volume);

/// Returns whether one of the latest commands on the volume had this token.
bool has_recent_token(const proto::VolumeRecord& volume, std::uint64_t request_token);

/// Makes the volume refuse the requests of commands that began earlier. `request_token` may be 0.
void record_command(const ChangeDraft& draft, proto::VolumeRecord& volume,
                    std::uint64_t request_token);

Result<void> check_not_superseded(const proto::VolumeRecord& volume, std::uint64_t known_sequence);

using VolumeEdit = absl::FunctionRef<Result<void>(proto::VolumeRecord&)>;

/// Applies `edit`, unless it fails, the request is superseded, or a request with this nonzero token
/// has applied it already. The holder learns of the change at its next lease renewal.
Result<proto::VolumeInfo> update_volume(ChangeDraft& draft, const std::string& name,
                                        std::uint64_t request_token, std::uint64_t known_sequence,
                                        VolumeEdit edit);

}  // namespace kobalt
