#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace kobalt {

struct HostPort {
  /// An IPv6 address has no brackets.
  std::string host;
  std::uint16_t port = 0;

  friend bool operator==(const HostPort&, const HostPort&) = default;
};

/// Returns nothing unless `address` is HOST:PORT or [IPV6]:PORT. The port may be 0.
[[nodiscard]] std::optional<HostPort> parse_host_port(std::string_view address);

/// The same for SCHEME://HOST:PORT, with any scheme.
[[nodiscard]] std::optional<HostPort> parse_url_host_port(std::string_view url);

/// `address` is an address or a URL that ends with a port.
[[nodiscard]] std::string replace_port(std::string_view address, int port);

/// Returns "HOST:PORT". An IPv6 `host` gets brackets unless it has them.
[[nodiscard]] std::string format_host_port(std::string_view host, std::uint32_t port);

}  // namespace kobalt
