#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <optional>
#include <string>
#include <utility>

#include "base/lifetime.h"
#include "client/cluster/cluster_model.h"
#include "client/common/fair_window.h"
#include "client/common/object_pool.h"
#include "io/timer.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/common.pb.h"
#include "protocol/messages/forwarding_methods.h"
#include "protocol/messages/server.pb.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

using BlockReplyHandler = absl::AnyInvocable<void(RequestTag, Result<BlockReply>&)>;

/// A request of block_messages.h or forwarding_methods.h.
struct BlockCall {
  MethodId method_id{};
  BlockRequestHeader header;
  const ChunkFragment& fragment;
  /// Null unless the write is forwarded. Its `write_metadata` is overwritten.
  proto::ForwardedWrite* forwarding = nullptr;
  /// The call is cancelled if this expires while it waits for the window.
  PoolToken owner;
};

/// Receives what a server's replies say about the map (rule R2).
class MapListener {
 public:
  virtual void handle_acceptance(Epoch request_epoch) = 0;
  virtual void handle_failure(ServerId server_id, ErrorCode error_code, Epoch request_epoch) = 0;
  virtual void handle_map_reply(const proto::GetMapReply& reply) = 0;

 protected:
  ~MapListener() = default;
};

/// All traffic from one Client to one server. It updates the server's health, probes it, reports
/// its disk positions (rule R10) and delivers its repair hints (rule R11).
///
/// Large reads and writes beyond the server's window wait here instead of in the network, where
/// they would delay small requests and other clients. So do small ones while the server reports
/// overload.
class ServerConnection {
 public:
  /// The references outlive this object. set_address must precede the first request.
  ServerConnection(const RpcContext& rpc_context, ClusterModel& cluster, MapListener& map_listener,
                   ServerId server_id);

  [[nodiscard]] ServerId get_server_id() const { return server_id_; }
  [[nodiscard]] ServerHealth& get_health() { return health_; }
  /// Returns whether the server has answered on the present connection.
  [[nodiscard]] bool is_negotiated() const {
    return endpoints_.front().channel.get_peer_version().has_value();
  }

  /// Requests in flight to the previous address run to completion.
  void set_address(const std::string& address);

  /// Sets `call.header.server_id`. `handler` runs exactly once, unless the call is cancelled.
  void send_block_request(BlockCall& call, RequestTag tag, TimePoint now,
                          BlockReplyHandler handler);

  /// Calls a control method, without effect on the server's health.
  template <typename Request, typename Reply, typename Function>
  void call_method(Method<Request, Reply> method, const Request& request, Function callback) {
    Endpoint& endpoint = start_request();
    endpoint.channel.call_method(
        method, request, reply_timeout_,
        [&endpoint, callback = std::move(callback)](Result<Reply> reply) mutable {
          --endpoint.pending_count;
          callback(std::move(reply));
        });
  }

  /// Calls a method whose request has a ClientHeader, and sets the header's `server_id`.
  template <typename Request, typename Reply, typename Function>
  void call_chunk_method(Method<Request, Reply> method, Request request, Function callback) {
    request.mutable_header()->set_server_id(server_id_);
    call_method(method, request,
                [this, epoch = request.header().epoch(),
                 callback = std::move(callback)](Result<Reply> reply) mutable {
                  notify_map_listener(get_error_code(reply), epoch);
                  callback(std::move(reply));
                });
  }

  /// Finds out whether the server is responsive, unless ServerHealth::start_probe declines.
  void probe_server();

  void record_position(const DiskPosition& position) {
    cluster_.get_ledger()->record_position(server_id_, position);
  }

  /// Tells the server, until it confirms, that it may have missed a write in the partition.
  void hint_repair(PartitionId partition_id);
  /// Sends it once and without a delay, since the report is lost with this process.
  void report_acknowledged_write(const proto::AcknowledgedWrite& write);

 private:
  struct Endpoint {
    Endpoint(const RpcContext& context, const std::string& address, Duration silence_timeout)
        : channel(context, address, silence_timeout) {}

    RpcChannel channel;
    std::uint32_t pending_count = 0;
  };

  struct PendingRequest {
    PendingRequest(PoolHandle<PendingRequest> own_handle, BlockReplyHandler&& reply_handler)
        : handle(own_handle), handler(std::move(reply_handler)) {}

    PoolHandle<PendingRequest> handle;
    Endpoint* endpoint = nullptr;
    RequestRecord record;
    VolumeId volume_id = 0;
    /// The request's cost in its window, or 0.
    std::uint32_t window_bytes = 0;
    Epoch epoch = 0;
    RequestTag tag;
    BlockReplyHandler handler;
  };

  struct QueuedRequest {
    PendingRequest* request = nullptr;
    PoolToken owner;
    MethodId method_id{};
    EncodedMetadata metadata;
    Buffer data;
  };

  Endpoint& start_request();
  [[nodiscard]] std::uint64_t get_capacity_bytes(Direction direction) const;
  void transmit_request(PendingRequest& request, MethodId method_id, Message message,
                        TimePoint now);
  void transmit_queued_requests();
  /// Fails a queued request as the server would, without sending its data.
  void refuse_outdated_request(PendingRequest& request, TimePoint now);
  void release_request(const PendingRequest& request, TimePoint now);
  void handle_block_reply(PendingRequest& request, Result<Message> message);
  void handle_block_failure(const PendingRequest& request, const Error& error, TimePoint now);
  void notify_map_listener(std::optional<ErrorCode> error_code, Epoch request_epoch);
  void report_positions();
  void schedule_probe();
  void schedule_hints();
  void send_hints();
  void send_acknowledged_writes();
  [[nodiscard]] bool is_in_map() const;

  const RpcContext& rpc_context_;
  EventLoop& loop_;
  ClusterModel& cluster_;
  MapListener& map_listener_;
  ServerId server_id_;
  ServerHealth& health_;
  Duration reply_timeout_;
  /// The last report failed, so the next request repeats it first.
  bool is_report_due_ = false;

  /// Set while the server is down.
  std::optional<TimePoint> outage_start_time_;
  Timer probe_timer_;

  absl::btree_set<PartitionId> hints_;
  bool is_hint_in_flight_ = false;
  Timer hint_timer_;
  proto::HintRepairRequest acknowledged_writes_;
  Timer acknowledgement_timer_;

  PerDirection<FairWindow<QueuedRequest>> windows_;
  /// The period in which the server has been refusing requests as busy.
  TimePoint busy_start_time_;
  TimePoint busy_end_time_ = TimePoint::min();
  /// Closes the windows while it is pending.
  Timer busy_timer_;

  ObjectPool<PendingRequest> pending_requests_;
  /// The current address is the first.
  std::list<Endpoint> endpoints_;
  Lifetime lifetime_;
};

}  // namespace kobalt
