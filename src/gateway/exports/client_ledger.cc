#include "gateway/exports/client_ledger.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"

namespace kobalt {
namespace {

/// Holds only where the monitors could not change the path, before an upgrade is finalized.
bool shares_path_with_revoked_client(const proto::ExportRecord& record) {
  const std::uint64_t boot_id = record.gateway().boot_id();
  return record.revocation_count() > 0 && record.session_token() == 0 &&
         (record.revoked_boot_id() == 0 || boot_id == 0 || record.revoked_boot_id() == boot_id);
}

}  // namespace

bool is_same_session(const proto::LocalExport& previous, const proto::LocalExport& next) {
  return previous.access_token() == next.access_token() &&
         previous.record().session_id() == next.record().session_id();
}

template <typename Predicate>
void ClientLedger::erase_records(Predicate predicate) {
  auto& records = *state_.mutable_clients()->mutable_processes();
  records.erase(std::remove_if(records.begin(), records.end(), predicate), records.end());
}

void ClientLedger::inherit_records(const std::optional<proto::LocalExport>& previous,
                                   bool was_opened) {
  proto::ClientRecords& clients = *state_.mutable_clients();
  if (previous && is_same_session(*previous, state_)) {
    clients = previous->clients();
    for (proto::ProcessRecord& record : *clients.mutable_processes()) {
      record.set_is_inherited(true);
      // Release 0.2.0 keeps open_count without updating it.
      record.set_open_count(std::min(record.open_count(), record.connection_count()));
    }
  } else if (previous && previous->access_token() == state_.access_token() &&
             state_.record().session_token() == 0) {
    clients = previous->clients();
    // The monitors have replaced the TCP name if a client may have kept it.
    clients.set_tcp_connection_count(0);
    revoke_processes();
  } else {
    clients.set_complete_since_count(state_.record().revocation_count() + (was_opened ? 1 : 0));
  }
}

void ClientLedger::revoke_foreign_clients(const proto::LocalExport& foreign) {
  if (state_.has_snapshot_layer() || state_.record().session_token() != 0 ||
      foreign.access_token() != state_.access_token() ||
      foreign.record().socket_directory() != state_.record().socket_directory()) {
    return;
  }
  for (const proto::ProcessRecord& record : foreign.clients().processes()) {
    if (record.process().pid() != 0 && find_record(record.process()) == nullptr) {
      (*state_.mutable_clients()->add_processes() = record).set_is_revoked(true);
    }
  }
}

Result<void> ClientLedger::admit_client(const proto::ClientId& client) {
  proto::ClientRecords& clients = *state_.mutable_clients();
  if (!client.has_process()) {
    clients.set_tcp_connection_count(clients.tcp_connection_count() + 1);
    return {};
  }
  forget_exited_processes();
  proto::ProcessRecord* record = find_record(client.process());
  if (record != nullptr && record->is_revoked()) {
    return make_error(ErrorCode::kFenced,
                      "pid={} may be a client of an attachment that has ended; detach the volume "
                      "and attach it again",
                      client.process().pid());
  }
  if (shares_path_with_revoked_client(state_.record()) && clients.complete_since_count() > 0 &&
      host_.predates_directory(client.process())) {
    return make_error(ErrorCode::kFenced,
                      "pid={} is older than the gateway's runtime directory, and may be a client "
                      "of an attachment that has ended",
                      client.process().pid());
  }
  if (record == nullptr) {
    record = clients.add_processes();
    *record->mutable_process() = client.process();
    record->set_keeps_sockets(host_.keeps_sockets(client.process()));
    // Its explicit disconnect does not imply that its own clients have ended.
    if (host_.is_export_proxy(client.process())) {
      clients.set_has_indirect_client(true);
    }
  }
  record->set_connection_count(record->connection_count() + 1);
  // A process that reconnects by itself has not passed its earlier connections on.
  record->set_open_count(record->is_inherited() ? 1 : record->open_count() + 1);
  record->clear_is_inherited();
  check_invariants();
  return {};
}

Result<void> ClientLedger::admit_guest(const proto::ClientId& client) {
  forget_exited_processes();
  proto::ProcessRecord* record = find_record(client.process());
  for (const proto::ProcessRecord& other : state_.clients().processes()) {
    if (&other != record && other.has_guest() && !other.is_revoked()) {
      return make_error(ErrorCode::kInUse, "pid={} already runs a guest on this volume",
                        other.process().pid());
    }
  }
  // The record of the invisible processes never expires.
  if (record != nullptr && client.process().pid() != 0) {
    record->set_has_guest(true);
  }
  return {};
}

void ClientLedger::release_client(const proto::ClientId& client) {
  proto::ClientRecords& clients = *state_.mutable_clients();
  if (!client.has_process()) {
    clients.set_tcp_connection_count(std::max(clients.tcp_connection_count(), 1U) - 1);
  } else if (proto::ProcessRecord* record = find_record(client.process())) {
    KOBALT_CHECK(!record->is_revoked());
    record_close(client);
    record->set_connection_count(record->connection_count() - 1);
    erase_records([](const auto& other) { return other.connection_count() == 0; });
  }
}

void ClientLedger::record_close(const proto::ClientId& client) {
  if (proto::ProcessRecord* record =
          client.has_process() ? find_record(client.process()) : nullptr) {
    record->set_open_count(std::max(record->open_count(), 1U) - 1);
  }
}

void ClientLedger::check_invariants() const {
  for (const proto::ProcessRecord& record : state_.clients().processes()) {
    KOBALT_CHECK(record.is_revoked() || record.open_count() <= record.connection_count());
  }
}

proto::ClientReport ClientLedger::build_report() {
  check_invariants();
  forget_exited_processes();
  const proto::ClientRecords& clients = state_.clients();
  proto::ClientReport report;
  report.set_has_running_process(!clients.processes().empty() || clients.has_indirect_client());
  report.set_has_unknown_client(clients.tcp_connection_count() > 0 ||
                                clients.complete_since_count() >
                                    state_.record().revocation_count());
  return report;
}

bool ClientLedger::is_disposable() const {
  return state_.clients().ByteSizeLong() == 0 && state_.record().revocation_count() == 0;
}

void ClientLedger::forget_exited_processes() {
  erase_records([&](const auto& record) {
    const bool is_proven = record.keeps_sockets() || is_mutated("token_ignore_passed_socket");
    const bool has_ended =
        (is_proven || record.open_count() == 0) && !host_.is_running(record.process());
    // vhost-user passes descriptors, so no byte relay can carry it.
    if (has_ended && !is_proven && state_.record().protocol() != proto::PROTOCOL_VHOST_USER) {
      state_.mutable_clients()->set_has_indirect_client(true);
    }
    return has_ended;
  });
}

void ClientLedger::revoke_processes() {
  // One record stands for all invisible processes, so every new one is refused too.
  for (proto::ProcessRecord& record : *state_.mutable_clients()->mutable_processes()) {
    record.set_is_revoked(true);
  }
}

proto::ProcessRecord* ClientLedger::find_record(const proto::ProcessId& process) {
  for (proto::ProcessRecord& record : *state_.mutable_clients()->mutable_processes()) {
    if (record.process().pid() == process.pid() &&
        record.process().start_time() == process.start_time()) {
      return &record;
    }
  }
  return nullptr;
}

}  // namespace kobalt
