#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "gateway/nbd_server.h"
#include "protocol/gateway.pb.h"

namespace kobalt {

/// The volumes that one thread of a gateway has attached, with their NBD servers. The caller runs
/// at most one operation per volume at a time.
class ExportTable {
 public:
  ExportTable(const RpcContext& context, ClientOptions client_options,
              std::string gateway_directory);

  /// Attaches the volume and serves it, in place of any earlier attachment in this table. A failed
  /// attach leaves that attachment serving. See Client::attach_shareable_volume for the arguments.
  void attach_export(const std::string& name, proto::AttachMode mode,
                     std::optional<std::uint64_t> known_sequence, Callback<void> callback);

  /// Binds `tcp_address` for the volume, so that an attach can fail before it has any effect.
  /// Returns null if the address is empty or the export listens there already.
  Result<std::unique_ptr<Listener>> open_tcp_listener(const std::string& name,
                                                      const std::string& tcp_address);
  /// Makes `tcp_address`, with the result of open_tcp_listener, the only one of an export.
  Result<void> set_tcp_listener(const std::string& name, const std::string& tcp_address,
                                std::unique_ptr<Listener> listener);
  /// Listens at the address that an export had before the gateway's restart, if any.
  void restore_tcp_listener(const std::string& name);

  /// Stops serving the volume and detaches it. May be called again after a failure.
  void detach_export(const std::string& name, Callback<void> callback);

  /// Stops serving, and ends each attachment cleanly with the volume reserved for this holder.
  /// `completion` runs when every attempt has ended.
  void suspend_exports(Task completion);

  [[nodiscard]] bool has_export(const std::string& name) const { return exports_.contains(name); }
  [[nodiscard]] std::vector<proto::ExportInfo> list_exports() const;
  [[nodiscard]] ClientStatistics collect_statistics() const { return client_.collect_statistics(); }

 private:
  struct Export {
    Export(EventLoop& loop, const std::string& name, std::unique_ptr<Volume> attached_volume)
        : volume(std::move(attached_volume)), server(loop, *volume, name) {}

    [[nodiscard]] std::string get_tcp_address() const {
      return tcp_listener ? tcp_listener->get_address() : std::string();
    }

    std::unique_ptr<Volume> volume;
    nbd::Server server;
    std::unique_ptr<Listener> tcp_listener;
    bool is_detaching = false;
  };

  void attach_snapshot(const std::string& name, proto::AttachMode mode, Callback<void> callback);
  Result<void> serve_volume(const std::string& name, std::unique_ptr<Volume> volume);

  RpcContext context_;
  std::string gateway_directory_;
  Client client_;
  absl::btree_map<std::string, std::unique_ptr<Export>> exports_;
  bool is_suspended_ = false;
};

}  // namespace kobalt
