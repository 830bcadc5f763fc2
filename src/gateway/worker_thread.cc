#include "gateway/worker_thread.h"

#include <functional>
#include <utility>

#include "io/busy_time.h"
#include "security/cluster_runtime.h"

namespace kobalt {

Result<std::unique_ptr<WorkerThread>> WorkerThread::start(GatewayEnvironment& environment) {
  auto worker = std::make_unique<WorkerThread>();
  std::promise<Result<void>> startup;
  std::future<Result<void>> started = startup.get_future();
  worker->thread_ = std::jthread(&WorkerThread::run_loop, worker.get(), std::ref(environment),
                                 std::move(startup));
  return started.get().map([&] { return std::move(worker); });
}

WorkerThread::~WorkerThread() {
  if (loop_ != nullptr) {
    loop_->post_task([loop = loop_] { loop->stop(); });
  }
}

GatewayWorker WorkerThread::get_worker() const {
  return {*exports_, std::bind_front(&LinuxEventLoop::post_task, loop_)};
}

void WorkerThread::run_loop(GatewayEnvironment& environment, std::promise<Result<void>> startup) {
  const auto runtime =
      ClusterRuntime::create(environment.config, {PeerRole::kGateway, PeerRole::kClient});
  if (!runtime) {
    startup.set_value(forward_error(runtime));
    return;
  }
  loop_ = &(*runtime)->get_loop();
  SocketServerFactory servers(*loop_, environment.resources);
  const ClientOptions client_options{
      .tuning = environment.tuning,
      .origin_cache = environment.origin_cache,
      .group = &environment.clients,
      .thread = {std::bind_front(&LinuxEventLoop::post_task, loop_),
                 std::bind_front(&BusyTime::read_total, &BusyTime::get_for_this_thread())}};
  ExportTable exports((*runtime)->get_context(), environment.options, client_options,
                      environment.host, servers);
  exports_ = &exports;
  startup.set_value({});
  loop_->run();
}

}  // namespace kobalt
