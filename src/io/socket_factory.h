#pragma once

#include "io/file_descriptor.h"
#include "io/socket_address.h"

namespace kobalt {

/// Returns a non-blocking stream socket of the address's family.
Result<FileDescriptor> create_socket(const SocketAddress& address);

}  // namespace kobalt
