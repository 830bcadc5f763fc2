#pragma once

#include <memory>

#include "gateway/exports/client_ledger.h"
#include "gateway/exports/export_server.h"
#include "protocol/messages/gateway.pb.h"

namespace kobalt {

/// One attached volume or snapshot, with its server and the records of its clients.
class Export final : private ClientGate {
 public:
  /// It serves nothing before start_serving. The references outlive this object.
  Export(GatewayHost& host, ExportServerFactory& servers, proto::LocalExport state,
         std::unique_ptr<Volume> volume);

  /// Saves the state, and listens on the Unix sockets that it implies.
  Result<void> start_serving();
  Result<void> update_tcp_listener();
  /// See ExportServer.
  void wait_until_ready(Callback<void> callback) { server_->wait_until_ready(std::move(callback)); }
  /// Succeeds for a fenced export, whose clients can save nothing. See ExportServer.
  [[nodiscard]] Result<void> check_unused() const {
    return is_serving() ? server_->check_unused() : Result<void>();
  }
  /// Does nothing for a fenced export. See ExportServer.
  void flush_host_cache(Callback<void> callback) {
    is_serving() ? server_->flush_host_cache(std::move(callback)) : callback({});
  }
  /// Takes all but the clients from `state`, which is of the same session.
  void update_state(proto::LocalExport state);

  /// Saves the volume's checkpoints, for a successor with the same ids, until stop_serving.
  void start_checkpoints(ClusterId cluster_id, std::uint64_t lock_id);

  /// A provisional export accepts connections before the monitors have opened it. Its requests
  /// wait, unless it continues a checkpoint.
  void set_provisional(bool is_provisional) {
    is_provisional_ = is_provisional;
    volume_->set_attach_paused(is_provisional);
  }

  /// See LocalExport.is_unclaimed. start_serving saves it.
  void set_unclaimed(bool is_unclaimed) { state_.set_is_unclaimed(is_unclaimed); }

  /// Stops serving for good, and returns who may still have the address.
  proto::ClientReport stop_serving();
  /// See ExportServer.
  void wait_for_final_writes(Task completion) {
    server_->wait_for_final_writes(std::move(completion));
  }
  /// Stops serving until the next gateway process.
  void suspend_serving();
  /// Removes the saved state, unless a later session needs it. `is_detached` is false if
  /// the volume was taken from the gateway, which may be a revocation.
  void discard_state(bool is_detached);

  [[nodiscard]] Volume& get_volume() const { return *volume_; }
  [[nodiscard]] const proto::LocalExport& get_state() const { return state_; }
  [[nodiscard]] bool is_provisional() const { return is_provisional_; }
  [[nodiscard]] bool is_unclaimed() const {
    return state_.is_unclaimed() && !server_->has_unrecorded_client();
  }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] bool is_serving() const { return !is_stopped_ && !volume_->is_fenced(); }
  [[nodiscard]] proto::ExportInfo describe_export() const;

 private:
  [[nodiscard]] bool admit_client(const proto::ClientId& client) override;
  void release_client(const proto::ClientId& client) override;
  void record_close(const proto::ClientId& client) override;
  [[nodiscard]] bool has_exited(const proto::ClientId& client) const override;
  bool admit_guest(const proto::ClientId& client) override;
  /// Saves the records if `admission` has succeeded. Returns whether both have.
  bool commit_admission(const Result<void>& admission);
  void save_clients();

  GatewayHost& host_;
  proto::LocalExport state_;
  ClientLedger ledger_;
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<ExportServer> server_;
  bool is_stopped_ = false;
  bool is_provisional_ = false;
};

}  // namespace kobalt
