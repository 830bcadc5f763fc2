#include "client/cluster/map_bootstrap.h"

#include <utility>

#include "protocol/messages/server_methods.h"
#include "protocol/messages/version_codec.h"

namespace kobalt {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kRequestInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxChannelCount = kRequestTimeout / kRequestInterval;

}  // namespace

MapBootstrap::MapBootstrap(const RpcContext& context, ServerPool& servers,
                           std::vector<std::string> addresses)
    : context_(context), servers_(servers), addresses_(std::move(addresses)) {}

bool MapBootstrap::poll_map() {
  if (is_complete_) {
    channels_.clear();
  } else if (const TimePoint now = context_.loop.get_time(); now >= next_request_time_) {
    next_request_time_ = now + kRequestInterval;
    send_request();
  }
  return is_complete_;
}

// The servers of a lost rack or site have consecutive ids, and may all be silent.
void MapBootstrap::send_request() {
  if (channels_.size() == kMaxChannelCount) {
    channels_.pop_front();
  }
  const std::size_t index = request_count_++ % addresses_.size();
  const std::size_t remaining_count = addresses_.size() - index;
  std::swap(addresses_[index],
            addresses_[index + (context_.loop.generate_random() % remaining_count)]);
  channels_.emplace_back(context_, addresses_[index])
      .call_method(kGetServerMap, proto::GetMapRequest(), kRequestTimeout,
                   [this](const Result<proto::GetMapReply>& reply) {
                     is_complete_ = is_complete_ || (reply && accept_reply(*reply));
                   });
}

bool MapBootstrap::accept_reply(const proto::GetMapReply& reply) {
  return is_enabled(decode_version(reply.cluster_version()), Feature::kResumption) &&
         servers_.apply_map_update(reply.map_update()) && !servers_.get_map().rows.empty();
}

}  // namespace kobalt
