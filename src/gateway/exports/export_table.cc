#include "gateway/exports/export_table.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/concurrent.h"
#include "gateway/exports/local_export.h"
#include "gateway/exports/target_lookup.h"
#include "protocol/messages/gateway_methods.h"

namespace kobalt {
namespace {

constexpr Duration kTcpRetryDelay = std::chrono::milliseconds(500);
/// Opening an export takes longer if the monitors lack a commit quorum.
constexpr Duration kProvisionalExportDelay = std::chrono::milliseconds(250);
/// Spares a continuation, and the handover after it, if the monitors are merely busy.
constexpr Duration kContinuationDelay = std::chrono::seconds(1);
constexpr Duration kMapPollInterval = std::chrono::milliseconds(20);

ClientOptions add_identity(ClientOptions client_options, const GatewayOptions& options) {
  client_options.monitor_addresses = options.monitor_addresses;
  client_options.holder_name = options.identity.name();
  client_options.lock_id = options.identity.lock_id();
  return client_options;
}

/// Decides whether `request` may be applied to an export that is serving.
Result<void> check_compatible(const Export& serving, const proto::AttachExportRequest& request,
                              const std::string& gateway_name) {
  const proto::LocalExport& state = serving.get_state();
  const bool is_exclusive =
      request.mode() == proto::ATTACH_EXCLUSIVE && !state.has_snapshot_layer();
  const bool has_protocol = request.protocol() == state.record().protocol();
  // The leader sends a command again to a gateway that has restarted.
  const bool is_repeated =
      request.attach_token() != 0 && request.attach_token() == state.record().attach_token();
  if (is_exclusive ? (request.may_exist() || is_repeated) &&
                         (has_protocol || (is_repeated && !request.has_protocol())) &&
                         request.tcp_address() == state.record().tcp_address()
                   : has_protocol || !request.has_protocol()) {
    return {};
  }
  return make_error(ErrorCode::kInUse,
                    "volume '{}' is attached to {}; detach it there, share it with --migrate, or "
                    "fence it with --force. This gateway serves it at {}",
                    request.volume_name(), gateway_name, serving.describe_export().address());
}

}  // namespace

ExportTable::ExportTable(const RpcContext& context, GatewayOptions options,
                         ClientOptions client_options, GatewayHost& host,
                         ExportServerFactory& servers)
    : context_(context),
      options_(std::move(options)),
      host_(host),
      servers_(servers),
      client_(context, add_identity(std::move(client_options), options_)),
      monitors_(context, options_.monitor_addresses),
      tcp_retry_timer_(context.loop),
      continuation_timer_(context.loop) {
  client_.set_address_handler(std::bind_front(&GatewayHost::save_server_addresses, &host_));
}

void ExportTable::attach_export(const proto::VolumeInfo& target,
                                const proto::AttachExportRequest& request,
                                Callback<proto::ExportInfo> callback) {
  const ExportKey key = get_export_key(target);
  Attach attach{key, target, request, std::move(callback), build_settings(request)};
  const std::string& name = options_.identity.name();
  const bool is_member = (target.holder() == name || target.standby() == name) &&
                         request.mode() != proto::ATTACH_FORCE;
  const bool is_serving_snapshot = key.snapshot_layer && find_serving_export(key) != nullptr;
  // Each user of a snapshot attaches it, and must not end the TCP export of another.
  if (is_serving_snapshot && request.mode() == proto::ATTACH_EXCLUSIVE &&
      request.tcp_address().empty()) {
    attach.settings.clear_tcp_address();
  }
  if (is_member || is_serving_snapshot ||
      (key.snapshot_layer && request.mode() == proto::ATTACH_RESUME)) {
    attach.resumed = host_.load_export(key);
  }
  if (const Result<void> validity =
          validate_attach(attach, is_member || attach.resumed || key.snapshot_layer);
      !validity) {
    attach.callback(forward_error(validity));
  } else if (is_member) {
    open_volume_export(std::move(attach));
  } else if (is_serving_snapshot) {
    open_snapshot_export(std::move(attach));
  } else {
    attach_target(std::move(attach));
  }
}

Result<void> ExportTable::validate_attach(const Attach& attach, bool is_resumed) const {
  const proto::AttachExportRequest& request = attach.request;
  if (request.mode() == proto::ATTACH_RESUME && !is_resumed) {
    const std::string& holder = attach.target.holder();
    return make_error(ErrorCode::kNotFound, "'{}' is {}attached to {}", attach.target.name(),
                      holder.empty() ? "not " : fmt::format("attached to {}, and not ", holder),
                      options_.identity.name());
  }
  const Export* serving = find_serving_export(attach.key);
  const bool is_unclaimed =
      serving != nullptr && serving->is_unclaimed() && attach.target.standby().empty();
  Result<void> validity = serving != nullptr && is_resumed && !is_unclaimed
                              ? check_compatible(*serving, request, options_.identity.name())
                              : Result<void>();
  validity = validity.and_then([&] { return servers_.check_protocol(request.protocol()); });
  const auto present = exports_.find(attach.key);
  const bool is_listening =
      present != exports_.end() &&
      present->second->get_state().record().tcp_address() == request.tcp_address();
  if (validity && !request.tcp_address().empty() && !is_listening) {
    return servers_.check_tcp_address(request.tcp_address());
  }
  return validity;
}

proto::ExportSettings ExportTable::build_settings(const proto::AttachExportRequest& request) {
  proto::ExportSettings settings;
  settings.set_socket_directory(options_.socket_directory);
  settings.set_attach_token(request.attach_token());
  const std::uint64_t high_bits = host_.generate_secret();
  settings.set_proposed_tcp_name(fmt::format("{:016x}{:016x}", high_bits, host_.generate_secret()));
  if (request.has_protocol()) {
    settings.set_protocol(request.protocol());
  }
  if (request.mode() != proto::ATTACH_RESUME) {
    settings.set_tcp_address(request.tcp_address());
  }
  return settings;
}

void ExportTable::attach_target(Attach attach) {
  const proto::AttachExportRequest request = attach.request;
  const proto::ExportSettings settings = attach.settings;
  const ExportKey key = attach.key;
  const std::string name = attach.target.name();
  auto completion = [this,
                     attach = std::move(attach)](Result<std::unique_ptr<Volume>> volume) mutable {
    if (!volume) {
      attach.callback(forward_error(volume));
      return;
    }
    attach.volume = std::move(*volume);
    if (attach.key.snapshot_layer) {
      open_snapshot_export(std::move(attach));
    } else {
      open_volume_export(std::move(attach));
    }
  };
  if (is_snapshot_name(name)) {
    client_.attach_volume(
        build_attach_request(key, name),
        [finish = std::move(completion)](Result<DescribedVolume> snapshot) mutable {
          finish(snapshot.map([](auto& described) { return std::move(described.volume); }));
        });
  } else {
    client_.attach_shareable_volume(
        name, request.mode(),
        request.has_known_sequence() ? std::optional(request.known_sequence()) : std::nullopt,
        std::move(completion), key.volume_id, &settings);
  }
}

void ExportTable::open_volume_export(Attach attach) {
  proto::OpenExportRequest request;
  request.set_volume_id(attach.key.volume_id);
  request.set_volume_name(attach.target.name());
  *request.mutable_gateway() = options_.identity;
  *request.mutable_settings() = attach.settings;
  request.set_proposed_access_token(host_.generate_secret());
  request.set_is_duplicate(host_.is_duplicate());
  std::unique_ptr<Timer> timer = schedule_provisional_export(attach);
  monitors_.call_method(
      kOpenExport, request, kGatewayRequestTimeout,
      [this, attach = std::move(attach),
       timer = std::move(timer)](Result<proto::OpenExportReply> grant) mutable {
        timer.reset();
        const std::optional<ErrorCode> code = get_error_code(grant);
        const bool is_refused = code == ErrorCode::kNotFound ||
                                code == ErrorCode::kFailedPrecondition || code == ErrorCode::kInUse;
        if (is_refused && has_provisional_export(attach.key) && !is_suspended_) {
          exports_.erase(attach.key);
        }
        Result<proto::LocalExport> state = grant.map(build_volume_export);
        // After a new attach, only a repetition of this request can have opened the export.
        finish_attach(attach,
                      state ? serve_export(attach, *state, grant->was_opened() && !attach.volume)
                            : forward_error(state));
      });
}

std::unique_ptr<Timer> ExportTable::schedule_provisional_export(const Attach& attach) {
  if (attach.request.mode() != proto::ATTACH_RESUME || has_export(attach.key) || !attach.resumed ||
      attach.resumed->record().gateway().lock_id() != options_.identity.lock_id()) {
    return nullptr;
  }
  auto timer = std::make_unique<Timer>(context_.loop);
  timer->start(kProvisionalExportDelay, [this, target = attach.target, state = *attach.resumed] {
    std::ignore = serve_provisionally(target, state, kContinuationDelay);
  });
  return timer;
}

Result<void> ExportTable::serve_provisionally(const proto::VolumeInfo& target,
                                              proto::LocalExport state,
                                              Duration continuation_delay) {
  Attach resume{.key = get_export_key(target), .target = target};
  resume.request.set_mode(proto::ATTACH_RESUME);
  resume.resumed = state;
  return serve_export(resume, std::move(state), true).map([&](const auto& /*info*/) {
    exports_.at(resume.key)->set_provisional(true);
    uncontinued_keys_.insert(resume.key);
    if (!continuation_timer_.is_pending()) {
      continuation_timer_.start(continuation_delay, [this] { continue_attachments(); });
    }
  });
}

Result<void> ExportTable::serve_checkpoint(const ExportKey& key) {
  if (has_export(key)) {
    return {};
  }
  std::optional<proto::LocalExport> state = host_.load_export(key);
  const auto checkpoint = state ? load_checkpoint(*state) : std::nullopt;
  if (!checkpoint) {
    return make_error(ErrorCode::kNotFound, "volume_id={} has no valid checkpoint", key.volume_id);
  }
  const proto::VolumeInfo& target = checkpoint->attachment().volume();
  if (!key.snapshot_layer) {
    return serve_provisionally(target, std::move(*state), {});
  }
  if (!client_.poll_server_map(host_.load_server_addresses())) {
    return make_error(ErrorCode::kUnavailable, "no server has supplied the map yet");
  }
  Attach resume{.key = key, .target = target};
  resume.request.set_mode(proto::ATTACH_RESUME);
  resume.resumed = state;
  resume.volume = client_.continue_snapshot(checkpoint->attachment());
  return serve_export(resume, std::move(*state), false).map([](const auto& /*info*/) {});
}

std::optional<proto::ExportCheckpoint> ExportTable::load_checkpoint(
    const proto::LocalExport& state) const {
  std::optional<proto::ExportCheckpoint> checkpoint = host_.load_checkpoint(get_export_key(state));
  const bool is_valid = checkpoint && checkpoint->cluster_id() == context_.cluster_id &&
                        checkpoint->lock_id() == options_.identity.lock_id() &&
                        checkpoint->session_id() == state.record().session_id() &&
                        checkpoint->attachment().restart_count() < kMaxRestartCount;
  return is_valid ? checkpoint : std::nullopt;
}

void ExportTable::continue_attachments() {
  std::erase_if(uncontinued_keys_, [this](const ExportKey& key) {
    return !has_provisional_export(key) || find_serving_export(key) == nullptr;
  });
  if (!uncontinued_keys_.empty() && !client_.poll_server_map(host_.load_server_addresses())) {
    continuation_timer_.start(kMapPollInterval, [this] { continue_attachments(); });
    return;
  }
  for (const ExportKey& key : std::exchange(uncontinued_keys_, {})) {
    const Export& entry = *exports_.at(key);
    std::optional<proto::ExportCheckpoint> checkpoint = load_checkpoint(entry.get_state());
    if (!checkpoint) {
      continue;
    }
    proto::AttachmentCheckpoint& attachment = *checkpoint->mutable_attachment();
    attachment.set_restart_count(attachment.restart_count() + 1);
    if (host_.save_checkpoint(key, *checkpoint)) {
      spdlog::info("volume {}: continuing generation={} without the monitors, restart_count={}",
                   entry.get_state().name(), attachment.volume().generation(),
                   attachment.restart_count());
      entry.get_volume().continue_attachment(attachment);
    }
  }
}

void ExportTable::drop_unconfirmed_export(const ExportKey& key) {
  if (has_provisional_export(key) && !is_suspended_) {
    exports_.erase(key);
  }
  if (!has_export(key)) {
    host_.remove_checkpoint(key);
  }
}

void ExportTable::open_snapshot_export(Attach attach) {
  Result<proto::LocalExport> proposed =
      build_snapshot_export(context_.cluster_id, attach.target, attach.settings, attach.resumed);
  if (!proposed) {
    attach.callback(forward_error(proposed));
    return;
  }
  proposed->set_attach_sequence(attach.resumed ? attach.resumed->attach_sequence()
                                               : attach.request.known_sequence());
  proposed->set_commit_sequence(attach.resumed ? attach.resumed->commit_sequence() : 0);
  proto::SnapshotAttachmentRequest request = build_snapshot_request(options_.identity, *proposed);
  request.set_is_resumed(attach.request.mode() == proto::ATTACH_RESUME);
  request.set_is_duplicate(host_.is_duplicate());
  const bool has_proposal = attach.resumed || !request.is_resumed();
  if (!has_proposal) {
    request.mutable_attachment()->clear_export_record();
  }
  monitors_.call_method(
      kOpenSnapshotExport, request, kGatewayRequestTimeout,
      [this, has_proposal, state = std::move(*proposed),
       attach = std::move(attach)](const Result<proto::AttachmentRecord>& stored) mutable {
        if (stored) {
          set_export_record(state, stored->export_record());
          state.mutable_record()->set_socket_directory(options_.socket_directory);
          state.set_attach_sequence(stored->attach_sequence());
          state.set_commit_sequence(stored->commit_sequence());
        }
        // Until the upgrade is finalized, the gateway's copy is the only record.
        const bool is_attached =
            stored || (has_proposal && stored.error().code == ErrorCode::kUnsupported);
        finish_attach(attach, is_attached ? serve_export(attach, std::move(state), false)
                                          : forward_error(stored));
      });
}

Result<proto::ExportInfo> ExportTable::serve_export(Attach& attach, proto::LocalExport state,
                                                    bool was_opened) {
  // After a failure here the monitors list this gateway as the holder, just as after its crash.
  if (is_suspended_) {
    return make_error(ErrorCode::kUnavailable, "the gateway is stopping");
  }
  Export* entry = find_serving_export(attach.key);
  const bool is_new = entry == nullptr || attach.volume != nullptr ||
                      !is_same_session(entry->get_state(), state) ||
                      entry->get_state().record().protocol() != state.record().protocol();
  const bool is_unclaimed =
      attach.request.mode() == proto::ATTACH_RESUME && is_export_unclaimed(state, attach.resumed);
  if (!is_new) {
    entry->update_state(std::move(state));
    entry->set_provisional(false);
  } else if (attach.key.snapshot_layer && !attach.volume) {
    return make_error(ErrorCode::kNotFound, "snapshot '{}' was deleted", state.name());
  } else {
    exports_.erase(attach.key);
    ClientLedger ledger(state, host_);
    ledger.inherit_records(host_.load_export(attach.key), was_opened);
    for (const proto::LocalExport& foreign : host_.load_foreign_exports(attach.key)) {
      ledger.revoke_foreign_clients(foreign);
    }
    auto volume = attach.volume ? std::move(attach.volume) : client_.resume_volume(attach.target);
    entry = exports_
                .emplace(attach.key, std::make_unique<Export>(host_, servers_, std::move(state),
                                                              std::move(volume)))
                .first->second.get();
  }
  entry->set_unclaimed(is_unclaimed);
  if (const Result<void> started = entry->start_serving(); !started) {
    if (is_new) {
      exports_.erase(attach.key);
    }
    // The code tells ExportReconciler that this machine is the cause.
    return attach.request.mode() == proto::ATTACH_RESUME
               ? make_error(ErrorCode::kIoError, "{}", started.error().message)
               : forward_error(started);
  }
  entry->start_checkpoints(context_.cluster_id, options_.identity.lock_id());
  spdlog::info("volume {}: serving", attach.target.name());
  if (const Result<void> listening = entry->update_tcp_listener(); !listening) {
    if (attach.request.mode() != proto::ATTACH_RESUME) {
      return forward_error(listening);
    }
    spdlog::error("volume {}: {}", attach.target.name(), listening.error().message);
    schedule_tcp_retry();
  }
  return entry->describe_export();
}

void ExportTable::finish_attach(Attach& attach, Result<proto::ExportInfo> info) {
  if (!info) {
    attach.callback(std::move(info));
    return;
  }
  // The server keeps trying, and a restart or a detach must not depend on its success.
  exports_.at(attach.key)
      ->wait_until_ready(
          [is_resumed = attach.request.mode() == proto::ATTACH_RESUME, info = std::move(info),
           callback = std::move(attach.callback)](const Result<void>& ready) mutable {
            callback(ready || is_resumed ? std::move(info) : forward_error(ready));
          });
}

void ExportTable::schedule_tcp_retry() {
  tcp_retry_timer_.start(kTcpRetryDelay, [this] {
    for (const auto& [key, entry] : exports_) {
      if (entry->is_serving() && !entry->update_tcp_listener()) {
        schedule_tcp_retry();
      }
    }
  });
}

void ExportTable::detach_export(const ExportKey& key, const std::string& peer_name,
                                Callback<void> callback) {
  Export& entry = *exports_.at(key);
  proto::CloseExportRequest request;
  request.set_volume_id(key.volume_id);
  request.set_volume_name(entry.get_state().name());
  *request.mutable_gateway() = options_.identity;
  request.set_peer_name(peer_name);
  *request.mutable_clients() = entry.stop_serving();
  if (key.snapshot_layer) {
    monitors_.call_method(
        kCloseSnapshotExport, build_snapshot_request(options_.identity, entry.get_state()),
        kGatewayRequestTimeout,
        [this, key, callback = std::move(callback)](const Result<proto::Empty>& reply) mutable {
          if (reply || reply.error().code == ErrorCode::kUnsupported) {
            detach_volume(key, std::move(callback));
          } else {
            callback(forward_error(reply));
          }
        });
    return;
  }
  monitors_.call_method(
      kCloseExport, request, kGatewayRequestTimeout,
      [this, key, has_peer = !peer_name.empty(),
       callback = std::move(callback)](Result<proto::CloseExportReply> reply) mutable {
        // The monitors hide a volume from a restricted gateway that has lost it.
        if (get_error_code(reply) == ErrorCode::kNotFound) {
          reply = proto::CloseExportReply();
        }
        if (reply && reply->is_member()) {
          detach_volume(key, std::move(callback));
        } else if (!reply && has_peer) {
          cancel_detach(key, reply.error(), std::move(callback));
        } else {
          callback(reply.map([&](const auto& /*reply*/) { remove_export(key, false); }));
        }
      });
}

void ExportTable::detach_volume(const ExportKey& key, Callback<void> callback) {
  Export& entry = *exports_.at(key);
  // The final writes and the detach may need an attachment.
  entry.get_volume().set_attach_paused(false);
  entry.wait_for_final_writes([this, key, &entry, callback = std::move(callback)]() mutable {
    entry.get_volume().detach_volume(
        [this, key, callback = std::move(callback)](Result<void> result) mutable {
          // Removing the export may destroy this closure.
          Callback<void> completion = std::move(callback);
          if (result) {
            remove_export(key, true);
          }
          completion(std::move(result));
        });
  });
}

void ExportTable::cancel_detach(const ExportKey& key, Error error, Callback<void> callback) {
  Export& entry = *exports_.at(key);
  entry.get_volume().set_attach_paused(false);
  entry.wait_for_final_writes(
      [this, key, error = std::move(error), callback = std::move(callback)]() mutable {
        spdlog::warn("volume {}: not detached: {}", exports_.at(key)->get_state().name(),
                     error.message);
        exports_.erase(key);
        callback(tl::unexpected(std::move(error)));
      });
}

void ExportTable::remove_export(ExportKey key, bool is_detached) {
  const auto entry = exports_.extract(key);
  spdlog::info("volume {}: detached", entry.mapped()->get_state().name());
  entry.mapped()->discard_state(is_detached);
}

void ExportTable::drop_snapshot(const ExportKey& key, Callback<void> callback) {
  if (!has_export(key)) {
    for (const proto::LocalExport& state : host_.list_snapshot_exports()) {
      if (get_export_key(state) == key) {
        host_.remove_export(state);
      }
    }
  }
  if (!options_.is_restricted || !has_export(key) || exports_.at(key)->is_stopped()) {
    callback({});
    return;
  }
  // An attach may have completed since that answer.
  find_target(monitors_, key, exports_.at(key)->get_state().name(),
              [this, key, callback = std::move(callback)](const auto& target) mutable {
                if (get_error_code(target) != ErrorCode::kNotFound) {
                  callback(target.map([](const auto& /*info*/) {}));
                  return;
                }
                if (Export& entry = *exports_.at(key); !entry.is_stopped()) {
                  spdlog::info("volume {}: no longer serving", entry.get_state().name());
                  entry.stop_serving();
                  entry.discard_state(true);
                }
                callback({});
              });
}

void ExportTable::suspend_exports(Task completion) {
  is_suspended_ = true;
  std::vector<Export*> entries;
  for (const auto& [key, entry] : exports_) {
    if (!entry->is_stopped()) {
      entries.push_back(entry.get());
    }
  }
  const auto suspend = [&](std::size_t index, Callback<void> finish) {
    Export& entry = *entries[index];
    entry.suspend_serving();
    entry.get_volume().suspend_volume([name = entry.get_state().name(), finish = std::move(finish)](
                                          const Result<void>& result) mutable {
      if (!result) {
        spdlog::warn("volume {}: not detached cleanly: {}", name, result.error().message);
      }
      finish(result);
    });
  };
  run_concurrently(
      entries.size(), suspend,
      [this, completion = std::move(completion)](const Result<void>& /*result*/) mutable {
        context_.loop.defer_task(std::move(completion));
      });
}

std::optional<proto::ExportInfo> ExportTable::describe_export(const ExportKey& key) const {
  return has_export(key) ? std::optional(exports_.at(key)->describe_export()) : std::nullopt;
}

std::vector<proto::ExportInfo> ExportTable::list_exports() const {
  std::vector<proto::ExportInfo> infos;
  infos.reserve(exports_.size());
  for (const auto& [key, entry] : exports_) {
    infos.push_back(entry->describe_export());
  }
  return infos;
}

Export* ExportTable::find_serving_export(const ExportKey& key) const {
  const auto found = exports_.find(key);
  return found != exports_.end() && found->second->is_serving() ? found->second.get() : nullptr;
}

}  // namespace kobalt
