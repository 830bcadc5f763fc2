#include "client/cluster/server_connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "protocol/messages/server_methods.h"

namespace kobalt {
namespace {

constexpr Duration kHintBatchDelay = std::chrono::milliseconds(50);
/// A server that keeps its connection alive is working on the request, and a repetition would only
/// lengthen its queue. The timeout merely frees the requests that a hung disk holds.
constexpr int kReplyTimeoutMultiplier = 20;
/// How long after a refusal as busy small requests are subject to the windows.
constexpr Duration kBusyPeriod = std::chrono::seconds(1);
constexpr Duration kMinProbeInterval = std::chrono::microseconds(2500);
constexpr Duration kMaxProbeInterval = std::chrono::milliseconds(500);

void wrap_metadata(proto::ForwardedWrite& forwarding, EncodedMetadata& metadata) {
  forwarding.set_write_metadata(metadata.data(), metadata.size());
  metadata.resize(forwarding.ByteSizeLong());
  forwarding.SerializeToArray(metadata.data(), static_cast<int>(metadata.size()));
}

}  // namespace

ServerConnection::ServerConnection(const RpcContext& rpc_context, ClusterModel& cluster,
                                   MapListener& map_listener, ServerId server_id)
    : rpc_context_(rpc_context),
      loop_(rpc_context.loop),
      cluster_(cluster),
      map_listener_(map_listener),
      server_id_(server_id),
      health_(cluster.get_health(server_id)),
      reply_timeout_(kReplyTimeoutMultiplier * cluster.get_tuning().request_timeout),
      probe_timer_(loop_),
      hint_timer_(loop_),
      acknowledgement_timer_(loop_),
      busy_timer_(loop_) {}

void ServerConnection::set_address(const std::string& address) {
  if (!endpoints_.empty() && endpoints_.front().channel.get_address() == address) {
    return;
  }
  endpoints_.remove_if([](const Endpoint& endpoint) { return endpoint.pending_count == 0; });
  const Duration silence_timeout =
      std::max(cluster_.get_tuning().request_timeout, RpcChannel::kMinSilenceTimeout);
  endpoints_.emplace_front(rpc_context_, address, silence_timeout)
      .channel.set_connect_handler([this] { report_positions(); });
}

ServerConnection::Endpoint& ServerConnection::start_request() {
  if (is_report_due_) {
    report_positions();
  }
  Endpoint& endpoint = endpoints_.front();
  ++endpoint.pending_count;
  return endpoint;
}

void ServerConnection::send_block_request(BlockCall& call, RequestTag tag, TimePoint now,
                                          BlockReplyHandler handler) {
  call.header.server_id = server_id_;
  EncodedMetadata metadata = encode_block_request(call.header, call.fragment);
  if (call.forwarding != nullptr) {
    wrap_metadata(*call.forwarding, metadata);
  }
  Buffer data = call.method_id == kAwaitWrite ? Buffer() : call.fragment.data;

  PendingRequest& request = pending_requests_.create_object(std::move(handler));
  request.epoch = call.header.epoch;
  request.tag = tag;
  RequestRecord& record = request.record;
  record.direction = call.fragment.extents.empty() ? Direction::kRead : Direction::kWrite;
  record.data_bytes = call.method_id == kReadBlocks ? call.header.range.block_count * kBlockBytes
                                                    : static_cast<std::uint32_t>(data.size());
  record.submit_time = now;
  health_.add_request(record);
  // The metadata of a forwarded write must not wait, because its data would expire.
  if (record.is_large() || (now < busy_end_time_ && call.method_id != kAwaitWrite)) {
    request.volume_id = call.header.key.volume_id;
    request.window_bytes = std::max(record.data_bytes, kBlockBytes);
    FairWindow<QueuedRequest>& window = windows_[record.direction];
    if (!window.try_acquire(request.volume_id, request.window_bytes,
                            get_capacity_bytes(record.direction))) {
      window.enqueue_item(
          request.volume_id, request.window_bytes,
          {&request, call.owner, call.method_id, std::move(metadata), std::move(data)});
      return;
    }
  }
  transmit_request(request, call.method_id, {metadata, std::move(data)}, now);
}

std::uint64_t ServerConnection::get_capacity_bytes(Direction direction) const {
  // Requests to a server that is down fail together, instead of one window per timeout.
  if (health_.is_down()) {
    return UINT64_MAX;
  }
  return busy_timer_.is_pending() ? 0 : health_.get_window(direction).get_capacity_bytes();
}

void ServerConnection::transmit_request(PendingRequest& request, MethodId method_id,
                                        Message message, TimePoint now) {
  request.endpoint = &start_request();
  request.record.send_time = now;
  if (cluster_.add_to_batch(health_)) {
    loop_.defer_task(lifetime_.guard([this] { cluster_.end_batch(); }));
  }
  if (request.window_bytes > 0) {
    const Direction direction = request.record.direction;
    health_.get_window(direction).record_usage(windows_[direction].get_used_bytes());
  }
  request.endpoint->channel.send_request(
      method_id, std::move(message), reply_timeout_,
      [this, &request](Result<Message> reply) { handle_block_reply(request, std::move(reply)); });
}

void ServerConnection::transmit_queued_requests() {
  const TimePoint now = loop_.get_time();
  for (const Direction direction : {Direction::kRead, Direction::kWrite}) {
    while (auto queued = windows_[direction].dequeue_item(get_capacity_bytes(direction))) {
      if (queued->owner.is_expired()) {
        release_request(*queued->request, now);
        pending_requests_.destroy_object(queued->request->handle);
      } else if (queued->method_id == kWriteBlocks &&
                 queued->request->epoch < cluster_.get_epoch()) {
        refuse_outdated_request(*queued->request, now);
      } else {
        transmit_request(*queued->request, queued->method_id,
                         {queued->metadata, std::move(queued->data)}, now);
      }
    }
  }
}

void ServerConnection::refuse_outdated_request(PendingRequest& request, TimePoint now) {
  release_request(request, now);
  loop_.defer_task(lifetime_.guard([this, &request] {
    Result<BlockReply> reply =
        make_error(ErrorCode::kStaleSenderEpoch,
                   "request_epoch={} ended while the write was queued", request.epoch);
    request.handler(request.tag, reply);
    pending_requests_.destroy_object(request.handle);
  }));
}

void ServerConnection::release_request(const PendingRequest& request, TimePoint now) {
  health_.remove_request(request.record, now);
  if (request.window_bytes > 0) {
    windows_[request.record.direction].release_bytes(request.volume_id, request.window_bytes);
  }
}

void ServerConnection::handle_block_reply(PendingRequest& request, Result<Message> message) {
  const TimePoint now = loop_.get_time();
  --request.endpoint->pending_count;
  release_request(request, now);
  const Duration server_time = message ? message->server_time : Duration();
  Result<BlockReply> reply = std::move(message).and_then(decode_block_reply);
  if (reply) {
    const Direction direction = request.record.direction;
    cluster_.get_saturation_detector().record_transfer(direction, direction == Direction::kRead
                                                                      ? reply->fragment.data.size()
                                                                      : request.record.data_bytes);
    cluster_.record_success(health_, request.record, server_time, now);
    if (reply->server_clock) {
      health_.get_clock().record_reading(reply->position.incarnation, *reply->server_clock, now);
    }
    if (request.record.direction == Direction::kWrite) {
      record_position(reply->position);
    }
  } else {
    handle_block_failure(request, reply.error(), now);
  }
  notify_map_listener(get_error_code(reply), request.epoch);
  if (windows_.read.has_waiting_items() || windows_.write.has_waiting_items()) {
    transmit_queued_requests();
  }
  request.handler(request.tag, reply);
  pending_requests_.destroy_object(request.handle);
}

void ServerConnection::handle_block_failure(const PendingRequest& request, const Error& error,
                                            TimePoint now) {
  health_.record_failure(request.record, error.code, now);
  if (health_.is_down()) {
    if (!outage_start_time_) {
      spdlog::warn("server_id={} is unavailable: {}", server_id_, error.message);
    }
    schedule_probe();
  } else if (error.code == ErrorCode::kOverloaded && !busy_timer_.is_pending()) {
    busy_start_time_ = now < busy_end_time_ ? busy_start_time_ : now;
    busy_end_time_ = now + kBusyPeriod;
    // The pause grows only if the smallest window is still too large.
    const bool is_at_minimum = health_.get_window(request.record.direction).is_at_minimum();
    busy_timer_.start(get_retry_delay(is_at_minimum ? now - busy_start_time_ : Duration()),
                      [this] { transmit_queued_requests(); });
  }
}

void ServerConnection::notify_map_listener(std::optional<ErrorCode> error_code,
                                           Epoch request_epoch) {
  if (error_code) {
    map_listener_.handle_failure(server_id_, *error_code, request_epoch);
  } else {
    map_listener_.handle_acceptance(request_epoch);
  }
}

void ServerConnection::report_positions() {
  is_report_due_ = false;
  const proto::ReportDiskPositionsRequest request =
      PositionLedger::build_report(cluster_.list_group_ledgers(), server_id_);
  if ((request.positions().empty() && request.held_volumes().empty()) ||
      is_mutated("r10_skip_position_report")) {
    return;
  }
  call_method(kReportDiskPositions, request,
              [this](const Result<proto::Empty>& reply) { is_report_due_ |= !reply; });
}

void ServerConnection::probe_server() {
  if (!health_.start_probe(loop_.get_time())) {
    return;
  }
  proto::GetMapRequest request;
  request.set_known_epoch(cluster_.get_epoch());
  call_method(kGetServerMap, request, [this](const Result<proto::GetMapReply>& reply) {
    health_.finish_probe(get_error_code(reply), loop_.get_time());
    if (reply) {
      map_listener_.handle_map_reply(*reply);
    } else {
      // The server may have restarted at another address.
      map_listener_.handle_failure(server_id_, reply.error().code, 0);
      schedule_probe();
    }
  });
}

void ServerConnection::schedule_probe() {
  if (!health_.is_down() || !is_in_map()) {
    outage_start_time_.reset();
    return;
  }
  if (probe_timer_.is_pending()) {
    return;
  }
  const TimePoint now = loop_.get_time();
  outage_start_time_ = outage_start_time_.value_or(now);
  probe_timer_.start(
      std::clamp((now - *outage_start_time_) / 2, kMinProbeInterval, kMaxProbeInterval), [this] {
        probe_server();
        schedule_probe();
      });
}

void ServerConnection::hint_repair(PartitionId partition_id) {
  hints_.insert(partition_id);
  schedule_hints();
}

void ServerConnection::report_acknowledged_write(const proto::AcknowledgedWrite& write) {
  *acknowledged_writes_.add_acknowledged_writes() = write;
  if (!acknowledgement_timer_.is_pending()) {
    acknowledgement_timer_.start({}, [this] { send_acknowledged_writes(); });
  }
}

void ServerConnection::send_acknowledged_writes() {
  const proto::HintRepairRequest request = std::exchange(acknowledged_writes_, {});
  if (is_in_map()) {
    call_method(kHintRepair, request, [](const Result<proto::Empty>& /*reply*/) {});
  }
}

void ServerConnection::schedule_hints() {
  if (!hints_.empty() && !is_hint_in_flight_ && !hint_timer_.is_pending()) {
    hint_timer_.start(kHintBatchDelay, [this] { send_hints(); });
  }
}

void ServerConnection::send_hints() {
  if (!is_in_map()) {
    hints_.clear();
    return;
  }
  if (health_.is_down()) {
    schedule_hints();
    return;
  }
  proto::HintRepairRequest request;
  request.mutable_partition_ids()->Add(hints_.begin(), hints_.end());
  is_hint_in_flight_ = true;
  call_method(kHintRepair, request,
              [this, sent = std::exchange(hints_, {})](const Result<proto::Empty>& reply) mutable {
                is_hint_in_flight_ = false;
                if (!reply) {
                  sent.merge(hints_);
                  hints_ = std::move(sent);
                  map_listener_.handle_failure(server_id_, reply.error().code, 0);
                }
                schedule_hints();
              });
}

bool ServerConnection::is_in_map() const { return cluster_.get_map().servers.contains(server_id_); }

}  // namespace kobalt
