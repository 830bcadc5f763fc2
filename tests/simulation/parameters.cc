#include "simulation/parameters.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

MonitorOptions generate_monitor_options(Random& random) {
  MonitorOptions options;
  options.partition_count = random.choose_value({1, 2, 4, 4, 8, 16});
  options.failure_timeout = random.choose_value<Duration>({1200ms, 2s});
  options.rebuild_delay =
      options.failure_timeout + random.choose_value<Duration>({100ms, 100ms, 1s, 3s});
  options.epoch_interval = random.choose_value<Duration>({10ms, 100ms, 300ms, 1s});
  options.position_interval = random.choose_value<Duration>({500ms, 3s});
  options.lease_duration = random.choose_value<Duration>({200ms, 200ms, 600ms, 1500ms});
  options.log_page_bytes = random.choose_value({64, 512, 4096});
  options.snapshot_interval_pages = random.choose_value({8, 32, 256});
  return options;
}

ServerOptions generate_server_options(Random& random) {
  ServerOptions options;
  options.comparison_interval = random.choose_value<Duration>({2s, 5s, 10s});
  options.scrub_interval = random.choose_value<Duration>({10s, 24h, 24h});
  options.disk_timeout = 4s;
  options.store.index_cache_bytes = random.choose_value({1 << 10, 16 << 10, 1 << 20});
  options.store.read_index_bytes = 1 << 20;
  options.store.max_log_bytes = 1 << 20;
  options.store.checkpoint_interval_bytes = random.choose_value({16 << 10, 64 << 10, 1 << 20});
  options.store.max_commit_data_bytes = random.choose_value({4 << 10, 1 << 20});
  options.store.confirmation_delay = random.choose_value<Duration>({5ms, 20ms});
  return options;
}

ClientTuning generate_client_tuning(Random& random) {
  ClientTuning tuning;
  tuning.min_hedge_delay = random.choose_value<Duration>({100us, 2ms});
  tuning.min_write_stall_delay = random.choose_value<Duration>({500us, 10ms});
  tuning.request_timeout = random.choose_value<Duration>({300ms, 1s, 3s});
  tuning.backpressure_bytes = random.choose_value({4 << 10, 4 << 20});
  tuning.read_window_bytes = tuning.backpressure_bytes / 2;
  tuning.write_window_bytes = tuning.backpressure_bytes * 2;
  tuning.max_volume_depth = tuning.backpressure_bytes == 4 << 10 ? 2 : 256;
  tuning.max_backpressure_delay = tuning.backpressure_bytes == 4 << 10 ? 20ms : 10s;
  tuning.forwards_every_write = random.generate_bool(0.15);
  return tuning;
}

NetworkConditions generate_network_conditions(Random& random) {
  NetworkConditions conditions;
  conditions.maximum_delay = random.choose_value<Duration>({100us, 500us, 3ms});
  conditions.stall_probability = random.choose_value({0.0, 0.0, 0.002, 0.02});
  conditions.maximum_stall = random.choose_value<Duration>({20ms, 200ms, 1s});
  conditions.split_probability = random.choose_value({0.0, 0.02, 0.2});
  conditions.window_bytes = random.choose_value({6000, 64 << 10, 1 << 20});
  return conditions;
}

WorkloadParameters generate_workload_parameters(Random& random) {
  WorkloadParameters workload;
  workload.client_count = random.generate_between(2, 3);
  workload.volume_count = random.choose_value({1, 1, 2});
  workload.region_count = random.choose_value({1, 1, 2, 4});
  workload.region_blocks = random.choose_value({2, 2, 4, 8, 24});
  workload.max_operation_blocks = random.choose_value({1, 1, 2, 4});
  workload.queue_depth = random.choose_value({1, 2, 4});
  workload.write_probability = random.choose_value({0.2, 0.5, 0.8});
  workload.discard_probability = random.choose_value({0.0, 0.05, 0.3});
  workload.sub_block_probability = random.choose_value({0.0, 0.1, 0.5});
  workload.burst_interval = random.choose_value<Duration>({300ms, 1s, 3s});
  return workload;
}

}  // namespace

Parameters generate_parameters(Random& random) {
  Parameters parameters;
  parameters.monitor_count = random.choose_value({1, 2, 2, 3});
  parameters.server_count = random.choose_value({3, 4, 4, 5, 6});
  parameters.rack_count = random.choose_value({0, 0, 0, 3});
  parameters.disk_count = random.choose_value({1, 1, 2});
  parameters.disk_size_bytes = std::uint64_t{64} << 20;
  parameters.max_clock_drift_parts_per_million = random.choose_value({0, 100, 99'000});
  parameters.monitor = generate_monitor_options(random);
  parameters.server = generate_server_options(random);
  parameters.client.tuning = generate_client_tuning(random);
  parameters.network = generate_network_conditions(random);
  parameters.disk.maximum_latency = random.choose_value<Duration>({100us, 1ms, 5ms});
  parameters.workload = generate_workload_parameters(random);
  parameters.helper_thread_count =
      Random(Random(random).generate_uint64()).choose_value({0, 0, 1, 2});
  return parameters;
}

}  // namespace kobalt
