#include "client/server_connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "client/server_pool.h"
#include "protocol/position_codec.h"
#include "protocol/server_methods.h"

namespace kobalt {
namespace {

constexpr Duration kHintBatchDelay = std::chrono::milliseconds(50);
constexpr int kStallTimeoutMultiplier = 4;
constexpr int kMaxTimeoutBackoffMultiplier = 8;

}  // namespace

ServerConnection::ServerConnection(ServerPool& pool, ServerId server_id)
    : pool_(pool),
      server_id_(server_id),
      request_timeout_(pool.get_tuning().request_timeout),
      health_(pool.get_latency_model(), pool.get_tuning().backpressure_bytes),
      probe_timer_(pool.get_loop()),
      hint_timer_(pool.get_loop()),
      read_window_{pool.get_tuning().read_window_bytes},
      write_window_{pool.get_tuning().write_window_bytes} {}

void ServerConnection::set_address(const std::string& address) {
  if (!endpoints_.empty() && endpoints_.front().channel.get_address() == address) {
    return;
  }
  endpoints_.remove_if([](const Endpoint& endpoint) { return endpoint.pending_count == 0; });
  endpoints_.emplace_front(pool_.get_rpc_context(), address).channel.set_connect_handler([this] {
    report_positions();
  });
}

ServerConnection::Endpoint& ServerConnection::start_request() {
  if (is_report_due_) {
    report_positions();
  }
  Endpoint& endpoint = endpoints_.front();
  ++endpoint.pending_count;
  return endpoint;
}

void ServerConnection::send_block_request(MethodId method_id, BlockRequestHeader header,
                                          const ChunkFragment& fragment, RequestTag tag,
                                          BlockReplyHandler handler) {
  PendingRequest& request = pending_requests_.create_object();
  // The versions of a large read wait behind the data of others, so they share its latency.
  request.kind = method_id == kWriteBlocks ? RequestKind::kWrite : get_read_kind(header.range);
  request.epoch = header.epoch;
  request.tag = tag;
  request.handler = std::move(handler);
  header.server_id = server_id_;
  EncodedMetadata metadata = encode_block_request(header, fragment);
  const std::size_t data_bytes =
      method_id == kReadBlocks ? header.range.block_count * kBlockBytes : fragment.data.size();
  if (data_bytes < kLargeRequestBytes) {
    transmit_request(request, method_id, {metadata, fragment.data});
    return;
  }
  request.window_bytes = data_bytes;
  Window& window = get_window(request.kind);
  window.queue.push_back({&request, method_id, std::move(metadata), fragment.data});
  transmit_queued_requests(window);
}

void ServerConnection::transmit_request(PendingRequest& request, MethodId method_id,
                                        Message message) {
  request.endpoint = &start_request();
  request.send_time = pool_.get_loop().get_time();
  health_.record_request(request.kind, request.send_time);
  get_window(request.kind).used_bytes += request.window_bytes;
  // When every server is slow, a timeout would repeat a request that is still queued, and lift the
  // backpressure that bounds the queue.
  const Duration timeout =
      request_timeout_ + timeout_backoff_ +
      kStallTimeoutMultiplier * pool_.get_latency_model().write_stall.get_delay();
  request.endpoint->channel.send_request(
      method_id, std::move(message), timeout,
      [this, &request](Result<Message> reply) { handle_block_reply(request, std::move(reply)); });
}

void ServerConnection::transmit_queued_requests(Window& window) {
  // Requests to a server that is down fail together, instead of one window per timeout.
  while (!window.queue.empty() &&
         (health_.is_down() || window.used_bytes < window.capacity_bytes)) {
    QueuedRequest& queued = window.queue.front();
    transmit_request(*queued.request, queued.method_id, {queued.metadata, std::move(queued.data)});
    window.queue.pop_front();
  }
}

void ServerConnection::handle_block_reply(PendingRequest& request, Result<Message> message) {
  --request.endpoint->pending_count;
  get_window(request.kind).used_bytes -= request.window_bytes;
  Result<BlockReply> reply = std::move(message).and_then(decode_block_reply);
  health_.record_reply(request.kind, request.send_time, pool_.get_loop().get_time(),
                       get_error_code(reply));
  // A request that times out gives no latency sample, so the write stall delay alone may not grow.
  const Duration latency = pool_.get_loop().get_time() - request.send_time;
  if (get_error_code(reply) == ErrorCode::kTimeout) {
    timeout_backoff_ =
        std::clamp(latency, timeout_backoff_, kMaxTimeoutBackoffMultiplier * request_timeout_);
  } else if (latency < request_timeout_ / 2) {
    timeout_backoff_ = {};
  }
  if (!reply) {
    refresh_map(reply.error().code, request.epoch);
    if (health_.is_down() && !probe_start_time_) {
      spdlog::warn("server_id={} is unavailable: {}", server_id_, reply.error().message);
      probe_start_time_ = pool_.get_loop().get_time();
      schedule_probe();
    }
  } else if (request.kind == RequestKind::kWrite) {
    positions_.record_position(reply->position);
  }
  transmit_queued_requests(read_window_);
  transmit_queued_requests(write_window_);
  request.handler(request.tag, reply);
  pending_requests_.destroy_object(request.handle);
}

void ServerConnection::refresh_map(ErrorCode error_code, Epoch request_epoch) {
  if (error_code == ErrorCode::kStaleSenderEpoch) {
    pool_.get_map_fetcher().handle_refusal(*this, request_epoch);
  } else if (error_code == ErrorCode::kUnavailable || error_code == ErrorCode::kTimeout ||
             error_code == ErrorCode::kInvalidArgument) {
    pool_.get_map_fetcher().poll_map();
  }
}

void ServerConnection::report_positions() {
  is_report_due_ = false;
  if (positions_.get_positions().empty() || is_mutated("r10_skip_position_report")) {
    return;
  }
  proto::ReportDiskPositionsRequest request;
  request.set_server_id(server_id_);
  for (const DiskPosition& position : positions_.get_positions()) {
    *request.add_positions() = encode_disk_position(position);
  }
  call_method(kReportDiskPositions, request,
              [this](const Result<proto::Empty>& reply) { is_report_due_ |= !reply; });
}

void ServerConnection::schedule_probe() {
  const TimePoint now = pool_.get_loop().get_time();
  constexpr int kProbeBackoffMultiplier = 5;
  probe_timer_.start(
      kProbeBackoffMultiplier * get_retry_delay(now - probe_start_time_.value_or(now)),
      [this] { send_probe(); });
}

void ServerConnection::send_probe() {
  if (!health_.is_down() || !is_in_map()) {
    health_.mark_reachable();
    probe_start_time_.reset();
    return;
  }
  const proto::GetMapRequest request = pool_.get_map_fetcher().build_request();
  call_method(kGetServerMap, request, [this](const Result<proto::GetMapReply>& reply) {
    if (reply) {
      health_.mark_reachable();
      pool_.get_map_fetcher().handle_map_reply(reply);
    } else {
      // The server may have restarted at another address.
      pool_.get_map_fetcher().poll_map();
    }
    schedule_probe();
  });
}

void ServerConnection::hint_repair(PartitionId partition_id) {
  hints_.insert(partition_id);
  schedule_hints();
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
                  pool_.get_map_fetcher().poll_map();
                }
                schedule_hints();
              });
}

bool ServerConnection::is_in_map() const { return pool_.get_map().servers.contains(server_id_); }

}  // namespace kobalt
