#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/client.h"
#include "gateway/exports/export.h"
#include "gateway/exports/gateway_options.h"
#include "protocol/rpc/monitor_channel.h"

namespace kobalt {

/// The exports of one thread of a gateway. The caller runs at most one operation per export at a
/// time. An operation that needs no request may complete inside its call.
class ExportTable {
 public:
  /// `options` overrides the addresses and the identity in `client_options`. `host` and `servers`
  /// outlive the table.
  ExportTable(const RpcContext& context, GatewayOptions options, ClientOptions client_options,
              GatewayHost& host, ExportServerFactory& servers);

  /// Attaches `target`, a result of find_target, and serves it. If the monitors list this gateway
  /// as a member already, it resumes the volume unless the mode is ATTACH_FORCE; ATTACH_RESUME does
  /// nothing else. Connections stay open unless a new session begins.
  void attach_export(const proto::VolumeInfo& target, const proto::AttachExportRequest& request,
                     Callback<proto::ExportInfo> callback);

  /// Rule R14: serves an export from its checkpoint, without the monitors, unless it exists. That
  /// of a volume is provisional. Fails with kUnavailable while a snapshot waits for a server's map,
  /// and with kNotFound if there is no valid checkpoint.
  Result<void> serve_checkpoint(const ExportKey& key);
  /// Removes the export if it is provisional, and the checkpoint unless the export remains.
  void drop_unconfirmed_export(const ExportKey& key);

  /// Stops serving an export of this table and detaches it. May be called again after a failure.
  /// `peer_name` is empty, or as in CloseExportRequest. If the monitors then do not confirm the
  /// close, the export ends as in a crash, and the caller can resume it.
  void detach_export(const ExportKey& key, const std::string& peer_name, Callback<void> callback);

  /// See Export::check_unused.
  [[nodiscard]] Result<void> check_unused(const ExportKey& key) const {
    return has_export(key) ? exports_.at(key)->check_unused() : Result<void>();
  }
  /// See Export::flush_host_cache.
  void flush_host_cache(const ExportKey& key, Callback<void> callback) {
    has_export(key) ? exports_.at(key)->flush_host_cache(std::move(callback)) : callback({});
  }

  /// Follows the monitors' answer that they know no such snapshot. Removes its saved state, unless
  /// it is exported. A restricted gateway gets that answer after a forced detach too, so it stops
  /// serving the snapshot. A later detach still succeeds.
  void drop_snapshot(const ExportKey& key, Callback<void> callback);

  /// Stops serving, and ends each attachment cleanly with the volume reserved for this holder.
  /// `completion` runs when every attempt has ended.
  void suspend_exports(Task completion);

  [[nodiscard]] bool has_export(const ExportKey& key) const { return exports_.contains(key); }
  /// See Export::set_provisional.
  [[nodiscard]] bool has_provisional_export(const ExportKey& key) const {
    return has_export(key) && exports_.at(key)->is_provisional();
  }
  /// Returns the StateSequence at which the export began, or 0 if there is no such export.
  [[nodiscard]] std::uint64_t get_attach_sequence(const ExportKey& key) const {
    if (!has_export(key)) {
      return 0;
    }
    const proto::LocalExport& state = exports_.at(key)->get_state();
    return key.snapshot_layer ? state.attach_sequence() : state.record().first_session_id();
  }
  [[nodiscard]] std::optional<proto::ExportInfo> describe_export(const ExportKey& key) const;
  [[nodiscard]] std::vector<proto::ExportInfo> list_exports() const;
  [[nodiscard]] ClientStatistics collect_statistics() const { return client_.collect_statistics(); }

 private:
  /// A running attach_export.
  struct Attach {
    ExportKey key;
    proto::VolumeInfo target;
    proto::AttachExportRequest request;
    Callback<proto::ExportInfo> callback;
    proto::ExportSettings settings;
    /// The saved state, if the attach continues an export.
    std::optional<proto::LocalExport> resumed;
    /// Null until it is attached, and if the present attachment continues.
    std::unique_ptr<Volume> volume;
  };

  [[nodiscard]] Result<void> validate_attach(const Attach& attach, bool is_resumed) const;
  [[nodiscard]] proto::ExportSettings build_settings(const proto::AttachExportRequest& request);
  void attach_target(Attach attach);
  void open_volume_export(Attach attach);
  /// Serves the saved state of `attach` provisionally, unless the result is destroyed first.
  [[nodiscard]] std::unique_ptr<Timer> schedule_provisional_export(const Attach& attach);
  Result<void> serve_provisionally(const proto::VolumeInfo& target, proto::LocalExport state,
                                   Duration continuation_delay);
  /// Returns nothing unless this gateway's predecessor saved it together with `state`.
  [[nodiscard]] std::optional<proto::ExportCheckpoint> load_checkpoint(
      const proto::LocalExport& state) const;
  /// Lets the provisional exports of `uncontinued_keys_` continue their checkpoints.
  void continue_attachments();
  void open_snapshot_export(Attach attach);
  Result<proto::ExportInfo> serve_export(Attach& attach, proto::LocalExport state, bool was_opened);
  /// Passes on a result of serve_export once clients can open the address.
  void finish_attach(Attach& attach, Result<proto::ExportInfo> info);
  /// Retries the TCP listeners whose address was in use when their export was resumed.
  void schedule_tcp_retry();
  void detach_volume(const ExportKey& key, Callback<void> callback);
  void cancel_detach(const ExportKey& key, Error error, Callback<void> callback);
  void remove_export(ExportKey key, bool is_detached);
  /// Returns null unless the export exists and is serving.
  [[nodiscard]] Export* find_serving_export(const ExportKey& key) const;

  RpcContext context_;
  GatewayOptions options_;
  GatewayHost& host_;
  ExportServerFactory& servers_;
  Client client_;
  /// After `client_`, because its pending callbacks own volumes.
  MonitorChannel monitors_;
  std::map<ExportKey, std::unique_ptr<Export>> exports_;
  bool is_suspended_ = false;
  std::set<ExportKey> uncontinued_keys_;
  Timer tcp_retry_timer_;
  Timer continuation_timer_;
};

}  // namespace kobalt
