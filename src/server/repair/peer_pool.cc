#include "server/repair/peer_pool.h"

#include <algorithm>
#include <iterator>

#include "base/mutation.h"
#include "protocol/messages/probe_methods.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUnreachableDelay = 1s;
/// Up to this many servers stay connected to each other, so that a fault starts no handshakes.
constexpr std::size_t kMaxConnectedServers = 128;
constexpr Duration kRefreshInterval = RpcChannel::kDefaultIdleTimeout * 3 / 4;
/// In a larger cluster, a server usually has one request for each peer. This keeps a connection
/// from the begin of a rebuild to its commit.
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kMaxLatency = 10s;
constexpr int kTimeoutLatencyMultiplier = 4;
constexpr int kMaxAttemptCount = 8;
constexpr Duration kEpochRetryDelay = 5ms;
constexpr Duration kFetchInterval = 20ms;
constexpr int kMaxFetchesPerInterval = 8;
constexpr Duration kFetchTimeout = 2s;

bool is_epoch_mismatch(const Result<Message>& reply) {
  return !reply && (reply.error().code == ErrorCode::kStaleSenderEpoch ||
                    reply.error().code == ErrorCode::kStaleServerEpoch);
}

bool is_transport_failure(const Result<Message>& reply) {
  return !reply && (reply.error().code == ErrorCode::kUnavailable ||
                    reply.error().code == ErrorCode::kTimeout);
}

}  // namespace

PeerPool::PeerPool(const RpcContext& rpc, ServerId server_id, ClusterView& view,
                   proto::ServerCounters& counters)
    : rpc_(rpc),
      server_id_(server_id),
      view_(view),
      counters_(counters),
      fetch_window_(rpc.loop),
      last_refreshed_peer_id_(server_id),
      refresh_timer_(rpc.loop) {
  refresh_timer_.start(kIdleTimeout, [this] { refresh_next_connection(); });
}

bool PeerPool::keeps_connections() const {
  return view_.get_map().servers.size() <= kMaxConnectedServers;
}

void PeerPool::refresh_next_connection() {
  const auto& servers = view_.get_map().servers;
  const bool is_needed = keeps_connections() && !servers.empty();
  refresh_timer_.start(kRefreshInterval / (is_needed ? std::ssize(servers) : 1),
                       [this] { refresh_next_connection(); });
  if (!is_needed) {
    return;
  }
  const auto next = servers.upper_bound(last_refreshed_peer_id_);
  last_refreshed_peer_id_ = (next == servers.end() ? servers.begin() : next)->first;
  if (last_refreshed_peer_id_ != server_id_) {
    find_channel(last_refreshed_peer_id_)
        ->call_method(kEchoServer, proto::Echo(), kFetchTimeout, [](const auto& /*reply*/) {});
  }
}

bool PeerPool::needs_handshake(ServerId peer_id) {
  const RpcChannel* channel = find_channel(peer_id);
  return channel != nullptr && !channel->get_peer_version() && !is_silent(peer_id);
}

bool PeerPool::is_connected(ServerId peer_id) {
  const RpcChannel* channel = find_channel(peer_id);
  return channel != nullptr && channel->get_peer_version();
}

bool PeerPool::is_silent(ServerId peer_id) const {
  const auto peer = peers_.find(peer_id);
  return peer != peers_.end() && peer->second.failing_since.has_value();
}

bool PeerPool::is_unreachable(ServerId peer_id) const {
  const auto peer = peers_.find(peer_id);
  return peer != peers_.end() && peer->second.is_unreachable;
}

Duration PeerPool::get_latency(ServerId peer_id) const {
  const auto peer = peers_.find(peer_id);
  return peer == peers_.end() ? Duration::zero() : peer->second.latency;
}

RpcChannel* PeerPool::find_channel(ServerId peer_id) {
  const auto entry = view_.get_map().servers.find(peer_id);
  if (entry == view_.get_map().servers.end()) {
    return nullptr;
  }
  const std::string& address = entry->second.address;
  return &channels_
              .try_emplace(address, rpc_, address, RpcChannel::kDefaultSilenceTimeout,
                           keeps_connections() || is_recovering_ ? RpcChannel::kDefaultIdleTimeout
                                                                 : kIdleTimeout)
              .first->second;
}

void PeerPool::submit_call(Call call) {
  const std::uint64_t size_bytes = call.options.window_bytes;
  if (size_bytes == 0) {
    send_call(std::move(call));
    return;
  }
  fetch_window_.submit_fetch(size_bytes, [this, call = std::move(call)](auto fetch_id) mutable {
    call.callback = [=, this, callback = std::move(call.callback)](Result<Message> reply) mutable {
      fetch_window_.finish_fetch(fetch_id);
      callback(std::move(reply));
    };
    send_call(std::move(call));
  });
}

void PeerPool::record_network_delay(Peer& peer, TimePoint send_time, const Message& reply) {
  const Duration delay = std::max(rpc_.loop.get_time() - send_time - reply.server_time, Duration());
  // The base rises slowly, to follow a path that has become longer.
  peer.base_delay = std::min<Duration>(peer.base_delay + 1us, delay);
  fetch_window_.record_delay({send_time, peer.base_delay, delay - peer.base_delay});
}

void PeerPool::send_call(Call call) {
  RpcChannel* channel = find_channel(call.peer_id);
  if (channel == nullptr) {
    rpc_.loop.defer_task(lifetime_.guard([call = std::move(call)]() mutable {
      call.callback(make_error(ErrorCode::kUnavailable, "server {} left the map", call.peer_id));
    }));
    return;
  }
  proto::PeerHeader header;
  header.set_epoch(view_.get_epoch());
  header.set_founding_id(view_.get_founding_id().value_or(0));
  header.set_sender_id(server_id_);
  header.set_server_id(call.peer_id);
  const std::string request = call.build_request(header);
  add_transferred_bytes(request.size());
  const MethodId method_id = call.method_id;
  const Duration timeout =
      std::max(call.timeout, kTimeoutLatencyMultiplier * get_latency(call.peer_id));
  channel->send_request(method_id, {to_byte_span(request)}, timeout,
                        [this, call = std::move(call), epoch = header.epoch(),
                         send_time = rpc_.loop.get_time()](Result<Message> reply) mutable {
                          handle_reply(std::move(call), epoch, send_time, std::move(reply));
                        });
}

void PeerPool::handle_reply(Call call, Epoch epoch, TimePoint send_time, Result<Message> reply) {
  Peer& peer = peers_[call.peer_id];
  // A peer that cannot open connections answers, but never obtains the epoch that it needs.
  const bool is_behind = get_error_code(reply) == ErrorCode::kStaleServerEpoch;
  if (is_transport_failure(reply) || (is_behind && call.attempt_count + 1 == kMaxAttemptCount)) {
    peer.failing_since = peer.failing_since.value_or(send_time);
  } else if (!is_behind) {
    peer.failing_since.reset();
  }
  peer.is_unreachable =
      peer.failing_since && rpc_.loop.get_time() - *peer.failing_since >= kUnreachableDelay;
  if (reply || reply.error().code == ErrorCode::kTimeout) {
    peer.latency = std::clamp(rpc_.loop.get_time() - send_time, peer.latency * 3 / 4, kMaxLatency);
  }
  if (reply) {
    add_transferred_bytes(reply->metadata.size() + reply->data.size());
    if (call.options.window_bytes > 0) {
      record_network_delay(peer, send_time, *reply);
    }
    if (epoch != view_.get_epoch() && call.options.reply_epoch == ReplyEpoch::kSame) {
      reply = make_error(ErrorCode::kStaleServerEpoch, "epoch={} ended during the request", epoch);
    }
  } else if (reply.error().code == ErrorCode::kStaleSenderEpoch) {
    fetch_epoch(epoch + 1, {call.peer_id});
  }
  if (!is_epoch_mismatch(reply) || ++call.attempt_count == kMaxAttemptCount) {
    call.callback(std::move(reply));
    return;
  }
  const Duration delay = kEpochRetryDelay * call.attempt_count;
  rpc_.loop.start_timer(
      delay, lifetime_.guard([this, call = std::move(call), error = reply.error()]() mutable {
        if (call.options.is_obsolete && call.options.is_obsolete()) {
          call.callback(tl::unexpected(std::move(error)));
        } else {
          send_call(std::move(call));
        }
      }));
}

void PeerPool::add_transferred_bytes(std::size_t size_bytes) {
  counters_.set_repair_transferred_bytes(counters_.repair_transferred_bytes() + size_bytes);
}

void PeerPool::fetch_epoch(Epoch epoch, MemberList peer_ids) {
  view_.activate_epoch(epoch);
  if (view_.get_epoch() >= epoch) {
    return;
  }
  // The sender repeats its request, and with it this call, until a peer that has the epoch is hit.
  if (const TimePoint now = rpc_.loop.get_time(); now >= next_random_fetch_time_) {
    next_random_fetch_time_ = now + kFetchInterval;
    const auto& servers = view_.get_map().servers;
    const auto index = static_cast<std::ptrdiff_t>(rpc_.loop.generate_random() % servers.size());
    peer_ids.push_back(std::next(servers.begin(), index)->first);
  }
  for (const ServerId peer_id : peer_ids) {
    fetch_update(peer_id);
  }
}

Result<void> PeerPool::check_deletions(ServerId peer_id, std::uint64_t deletion_revision) {
  if (deletion_revision <= view_.get_generation_revision() ||
      is_mutated("snapshot_merge_with_old_layer_map")) {
    return {};
  }
  fetch_update(peer_id);
  return make_error(ErrorCode::kConflict, "server {} has deleted data at generation_revision={}",
                    peer_id, deletion_revision);
}

void PeerPool::fetch_update(ServerId peer_id) {
  const TimePoint now = rpc_.loop.get_time();
  if (now >= fetch_interval_end_time_) {
    fetch_interval_end_time_ = now + kFetchInterval;
    fetch_count_ = 0;
  }
  RpcChannel* channel = peer_id == server_id_ ? nullptr : find_channel(peer_id);
  if (channel == nullptr || now < peers_[peer_id].next_fetch_time ||
      fetch_count_ == kMaxFetchesPerInterval) {
    return;
  }
  ++fetch_count_;
  peers_[peer_id].next_fetch_time = now + kFetchInterval;
  proto::GetServerUpdateRequest request;
  request.set_known_epoch(view_.get_epoch());
  request.set_generation_revision(view_.get_generation_revision());
  channel->call_method(kGetServerUpdate, request, kFetchTimeout,
                       [this](const Result<proto::ServerUpdate>& update) {
                         if (update) {
                           std::ignore = view_.apply_update(*update);
                         }
                       });
}

}  // namespace kobalt
