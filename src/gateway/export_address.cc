#include "gateway/export_address.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <xxhash.h>

namespace kobalt {
namespace {

std::string escape_uri_component(std::string_view text) {
  constexpr std::string_view kLiteralPunctuation = "-._~/";
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (absl::ascii_isalnum(byte) ||
        kLiteralPunctuation.find(character) != std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("%{:02X}", byte);
    }
  }
  return escaped;
}

}  // namespace

std::string get_export_file_path(std::string_view gateway_directory, std::string_view volume_name,
                                 std::string_view extension) {
  return fmt::format("{}/{:016x}{}", gateway_directory,
                     XXH64(volume_name.data(), volume_name.size(), 0), extension);
}

std::string get_export_socket_path(std::string_view gateway_directory,
                                   std::string_view volume_name) {
  return get_export_file_path(gateway_directory, volume_name, ".sock");
}

std::string get_export_uri(std::string_view gateway_directory, std::string_view volume_name,
                           std::string_view tcp_address) {
  if (!tcp_address.empty()) {
    return fmt::format("nbd://{}/{}", tcp_address, escape_uri_component(volume_name));
  }
  return fmt::format("nbd+unix:///{}?socket={}", escape_uri_component(volume_name),
                     escape_uri_component(get_export_socket_path(gateway_directory, volume_name)));
}

}  // namespace kobalt
