#include "gateway/gateway.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/concurrent.h"
#include "gateway/export_address.h"
#include "protocol/gateway_methods.h"

namespace kobalt {
namespace {

// The monitors may list this gateway as the holder of a volume that it does not export, if the
// reply to an attach was lost. These two operations resume such a volume, so that it is not stuck.

void attach_or_resume_export(ExportTable& exports, const proto::AttachExportRequest& request,
                             Callback<void> callback) {
  const std::string& name = request.volume_name();
  exports.attach_export(
      name, request.mode(),
      request.has_known_sequence() ? std::optional(request.known_sequence()) : std::nullopt,
      [&exports, name, callback = std::move(callback)](Result<void> result) mutable {
        if (result || result.error().code != ErrorCode::kFailedPrecondition ||
            exports.has_export(name)) {
          callback(std::move(result));
          return;
        }
        exports.attach_export(
            name, proto::ATTACH_RESUME, std::nullopt,
            [refusal = std::move(result), callback = std::move(callback)](
                Result<void> resumed) mutable { callback(resumed ? resumed : refusal); });
      });
}

void resume_and_detach_export(ExportTable& exports, const std::string& name,
                              Callback<void> callback) {
  if (exports.has_export(name)) {
    exports.detach_export(name, std::move(callback));
    return;
  }
  exports.attach_export(
      name, proto::ATTACH_RESUME, std::nullopt,
      [&exports, name, callback = std::move(callback)](Result<void> result) mutable {
        if (result) {
          exports.detach_export(name, std::move(callback));
        } else if (result.error().code == ErrorCode::kFailedPrecondition) {
          callback(make_error(ErrorCode::kNotFound, "{}", result.error().message));
        } else {
          callback(std::move(result));
        }
      });
}

void attach_requested_export(ExportTable& exports, const proto::AttachExportRequest& request,
                             Callback<void> callback) {
  auto listener = exports.open_tcp_listener(request.volume_name(), request.tcp_address());
  if (!listener) {
    callback(forward_error(listener));
    return;
  }
  attach_or_resume_export(exports, request,
                          [&exports, request, listener = std::move(*listener),
                           callback = std::move(callback)](const Result<void>& result) mutable {
                            const Result<void> outcome = result.and_then([&] {
                              return exports.set_tcp_listener(request.volume_name(),
                                                              request.tcp_address(),
                                                              std::move(listener));
                            });
                            // A failed attach frees the port before its reply.
                            listener.reset();
                            callback(outcome);
                          });
}

/// Returns a callback that answers a request with `reply` or with the error.
template <typename Reply>
Callback<void> make_reply_callback(Responder responder, Reply reply) {
  return [responder = std::move(responder), reply = std::move(reply)](Result<void> result) mutable {
    responder.send_result(result.map([&] { return reply; }));
  };
}

}  // namespace

Gateway::Gateway(const RpcContext& context, TaskPoster post_task,
                 std::vector<GatewayWorker> workers, GatewayOptions options)
    : post_task_(std::move(post_task)),
      workers_(std::move(workers)),
      options_(std::move(options)),
      volume_counts_(workers_.size()),
      control_server_(std::make_unique<RpcServer>(context)),
      restorer_(context, options_.monitor_addresses, options_.name, options_.directory,
                std::bind_front(&Gateway::resume_export, this)) {
  control_server_->register_method(kAttachExport, std::bind_front(&Gateway::handle_attach, this));
  control_server_->register_method(kDetachExport, std::bind_front(&Gateway::handle_detach, this));
  control_server_->register_method(kListExports, [this](const proto::Empty&, Responder responder) {
    handle_list(std::move(responder));
  });
}

template <typename Value>
void Gateway::query_workers(Value (ExportTable::*query)() const,
                            Callback<std::vector<Value>> callback) {
  const auto query_worker = [&](std::size_t index, Callback<Value> finish) {
    GatewayWorker& worker = workers_[index];
    worker.post_task([this, &worker, query, finish = std::move(finish)]() mutable {
      post_task_([value = (worker.exports.*query)(), finish = std::move(finish)]() mutable {
        finish(std::move(value));
      });
    });
  };
  collect_concurrently<Value>(workers_.size(), query_worker, std::move(callback));
}

void Gateway::suspend_exports(Task completion) {
  control_server_.reset();
  const auto suspend_worker = [&](std::size_t index, Callback<void> finish) {
    GatewayWorker& worker = workers_[index];
    worker.post_task([this, &worker, finish = std::move(finish)]() mutable {
      worker.exports.suspend_exports([this, finish = std::move(finish)]() mutable {
        post_task_([finish = std::move(finish)]() mutable { finish({}); });
      });
    });
  };
  run_concurrently(workers_.size(), suspend_worker,
                   [completion = std::move(completion)](const Result<void>& /*result*/) mutable {
                     completion();
                   });
}

void Gateway::collect_statistics(absl::AnyInvocable<void(const ClientStatistics&)> callback) {
  query_workers<ClientStatistics>(&ExportTable::collect_statistics,
                                  [callback = std::move(callback)](const auto& parts) mutable {
                                    ClientStatistics sum;
                                    for (const ClientStatistics& part : *parts) {
                                      sum.merge_from(part);
                                    }
                                    callback(sum);
                                  });
}

void Gateway::handle_attach(const proto::AttachExportRequest& request, Responder responder) {
  proto::ExportInfo info;
  info.set_volume_name(request.volume_name());
  info.set_uri(get_export_uri(options_.directory, request.volume_name(), request.tcp_address()));
  info.set_state(proto::EXPORT_SERVING);
  run_operation(
      request.volume_name(),
      [request](ExportTable& exports, Callback<void> callback) {
        attach_requested_export(exports, request, std::move(callback));
      },
      make_reply_callback(std::move(responder), std::move(info)));
}

void Gateway::handle_detach(const proto::DetachExportRequest& request, Responder responder) {
  run_operation(
      request.volume_name(),
      [request](ExportTable& exports, Callback<void> callback) {
        resume_and_detach_export(exports, request.volume_name(), std::move(callback));
      },
      make_reply_callback(std::move(responder), proto::Empty()));
}

void Gateway::handle_list(Responder responder) {
  proto::ListExportsReply reply;
  reply.set_is_restored(restorer_.is_complete());
  query_workers<std::vector<proto::ExportInfo>>(
      &ExportTable::list_exports,
      [reply, responder = std::move(responder)](const auto& lists) mutable {
        for (const std::vector<proto::ExportInfo>& exports : *lists) {
          reply.mutable_exports()->Add(exports.begin(), exports.end());
        }
        std::ranges::sort(*reply.mutable_exports(), {}, &proto::ExportInfo::volume_name);
        responder.send_reply(reply);
      });
}

void Gateway::resume_export(const std::string& name, Callback<void> callback) {
  run_operation(
      name,
      [name](ExportTable& exports, Callback<void> completion) {
        if (exports.has_export(name)) {
          completion({});
        } else {
          exports.attach_export(
              name, proto::ATTACH_RESUME, std::nullopt,
              [&exports, name, completion = std::move(completion)](Result<void> result) mutable {
                completion(result.map([&] { exports.restore_tcp_listener(name); }));
              });
        }
      },
      std::move(callback));
}

void Gateway::run_operation(const std::string& name, ExportOperation operation,
                            Callback<void> callback) {
  if (const auto found = assignments_.find(name);
      !control_server_ || (found != assignments_.end() && found->second.is_busy)) {
    const Result<void> refusal =
        !control_server_
            ? make_error(ErrorCode::kUnavailable, "{} is stopping", options_.name)
            : make_error(ErrorCode::kConflict,
                         "{} is still attaching or detaching the volume '{}'; try again",
                         options_.name, name);
    post_task_([callback = std::move(callback), refusal]() mutable { callback(refusal); });
    return;
  }
  Assignment& assignment = assign_worker(name);
  assignment.is_busy = true;
  GatewayWorker& worker = workers_[assignment.worker_index];
  Callback<void> completion = [this, &worker, name,
                               callback = std::move(callback)](Result<void> result) mutable {
    post_task_([this, name, has_export = worker.exports.has_export(name),
                result = std::move(result), callback = std::move(callback)]() mutable {
      finish_operation(name, has_export);
      callback(std::move(result));
    });
  };
  worker.post_task(
      [&worker, operation = std::move(operation), completion = std::move(completion)]() mutable {
        operation(worker.exports, std::move(completion));
      });
}

void Gateway::finish_operation(const std::string& name, bool has_export) {
  const auto found = assignments_.find(name);
  found->second.is_busy = false;
  if (!has_export) {
    --volume_counts_[found->second.worker_index];
    assignments_.erase(found);
  }
}

Gateway::Assignment& Gateway::assign_worker(const std::string& name) {
  const auto [found, is_new] = assignments_.try_emplace(name);
  if (is_new) {
    const auto least_loaded = std::ranges::min_element(volume_counts_);
    ++*least_loaded;
    found->second.worker_index = static_cast<std::size_t>(least_loaded - volume_counts_.begin());
  }
  return found->second;
}

}  // namespace kobalt
