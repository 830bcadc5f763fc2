#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "gateway/exports/export_state.pb.h"
#include "io/socket_listener.h"

namespace kobalt {

/// The listening sockets of one export.
class SocketListeners {
 public:
  using AcceptHandler = std::function<void(FileDescriptor, const proto::ClientId&)>;

  /// Members of `socket_group` can open the Unix sockets too.
  SocketListeners(LinuxEventLoop& loop, std::optional<gid_t> socket_group, AcceptHandler handler)
      : loop_(loop), socket_group_(socket_group), handler_(std::move(handler)) {}

  /// Returns a duplicate of the socket that listens at `path`, or a closed descriptor.
  [[nodiscard]] FileDescriptor duplicate_socket(const std::string& path) const;

  // See ExportServer. `inherited_socket`, if open, is an earlier process's listener at `path`.
  Result<void> listen_on_socket(const std::string& path, FileDescriptor inherited_socket = {});
  Result<void> listen_on_tcp(const std::string& address);
  void close_listeners();

 private:
  LinuxEventLoop& loop_;
  std::optional<gid_t> socket_group_;
  AcceptHandler handler_;
  std::map<std::string, SocketListener> unix_listeners_;
  std::optional<SocketListener> tcp_listener_;
};

/// Returns the id of the group `name`. Fails unless this process can give `directory` to it.
Result<gid_t> find_socket_group(const std::string& name, const std::string& directory);

}  // namespace kobalt
