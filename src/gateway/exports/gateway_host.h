#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "gateway/exports/export_key.h"

namespace kobalt {

/// What a gateway needs of its machine: the runtime directory, which outlives the process but not
/// a reboot, and the process table. Thread-safe for calls that concern different exports.
class GatewayHost {
 public:
  virtual ~GatewayHost() = default;

  [[nodiscard]] virtual std::optional<proto::LocalExport> load_export(
      const ExportKey& key) const = 0;
  /// Returns what earlier gateways of this machine have left under other names.
  [[nodiscard]] virtual std::vector<proto::LocalExport> load_foreign_exports(
      const ExportKey& /*key*/) const {
    return {};
  }
  /// Atomic.
  virtual Result<void> save_export(const proto::LocalExport& state) = 0;
  virtual void remove_export(const proto::LocalExport& state) = 0;
  [[nodiscard]] virtual std::vector<proto::LocalExport> list_snapshot_exports() const = 0;
  [[nodiscard]] virtual std::vector<proto::LocalExport> list_volume_exports() const { return {}; }

  // Rule R14.

  [[nodiscard]] virtual std::vector<ExportKey> list_checkpoints() const = 0;
  [[nodiscard]] virtual std::optional<proto::ExportCheckpoint> load_checkpoint(
      const ExportKey& key) const = 0;
  /// Atomic. After a failure the export has no checkpoint.
  virtual Result<void> save_checkpoint(const ExportKey& key,
                                       const proto::ExportCheckpoint& checkpoint) = 0;
  virtual void remove_checkpoint(const ExportKey& key) = 0;
  [[nodiscard]] virtual proto::ServerAddresses load_server_addresses() const = 0;
  /// Thread-safe. Keeps those of the highest epoch that this process has passed.
  virtual void save_server_addresses(const proto::ServerAddresses& addresses) = 0;

  /// See OpenExportRequest.is_duplicate.
  [[nodiscard]] virtual bool is_duplicate() const = 0;
  virtual void mark_duplicate() = 0;

  /// A zombie has exited. A process that cannot be seen counts as running.
  [[nodiscard]] virtual bool is_running(const proto::ProcessId& process) const = 0;
  /// Returns whether the running process is a program that neither passes a connection on
  /// nor relays it.
  [[nodiscard]] virtual bool keeps_sockets(const proto::ProcessId& /*process*/) const {
    return false;
  }
  /// Returns whether the process is a program that exports the volume to clients of its own.
  [[nodiscard]] virtual bool is_export_proxy(const proto::ProcessId& /*process*/) const {
    return false;
  }
  /// Returns whether the process started before the runtime directory was created.
  [[nodiscard]] virtual bool predates_directory(const proto::ProcessId& process) const = 0;

  /// Returns a nonzero number that nobody can predict.
  virtual std::uint64_t generate_secret() = 0;
};

}  // namespace kobalt
