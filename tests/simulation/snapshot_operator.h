#pragma once

#include <list>
#include <memory>

#include "base/lifetime.h"
#include "simulation/simulation.h"
#include "simulation/snapshot_checker.h"

namespace kobalt {

/// Creates, reads, clones and deletes snapshots of the workload's volumes, and flattens the clones.
class SnapshotOperator {
 public:
  explicit SnapshotOperator(Simulation& simulation);

  /// Starts a random action, and returns at once.
  void start_action();

  // These run the simulation, and require that no fault is active.

  /// Waits until every snapshot is ready, and reads it.
  void verify_snapshots();
  /// Rolls a volume back to a random verified snapshot, if there is one.
  void roll_back_volume();

 private:
  struct Snapshot {
    Workload::VolumeSlot& slot;
    SnapshotChecker checker;
    /// A deletion was sent, so the snapshot may be gone.
    bool is_deletion_sent = false;
    bool is_being_read = false;
  };

  void create_snapshot(Workload::VolumeSlot& slot);
  void poll_readiness(Workload::VolumeSlot& slot);
  void clone_snapshot(const Snapshot& snapshot);
  void read_snapshot(Snapshot& snapshot);
  void read_regions(Snapshot& snapshot, Volume& volume);
  proto::SnapshotRequest make_request(const std::string& name);
  template <typename Request, typename Reply, typename Function>
  void send_request(Method<Request, Reply> method, const Request& request, Function handle_reply);

  Simulation& simulation_;
  std::list<Snapshot> snapshots_;
  std::size_t name_count_ = 0;
  std::size_t clone_count_ = 0;
  ClientNode reader_;
  /// Destroyed before the client that they belong to.
  std::list<std::unique_ptr<Volume>> attachments_;
  Lifetime lifetime_;
};

}  // namespace kobalt
