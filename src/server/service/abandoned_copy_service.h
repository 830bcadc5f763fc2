#pragma once

#include "protocol/rpc/rpc_server.h"
#include "server/replica_context.h"

namespace kobalt {

/// Registers the methods with which an operator reads the copies that this server has left.
void register_abandoned_copy_methods(const ReplicaContext& context, RpcServer& rpc_server);

}  // namespace kobalt
