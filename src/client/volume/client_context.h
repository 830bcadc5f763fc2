#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/attachment/attachment.h"
#include "client/clone/origin.h"
#include "client/volume/link_scheduler.h"

namespace kobalt {

/// What the volumes of one Client share.
struct ClientContext : AttachmentContext {
  /// See ClientOptions for the arguments.
  ClientContext(const RpcContext& rpc_context, const std::vector<std::string>& monitor_addresses,
                const ClientTuning& tuning, std::shared_ptr<OriginCache> origin_cache)
      : AttachmentContext(rpc_context, monitor_addresses, tuning),
        origins(*this, origin_cache ? std::move(origin_cache)
                                    : std::make_shared<OriginCache>(tuning.origin_cache_bytes)),
        links{{rpc_context.loop, servers.get_cluster().get_link_window(Direction::kRead)},
              {rpc_context.loop, servers.get_cluster().get_link_window(Direction::kWrite)}} {}

  std::string holder_name;
  OriginTable origins;
  PerDirection<LinkScheduler> links;
};

}  // namespace kobalt
