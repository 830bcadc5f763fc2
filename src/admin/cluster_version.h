#pragma once

#include <string_view>

#include "admin/session.h"
#include "protocol/messages/upgrade_methods.h"

namespace kobalt {

inline Result<ClusterVersion> fetch_cluster_version(Session& session) {
  return session.call_monitor(kGetUpgradeStatus, {}).map(get_cluster_version);
}

inline Result<void> check_enabled(Session& session, Feature feature, std::string_view operation) {
  return fetch_cluster_version(session).and_then(
      [&](ClusterVersion version) { return check_enabled(version, feature, operation); });
}

}  // namespace kobalt
