#include "monitor/catalog/export_sessions.h"

#include <algorithm>
#include <limits>
#include <optional>

#include "base/mutation.h"
#include "protocol/messages/export_address.h"

namespace kobalt {
namespace {

/// A detached volume that has more records gets a new access token, which needs none.
constexpr int kMaxEndedRecordCount = 64;
/// The ExportRecord.revoked_boot_id of revocations that left no client of the Unix socket.
constexpr std::uint64_t kNoSocketClient = std::numeric_limits<std::uint64_t>::max();

template <typename Records>
auto* find_record(Records& records, const std::string& gateway_name) {
  const auto found = std::find_if(records.begin(), records.end(), [&](const auto& record) {
    return record.gateway().name() == gateway_name;
  });
  return found == records.end() ? nullptr : &*found;
}

template <typename Record>
Record* exclude_ended(Record* record) {
  return record == nullptr || record->phase() == proto::PHASE_ENDED ? nullptr : record;
}

bool may_have_clients(const proto::ExportRecord& record) {
  if (record.phase() == proto::PHASE_OPEN) {
    return !is_mutated("token_forced_detach_revokes_nothing");
  }
  return record.clients().has_running_process() || record.clients().has_unknown_client();
}

bool may_have_socket_clients(const proto::ExportRecord& record) {
  // select_socket_path has dealt with the records that were lost with a runtime directory.
  return may_have_clients(record) &&
         (record.phase() == proto::PHASE_OPEN || !is_mutated("token_kept_by_detach")) &&
         (record.phase() == proto::PHASE_OPEN || record.clients().has_running_process() ||
          record.session_id() == record.first_session_id());
}

std::optional<std::uint64_t> get_revoked_boot_id(const proto::ExportRecord& record) {
  // Release 0.2.0 counted a revocation without a boot id, which is therefore unknown.
  const bool has_socket_client = record.has_revoked_boot_id()
                                     ? record.revoked_boot_id() != kNoSocketClient
                                     : record.revocation_count() > 0;
  return has_socket_client ? std::optional(record.revoked_boot_id()) : std::nullopt;
}

/// Returns whether a revoked client of `record` could connect to the sender of `request`.
bool has_revoked_client_at(const proto::ExportRecord& record,
                           const proto::OpenExportRequest& request) {
  const proto::GatewayIdentity& sender = request.gateway();
  const bool has_name = record.gateway().name() == sender.name();
  const std::optional<std::uint64_t> boot_id = get_revoked_boot_id(record);
  if (boot_id.value_or(0) == 0 || sender.boot_id() == 0) {
    return boot_id && has_name;
  }
  return boot_id == sender.boot_id() &&
         (has_name || record.socket_directory() == request.settings().socket_directory());
}

/// Returns what the gateway's next session needs to know of `record`.
proto::ExportRecord build_ended_record(const proto::ExportRecord& record) {
  proto::ExportRecord ended;
  ended.mutable_gateway()->set_name(record.gateway().name());
  ended.set_revocation_count(record.revocation_count() + (may_have_clients(record) ? 1 : 0));
  if (!may_have_clients(record) || is_mutated("token_revocation_keeps_tcp_name")) {
    ended.set_tcp_name(record.tcp_name());
  }
  if (may_have_socket_clients(record) || get_revoked_boot_id(record)) {
    ended.set_revoked_boot_id(may_have_socket_clients(record) ? record.gateway().boot_id()
                                                              : record.revoked_boot_id());
    ended.set_socket_directory(record.socket_directory());
  } else if (ended.revocation_count() > 0) {
    ended.set_revoked_boot_id(kNoSocketClient);
  }
  return ended;
}

/// Runs before the sessions of former members end. The token of the last opened one becomes the
/// access token. Returns whether instead a later session with a token of its own remains. No later
/// session then gets a path that a revoked client has.
bool pass_on_session_token(proto::VolumeRecord& volume) {
  const proto::ExportRecord* ending = nullptr;
  const proto::ExportRecord* remaining = nullptr;
  for (const proto::ExportRecord& record : volume.exports()) {
    if (record.phase() == proto::PHASE_OPEN || record.phase() == proto::PHASE_CLOSED) {
      (is_member(volume, record.gateway().name()) ? remaining : ending) = &record;
    }
  }
  if (ending != nullptr && remaining == nullptr && ending->session_token() != 0) {
    volume.set_access_token(ending->session_token());
  }
  return ending != nullptr && remaining != nullptr && remaining->session_token() != 0 &&
         remaining->session_token() != ending->session_token() &&
         remaining->first_session_id() > ending->first_session_id();
}

bool is_redundant(const proto::ExportRecord& record) {
  return record.phase() == proto::PHASE_ENDED && record.revocation_count() == 0 &&
         !record.has_revoked_boot_id() && record.tcp_name().empty();
}

}  // namespace

bool is_member(const proto::VolumeRecord& volume, const std::string& gateway_name) {
  return volume.holder() == gateway_name || volume.standby() == gateway_name;
}

const proto::ExportRecord* find_export_session(const proto::VolumeRecord& volume,
                                               const std::string& gateway_name) {
  return exclude_ended(find_record(volume.exports(), gateway_name));
}

proto::ExportRecord* find_export_session(proto::VolumeRecord& volume,
                                         const std::string& gateway_name) {
  return exclude_ended(find_record(*volume.mutable_exports(), gateway_name));
}

bool has_lock(const proto::ExportRecord& record, std::uint64_t lock_id) {
  return record.gateway().lock_id() == 0 || record.gateway().lock_id() == lock_id;
}

void begin_export_session(const ChangeDraft& draft, proto::VolumeRecord& volume,
                          const std::string& gateway_name, std::uint64_t lock_id) {
  KOBALT_CHECK(is_member(volume, gateway_name));
  proto::ExportRecord* record = find_record(*volume.mutable_exports(), gateway_name);
  if (record == nullptr) {
    record = volume.add_exports();
    record->mutable_gateway()->set_name(gateway_name);
  }
  record->mutable_gateway()->set_lock_id(lock_id);
  record->set_phase(proto::PHASE_RESERVED);
  record->set_session_id(draft.get_next_sequence());
  record->set_first_session_id(record->session_id());
  record->clear_attach_token();
}

void select_socket_path(const ChangeDraft& draft, proto::VolumeRecord& volume,
                        proto::ExportRecord& record, const proto::OpenExportRequest& request) {
  if (record.phase() != proto::PHASE_RESERVED) {
    // Clients outlive their records if the runtime directory is replaced without a reboot.
    if (!has_lock(record, request.gateway().lock_id()) && request.gateway().boot_id() != 0 &&
        record.gateway().boot_id() == request.gateway().boot_id() &&
        !is_mutated("token_trust_missing_records")) {
      record.set_revoked_boot_id(request.gateway().boot_id());
    }
    return;
  }
  if (std::ranges::none_of(volume.exports(), [&](const proto::ExportRecord& other) {
        return has_revoked_client_at(other, request);
      })) {
    // A migrating guest keeps its address, even if that has changed before.
    const proto::ExportRecord* peer = find_export_session(
        volume, volume.holder() == request.gateway().name() ? volume.standby() : volume.holder());
    if (peer != nullptr && draft.is_enabled(Feature::kInheritedSessionTokens)) {
      record.set_session_token(peer->session_token());
    }
    return;
  }
  if (!volume.standby().empty()) {
    // The other member's guest needs the access token.
    if (draft.is_enabled(Feature::kAttachmentRecords) &&
        !is_mutated("token_shared_with_revoked_gateway")) {
      record.set_session_token(request.proposed_access_token());
    }
  } else if (!is_mutated("token_kept_at_revoked_gateway")) {
    volume.set_access_token(request.proposed_access_token());
    for (proto::ExportRecord& other : *volume.mutable_exports()) {
      other.clear_revocation_count();
      other.clear_revoked_boot_id();
    }
  }
}

void end_export_sessions(const ChangeDraft& draft, proto::VolumeRecord& volume) {
  auto& records = *volume.mutable_exports();
  // An earlier release would give the next standby the access token, whatever the holder uses.
  const bool is_path_replaced =
      draft.is_enabled(Feature::kInheritedSessionTokens) && pass_on_session_token(volume);
  bool has_running_process = false;
  for (proto::ExportRecord& record : records) {
    if (!is_member(volume, record.gateway().name())) {
      has_running_process |= record.clients().has_running_process();
      record = build_ended_record(record);
    }
    // A session that has changed its runtime directory may have lost clients of the present path.
    if (is_path_replaced && get_revoked_boot_id(record) &&
        record.session_id() == record.first_session_id()) {
      record.set_revoked_boot_id(kNoSocketClient);
    }
  }
  records.erase(std::remove_if(records.begin(), records.end(), is_redundant), records.end());
  // While a member remains, its guest needs the token. See select_socket_path.
  if (volume.holder().empty() && (has_running_process || records.size() > kMaxEndedRecordCount)) {
    discard_access_token(volume);
  }
}

void discard_access_token(proto::VolumeRecord& volume) {
  volume.clear_access_token();
  volume.clear_exports();
}

std::string get_holder_address(const proto::VolumeRecord& volume) {
  const proto::ExportRecord* record = find_export_session(volume, volume.holder());
  return record == nullptr || record->phase() != proto::PHASE_OPEN
             ? std::string()
             : format_export_address(volume.access_token(), *record);
}

}  // namespace kobalt
