#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <memory>

#include "server/server.h"
#include "sim/simulated_disk.h"
#include "sim/simulated_remote_loop.h"
#include "simulation/node.h"
#include "simulation/simulated_key_store.h"

namespace kobalt {

class ServerNode final : public Node {
 public:
  ServerNode(Environment& environment, ServerId server_id, bool is_clone = false);
  ~ServerNode() override { crash_process(); }

  [[nodiscard]] ServerId get_server_id() const { return server_id_; }
  [[nodiscard]] bool is_clone() const { return is_clone_; }
  [[nodiscard]] std::deque<SimulatedDisk>& get_disks() { return disks_; }
  /// Replacing it requires that no process runs.
  [[nodiscard]] std::shared_ptr<SimulatedKeyStore>& get_key_store() { return key_store_; }

  /// Asks the server to stop, as SIGTERM does. The process ends when it has.
  void stop_cleanly();
  [[nodiscard]] bool is_stopping() const { return is_running() && is_stopping_; }
  /// A recovery without this server makes it exit once. It then restarts, as its unit would.
  void permit_eviction() { may_be_evicted_ = true; }
  void set_disk_conditions(const DiskConditions& conditions);
  void wipe_disks();
  [[nodiscard]] std::uint64_t get_power_loss_count() const { return power_loss_count_; }

  /// Returns null unless the server runs and has registered.
  [[nodiscard]] const ReplicaContext* find_context() const {
    return is_running() ? server_->find_context() : nullptr;
  }

  [[nodiscard]] bool votes_for_chunk(const ChunkKey& key) const;
  /// Returns the disk at `path`, unless it was silently damaged since the process opened it. The
  /// process may then have in memory what the disk lacks.
  [[nodiscard]] const SimulatedDisk* find_undamaged_disk(const std::string& path) const;

  static std::string get_disk_path(std::size_t index);
  /// A missing disk cannot be opened, as if it had not appeared yet.
  void set_disk_missing(std::size_t index, bool is_missing);
  void restore_missing_disks() { missing_disks_.reset(); }
  /// Excludes a disk that an operator has removed from the comparison of replicas.
  void retire_disk(std::size_t index) { retired_disk_ = &get_disks()[index]; }
  [[nodiscard]] bool is_disk_retired(const SimulatedDisk& disk) const {
    return &disk == retired_disk_;
  }
  /// Moves each disk to the previous one's path. Requires that no process runs.
  void rename_disks() { ++rename_count_; }
  /// Returns another machine with this server's id and a copy of its disks, which is not running.
  /// Its takeover is confirmed, so that only the other checks keep it from registering.
  [[nodiscard]] std::unique_ptr<ServerNode> clone_machine() const;
  /// See ServerOptions::takeover_incarnation.
  void set_takeover_incarnation(Incarnation incarnation) { takeover_incarnation_ = incarnation; }

 private:
  void start_components(const RpcContext& context) override;
  void destroy_components() override;
  void drop_volatile_caches() override;
  void handle_exit(const Result<void>& result);

  ServerId server_id_;
  std::deque<SimulatedDisk> disks_;
  std::shared_ptr<SimulatedKeyStore> key_store_ = std::make_shared<SimulatedKeyStore>();
  bool is_clone_;
  Incarnation takeover_incarnation_ = 0;
  std::bitset<kMaxDiskCount> missing_disks_;
  const SimulatedDisk* retired_disk_ = nullptr;
  std::size_t rename_count_ = 0;
  std::uint64_t power_loss_count_ = 0;
  /// By disk id. They last until the power is cut.
  std::map<std::uint64_t, std::shared_ptr<PositionFile>> position_files_;
  std::string saved_view_;
  /// By path, the last disk that was opened, and its count of silent faults at that time.
  std::map<std::string, std::pair<const SimulatedDisk*, std::uint64_t>> opened_disks_;
  /// By disk path.
  std::map<std::string, SimulatedRemoteLoop> disk_loops_;
  std::unique_ptr<Server> server_;
  bool is_stopping_ = false;
  bool may_be_evicted_ = false;
  Scheduler::EventId exit_event_id_ = 0;
};

}  // namespace kobalt
