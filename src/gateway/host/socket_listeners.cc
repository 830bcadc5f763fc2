#include "gateway/host/socket_listeners.h"

#include <grp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <utility>

#include "base/host_port.h"
#include "gateway/host/linux_host.h"
#include "io/socket_address.h"

namespace kobalt {
namespace {

/// TCP_RTO_MAX_MS, which kernels before Linux 6.15 refuse. It limits the interval between probes
/// of a zero window, which otherwise grows to 120 s. Two intervals of silence end the connection.
constexpr int kTcpMaxRtoOption = 44;

/// Ends a connection 30 s after its client has vanished, because it blocks the client's successor.
/// Keepalive probes cover an idle connection, and NbdSocketServer one with unacknowledged data.
void limit_tcp_silence(int socket) {
  for (const auto& [option, value] :
       {std::pair(TCP_KEEPIDLE, 10), std::pair(TCP_KEEPINTVL, 5), std::pair(TCP_KEEPCNT, 4),
        std::pair(kTcpMaxRtoOption, 15'000)}) {
    ::setsockopt(socket, IPPROTO_TCP, option, &value, sizeof(value));
  }
}

}  // namespace

FileDescriptor SocketListeners::duplicate_socket(const std::string& path) const {
  const auto found = unix_listeners_.find(path);
  return FileDescriptor(found != unix_listeners_.end() ? ::dup(found->second.get_descriptor())
                                                       : -1);
}

Result<void> SocketListeners::listen_on_socket(const std::string& path,
                                               FileDescriptor inherited_socket) {
  const auto [entry, is_new] =
      unix_listeners_.try_emplace(path, loop_, [this](FileDescriptor socket) {
        // An unidentified process may be a revoked one.
        if (const auto process = identify_peer_process(socket.get_number())) {
          proto::ClientId client;
          *client.mutable_process() = *process;
          handler_(std::move(socket), client);
        }
      });
  if (!is_new) {
    return {};
  }
  const std::string address = std::string(kUnixAddressPrefix) + path;
  Result<void> result = inherited_socket.is_open() && ::access(path.c_str(), F_OK) == 0
                            ? entry->second.adopt_socket(address, std::move(inherited_socket))
                            : entry->second.start_listening(address);
  if (result && socket_group_ &&
      (::chown(path.c_str(), -1, *socket_group_) != 0 ||
       ::chmod(path.c_str(), S_IRUSR | S_IWUSR | S_IRGRP | S_IWGRP) != 0)) {
    result = make_system_error(ErrorCode::kIoError, "cannot set the group of " + path);
  }
  if (!result) {
    unix_listeners_.erase(entry);
  }
  return result;
}

Result<void> SocketListeners::listen_on_tcp(const std::string& address) {
  if (tcp_listener_ && tcp_listener_->get_address() == address) {
    return {};
  }
  tcp_listener_.reset();
  if (address.empty()) {
    return {};
  }
  // Resolving a host name would block the other volumes of this thread.
  const Result<SocketAddress> resolved = resolve_address(address, NameLookup::kForbidden);
  if (!resolved || resolved->is_unix() || parse_host_port(address).value().port == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid TCP address \"{}\": expected IP:PORT with a port other than 0",
                      address);
  }
  tcp_listener_.emplace(loop_, [this](FileDescriptor socket) {
    limit_tcp_silence(socket.get_number());
    handler_(std::move(socket), {});
  });
  return tcp_listener_->start_listening(address).map_error([this](const Error& error) {
    tcp_listener_.reset();
    return Error{ErrorCode::kInvalidArgument, error.message};
  });
}

void SocketListeners::close_listeners() {
  unix_listeners_.clear();
  tcp_listener_.reset();
}

Result<gid_t> find_socket_group(const std::string& name, const std::string& directory) {
  const group* entry = ::getgrnam(name.c_str());
  if (entry == nullptr) {
    return make_error(ErrorCode::kNotFound, "the socket group '{}' does not exist", name);
  }
  if (::chown(directory.c_str(), -1, entry->gr_gid) != 0) {
    return make_system_error(ErrorCode::kPermissionDenied,
                             fmt::format("the gateway must be in the socket group '{}'", name));
  }
  return entry->gr_gid;
}

}  // namespace kobalt
