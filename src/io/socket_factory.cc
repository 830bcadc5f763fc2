#include "io/socket_factory.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

namespace kobalt {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

// An accepted socket inherits these from its listener.
constexpr std::array kTcpOptions{
    SocketOption{IPPROTO_TCP, TCP_NODELAY, 1},
    // Also on outgoing sockets, whose local port may be the one that a restarting server needs.
    SocketOption{SOL_SOCKET, SO_REUSEADDR, 1},
    SocketOption{SOL_SOCKET, SO_KEEPALIVE, 1},
    SocketOption{IPPROTO_TCP, TCP_KEEPIDLE, 150},
    SocketOption{IPPROTO_TCP, TCP_KEEPINTVL, 10},
};

/// The host's default may be BBR, whose pacing costs CPU time and delays bursts on a fast network
/// (journal/performance.md). Reno is the only algorithm that every process may select.
constexpr std::string_view kCongestionControl = "reno";

}  // namespace

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    return make_system_error(ErrorCode::kUnavailable, "cannot create a socket");
  }
  if (address.is_unix()) {
    return socket;
  }
  if (::setsockopt(socket.get_number(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
                   kCongestionControl.size()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "cannot select the congestion control");
  }
  for (const auto& [level, name, value] : kTcpOptions) {
    if (::setsockopt(socket.get_number(), level, name, &value, sizeof(value)) != 0) {
      return make_system_error(ErrorCode::kUnavailable, "cannot set a socket option");
    }
  }
  return socket;
}

}  // namespace kobalt
