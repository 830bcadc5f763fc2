#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "gateway/exports/gateway_host.h"
#include "gateway/host/checkpoint_file.h"

namespace kobalt {

/// The GatewayHost of a real process, in the gateway's directory.
class LinuxHost final : public GatewayHost {
 public:
  /// Creates the directory and locks it until the process exits, so that a second gateway of the
  /// same name cannot take over the first one's sockets and volumes.
  static Result<std::unique_ptr<LinuxHost>> acquire_directory(const std::string& runtime_directory,
                                                              const std::string& gateway_name);

  /// Absolute.
  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] std::string get_handoff_path() const { return state_directory_ / "handoff.sock"; }
  /// Its lock id is the same for two processes only if the lock keeps them from running together.
  [[nodiscard]] const proto::GatewayIdentity& get_identity() const { return identity_; }

  [[nodiscard]] std::optional<proto::LocalExport> load_export(const ExportKey& key) const override;
  [[nodiscard]] std::vector<proto::LocalExport> load_foreign_exports(
      const ExportKey& key) const override;
  Result<void> save_export(const proto::LocalExport& state) override;
  void remove_export(const proto::LocalExport& state) override;
  [[nodiscard]] std::vector<proto::LocalExport> list_snapshot_exports() const override;
  [[nodiscard]] std::vector<proto::LocalExport> list_volume_exports() const override;
  [[nodiscard]] std::vector<ExportKey> list_checkpoints() const override;
  [[nodiscard]] std::optional<proto::ExportCheckpoint> load_checkpoint(
      const ExportKey& key) const override;
  Result<void> save_checkpoint(const ExportKey& key,
                               const proto::ExportCheckpoint& checkpoint) override;
  void remove_checkpoint(const ExportKey& key) override;
  [[nodiscard]] proto::ServerAddresses load_server_addresses() const override;
  void save_server_addresses(const proto::ServerAddresses& addresses) override;
  [[nodiscard]] bool is_duplicate() const override;
  void mark_duplicate() override;
  [[nodiscard]] bool is_running(const proto::ProcessId& process) const override;
  [[nodiscard]] bool keeps_sockets(const proto::ProcessId& process) const override;
  [[nodiscard]] bool is_export_proxy(const proto::ProcessId& process) const override;
  [[nodiscard]] bool predates_directory(const proto::ProcessId& process) const override;
  std::uint64_t generate_secret() override;

  /// Returns whether the previous process has called this, but not record_exit.
  bool record_start();
  void record_exit();

 private:
  Result<void> lock_directory();
  Result<void> open_state_directory();
  [[nodiscard]] std::filesystem::path get_state_path(const ExportKey& key) const;
  [[nodiscard]] std::filesystem::path get_checkpoint_path(const ExportKey& key) const;
  CheckpointFile& get_checkpoint_file(const ExportKey& key);

  std::string directory_;
  /// Only the gateway's user can enter it.
  std::filesystem::path state_directory_;
  /// Those of the other gateway names that the runtime directory had at the start.
  std::vector<std::filesystem::path> foreign_state_directories_;
  proto::GatewayIdentity identity_;
  /// The start time of the process that created `state_directory_`.
  std::uint64_t creation_time_ = 0;
  std::mutex checkpoint_mutex_;
  std::map<ExportKey, CheckpointFile> checkpoint_files_;
  std::mutex address_mutex_;
  /// Orders the threads' maps: by founding, of which the first prevails, and then by epoch.
  std::pair<std::uint64_t, Epoch> address_rank_;
};

/// Returns the process at the other end of a Unix socket, with pid 0 if it is invisible. Returns
/// nothing if a visible one cannot be identified, as when the gateway is out of descriptors.
std::optional<proto::ProcessId> identify_peer_process(int socket);

}  // namespace kobalt
