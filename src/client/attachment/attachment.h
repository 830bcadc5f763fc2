#pragma once

#include <string>
#include <vector>

#include "client/attachment/checkpoint.h"
#include "client/attachment/chunk_router.h"
#include "client/attachment/lease_renewer.h"
#include "client/attachment/operation_driver.h"
#include "client/attachment/snapshot_barrier.h"
#include "client/attachment/sweep.h"
#include "client/meter/client_meter.h"
#include "protocol/messages/checkpoint.pb.h"

namespace kobalt {

/// What the attachments of one Client share.
struct AttachmentContext {
  AttachmentContext(const RpcContext& rpc_context,
                    const std::vector<std::string>& monitor_addresses, const ClientTuning& tuning)
      : operations(rpc_context.loop),
        servers(rpc_context, monitor_addresses, tuning, [this] { operations.handle_map_change(); }),
        meter(servers),
        leases(rpc_context.loop, servers.get_monitors(), meter) {}

  OperationDriver::Pools operations;
  ServerPool servers;
  ClientMeter meter;
  LeaseRenewer leases;
  /// The start of the last batch that a Sweep has scheduled.
  TimePoint last_sweep_time;
  /// Present if the Client is in a ClientGroup.
  std::optional<ShardHost> shard_host;
};

/// What the monitors grant together with a generation.
struct AttachmentGrant {
  /// Rule R6: every chunk is reconciled.
  bool is_clean = true;
  /// See AttachmentState.
  Epoch first_epoch = 0;
  /// An earlier attachment can still write to a chunk that is not reconciled.
  bool has_unfenced_server = false;
  /// Both come from an AttachmentCheckpoint.
  std::uint32_t restart_count = 0;
  Epoch min_epoch = 0;
  /// See AttachmentState.
  std::uint64_t founding_id = 0;
};

/// One generation of one volume, or one snapshot. It owns the state, the driver and the sweep, and
/// applies what lease renewals report. Its driver reads and writes whole blocks within one chunk.
class Attachment final : private LeaseHolder, private OperationDriver::Listener {
 public:
  using SettingsHandler = absl::AnyInvocable<void(const proto::VolumeInfo&)>;

  Attachment(AttachmentContext& context, const proto::VolumeInfo& volume, AttachmentGrant grant);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;
  ~Attachment();

  [[nodiscard]] EventLoop& get_loop() const { return driver_.get_loop(); }
  [[nodiscard]] const AttachmentState& get_state() const { return state_; }
  [[nodiscard]] bool is_fenced_without_lease() const { return is_fenced_without_lease_; }
  [[nodiscard]] const ChunkStates& get_chunks() const { return chunks_; }
  [[nodiscard]] OperationDriver& get_driver() { return driver_; }
  /// A volume's reads, writes and drains must go through it, and not directly to the driver.
  [[nodiscard]] ChunkRouter& get_router() { return router_; }
  [[nodiscard]] Sweep& get_sweep() { return sweep_; }
  /// A guest's writes and discards must wait while it holds them.
  [[nodiscard]] SnapshotBarrier& get_barrier() { return barrier_; }

  void set_settings_handler(SettingsHandler handler) { settings_handler_ = std::move(handler); }
  /// Runs `task`, possibly at once, when a write can no longer follow the point in time of a
  /// snapshot to which an earlier attachment can still write. Nothing may be written before.
  void call_when_writable(Task task);
  /// `handler` runs when the attachment is fenced. It must not destroy the attachment.
  void set_fence_handler(Task handler) { fence_handler_ = std::move(handler); }
  /// Passes the present checkpoint to `handler`, and then each change before it takes effect.
  void set_checkpoint_handler(CheckpointHandler handler);
  [[nodiscard]] bool has_checkpoint() const { return checkpoint_ && checkpoint_handler_; }
  /// Erases the checkpoint permanently, so that no successor continues this generation.
  void discard_checkpoint();
  /// Reports that the volume holds every block of its origins, and no longer reads them.
  void report_flattened();
  /// Asks the monitors to end the flatten, unless the settings change first.
  void report_flatten_failure(proto::FlattenFailure failure);
  void extend_lease(TimePoint start_time, TimePoint expiry_time) override;
  void fence_attachment() override;
  void fence_without_warning();
  /// Gives up the lease, before a detach.
  void stop_renewals();

 private:
  [[nodiscard]] proto::Attachment build_renewal() const override;
  void apply_settings(const proto::VolumeInfo& volume) override;
  bool raise_min_epoch(Epoch epoch) override;
  void handle_abandoned_write() override { sweep_.start_sweep(); }
  /// A rewrite above a pending snapshot would not decide its content.
  [[nodiscard]] bool may_rewrite() const override { return !has_pending_snapshot_; }
  [[nodiscard]] bool uses_origin() const override { return uses_origin_; }
  void handle_sweep_completion();
  void check_writable();
  void save_checkpoint();
  [[nodiscard]] bool are_lower_layers_settled() const;

  AttachmentContext& context_;
  AttachmentState state_;
  std::uint64_t settings_revision_ = 0;
  bool has_pending_snapshot_ = false;
  bool is_flattening_ = false;
  bool is_fenced_without_lease_ = false;
  proto::FlattenFailure flatten_failure_ = proto::FLATTEN_NO_FAILURE;
  bool uses_origin_;
  /// As granted, until every chunk is reconciled.
  bool has_unfenced_server_;
  /// The settings whose layers do not start while `has_unfenced_server_`.
  std::optional<proto::VolumeInfo> deferred_settings_;
  Task writable_task_;
  SettingsHandler settings_handler_;
  Task fence_handler_;
  std::optional<proto::AttachmentCheckpoint> checkpoint_{std::in_place};
  CheckpointHandler checkpoint_handler_;
  ChunkStates chunks_;
  OperationDriver driver_;
  ChunkRouter router_;
  Sweep sweep_;
  SnapshotBarrier barrier_;
};

}  // namespace kobalt
