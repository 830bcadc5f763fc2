#include "client/cluster/map_bootstrap.h"

#include <utility>

#include "base/mutation.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/server_methods.h"
#include "protocol/messages/version_codec.h"

namespace kobalt {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kRequestInterval = std::chrono::milliseconds(100);
constexpr std::size_t kMaxChannelCount = kRequestTimeout / kRequestInterval;

}  // namespace

MapBootstrap::MapBootstrap(const RpcContext& context, ServerPool& servers,
                           proto::ServerAddresses saved)
    : context_(context), servers_(servers), saved_(std::move(saved)) {}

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
  auto& addresses = *saved_.mutable_addresses();
  const int index = static_cast<int>(request_count_++ % addresses.size());
  const int distance =
      static_cast<int>(context_.loop.generate_random() % (addresses.size() - index));
  addresses.SwapElements(index, index + distance);
  channels_.emplace_back(context_, addresses[index])
      .call_method(kGetServerMap, proto::GetMapRequest(), kRequestTimeout,
                   [this](const Result<proto::GetMapReply>& reply) {
                     is_complete_ = is_complete_ || (reply && accept_reply(*reply));
                   });
}

bool MapBootstrap::accept_reply(const proto::GetMapReply& reply) {
  MapHistory offered;
  return is_enabled(decode_version(reply.cluster_version()), Feature::kResumption) &&
         (reply.founding_id() == saved_.founding_id() ||
          is_mutated("r14_take_map_of_any_founding")) &&
         offered.apply_update(reply.map_update()) &&
         (!spans_recovery(offered.get_epoch(), saved_.epoch()) ||
          is_mutated("r14_take_map_from_before_recovery")) &&
         servers_.apply_map_update(reply.map_update(), find_founding_id(reply)) &&
         !servers_.get_map().rows.empty();
}

}  // namespace kobalt
