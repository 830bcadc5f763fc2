#include "io/socket_listener.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <limits>
#include <utility>

#include "base/host_port.h"
#include "io/socket_address.h"
#include "io/socket_factory.h"

namespace kobalt {
namespace {

/// The kernel lowers it to net.core.somaxconn.
constexpr int kBacklogSize = std::numeric_limits<std::uint16_t>::max();
/// Each accepted connection causes several further events and a TLS handshake. A low rate leaves a
/// storm in the kernel's backlog, where it delays no request. See journal/tls-record-layer.md.
constexpr int kMaxAcceptsPerIteration = 4;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(50);
/// The errors of accept that concern one connection, so that the next one is not affected.
constexpr std::array kConnectionErrors{ECONNABORTED, EINTR,  ENETDOWN,     EPROTO,     ENOPROTOOPT,
                                       EHOSTDOWN,    ENONET, EHOSTUNREACH, EOPNOTSUPP, ENETUNREACH};

std::string get_unix_path(const std::string& address) {
  return address.substr(kUnixAddressPrefix.size());
}

void remove_stale_socket(const std::string& path, const SocketAddress& address) {
  std::error_code error;
  const Result<FileDescriptor> probe = create_socket(address);
  if (std::filesystem::is_socket(std::filesystem::symlink_status(path, error)) && probe &&
      ::connect(probe->get_number(), address.get_pointer(), address.size_bytes) != 0 &&
      errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
}

/// Returns the address in the form of `address`, with the actual port.
Result<std::string> bind_socket(int socket, const std::string& address, SocketAddress resolved) {
  const std::string action = "cannot listen on " + address;
  if (resolved.is_unix()) {
    remove_stale_socket(get_unix_path(address), resolved);
  }
  // The file of a Unix socket takes its mode from the socket, so it never has wider permissions.
  if (::fchmod(socket, S_IRUSR | S_IWUSR) != 0 ||
      ::bind(socket, resolved.get_pointer(), resolved.size_bytes) != 0 ||
      ::listen(socket, kBacklogSize) != 0 ||
      ::getsockname(socket, reinterpret_cast<sockaddr*>(&resolved.storage), &resolved.size_bytes) !=
          0) {
    return make_system_error(
        errno == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kUnavailable, action);
  }
  if (resolved.is_unix()) {
    return address;
  }
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in bound{};
  std::memcpy(&bound, &resolved.storage, sizeof(bound));
  return replace_port(address, ntohs(bound.sin_port));
}

}  // namespace

SocketListener::SocketListener(LinuxEventLoop& loop, Handler handler)
    : DescriptorWatcher(loop.get_poller()), handler_(std::move(handler)), resume_timer_(loop) {}

SocketListener::~SocketListener() {
  if (address_.starts_with(kUnixAddressPrefix)) {
    ::unlink(get_unix_path(address_).c_str());
  }
}

Result<void> SocketListener::start_listening(const std::string& address) {
  const Result<SocketAddress> resolved = resolve_address(address, NameLookup::kAllowed);
  Result<FileDescriptor> socket = resolved.and_then(create_socket);
  if (!socket) {
    return forward_error(socket);
  }
  Result<std::string> bound_address = bind_socket(socket->get_number(), address, *resolved);
  if (!bound_address) {
    return forward_error(bound_address);
  }
  return adopt_socket(*bound_address, std::move(*socket));
}

Result<void> SocketListener::adopt_socket(const std::string& address, FileDescriptor socket) {
  address_ = address;
  return watch_descriptor(std::move(socket), EPOLLIN);
}

void SocketListener::handle_events(std::uint32_t /*events*/) {
  const auto token = lifetime_.get_token();
  for (int count = 0; count < kMaxAcceptsPerIteration && !token.expired(); ++count) {
    FileDescriptor socket(
        ::accept4(get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_open()) {
      handler_(std::move(socket));
    } else if (errno == EAGAIN) {
      has_reported_failure_ = false;
      return;
    } else if (std::ranges::count(kConnectionErrors, errno) == 0) {
      suspend_accepting(errno);
      return;
    }
  }
}

void SocketListener::suspend_accepting(int error_number) {
  if (!std::exchange(has_reported_failure_, true)) {
    spdlog::warn("cannot accept connections on {}: {}; retrying", address_,
                 std::system_category().message(error_number));
  }
  set_events(0);
  resume_timer_.start(kAcceptRetryDelay, [this] { set_events(EPOLLIN); });
}

}  // namespace kobalt
