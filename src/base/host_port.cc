#include "base/host_port.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace kobalt {

std::optional<HostPort> parse_host_port(std::string_view address) {
  const std::size_t colon_index = address.rfind(':');
  std::uint32_t port = 0;
  if (colon_index == std::string_view::npos || colon_index == 0 ||
      !absl::SimpleAtoi(std::string(address.substr(colon_index + 1)), &port) || port > UINT16_MAX) {
    return std::nullopt;
  }
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostPort{std::string(host), static_cast<std::uint16_t>(port)};
}

std::optional<HostPort> parse_url_host_port(std::string_view url) {
  constexpr std::string_view kSeparator = "://";
  const std::size_t separator_index = url.find(kSeparator);
  if (separator_index == std::string_view::npos) {
    return std::nullopt;
  }
  return parse_host_port(url.substr(separator_index + kSeparator.size()));
}

std::string replace_port(std::string_view address, int port) {
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
}

std::string format_host_port(std::string_view host, std::uint32_t port) {
  const bool needs_brackets = host.find(':') != std::string_view::npos && !host.starts_with('[');
  return needs_brackets ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

}  // namespace kobalt
