#pragma once

#include "base/result.h"
#include "protocol/messages/message.h"
#include "protocol/peer_role.h"
#include "protocol/versions.h"

namespace kobalt {

/// Fails with kPermissionDenied unless the table in access_policy.cc lets `role` call the method.
Result<void> check_method_access(MethodId method_id, PeerRole role);

/// Returns whether only monitors may call the method.
bool is_reserved_for_monitors(MethodId method_id);

/// Returns the lowest supported version that has the method.
ClusterVersion get_required_version(MethodId method_id);

/// Returns the role that a listener must have to be sent a request for the method.
PeerRole get_serving_role(MethodId method_id);

}  // namespace kobalt
