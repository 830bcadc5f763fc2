#include "metrics/metrics_endpoint.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/host_port.h"
#include "metrics/metrics_writer.h"

namespace kobalt {
namespace {

std::string format_process_metrics(std::time_t start_time) {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  MetricsWriter writer;
  writer.begin_family("process_cpu_seconds_total", MetricType::kCounter, "User and system time.")
      .add_sample({}, static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  writer.add_gauge("process_resident_memory_bytes", "Resident memory.",
                   resident_page_count * ::getpagesize());
  writer.add_gauge("process_start_time_seconds", "Start time since the Unix epoch.", start_time);
  return writer.get_text();
}

}  // namespace

MetricsEndpoint::MetricsEndpoint(LinuxEventLoop& loop, HttpServer::Handler metrics_handler)
    : network_(loop), http_server_(loop, network_) {
  http_server_.add_route(
      "/metrics", "text/plain; version=0.0.4; charset=utf-8",
      [handler = std::move(metrics_handler),
       start_time = std::time(nullptr)](HttpServer::BodyCallback callback) {
        handler([start_time, callback = std::move(callback)](std::string_view text) mutable {
          callback(format_process_metrics(start_time).append(text));
        });
      });
}

Result<void> MetricsEndpoint::start_listening(const std::string& address,
                                              const std::string& default_address) {
  if (address == "off") {
    return {};
  }
  const Result<std::string> bound =
      http_server_.listen(address.empty() ? default_address : address);
  if (bound) {
    spdlog::info("serving HTTP at {}", *bound);
  } else if (address.empty()) {
    spdlog::warn("no metrics are served: {}; set --http-address", bound.error().message);
  } else {
    return make_error(bound.error().code, "--http-address: {}", bound.error().message);
  }
  return {};
}

std::string derive_http_address(const std::string& service_address) {
  const int port = parse_host_port(service_address).value_or(HostPort()).port;
  return fmt::format("127.0.0.1:{}", port != 0 ? port + MetricsEndpoint::kDefaultPortOffset : 0);
}

}  // namespace kobalt
