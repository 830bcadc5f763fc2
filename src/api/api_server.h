#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "api/failed_request_table.h"
#include "api/http_listener.h"
#include "api/request_parser.h"
#include "api/session_pool.h"
#include "api/token_table.h"
#include "base/host_port.h"
#include "protocol/messages/access.pb.h"
#include "protocol/rpc/rpc_server.h"

namespace kobalt {

/// Returns the default of --api-address for the monitor at `monitor`. It is a loopback address,
/// because the TLS and HTTP parsers run before a peer is authenticated.
[[nodiscard]] std::string derive_api_address(const HostPort& monitor);

/// The management API of one monitor. It calls the leader as the command line does, from its own
/// threads, so that the monitor's event loop sees a bounded number of ordinary requests.
class ApiServer {
 public:
  static constexpr std::size_t kMaxRunningCount = 64;
  /// For the queries whose cost for the leader grows with the cluster, such as lists.
  static constexpr std::size_t kMaxRunningScanCount = 4;
  /// A request that has not started by then is refused. With TokenTable::kMaxListAge, this bounds
  /// how long a revoked token works.
  static constexpr Duration kMaxQueueDelay = std::chrono::seconds(3);

  /// `runtime` is the monitor's, and outlives the server.
  explicit ApiServer(ClusterRuntime& runtime);
  ~ApiServer() { listener_.stop_listening(); }

  /// `address` is the value of --api-address, and "off" disables the API. If it is empty, it is
  /// derived from `monitor_address`, and a failure is only logged: it must not stop a monitor.
  Result<void> start_serving(const std::string& address, const std::string& monitor_address);
  /// Registers kDescribeApi. This server outlives `server`.
  void register_methods(RpcServer& server);
  /// `source` returns the last StateSequence that the monitor knows, or 0. It runs on the loop.
  void set_sequence_source(std::function<std::uint64_t()> source) {
    sequence_source_ = std::move(source);
  }

 private:
  struct PendingRequest {
    HttpRequest request;
    ResponseCallback callback;
    std::string token_digest;
    TimePoint arrival_time;
  };

  Result<void> load_certificates();
  /// Answers the requests that wait too long for a worker, even if none becomes free.
  void schedule_queue_check();
  void accept_request(HttpRequest request, ResponseCallback callback);
  Result<proto::TokenRecord> refresh_tokens(Session& session, const PendingRequest& pending);
  void dispatch_request(PendingRequest pending, const Result<proto::TokenRecord>& token);

  ClusterRuntime& runtime_;
  /// Its `url` is empty unless the API is served.
  proto::ApiEndpoint endpoint_;
  RequestParser parser_;
  TokenTable tokens_;
  FailedRequestTable failed_requests_;
  std::function<std::uint64_t()> sequence_source_ = [] { return 0; };
  HttpListener listener_;
  SessionPool workers_;
  SessionPool scan_workers_;
  /// For the lists of backups, which wait for their targets. Each target is one group.
  SessionPool backup_list_workers_;
  /// Has one thread, so that requests with invalid tokens occupy no worker and share one query.
  SessionPool token_fetcher_;
  Timer queue_timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
