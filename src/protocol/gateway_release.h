#pragma once

#include <optional>
#include <string_view>

#include "protocol/messages/gateway.pb.h"
#include "protocol/versions.h"

namespace kobalt {

/// Returns the feature without which a gateway would misread `command`. Gateways of the previous
/// release may run after the upgrade is finalized, and serve any unknown protocol as vhost-user.
inline std::optional<Feature> find_required_feature(const proto::GatewayCommand& command) {
  return command.attach().protocol() == proto::PROTOCOL_DEVICE
             ? std::optional(Feature::kKernelDevices)
             : std::nullopt;
}

/// Follows the gateway's name in the error for a missing feature.
inline constexpr std::string_view kOutdatedGatewayMessage =
    "runs the previous release, which lacks this protocol; upgrade it";

}  // namespace kobalt
