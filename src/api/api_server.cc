#include "api/api_server.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <thread>
#include <utility>

#include "api/operations.h"
#include "api/responses.h"
#include "api/retries.h"
#include "base/units.h"
#include "config/text_file.h"
#include "deploy/api_port.h"
#include "metrics/http_server.h"
#include "protocol/messages/access_methods.h"
#include "protocol/messages/dashboard_methods.h"
#include "security/http_token.h"

namespace kobalt {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMinTokenQueryInterval = std::chrono::milliseconds(50);
constexpr Duration kQueueCheckInterval = std::chrono::milliseconds(250);
constexpr std::string_view kTargetPathPrefix = "/v1/backup-targets/";

ClusterConfig make_worker_config(ClusterConfig config) {
  config.gateway_name.insert(0, kApiHolderMark);
  return config;
}

bool is_scan(const HttpRequest& request) {
  return request.method == "GET" && !request.target.starts_with("/v1/volumes/");
}

/// Returns the target whose backups the request lists.
std::optional<std::string> find_listed_target(const HttpRequest& request) {
  std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  if (request.method != "GET" || !path.starts_with(kTargetPathPrefix)) {
    return std::nullopt;
  }
  path.remove_prefix(kTargetPathPrefix.size());
  return std::string(path.substr(0, path.find('/')));
}

HttpResponse describe_token_error(const Error& error) {
  if (error.code == ErrorCode::kPermissionDenied) {
    return make_error_response(error, HttpStatus::unauthorized);
  }
  return make_error_response(error, error.code == ErrorCode::kOverloaded
                                        ? HttpStatus::too_many_requests
                                        : HttpStatus::service_unavailable);
}

}  // namespace

std::string derive_api_address(const HostPort& monitor) {
  const std::uint16_t port = derive_api_port(monitor.port);
  const std::string address = format_host_port(monitor.host, port);
  return is_loopback_authority(address) ? address : format_host_port("127.0.0.1", port);
}

ApiServer::ApiServer(ClusterRuntime& runtime)
    : runtime_(runtime),
      listener_(std::bind_front(&ApiServer::accept_request, this)),
      workers_(make_worker_config(runtime.get_config()), kMaxRunningCount),
      scan_workers_(runtime.get_config(), kMaxRunningScanCount),
      backup_list_workers_(runtime.get_config(), kMaxRunningCount, kMaxRunningScanCount),
      token_fetcher_(runtime.get_config(), 1),
      queue_timer_(runtime.get_loop()) {
  schedule_queue_check();
  runtime.add_observer(lifetime_.guard([this] {
    for (SessionPool* pool : {&workers_, &scan_workers_, &backup_list_workers_, &token_fetcher_}) {
      pool->set_monitor_addresses(runtime_.get_monitors().addresses);
    }
    if (const Result<void> loaded = load_certificates(); !loaded) {
      spdlog::warn("the API keeps its previous certificate: {}", loaded.error().message);
    }
  }));
}

Result<void> ApiServer::start_serving(const std::string& address,
                                      const std::string& monitor_address) {
  if (address == "off") {
    return {};
  }
  const HostPort monitor = parse_host_port(monitor_address).value_or(HostPort());
  const std::string listen_address = address.empty() ? derive_api_address(monitor) : address;
  const Result<std::uint16_t> port =
      load_certificates().and_then([&] { return listener_.listen(listen_address); });
  if (port) {
    const std::string host = parse_host_port(listen_address).value_or(monitor).host;
    endpoint_.set_url(fmt::format(
        "{}://{}", runtime_.get_config().is_tls_enabled ? "https" : "http",
        format_host_port(host == "0.0.0.0" || host == "::" ? monitor.host : host, *port)));
    spdlog::info("serving the management API at {}", endpoint_.url());
  } else if (address.empty()) {
    spdlog::warn("the management API is not served: {}; set --api-address", port.error().message);
  } else {
    return make_error(port.error().code, "--api-address: {}", port.error().message);
  }
  return {};
}

void ApiServer::register_methods(RpcServer& server) {
  server.register_method(kDescribeApi, [this](const proto::Empty&, Responder responder) {
    if (endpoint_.url().empty()) {
      responder.send_error({ErrorCode::kUnavailable, "this monitor does not serve the API"});
    } else {
      responder.send_reply(endpoint_);
    }
  });
}

Result<void> ApiServer::load_certificates() {
  if (!runtime_.get_config().is_tls_enabled) {
    return {};
  }
  const CredentialDirectory directory(runtime_.get_config());
  return listener_.load_identity(directory.get_etcd_identity_path())
      .and_then([&] { return read_text_file(directory.get_etcd_trust_path()); })
      .map([this](const std::string& text) { endpoint_.set_certificate_authorities(text); });
}

void ApiServer::schedule_queue_check() {
  queue_timer_.start(kQueueCheckInterval, [this] {
    failed_requests_.advance_sequence(sequence_source_());
    workers_.refuse_overdue_work(kMaxQueueDelay);
    scan_workers_.refuse_overdue_work(kMaxQueueDelay);
    backup_list_workers_.refuse_overdue_work(kMaxQueueDelay);
    schedule_queue_check();
  });
}

void ApiServer::accept_request(HttpRequest request, ResponseCallback callback) {
  const std::string scheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase(request.authorization, scheme)) {
    callback(describe_token_error(
        {ErrorCode::kPermissionDenied,
         "send a token from `kobalt token create` as `Authorization: Bearer TOKEN`"}));
    return;
  }
  std::string digest = compute_token_digest(request.authorization.substr(scheme.size()));
  const std::uint64_t request_id = FailedRequestTable::compute_request_id(request);
  request.failure_sequence = failed_requests_.get_failure_sequence(request_id);
  auto send_response = [this, request_id,
                        callback = std::move(callback)](HttpResponse response) mutable {
    failed_requests_.record_response(request_id, response);
    callback(std::move(response));
  };
  PendingRequest pending{std::move(request), std::move(send_response), std::move(digest),
                         Clock::now()};
  if (const auto token = tokens_.admit_request(pending.token_digest, pending.arrival_time)) {
    dispatch_request(std::move(pending), *token);
    return;
  }
  token_fetcher_.submit_work([this, pending = std::move(pending)](Result<Session*> opened) mutable {
    const Result<proto::TokenRecord> token =
        opened.and_then([&](Session* session) { return refresh_tokens(*session, pending); });
    dispatch_request(std::move(pending), token);
  });
}

Result<proto::TokenRecord> ApiServer::refresh_tokens(Session& session,
                                                     const PendingRequest& pending) {
  while (true) {
    if (auto token = tokens_.admit_request(pending.token_digest, pending.arrival_time)) {
      return std::move(*token);
    }
    std::this_thread::sleep_until(tokens_.get_last_request_time() + kMinTokenQueryInterval);
    const TimePoint request_time = Clock::now();
    tokens_.store_list(session.call_monitor(kListTokens, {}), request_time);
  }
}

void ApiServer::dispatch_request(PendingRequest pending, const Result<proto::TokenRecord>& token) {
  if (!token) {
    pending.callback(describe_token_error(token.error()));
    return;
  }
  if (token->is_read_only() && pending.request.method != "GET") {
    pending.callback(make_error_response(
        {ErrorCode::kPermissionDenied, fmt::format("token {} is read-only", token->name())}));
    return;
  }
  const std::optional<std::string> listed_target = find_listed_target(pending.request);
  SessionPool& shared_pool = is_scan(pending.request) ? scan_workers_ : workers_;
  auto work = [this, pending = std::move(pending), record = *token,
               deadline = Clock::now() + kMaxQueueDelay](Result<Session*> session) mutable {
    if (Clock::now() > deadline) {
      session = make_error(ErrorCode::kOverloaded, "the request has waited {} for earlier ones",
                           format_duration(kMaxQueueDelay));
    }
    if (!session) {
      pending.callback(make_error_response(session.error(), HttpStatus::service_unavailable));
      return;
    }
    HttpResponse response;
    try {
      const auto parsed = parser_.parse_request(pending.request);
      response = parsed ? run_operation(parsed->operation_id,
                                        {**session, record, pending.request, parsed->arguments})
                        : parsed.error();
    } catch (const std::exception& error) {
      response = make_exception_response(error);
    }
    pending.callback(std::move(response));
  };
  (listed_target ? backup_list_workers_ : shared_pool)
      .submit_work(std::move(work), listed_target.value_or(""));
}

}  // namespace kobalt
