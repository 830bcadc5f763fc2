#pragma once

#include <algorithm>

#include "protocol/messages/common.pb.h"
#include "protocol/versions.h"

namespace kobalt {

constexpr proto::ClusterVersion encode_version(ClusterVersion version) {
  return static_cast<proto::ClusterVersion>(static_cast<int>(version) - 1);
}

/// A later version than this program's has all the features that this program knows.
constexpr ClusterVersion decode_version(proto::ClusterVersion version) {
  return static_cast<ClusterVersion>(std::clamp<int>(version, 0, encode_version(kCurrentVersion)) +
                                     1);
}

}  // namespace kobalt
