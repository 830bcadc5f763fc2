#include "gateway/exports/export.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "gateway/exports/legacy_address.h"
#include "protocol/messages/export_address.h"

namespace kobalt {

Export::Export(const GatewayOptions& options, GatewayHost& host, ExportServerFactory& servers,
               proto::LocalExport state, std::unique_ptr<Volume> volume)
    : options_(options),
      host_(host),
      state_(std::move(state)),
      ledger_(state_, host),
      volume_(std::move(volume)),
      server_(servers.create_server(state_, *volume_, *this)) {}

Result<void> Export::start_serving() {
  KOBALT_CHECK(!is_stopped_);
  Result<void> result = host_.save_export(state_);
  if (result && state_.access_token() != 0) {
    result =
        server_->listen_on_socket(get_export_socket_path(state_.access_token(), state_.record()));
  }
  if (result && !state_.record().legacy_name().empty()) {
    result = server_->listen_on_socket(get_legacy_socket_path());
  }
  return result;
}

Result<void> Export::update_tcp_listener() {
  const proto::ExportRecord& record = state_.record();
  std::vector<std::string> export_names;
  if (state_.access_token() != 0) {
    export_names.push_back(record.tcp_name());
  }
  if (state_.access_token() == 0 || record.has_legacy_tcp_name()) {
    export_names.push_back(record.legacy_name());
  }
  return server_->listen_on_tcp(record.tcp_address(), std::move(export_names));
}

void Export::update_state(proto::LocalExport state) {
  KOBALT_CHECK(is_same_session(state_, state));
  *state.mutable_clients() = state_.clients();
  state_ = std::move(state);
}

proto::ClientReport Export::stop_serving() {
  is_stopped_ = true;
  server_->stop_serving();
  return ledger_.build_report();
}

void Export::suspend_serving() {
  is_stopped_ = true;
  server_->suspend_serving();
}

void Export::discard_state(bool is_detached) {
  if (state_.has_snapshot_layer() || state_.access_token() == 0 ||
      (is_detached && ledger_.is_disposable())) {
    host_.remove_export(state_);
  }
}

proto::ExportInfo Export::describe_export() const {
  proto::ExportInfo info;
  info.set_volume_name(state_.name());
  info.set_address(format_address());
  info.set_has_access_token(state_.access_token() != 0);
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

std::string Export::get_legacy_socket_path() const {
  return get_legacy_path(options_.directory, state_.record().legacy_name(), ".sock");
}

std::string Export::format_address() const {
  const proto::ExportRecord& record = state_.record();
  if (state_.access_token() != 0) {
    return format_export_address(state_.access_token(), record);
  }
  return record.tcp_address().empty()
             ? format_nbd_unix_uri(record.legacy_name(), get_legacy_socket_path())
             : format_nbd_tcp_uri(record.legacy_name(), record.tcp_address());
}

}  // namespace kobalt
