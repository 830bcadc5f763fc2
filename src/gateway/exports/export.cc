#include "gateway/exports/export.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/messages/export_address.h"

namespace kobalt {

Export::Export(GatewayHost& host, ExportServerFactory& servers, proto::LocalExport state,
               std::unique_ptr<Volume> volume)
    : host_(host),
      state_(std::move(state)),
      ledger_(state_, host),
      volume_(std::move(volume)),
      server_(servers.create_server(state_, *volume_, *this)) {}

Result<void> Export::start_serving() {
  KOBALT_CHECK(!is_stopped_);
  return host_.save_export(state_).and_then([&] {
    return server_->listen_on_socket(
        get_export_socket_path(state_.access_token(), state_.record()));
  });
}

Result<void> Export::update_tcp_listener() {
  return server_->listen_on_tcp(state_.record().tcp_address(), {state_.record().tcp_name()});
}

void Export::update_state(proto::LocalExport state) {
  KOBALT_CHECK(is_same_session(state_, state));
  *state.mutable_clients() = state_.clients();
  state_ = std::move(state);
}

void Export::start_checkpoints(ClusterId cluster_id, std::uint64_t lock_id) {
  volume_->set_checkpoint_handler([=, this](const proto::AttachmentCheckpoint* attachment) {
    const ExportKey key = get_export_key(state_);
    if (attachment == nullptr) {
      host_.remove_checkpoint(key);
      return;
    }
    proto::ExportCheckpoint checkpoint;
    checkpoint.set_cluster_id(cluster_id);
    checkpoint.set_lock_id(lock_id);
    checkpoint.set_session_id(state_.record().session_id());
    *checkpoint.mutable_attachment() = *attachment;
    if (const Result<void> saved = host_.save_checkpoint(key, checkpoint); !saved) {
      spdlog::warn("volume {}: a restart will need the monitors: {}", state_.name(),
                   saved.error().message);
    }
  });
}

proto::ClientReport Export::stop_serving() {
  // A successor must not admit a client that the report omits.
  volume_->set_checkpoint_handler(nullptr);
  host_.remove_checkpoint(get_export_key(state_));
  is_stopped_ = true;
  server_->stop_serving();
  return ledger_.build_report();
}

void Export::suspend_serving() {
  is_stopped_ = true;
  server_->suspend_serving();
}

void Export::discard_state(bool is_detached) {
  if (state_.has_snapshot_layer() || (is_detached && ledger_.is_disposable())) {
    host_.remove_export(state_);
  }
}

proto::ExportInfo Export::describe_export() const {
  proto::ExportInfo info;
  info.set_volume_name(state_.name());
  info.set_address(format_export_address(state_.access_token(), state_.record()));
  info.set_has_access_token(true);
  if (!is_serving()) {
    info.set_state(is_stopped_ ? proto::EXPORT_DETACHING : proto::EXPORT_FENCED);
  }
  return info;
}

bool Export::admit_client(const proto::ClientId& client) {
  KOBALT_CHECK(!is_stopped_);
  return commit_admission(ledger_.admit_client(client));
}

bool Export::admit_guest(const proto::ClientId& client) {
  return commit_admission(ledger_.admit_guest(client));
}

bool Export::commit_admission(const Result<void>& admission) {
  set_unclaimed(is_unclaimed() && !admission);
  const Result<void> admitted = admission.and_then([this] { return host_.save_export(state_); });
  if (!admitted) {
    spdlog::warn("volume {}: refusing a client: {}", state_.name(), admitted.error().message);
  }
  return admitted.has_value();
}

void Export::release_client(const proto::ClientId& client) {
  ledger_.release_client(client);
  save_clients();
}

void Export::record_close(const proto::ClientId& client) {
  ledger_.record_close(client);
  save_clients();
}

bool Export::has_exited(const proto::ClientId& client) const {
  return client.has_process() && !host_.is_running(client.process());
}

void Export::save_clients() {
  if (const Result<void> saved = host_.save_export(state_); !saved) {
    spdlog::warn("volume {}: {}", state_.name(), saved.error().message);
  }
}

}  // namespace kobalt
