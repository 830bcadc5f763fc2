#include "gateway/gateway.h"

#include <algorithm>
#include <utility>

#include "base/concurrent.h"
#include "gateway/exports/target_lookup.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/gateway_methods.h"

namespace kobalt {
namespace {

using ExportCallback = Callback<proto::ExportInfo>;

constexpr Duration kPeerDetachDelay = std::chrono::milliseconds(500);

proto::AttachExportRequest make_resume_request(const proto::VolumeInfo& target) {
  proto::AttachExportRequest request;
  request.set_volume_name(target.name());
  request.set_mode(proto::ATTACH_RESUME);
  return request;
}

/// See ExportTable::detach_export for `peer_name`.
void detach_if_exported(const ExportKey& key, const std::string& peer_name, ExportTable& exports,
                        ExportCallback callback) {
  if (!exports.has_export(key)) {
    callback(proto::ExportInfo());
    return;
  }
  exports.detach_export(key, peer_name,
                        [callback = std::move(callback)](const Result<void>& result) mutable {
                          callback(result.map([] { return proto::ExportInfo(); }));
                        });
}

/// Serves `target` as its record says. Fails with kNotFound, and ends the export, if a snapshot has
/// none.
void converge_export(const proto::VolumeInfo& target, ExportTable& exports,
                     ExportCallback callback) {
  const ExportKey key = get_export_key(target);
  const std::optional<proto::ExportInfo> present = exports.describe_export(key);
  if (present && (key.snapshot_layer ? present->state() != proto::EXPORT_SERVING
                                     : !exports.has_provisional_export(key))) {
    callback(proto::ExportInfo());
    return;
  }
  exports.attach_export(
      target, make_resume_request(target),
      [&exports, key,
       callback = std::move(callback)](const Result<proto::ExportInfo>& info) mutable {
        const std::optional<ErrorCode> code = get_error_code(info);
        if (!key.snapshot_layer ||
            (code != ErrorCode::kFenced && code != ErrorCode::kUnsupported)) {
          callback(info);
          return;
        }
        detach_if_exported(
            key, {}, exports, [callback = std::move(callback)](const auto& detached) mutable {
              callback(detached ? make_error(ErrorCode::kNotFound,
                                             "the snapshot is not attached to this gateway")
                                : forward_error(detached));
            });
      });
}

void resume_unless_exported(const proto::VolumeInfo& target, ExportTable& exports,
                            ExportCallback callback) {
  const ExportKey key = get_export_key(target);
  if (key.snapshot_layer && exports.has_export(key)) {
    callback(proto::ExportInfo());
  } else {
    converge_export(target, exports, std::move(callback));
  }
}

/// An attach must be checked against the export of the gateway's previous run, if there is one.
void resume_and_attach(const proto::VolumeInfo& target, const proto::AttachExportRequest& request,
                       ExportTable& exports, ExportCallback callback) {
  resume_unless_exported(target, exports,
                         [&exports, target, request, callback = std::move(callback)](
                             const Result<proto::ExportInfo>& resumed) mutable {
                           const std::optional<ErrorCode> code = get_error_code(resumed);
                           // Several gateways of one name may serve a snapshot.
                           const bool is_foreign =
                               code == ErrorCode::kInUse || code == ErrorCode::kFailedPrecondition;
                           if (resumed || code == ErrorCode::kNotFound ||
                               (is_foreign && is_snapshot_name(target.name()))) {
                             exports.attach_export(target, request, std::move(callback));
                           } else {
                             callback(resumed);
                           }
                         });
}

/// Returns the other gateway of the migration of `target`, or an empty name.
std::string get_peer_name(const proto::VolumeInfo& target, const std::string& own_name) {
  if (target.standby() == own_name) {
    return target.holder();
  }
  return target.holder() == own_name ? target.standby() : std::string();
}

/// A caller whose detach has failed may cancel the migration, and its guest then needs this export.
void detach_or_resume(const proto::VolumeInfo& target, const std::string& peer_name,
                      ExportTable& exports, ExportCallback callback) {
  const ExportKey key = get_export_key(target);
  detach_if_exported(
      key, peer_name, exports,
      [&exports, key, target,
       callback = std::move(callback)](const Result<proto::ExportInfo>& detached) mutable {
        if (detached || exports.has_export(key)) {
          callback(detached);
          return;
        }
        // After a failure, ExportReconciler resumes it.
        converge_export(target, exports,
                        [detached, callback = std::move(callback)](
                            const auto& /*resumed*/) mutable { callback(detached); });
      });
}

void flush_and_detach(const proto::VolumeInfo& target, const std::string& peer_name,
                      ExportTable& exports, ExportCallback callback) {
  const ExportKey key = get_export_key(target);
  Callback<void> detach = [&exports, key, target, peer_name,
                           callback = std::move(callback)](const Result<void>& flushed) mutable {
    if (const Result<void> unused = exports.check_unused(key).and_then([&] { return flushed; });
        !unused) {
      callback(forward_error(unused));
    } else {
      detach_or_resume(target, peer_name, exports, std::move(callback));
    }
  };
  if (!exports.check_unused(key)) {
    detach({});
  } else {
    exports.flush_host_cache(key, std::move(detach));
  }
}

/// The monitors list this gateway as the holder of a volume that it does not export, if the reply
/// to an attach was lost.
void resume_and_detach(const proto::VolumeInfo& target, std::uint64_t start_sequence,
                       const std::string& peer_name, ExportTable& exports,
                       ExportCallback callback) {
  resume_unless_exported(
      target, exports,
      [&exports, target, start_sequence, peer_name,
       callback = std::move(callback)](const Result<proto::ExportInfo>& resumed) mutable {
        const ExportKey key = get_export_key(target);
        if (!resumed) {
          callback(resumed);
        } else if (is_later_attachment(exports.get_attach_sequence(key), start_sequence)) {
          callback(make_error(ErrorCode::kFenced, "'{}' was attached after start_sequence={}",
                              target.name(), start_sequence));
        } else {
          flush_and_detach(target, peer_name, exports, std::move(callback));
        }
      });
}

tl::unexpected<Error> make_abandonment_error() {
  return make_error(ErrorCode::kUnavailable, "the command has closed its connection");
}

}  // namespace

Gateway::Gateway(const RpcContext& context, GatewayOptions options, GatewayHost& host,
                 ExportDispatcher& dispatcher, Callback<void> restoration_handler)
    : loop_(context.loop),
      options_(std::move(options)),
      dispatcher_(dispatcher),
      monitors_(context, options_.monitor_addresses),
      control_server_(std::make_unique<RpcServer>(context)),
      resumer_(context.loop, monitors_, host, dispatcher, options_.identity.name(),
               std::bind_front(&Gateway::restore_target, this)),
      reconciler_(context.loop, monitors_, host, dispatcher, options_.identity,
                  std::bind_front(&Gateway::restore_target, this),
                  [this, handler = std::move(restoration_handler)](Result<void> result) mutable {
                    resumer_.finish_resumption();
                    state_sweeper_.start_sweep();
                    handler(std::move(result));
                  }),
      leader_link_(context.loop, monitors_, options_, std::bind_front(&Gateway::run_command, this),
                   std::bind_front(&ExportReconciler::compare_digest, &reconciler_),
                   std::bind_front(&ExportReconciler::add_failures, &reconciler_)),
      state_sweeper_(context.loop, monitors_, leader_link_, host, dispatcher,
                     options_.is_restricted),
      link_prober_(context, monitors_, options_.monitor_addresses,
                   [this](proto::LinkReport& report) {
                     report.set_gateway_name(options_.identity.name());
                   }) {
  register_methods();
}

void Gateway::suspend_exports(Task completion) {
  control_server_.reset();
  dispatcher_.suspend_exports(std::move(completion));
}

void Gateway::register_methods() {
  const auto start_command = [this](auto command, const auto& argument, Responder responder) {
    const auto caller = std::make_shared<Responder>(std::move(responder));
    (this->*command)(
        argument, [caller] { return caller->is_abandoned(); },
        [caller](const Result<proto::ExportInfo>& result) { caller->send_result(result); });
  };
  control_server_->register_method(kAttachExport, [=](const auto& request, auto responder) {
    start_command(&Gateway::attach_name, request, std::move(responder));
  });
  control_server_->register_method(kDetachExport, [=](const auto& request, auto responder) {
    start_command(&Gateway::detach_name, request, std::move(responder));
  });
  control_server_->register_method(kListExports, [this](const proto::Empty&, Responder responder) {
    proto::ListExportsReply reply;
    reply.set_is_restored(reconciler_.is_complete());
    dispatcher_.list_exports([reply, responder = std::move(responder)](const auto& infos) mutable {
      reply.mutable_exports()->Add(infos.begin(), infos.end());
      responder.send_reply(reply);
    });
  });
}

void Gateway::run_command(const proto::GatewayCommand& command, ExportCallback callback) {
  // LeaderLink starts only a command that the leader has just confirmed.
  const auto is_abandoned = [] { return false; };
  if (command.has_attach()) {
    attach_name(command.attach(), is_abandoned, std::move(callback));
  } else {
    detach_name(command.detach(), is_abandoned, std::move(callback));
  }
}

void Gateway::attach_name(const proto::AttachExportRequest& request, AbandonmentCheck is_abandoned,
                          ExportCallback callback) {
  resolve_name(
      request.volume_name(),
      [this, request, is_abandoned = std::move(is_abandoned), callback = std::move(callback)](
          const Result<proto::VolumeInfo>& target, bool /*has_removed*/) mutable {
        if (!target || is_abandoned()) {
          callback(target ? make_abandonment_error() : forward_error(target));
          return;
        }
        if ((request.volume_id() != 0 && request.volume_id() != target->volume_id()) ||
            (request.snapshot_id() != 0 && request.snapshot_id() != target->snapshot_id())) {
          callback(make_error(ErrorCode::kFailedPrecondition,
                              "the name '{}' has been reused since this attach began",
                              request.volume_name()));
          return;
        }
        const ExportKey key = get_export_key(*target);
        // A guest may have the address of a volume that this gateway had before.
        const std::string& own_name = options_.identity.name();
        const bool is_new = !dispatcher_.get_exports().contains(key) &&
                            target->holder() != own_name && target->standby() != own_name;
        attach_target(*target, request,
                      [this, key, is_new, is_abandoned, callback = std::move(callback)](
                          const Result<proto::ExportInfo>& info) mutable {
                        reconciler_.forget_difference();
                        if (info && is_new && is_abandoned()) {
                          dispatcher_.run_operation(
                              key, std::bind_front(detach_if_exported, key, std::string()),
                              std::move(callback));
                        } else {
                          callback(info);
                        }
                      });
      });
}

void Gateway::detach_name(const proto::DetachExportRequest& request, AbandonmentCheck is_abandoned,
                          ExportCallback callback) {
  resolve_name(request.volume_name(),
               [this, start_sequence = request.start_sequence(), volume_id = request.volume_id(),
                peer_name = request.peer_name(), is_abandoned = std::move(is_abandoned),
                callback = std::move(callback)](const Result<proto::VolumeInfo>& target,
                                                bool has_removed) mutable {
                 if (is_abandoned()) {
                   callback(make_abandonment_error());
                   return;
                 }
                 auto finish = [has_removed, callback = std::move(callback)](
                                   const Result<proto::ExportInfo>& info) mutable {
                   const bool is_done = has_removed && get_error_code(info) == ErrorCode::kNotFound;
                   callback(is_done ? proto::ExportInfo() : info);
                 };
                 if (target && volume_id != 0 && target->volume_id() != volume_id) {
                   finish(make_error(ErrorCode::kFenced, "'{}' no longer has volume_id={}",
                                     target->name(), volume_id));
                 } else if (target && !peer_name.empty() && target->holder() != peer_name &&
                            target->standby() != peer_name) {
                   finish(make_error(ErrorCode::kFenced, "the migration of '{}' with {} has ended",
                                     target->name(), peer_name));
                 } else if (target) {
                   detach_target(*target, start_sequence, std::move(finish));
                 } else {
                   finish(forward_error(target));
                 }
               });
}

void Gateway::detach_target(const proto::VolumeInfo& target, std::uint64_t start_sequence,
                            ExportCallback callback) {
  const std::string peer_name = get_peer_name(target, options_.identity.name());
  dispatcher_.run_operation(
      get_export_key(target), std::bind_front(resume_and_detach, target, start_sequence, peer_name),
      [this, is_unconditional = start_sequence == 0 && !peer_name.empty(),
       callback = std::move(callback)](Result<proto::ExportInfo> result) mutable {
        state_sweeper_.shorten_interval();
        if (!is_unconditional || get_error_code(result) != ErrorCode::kFenced) {
          callback(std::move(result));
          return;
        }
        // The peer's detach came first. A command that is still waiting tries again after that.
        result.error().code = ErrorCode::kConflict;
        loop_.start_timer(kPeerDetachDelay,
                          lifetime_.guard([result, callback = std::move(callback)]() mutable {
                            callback(std::move(result));
                          }));
      });
}

void Gateway::resolve_name(const std::string& name,
                           absl::AnyInvocable<void(Result<proto::VolumeInfo>, bool)> callback) {
  if (!pending_lookups_.insert(name).second) {
    dispatcher_.refuse_operation([callback = std::move(callback)](const auto& refusal) mutable {
      callback(forward_error(refusal), false);
    });
    return;
  }
  auto remove_others = [this, name, callback = std::move(callback)](
                           const Result<proto::VolumeInfo>& target) mutable {
    pending_lookups_.erase(name);
    std::vector<ExportKey> keys;
    for (const auto& [key, info] : dispatcher_.get_exports()) {
      if (info.volume_name() == name &&
          (target ? get_export_key(*target) != key : target.error().code == ErrorCode::kNotFound)) {
        keys.push_back(key);
      }
    }
    collect_concurrently<int>(
        keys.size(),
        [&](std::size_t index, Callback<int> finish) {
          remove_if_deleted(keys[index], name, std::move(finish));
        },
        [target, callback = std::move(callback)](const auto& removed_counts) mutable {
          callback(removed_counts ? target : forward_error(removed_counts),
                   removed_counts && std::ranges::count(*removed_counts, 1) > 0);
        });
  };
  find_target(monitors_, name, std::move(remove_others));
}

void Gateway::remove_if_deleted(const ExportKey& key, const std::string& name,
                                Callback<int> callback) {
  find_target(monitors_, key, name,
              [this, key, callback = std::move(callback)](const auto& target) mutable {
                if (get_error_code(target) != ErrorCode::kNotFound) {
                  callback(target.map([](const auto& /*renamed*/) { return 0; }));
                  return;
                }
                dispatcher_.run_operation(
                    key, std::bind_front(detach_if_exported, key, std::string()),
                    [callback = std::move(callback)](const auto& result) mutable {
                      callback(result.map([](const auto& /*info*/) { return 1; }));
                    });
              });
}

void Gateway::attach_target(const proto::VolumeInfo& target,
                            const proto::AttachExportRequest& request, ExportCallback callback) {
  if (request.mode() != proto::ATTACH_FORCE) {
    dispatcher_.run_operation(get_export_key(target),
                              std::bind_front(resume_and_attach, target, request),
                              std::move(callback));
    return;
  }
  dispatcher_.run_operation(
      get_export_key(target),
      [target, request](ExportTable& exports, ExportCallback completion) {
        exports.attach_export(target, request, std::move(completion));
      },
      std::move(callback));
}

void Gateway::restore_target(const proto::VolumeInfo& target, Callback<void> callback) {
  dispatcher_.run_operation(get_export_key(target), std::bind_front(converge_export, target),
                            [callback = std::move(callback)](const auto& result) mutable {
                              callback(result.map([](const auto& /*info*/) {}));
                            });
}

}  // namespace kobalt
