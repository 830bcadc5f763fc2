#pragma once

#include <string>
#include <string_view>

namespace kobalt {

/// The length of the path does not depend on `volume_name`. `extension` starts with a period.
std::string get_export_file_path(std::string_view gateway_directory, std::string_view volume_name,
                                 std::string_view extension);

std::string get_export_socket_path(std::string_view gateway_directory,
                                   std::string_view volume_name);

/// Returns the NBD URI, with every character escaped that a URI or a QEMU option would interpret.
/// It names the Unix socket if `tcp_address` is empty.
std::string get_export_uri(std::string_view gateway_directory, std::string_view volume_name,
                           std::string_view tcp_address = {});

}  // namespace kobalt
