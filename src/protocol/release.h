#pragma once

#include "protocol/versions.h"

namespace kobalt {

/// Deprecated in favor of ClusterVersion.
struct Release {
  static constexpr ClusterVersion kPrevious = kMinPeerVersion;
  static constexpr ClusterVersion kCurrent = kCurrentVersion;
};

}  // namespace kobalt
