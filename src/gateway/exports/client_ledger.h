#pragma once

#include "gateway/exports/gateway_host.h"

namespace kobalt {

/// Records which clients may still have an export's address. QEMU reconnects for as long as it
/// runs, and an idle one only at its next request, so a record ends only with an explicit
/// disconnect, or with the exit of a program that is known to be no proxy. It refuses former
/// clients only where the monitors could not change the address. See "Access tokens" in
/// docs/operate/gateway.md.
///
/// It edits `state.clients`, which the caller saves before it acts on the result.
class ClientLedger {
 public:
  /// The references outlive this object.
  ClientLedger(proto::LocalExport& state, const GatewayHost& host) : state_(state), host_(host) {}

  /// Starts from the gateway's earlier export of the volume, and revokes its clients if that
  /// belonged to another session. See OpenExportReply for `was_opened`.
  void inherit_records(const std::optional<proto::LocalExport>& previous, bool was_opened);

  /// Revokes the clients of `foreign`, an export of the volume under another gateway name, if they
  /// would reconnect to this one's socket.
  void revoke_foreign_clients(const proto::LocalExport& foreign);

  /// Records a connection, or fails with kFenced.
  Result<void> admit_client(const proto::ClientId& client);
  /// Records that an admitted client runs a guest on vhost-user. Fails with kInUse if another one
  /// does. QEMU would migrate to it while the gateway is down, then reconnect, and repeat writes
  /// that its guest has overwritten since.
  Result<void> admit_guest(const proto::ClientId& client);
  /// An admitted client has ended one connection explicitly.
  void release_client(const proto::ClientId& client);
  /// One connection of an admitted client has ended in another way.
  void record_close(const proto::ClientId& client);

  /// Requires that the export admits no more clients.
  proto::ClientReport build_report();
  /// Returns whether a later session would behave the same without these records.
  [[nodiscard]] bool is_disposable() const;

 private:
  void check_invariants() const;
  void forget_exited_processes();
  void revoke_processes();
  proto::ProcessRecord* find_record(const proto::ProcessId& process);
  template <typename Predicate>
  void erase_records(Predicate predicate);

  proto::LocalExport& state_;
  const GatewayHost& host_;
};

/// Returns whether the clients of `previous` are entitled to `next`.
bool is_same_session(const proto::LocalExport& previous, const proto::LocalExport& next);

}  // namespace kobalt
