#include "gateway/export_table.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/concurrent.h"
#include "base/host_port.h"
#include "base/layers.h"
#include "gateway/export_address.h"
#include "gateway/snapshot_registry.h"
#include "gateway/tcp_registry.h"
#include "io/socket_address.h"

namespace kobalt {

ExportTable::ExportTable(const RpcContext& context, ClientOptions client_options,
                         std::string gateway_directory)
    : context_(context),
      gateway_directory_(std::move(gateway_directory)),
      client_(context, std::move(client_options)) {}

void ExportTable::attach_export(const std::string& name, proto::AttachMode mode,
                                std::optional<std::uint64_t> known_sequence,
                                Callback<void> callback) {
  // A repeated request must not close the connections of a running guest.
  if (const auto found = exports_.find(name);
      found != exports_.end() && !found->second->is_detaching &&
      !found->second->volume->is_fenced() &&
      (mode == proto::ATTACH_TURN || is_snapshot_name(name))) {
    context_.loop.defer_task([callback = std::move(callback)]() mutable { callback({}); });
    return;
  }
  if (is_snapshot_name(name)) {
    attach_snapshot(name, mode, std::move(callback));
    return;
  }
  client_.attach_shareable_volume(
      name, mode, known_sequence,
      [this, name, callback = std::move(callback)](Result<std::unique_ptr<Volume>> volume) mutable {
        callback(volume ? serve_volume(name, std::move(*volume)) : forward_error(volume));
      });
}

void ExportTable::attach_snapshot(const std::string& name, proto::AttachMode mode,
                                  Callback<void> callback) {
  if (mode == proto::ATTACH_RESUME && !is_snapshot_registered(gateway_directory_, name)) {
    context_.loop.defer_task([name, callback = std::move(callback)]() mutable {
      callback(make_error(ErrorCode::kNotFound, "the gateway does not export snapshot '{}'", name));
    });
    return;
  }
  client_.attach_volume(
      name, proto::ATTACH_EXCLUSIVE,
      [this, name, callback = std::move(callback)](Result<std::unique_ptr<Volume>> volume) mutable {
        if (!volume && volume.error().code == ErrorCode::kNotFound) {
          unregister_snapshot(gateway_directory_, name);
        }
        callback(volume.and_then([&](std::unique_ptr<Volume>& snapshot) {
          return register_snapshot(gateway_directory_, name).and_then([&] {
            return serve_volume(name, std::move(snapshot));
          });
        }));
      });
}

Result<void> ExportTable::serve_volume(const std::string& name, std::unique_ptr<Volume> volume) {
  // After a failure here the monitors list this gateway as the holder, just as after its crash.
  if (is_suspended_) {
    return make_error(ErrorCode::kUnavailable, "the gateway is stopping");
  }
  auto entry = std::make_unique<Export>(context_.loop, name, std::move(volume));
  if (auto previous = exports_.extract(name)) {
    entry->tcp_listener = std::move(previous.mapped()->tcp_listener);
  }
  const std::string address = "unix:" + get_export_socket_path(gateway_directory_, name);
  return entry->server.listen(context_.network, address).map([&] {
    spdlog::info("volume {}: serving at {}", name, get_export_uri(gateway_directory_, name));
    exports_.emplace(name, std::move(entry));
  });
}

Result<std::unique_ptr<Listener>> ExportTable::open_tcp_listener(const std::string& name,
                                                                 const std::string& tcp_address) {
  const auto found = exports_.find(name);
  if (tcp_address.empty() ||
      (found != exports_.end() && found->second->get_tcp_address() == tcp_address)) {
    return nullptr;
  }
  // Resolving a host name would block the other volumes of this thread.
  const Result<SocketAddress> resolved = resolve_address(tcp_address, NameLookup::kForbidden);
  if (!resolved || resolved->is_unix() || parse_host_port(tcp_address).value().port == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid TCP address \"{}\": expected IP:PORT with a port other than 0",
                      tcp_address);
  }
  return context_.network
      .listen(tcp_address,
              [this, name](std::unique_ptr<Stream> stream) {
                const auto entry = exports_.find(name);
                if (entry != exports_.end() && !entry->second->is_detaching) {
                  entry->second->server.accept_tcp_connection(std::move(stream));
                }
              })
      .map_error(
          [](const Error& error) { return Error{ErrorCode::kInvalidArgument, error.message}; });
}

Result<void> ExportTable::set_tcp_listener(const std::string& name, const std::string& tcp_address,
                                           std::unique_ptr<Listener> listener) {
  if (listener != nullptr || tcp_address.empty()) {
    exports_.at(name)->tcp_listener = std::move(listener);
  }
  return save_tcp_address(gateway_directory_, name, tcp_address);
}

void ExportTable::restore_tcp_listener(const std::string& name) {
  auto listener = open_tcp_listener(name, load_tcp_address(gateway_directory_, name));
  if (listener) {
    exports_.at(name)->tcp_listener = std::move(*listener);
  } else {
    spdlog::error("volume {}: {}", name, listener.error().message);
  }
}

void ExportTable::detach_export(const std::string& name, Callback<void> callback) {
  Export& entry = *exports_.at(name);
  entry.is_detaching = true;
  entry.server.stop_serving();
  entry.volume->detach_volume(
      [this, name, callback = std::move(callback)](Result<void> result) mutable {
        // Erasing the export may destroy this closure.
        Callback<void> completion = std::move(callback);
        if (result) {
          spdlog::info("volume {}: detached", name);
          unregister_snapshot(gateway_directory_, name);
          result = save_tcp_address(gateway_directory_, name, {});
          exports_.erase(exports_.find(name));
        }
        completion(std::move(result));
      });
}

void ExportTable::suspend_exports(Task completion) {
  is_suspended_ = true;
  std::vector<std::string> names;
  for (const auto& [name, entry] : exports_) {
    if (!std::exchange(entry->is_detaching, true)) {
      names.push_back(name);
    }
  }
  const auto suspend = [&](std::size_t index, Callback<void> finish) {
    Export& entry = *exports_.at(names[index]);
    entry.server.stop_serving();
    entry.volume->suspend_volume(
        [name = names[index], finish = std::move(finish)](const Result<void>& result) mutable {
          if (!result) {
            spdlog::warn("volume {}: not detached cleanly: {}", name, result.error().message);
          }
          finish(result);
        });
  };
  run_concurrently(
      names.size(), suspend,
      [this, completion = std::move(completion)](const Result<void>& /*result*/) mutable {
        context_.loop.defer_task(std::move(completion));
      });
}

std::vector<proto::ExportInfo> ExportTable::list_exports() const {
  std::vector<proto::ExportInfo> infos;
  for (const auto& [name, entry] : exports_) {
    proto::ExportInfo& info = infos.emplace_back();
    info.set_volume_name(name);
    info.set_uri(get_export_uri(gateway_directory_, name, entry->get_tcp_address()));
    if (entry->is_detaching) {
      info.set_state(proto::EXPORT_DETACHING);
    } else {
      info.set_state(entry->volume->is_fenced() ? proto::EXPORT_FENCED : proto::EXPORT_SERVING);
    }
  }
  return infos;
}

}  // namespace kobalt
