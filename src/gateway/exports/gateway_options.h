#pragma once

#include <string>
#include <vector>

#include "protocol/messages/export.pb.h"

namespace kobalt {

struct GatewayOptions {
  std::vector<std::string> monitor_addresses;
  /// Its name is the holder name of the gateway's volumes.
  proto::GatewayIdentity identity;
  std::string version;
  /// The gateway's own directory, which has the sockets of exports without an access token.
  std::string directory;
  /// Has the other sockets. Equal on all hypervisors.
  std::string socket_directory;
  /// See GatewayReport.
  std::uint64_t crash_id = 0;
  /// Whether its credential has the role `gateway`.
  bool is_restricted = false;
};

}  // namespace kobalt
