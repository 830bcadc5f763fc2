#include "server/service/map_service.h"

#include <algorithm>

#include "placement/map_update.h"
#include "protocol/messages/epoch_methods.h"
#include "protocol/messages/founding_id.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

proto::GetMapReply build_map_reply(const ClusterView& view, std::string map_update = {}) {
  proto::GetMapReply reply;
  reply.set_map_update(std::move(map_update));
  if (view.is_enabled(Feature::kClusterHistory)) {
    store_founding_id(view.get_founding_id(), reply);
  }
  return reply;
}

}  // namespace

MapService::MapService(EventLoop& loop, ClusterView& view, RpcServer& rpc_server)
    : loop_(loop), view_(view), expiry_timer_(loop), activation_timer_(loop) {
  rpc_server.register_method(kGetServerMap, [&view](const auto& request, Responder responder) {
    proto::GetMapReply reply =
        build_map_reply(view, view.get_history().encode_update(request.known_epoch()));
    reply.set_cluster_version(encode_version(view.get_version()));
    responder.send_reply(reply);
  });
  rpc_server.register_method(kAwaitEpoch, [this](const auto& request, Responder responder) {
    add_waiter(request.known_epoch(), std::move(responder));
  });
  rpc_server.register_method(kGetServerUpdate, [&view](const auto& request, Responder responder) {
    responder.send_reply(view.build_update(request.known_epoch(), request.generation_revision()));
  });
  rpc_server.register_method(kStageUpdate, [&view](const auto& request, Responder responder) {
    const Result<void> staged = view.stage_update(request.epoch(), request.update());
    if (staged && request.update().generations().revision() == view.get_generation_revision()) {
      view.confirm_revision();
    }
    proto::StageUpdateReply reply;
    reply.set_generation_revision(view.get_generation_revision());
    reply.set_complete_revision(view.get_complete_revision().value_or(0));
    responder.send_result(staged.map([&] { return reply; }));
  });
  rpc_server.register_method(kActivateEpoch, [this](const auto& request, Responder responder) {
    schedule_activation(request.epoch());
    responder.send_reply(proto::Empty());
  });
}

void MapService::handle_new_epoch() {
  announce_epoch(view_.get_epoch(), [this](Epoch known_epoch) {
    return view_.get_history().encode_update(known_epoch);
  });
}

void MapService::add_waiter(Epoch known_epoch, Responder responder) {
  if (known_epoch < view_.get_epoch() || waiters_.size() == kMaxWaiterCount) {
    responder.send_reply(build_map_reply(view_));
    return;
  }
  waiters_.push_back({known_epoch, loop_.get_time() + kMaxWaitDuration, std::move(responder)});
  expire_waiters();
}

void MapService::expire_waiters() {
  const TimePoint now = loop_.get_time();
  for (; !waiters_.empty() && waiters_.front().deadline <= now; waiters_.pop_front()) {
    waiters_.front().responder.send_reply(build_map_reply(view_));
  }
  if (!waiters_.empty() && !expiry_timer_.is_pending()) {
    expiry_timer_.start(waiters_.front().deadline - now, [this] { expire_waiters(); });
  }
}

void MapService::schedule_activation(Epoch epoch) {
  Result<MapUpdate> staged = decode_map_update(view_.get_staged_update());
  if (!staged || staged->epoch > epoch || staged->epoch <= view_.get_epoch()) {
    view_.activate_epoch(epoch);
    return;
  }
  // The monitors stage every delta since the server's last heartbeat.
  staged->skip_deltas(view_.get_epoch());
  announce_epoch(staged->epoch, [&](Epoch /*known_epoch*/) { return encode_map_update(*staged); });
  // A server without waiters also waits, because its clients wait at other servers.
  activation_timer_.start(kActivationDelay, [this, epoch] { view_.activate_epoch(epoch); });
}

void MapService::announce_epoch(Epoch epoch, absl::FunctionRef<std::string(Epoch)> encode_update) {
  std::deque<Waiter> remaining_waiters;
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (waiter.known_epoch >= epoch) {
      remaining_waiters.push_back(std::move(waiter));
      continue;
    }
    waiter.responder.send_reply(build_map_reply(view_, encode_update(waiter.known_epoch)));
  }
  waiters_ = std::move(remaining_waiters);
}

}  // namespace kobalt
