#include "client/cluster/server_pool.h"

#include <spdlog/spdlog.h>

#include <iterator>

#include "base/mutation.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/monitor_methods.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

constexpr Duration kMonitorTimeout = std::chrono::seconds(2);

}  // namespace

ServerPool::ServerPool(const RpcContext& rpc_context,
                       const std::vector<std::string>& monitor_addresses,
                       const ClientTuning& tuning, Task map_change_handler)
    : rpc_context_(rpc_context),
      map_change_handler_(std::move(map_change_handler)),
      cluster_(tuning, rpc_context.loop.generate_random()),
      fetch_policy_(tuning.min_hedge_delay),
      monitors_(rpc_context, monitor_addresses) {}

ServerConnection& ServerPool::add_server(ServerId server_id) {
  KOBALT_CHECK(server_id < servers_.size());
  MapListener& listener = *this;
  servers_[server_id] =
      std::make_unique<ServerConnection>(rpc_context_, cluster_, listener, server_id);
  servers_[server_id]->set_address(addresses_[server_id]);
  return *servers_[server_id];
}

bool ServerPool::is_other_founding(std::optional<std::uint64_t> founding_id) const {
  return !get_map().servers.empty() &&
         founding_id.value_or(0) != cluster_.get_founding_id().value_or(0) &&
         !is_mutated("founding_client_takes_any_map");
}

Result<void> ServerPool::apply_map_update(std::string_view update,
                                          std::optional<std::uint64_t> founding_id) {
  if (is_other_founding(founding_id)) {
    return adopt_founding(update, founding_id);
  }
  if (founding_id) {
    cluster_.set_founding_id(*founding_id);
  }
  const Epoch previous_epoch = cluster_.get_epoch();
  Result<void> applied = cluster_.get_map_history().apply_update(update);
  if (cluster_.get_epoch() != previous_epoch) {
    handle_map_change(spans_recovery(previous_epoch, cluster_.get_epoch()));
  }
  return applied;
}

// The servers of the adopted map fence the attachments that the second cluster has issued.
Result<void> ServerPool::adopt_founding(std::string_view update,
                                        std::optional<std::uint64_t> founding_id) {
  MapHistory first;
  if (!founding_id || founding_id >= cluster_.get_founding_id() || !first.apply_update(update) ||
      first.get_map().servers.empty() || first.get_map().rows.size() != get_map().rows.size()) {
    return make_error(ErrorCode::kConflict,
                      "the map has founding_id={}, and this client has founding_id={}",
                      founding_id.value_or(0), cluster_.get_founding_id().value_or(0));
  }
  spdlog::warn("leaving a second cluster for the first one, with founding_id={}", *founding_id);
  cluster_.set_founding_id(*founding_id);
  cluster_.get_map_history().install_map(first.get_map());
  fetch_policy_.forget_epochs();
  handle_map_change(/*is_new_history=*/true);
  return {};
}

void ServerPool::handle_map_change(bool is_new_history) {
  cluster_.update_sites();
  bool has_new_address = false;
  for (const auto& [server_id, entry] : get_map().servers) {
    if (server_id >= servers_.size()) {
      servers_.resize(server_id + 1);
      addresses_.resize(server_id + 1);
    }
    has_new_address |= addresses_[server_id] != entry.address;
    addresses_[server_id] = entry.address;
    if (servers_[server_id]) {
      servers_[server_id]->set_address(entry.address);
    }
  }
  if ((has_new_address || is_new_history) && address_handler_) {
    address_handler_();
  }
  map_change_handler_();
}

void ServerPool::handle_acceptance(Epoch request_epoch) {
  is_active_ = true;
  fetch_policy_.handle_acceptance(request_epoch, cluster_.get_epoch());
}

void ServerPool::handle_failure(ServerId server_id, ErrorCode error_code, Epoch request_epoch) {
  const TimePoint now = get_loop().get_time();
  if (error_code == ErrorCode::kStaleSenderEpoch) {
    is_active_ = true;
    if (request_epoch >= cluster_.get_epoch() &&
        fetch_policy_.handle_newer_server(server_id, cluster_.get_epoch(), now)) {
      fetch_from_server(server_id);
    }
  } else if (error_code == ErrorCode::kStaleServerEpoch) {
    if (request_epoch == cluster_.get_epoch() &&
        fetch_policy_.handle_older_server(server_id, request_epoch, now) &&
        !is_mutated("r2_keep_unobtainable_epoch")) {
      return_to_epoch_of(server_id);
    }
  } else if ((error_code == ErrorCode::kUnavailable || error_code == ErrorCode::kTimeout ||
              error_code == ErrorCode::kInvalidArgument) &&
             !fetch_policy_.has_returned_to(cluster_.get_epoch())) {
    poll_map();
  }
}

void ServerPool::handle_map_reply(const proto::GetMapReply& reply) {
  if (const Result<void> applied = apply_map_update(reply.map_update(), find_founding_id(reply));
      !applied &&
      std::exchange(last_map_error_, applied.error().message) != applied.error().message) {
    spdlog::warn("ignoring a map update at epoch={}: {}", cluster_.get_epoch(),
                 applied.error().message);
  }
}

void ServerPool::poll_map() {
  const MapFetchPolicy::Poll poll = fetch_policy_.start_poll(get_loop().get_time());
  if (poll.asks_monitor) {
    fetch_from_monitor();
  }
  if (poll.asks_server) {
    // After a return to an earlier epoch, only a few servers may have the later one.
    const int source_count = fetch_policy_.has_returned_to(get_map().epoch) ? 4 : 1;
    for (int index = 0; index < source_count && !get_map().servers.empty(); ++index) {
      fetch_from_server(select_poll_source());
    }
  }
}

ServerId ServerPool::select_poll_source() {
  const auto& servers = get_map().servers;
  const TimePoint now = get_loop().get_time();
  if (poll_index_ == 0) {
    poll_index_ = static_cast<std::uint32_t>(get_loop().generate_random());
  }
  auto source = std::next(servers.begin(), ++poll_index_ % std::ssize(servers));
  for (std::size_t skipped_count = 0; skipped_count < servers.size(); ++skipped_count) {
    if (cluster_.get_health(source->first).is_responsive(now) &&
        !fetch_policy_.is_fetch_pending(source->first)) {
      break;
    }
    ++poll_index_;
    if (++source == servers.end()) {
      source = servers.begin();
    }
  }
  return source->first;
}

void ServerPool::fetch_from_server(ServerId server_id) {
  if (!fetch_policy_.start_server_fetch(server_id)) {
    return;
  }
  get_server(server_id).call_method(kGetServerMap, build_map_request(),
                                    [this, server_id](const Result<proto::GetMapReply>& reply) {
                                      fetch_policy_.finish_server_fetch(
                                          server_id,
                                          reply && !is_other_founding(find_founding_id(*reply)));
                                      if (reply) {
                                        follow_server(server_id, *reply);
                                      }
                                    });
}

// Epochs come in series, and each costs the writes that are sent until the client has learned it.
void ServerPool::follow_server(ServerId server_id, const proto::GetMapReply& reply) {
  const Epoch previous_epoch = cluster_.get_epoch();
  handle_map_reply(reply);
  if (cluster_.get_epoch() == previous_epoch || !std::exchange(is_active_, false)) {
    return;
  }
  get_server(server_id).call_method(
      kAwaitEpoch, build_map_request(), [this, server_id](const Result<proto::GetMapReply>& next) {
        if (next && !fetch_policy_.has_returned_to(cluster_.get_epoch())) {
          follow_server(server_id, *next);
        }
      });
}

void ServerPool::fetch_from_monitor() {
  monitors_.call_method(kGetMonitorMap, build_map_request(), kMonitorTimeout,
                        [this](const Result<proto::GetMapReply>& reply) {
                          fetch_policy_.finish_monitor_fetch();
                          if (reply) {
                            handle_map_reply(*reply);
                          }
                        });
}

// The monitors, or the only servers that had the client's epoch, have failed before passing it on.
void ServerPool::return_to_epoch_of(ServerId server_id) {
  get_server(server_id).call_method(
      kGetServerMap, proto::GetMapRequest(), [this](const Result<proto::GetMapReply>& reply) {
        MapHistory older;
        if (!reply || is_other_founding(find_founding_id(*reply)) ||
            !fetch_policy_.is_unconfirmed(cluster_.get_epoch()) ||
            !older.apply_update(reply->map_update()) || older.get_epoch() >= cluster_.get_epoch() ||
            older.get_map().rows.size() != get_map().rows.size()) {
          return;
        }
        // An epoch from before a recovery lacks its fences.
        if (spans_recovery(older.get_epoch(), cluster_.get_epoch()) &&
            !is_mutated("r2_return_across_recovery")) {
          return;
        }
        spdlog::warn("the servers cannot obtain epoch={}; returning to epoch={}",
                     cluster_.get_epoch(), older.get_epoch());
        fetch_policy_.abandon_epoch();
        cluster_.get_map_history().install_map(older.get_map());
        handle_map_change(/*is_new_history=*/false);
      });
}

proto::GetMapRequest ServerPool::build_map_request() const {
  proto::GetMapRequest request;
  request.set_known_epoch(cluster_.get_epoch());
  request.set_founding_id(cluster_.get_founding_id().value_or(0));
  return request;
}

}  // namespace kobalt
