#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>

#include "base/lifetime.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/membership.pb.h"
#include "protocol/messages/repair_methods.h"
#include "protocol/rpc/rpc_channel.h"
#include "server/cluster_view.h"
#include "server/repair/fetch_window.h"

namespace kobalt {

/// The connections from one server to the others, and what they show about reachability. It also
/// fetches the map from them.
class PeerPool {
 public:
  /// Receives the header to put in the request, and returns the serialized request.
  using RequestBuilder = absl::AnyInvocable<std::string(const proto::PeerHeader&)>;

  enum class ReplyEpoch : std::uint8_t {
    /// A successful reply arrives in the epoch of its request (rule R2).
    kSame,
    /// The caller checks that no epoch since its request has changed the partition's members.
    kAny,
  };

  struct CallOptions {
    ReplyEpoch reply_epoch;
    /// If nonzero, the size of the reply, for which the call waits for the FetchWindow.
    std::uint64_t window_bytes;
    /// If set and true, the request is not repeated after an epoch mismatch.
    absl::AnyInvocable<bool()> is_obsolete;
  };

  PeerPool(const RpcContext& rpc, ServerId server_id, ClusterView& view,
           proto::ServerCounters& counters);

  /// Sends a repair request in the current epoch, and again after an epoch mismatch, a few times at
  /// most.
  /// `timeout` is extended for a slow peer, which would otherwise never answer in time.
  template <typename Request, typename Reply>
  void call_peer(ServerId peer_id, Method<Request, Reply> method, Request request, Duration timeout,
                 std::type_identity_t<Callback<Reply>> callback,
                 CallOptions options = {ReplyEpoch::kSame, 0, nullptr}) {
    submit_call({peer_id, method.id, timeout, std::move(options),
                 [request = std::move(request)](const proto::PeerHeader& header) mutable {
                   *request.mutable_header() = header;
                   return request.SerializeAsString();
                 },
                 [callback = std::move(callback)](const Result<Message>& reply) mutable {
                   callback(reply.and_then(parse_reply<Reply>));
                 }});
  }

  /// Whether the peer did not answer the last request, or could not obtain its epoch.
  [[nodiscard]] bool is_silent(ServerId peer_id) const;
  /// Whether the peer has answered nothing for long enough to finish recovery without it.
  [[nodiscard]] bool is_unreachable(ServerId peer_id) const;
  /// Whether a connection to the peer is open. One that is silent when a request times out closes.
  [[nodiscard]] bool is_connected(ServerId peer_id);
  /// See DiskOrders.given_up_server_ids.
  [[nodiscard]] bool is_given_up(ServerId peer_id) const { return given_up_ids_.contains(peer_id); }
  void set_given_up_peers(absl::flat_hash_set<std::uint32_t> peer_ids) {
    given_up_ids_ = std::move(peer_ids);
  }

  /// Whether the monitors have been silent for so long that they may replace this server soon.
  [[nodiscard]] bool may_be_replaced() const { return may_be_replaced_; }
  void set_may_be_replaced(bool may_be_replaced) { may_be_replaced_ = may_be_replaced; }

  /// Channels that are created during a recovery keep idle connections for longer, because a source
  /// that is recovering too is compared again.
  void set_recovering(bool is_recovering) { is_recovering_ = is_recovering; }
  /// Whether the next request to a peer that is not silent opens a connection.
  [[nodiscard]] bool needs_handshake(ServerId peer_id);

  /// Returns how long the peer's recent requests took, with a bias to the slowest.
  [[nodiscard]] Duration get_latency(ServerId peer_id) const;

  /// Catches up with `epoch`, which a request carried, from the peers that are likely to hold it
  /// and from a random one.
  void fetch_epoch(Epoch epoch, MemberList peer_ids);
  /// Asks the peer, at a bounded rate, for its map, its layer maps and the upgrade's finalization.
  void fetch_update(ServerId peer_id);
  /// Fails with kConflict, and asks the peer for an update, if the view lacks the peer's
  /// `deletion_revision`.
  Result<void> check_deletions(ServerId peer_id, std::uint64_t deletion_revision);

 private:
  struct Peer {
    /// When the first of the requests that have failed since the last reply was sent.
    std::optional<TimePoint> failing_since;
    bool is_unreachable = false;
    Duration latency{};
    /// The lowest time that a recent fetch has spent in the network.
    Duration base_delay = std::chrono::seconds(1);
    TimePoint next_fetch_time = TimePoint::min();
  };

  struct Call {
    ServerId peer_id;
    MethodId method_id;
    Duration timeout;
    CallOptions options;
    RequestBuilder build_request;
    Callback<Message> callback;
    int attempt_count = 0;
  };

  template <typename Reply>
  static Result<Reply> parse_reply(const Message& message) {
    if constexpr (std::is_same_v<Reply, ChunkFragment>) {
      return decode_fragment(message);
    } else if constexpr (std::is_same_v<Reply, std::vector<ChunkFragment>>) {
      return decode_layers(message);
    } else {
      return parse_control_message<Reply>(message);
    }
  }

  RpcChannel* find_channel(ServerId peer_id);
  [[nodiscard]] bool keeps_connections() const;
  /// Sends an echo request to the next peer, which keeps that connection open.
  void refresh_next_connection();
  void submit_call(Call call);
  void send_call(Call call);
  void record_network_delay(Peer& peer, TimePoint send_time, const Message& reply);
  void handle_reply(Call call, Epoch epoch, TimePoint send_time, Result<Message> reply);
  void add_transferred_bytes(std::size_t size_bytes);

  const RpcContext& rpc_;
  ServerId server_id_;
  ClusterView& view_;
  proto::ServerCounters& counters_;
  absl::flat_hash_map<ServerId, Peer> peers_;
  absl::flat_hash_set<std::uint32_t> given_up_ids_;
  bool is_recovering_ = false;
  bool may_be_replaced_ = false;
  FetchWindow fetch_window_;
  /// By address, so that the requests to a server's previous address still complete.
  std::map<std::string, RpcChannel> channels_;

  TimePoint next_random_fetch_time_ = TimePoint::min();
  TimePoint fetch_interval_end_time_ = TimePoint::min();
  /// In the interval that ends at `fetch_interval_end_time_`.
  int fetch_count_ = 0;
  ServerId last_refreshed_peer_id_;
  Timer refresh_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
