#include "monitor/monitor.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <utility>

#include "monitor/access_routes.h"
#include "monitor/catalog_routes.h"
#include "monitor/dashboard_routes.h"
#include "monitor/gateway_routes.h"
#include "monitor/key_routes.h"
#include "monitor/limit_routes.h"
#include "monitor/routes.h"
#include "monitor/upgrade_routes.h"
#include "protocol/messages/probe_methods.h"

namespace kobalt {

Monitor::Monitor(const RpcContext& context, KeyValueStore& store, MonitorOptions options)
    : context_(context),
      options_(std::move(options)),
      store_context_{context.loop,
                     store,
                     options_,
                     LogLayout(context.cluster_id),
                     context.loop.generate_random(),
                     context.version},
      follower_(store_context_),
      election_(store_context_, follower_,
                [this](const std::string& head_value) { claim_log(head_value); }),
      rpc_server_(context),
      router_(rpc_server_, leader_, election_, store_context_),
      step_down_timer_(context.loop) {
  add_routes(router_);
  add_access_routes(router_);
  add_key_routes(router_);
  add_limit_routes(router_);
  add_trash_routes(router_);
  add_snapshot_group_routes(router_);
  add_audit_routes(router_);
  add_backup_routes(router_);
  add_upgrade_routes(router_);
  add_dashboard_routes(router_);
  rpc_server_.register_method(kEchoMonitor, [this](const proto::Echo& echo, Responder responder) {
    if (echo.confirming_process_id() != 0) {
      (echo.is_from_server() ? store_context_.server_echoes : store_context_.gateway_echoes)
          .record_contact(echo.confirming_process_id(), context_.loop.get_time());
    }
    responder.send_reply(echo);
  });
  add_gateway_routes(router_);
}

Monitor::~Monitor() = default;

Result<void> Monitor::start_monitor() {
  return rpc_server_.listen(options_.address).map([this](const std::string& address) {
    spdlog::info("monitor listens on {}", address);
    election_.wait_for_vacancy();
  });
}

void Monitor::claim_log(const std::string& head_value) {
  log_ = std::make_unique<ChangeLog>(store_context_, head_value,
                                     [this](const Error& error) { step_down(error); });
  log_->claim_log(follower_.get_end_hash(), [this] { start_leading(follower_.take_log()); });
}

void Monitor::initialize_log() {
  proto::StateChange initial = build_initial_snapshot(options_.partition_count, context_.version);
  initial.set_audit_capacity(options_.audit_capacity);
  const std::string snapshot = encode_change(initial);
  log_->set_next_schema(context_.version);
  log_->replace_content(snapshot, [this, snapshot] {
    start_leading(ReplayedLog{.state = load_state(snapshot).value()});
  });
}

void Monitor::start_leading(Result<ReplayedLog> content) {
  if (!content) {
    step_down(content.error());
    return;
  }
  const ClusterState& state = content->state;
  if (state.get_map().epoch == 0) {
    initialize_log();
    return;
  }
  spdlog::info("monitor {} leads term={} at epoch={} with volume_count={}", options_.address,
               log_->get_term(), state.get_map().epoch, state.get_volume_ids().size());
  leader_ = std::make_unique<Leader>(context_, store_context_, *log_, std::move(*content), [this] {
    step_down({ErrorCode::kConflict, "the state was recovered, and is loaded again"});
  });
}

void Monitor::step_down(const Error& reason) {
  spdlog::warn("monitor {} steps down: {}", options_.address, reason.message);
  if (reason.code != ErrorCode::kNotLeader && reason.code != ErrorCode::kConflict) {
    election_.record_failure(reason.message);
  }
  // The log is still on the stack.
  step_down_timer_.start(Duration::zero(), [this] {
    leader_.reset();
    log_.reset();
    election_.wait_for_vacancy();
  });
}

}  // namespace kobalt
