// The control of the latency benchmarks: Kobalt's NBD server, RPC and TLS with no storage logic.
// bench/kobalt_bench/null_store.py runs it. The credentials are those of $KOBALT_CONFIG.
//
// Usage: null-store server ADDRESS...
//        null-store gateway SOCKET_PREFIX VOLUME_COUNT VOLUME_BYTES SERVER_ADDRESS...
//
// It prints each address at which it listens, and exits at the end of its input.

#include <iostream>
#include <thread>

#include "config/cluster_config.h"
#include "gateway/exports/test_support.h"
#include "gateway/nbd/nbd_server.h"
#include "io/daemon.h"
#include "io/socket_address.h"
#include "null_volume.h"
#include "security/cluster_runtime.h"

namespace kobalt {
namespace {

using Arguments = std::span<const std::string>;

/// That of kobalt-gateway.
constexpr unsigned kMaxThreadCount = 8;
constexpr std::size_t kMemoryBytesPerThread = std::size_t{1} << 30;

void print_address(const std::string& address) {
  fmt::print("{}\n", address);
  KOBALT_CHECK(std::fflush(stdout) == 0);
}

class NullExport {
 public:
  NullExport(const RpcContext& context, std::deque<RpcChannel>& channels, MemoryPool& memory,
             std::uint64_t size_bytes, const std::string& address)
      : volume_(context.loop, channels, size_bytes),
        server_(context.loop, volume_, gate_, "null", memory),
        listener_(context.network
                      .listen(address,
                              [this](std::unique_ptr<Stream> stream) {
                                server_.accept_connection(std::move(stream), make_local_client());
                              })
                      .value()) {}

 private:
  NullVolume volume_;
  CountingGate gate_;
  nbd::Server server_;
  std::unique_ptr<Listener> listener_;
};

void run_server_thread(const ClusterConfig& config, const std::string& address) {
  const auto runtime = ClusterRuntime::create(config, {PeerRole::kServer}).value();
  RpcServer server(runtime->get_context());
  register_null_handlers(server);
  print_address(server.listen(address).value());
  runtime->get_loop().run();
}

void run_gateway_thread(const ClusterConfig& config, Arguments arguments, unsigned thread_index,
                        unsigned thread_count) {
  const auto runtime = ClusterRuntime::create(config, {PeerRole::kClient}).value();
  std::deque<RpcChannel> channels;
  for (const std::string& address : arguments.subspan(3)) {
    channels.emplace_back(runtime->get_context(), address);
  }
  MemoryPool memory(kMemoryBytesPerThread);
  std::deque<NullExport> exports;
  for (std::size_t index = thread_index; index < std::stoul(arguments[1]); index += thread_count) {
    const std::string address = fmt::format("{}{}{}", kUnixAddressPrefix, arguments[0], index);
    exports.emplace_back(runtime->get_context(), channels, memory, std::stoul(arguments[2]),
                         address);
    print_address(address);
  }
  runtime->get_loop().run();
}

void start_threads(const ClusterConfig& config, const std::string& role, Arguments arguments) {
  if (role == "server") {
    for (const std::string& address : arguments) {
      std::thread(run_server_thread, config, address).detach();
    }
    return;
  }
  KOBALT_CHECK(role == "gateway" && arguments.size() >= 3 + kReplicaCount);
  const unsigned thread_count =
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount);
  for (unsigned index = 0; index < thread_count; ++index) {
    std::thread(run_gateway_thread, config, arguments, index, thread_count).detach();
  }
}

}  // namespace
}  // namespace kobalt

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv, argv + argc);
  KOBALT_CHECK(arguments.size() > 2);
  const auto config = kobalt::initialize_daemon("null-store", "error").and_then([] {
    return kobalt::load_cluster_config("");
  });
  if (!config) {
    std::cerr << config.error().message << '\n';
    return 1;
  }
  kobalt::start_threads(*config, arguments[1], std::span(arguments).subspan(2));
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  // The threads have no state to save.
  std::_Exit(0);
}
