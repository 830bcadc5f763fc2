#include "client/cluster/map_bootstrap.h"

#include <utility>

#include "protocol/messages/server_methods.h"
#include "protocol/messages/version_codec.h"

namespace kobalt {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

}  // namespace

MapBootstrap::MapBootstrap(const RpcContext& context, ServerPool& servers,
                           std::vector<std::string> addresses)
    : context_(context),
      servers_(servers),
      addresses_(std::move(addresses)),
      next_index_(context.loop.generate_random() % addresses_.size()),
      timer_(context.loop) {
  send_request();
}

void MapBootstrap::send_request() {
  channel_.emplace(context_, addresses_[next_index_++ % addresses_.size()]);
  channel_->call_method(
      kGetServerMap, proto::GetMapRequest(), kRequestTimeout,
      [this](const Result<proto::GetMapReply>& reply) {
        is_complete_ =
            reply && is_enabled(decode_version(reply->cluster_version()), Feature::kResumption) &&
            servers_.apply_map_update(reply->map_update()) && !servers_.get_map().rows.empty();
        timer_.start(kRetryDelay, [this] { is_complete_ ? channel_.reset() : send_request(); });
      });
}

}  // namespace kobalt
