// Many guests with deep queues on disks and links of finite speed. See docs/internals/overload.md.
#include <spdlog/spdlog.h>

#include "base/units.h"
#include "protocol/messages/block_messages.h"
#include "protocol/messages/forwarding_methods.h"
#include "simulation/open_loop_guests.h"
#include "simulation/scenario.h"
#include "simulation/scenario_steps.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr double kNormalLoad = 0.6;
constexpr std::uint64_t kGigabitBytesPerSecond = 125'000'000;

/// Counts the reads and writes of blocks that servers receive during its lifetime.
class TransferCounter {
 public:
  TransferCounter(Simulation& simulation, const OpenLoopGuests& guests)
      : environment_(simulation.environment),
        guests_(guests),
        initial_required_count_(guests.get_required_count()) {
    environment_.message_observer = [this](Node& /*node*/, MethodId method_id, bool is_reply) {
      constexpr std::array kTransfers{kReadBlocks, kWriteBlocks, kRelayWrite, kAwaitWrite};
      (is_reply ? served_count_ : received_count_) += std::ranges::count(kTransfers, method_id);
      max_unserved_count_ = std::max(max_unserved_count_, received_count_ - served_count_);
    };
  }
  TransferCounter(const TransferCounter&) = delete;
  TransferCounter& operator=(const TransferCounter&) = delete;
  ~TransferCounter() { environment_.message_observer = nullptr; }

  /// Allows `excused_count` repetitions beyond 5%, and `max_refused_count` refusals beyond that.
  void require_few_repetitions(std::int64_t excused_count = 0,
                               std::int64_t max_refused_count = 0) const {
    const auto required_count =
        static_cast<std::int64_t>(guests_.get_required_count() - initial_required_count_);
    require_condition(
        100 * (std::max(served_count_, received_count_ - max_refused_count) - excused_count) <=
            105 * required_count,
        fmt::format("at most 5% of the work is repeated: received_count={} "
                    "served_count={} required_count={} excused_count={}",
                    received_count_, served_count_, required_count, excused_count));
  }

  /// Requires that the servers together never held more than `max_count` requests.
  void require_bounded_memory(std::int64_t max_count) const {
    require_condition(max_unserved_count_ <= max_count,
                      fmt::format("the servers' queues are bounded: unserved_count={} max_count={}",
                                  max_unserved_count_, max_count));
  }

 private:
  Environment& environment_;
  const OpenLoopGuests& guests_;
  std::uint64_t initial_required_count_;
  std::int64_t received_count_ = 0;
  std::int64_t served_count_ = 0;
  std::int64_t max_unserved_count_ = 0;
};

/// The clients have their default tuning.
Parameters generate_overload_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_low_latency_parameters(scheduler, server_count);
  parameters.disk_count = 1;
  parameters.network.window_bytes = 1 << 20;
  parameters.monitor.partition_count = 64;
  parameters.monitor.rebuild_delay = 300s;
  parameters.server.scrub_interval = 24h;
  parameters.client.tuning = {};
  return parameters;
}

enum class Overload : std::uint8_t { kBurst, kPause, kSlowDisks, kServerLoss };

Overload choose_overload(Random& random) {
  return random.choose_value(
      {Overload::kBurst, Overload::kPause, Overload::kSlowDisks, Overload::kServerLoss});
}

/// A lost server stays off.
void cause_overload(Simulation& simulation, OpenLoopGuests& guests, double peak_rate,
                    Overload overload, Duration duration) {
  spdlog::info("overload={} duration={} peak_rate={:.0f}", static_cast<int>(overload),
               format_duration(duration), peak_rate);
  DiskConditions conditions = simulation.environment.parameters.disk;
  conditions.time_per_block *= overload == Overload::kSlowDisks ? 10 : 1;
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.set_paused(overload == Overload::kPause);
    server.set_disk_conditions(conditions);
  }
  if (overload == Overload::kServerLoss) {
    simulation.cluster.get_server(1).lose_power();
  }
  const bool is_burst = overload == Overload::kBurst || overload == Overload::kServerLoss;
  guests.offer_load((is_burst ? 10 : kNormalLoad) * peak_rate, duration);
  for (ServerNode& server : simulation.cluster.get_servers()) {
    server.set_paused(false);
    server.set_disk_conditions(simulation.environment.parameters.disk);
  }
}

void recover_from_overload(Scheduler& scheduler) {
  Parameters parameters = generate_overload_parameters(scheduler, 6);
  parameters.disk.time_per_block = 1ms;
  parameters.network.link_bytes_per_second =
      scheduler.get_random().choose_value({kGigabitBytesPerSecond / 10, kGigabitBytesPerSecond});
  Simulation simulation(scheduler, parameters);
  OpenLoopGuests guests(simulation, {});
  guests.offer_load(2000, 1s);
  const double peak_rate = guests.offer_load(2000, 2s);
  guests.offer_load(kNormalLoad * peak_rate, 3s);

  const TransferCounter transfers(simulation, guests);
  cause_overload(simulation, guests, peak_rate, choose_overload(simulation.random), 2s);
  guests.offer_load(kNormalLoad * peak_rate, 5s);
  transfers.require_few_repetitions();
  require_condition(guests.get_pending_count() < guests.get_shape().get_max_pending_count() / 4,
                    "the backlog ends");
}

/// Returns the completions per second with full queues, and leaves the queues empty.
double measure_peak_rate(Simulation& simulation, OpenLoopGuests& guests) {
  constexpr double kSaturatingRate = 3000;
  guests.offer_load(kSaturatingRate, 2s);
  const double peak_rate = guests.offer_load(kSaturatingRate, 3s);
  simulation.cluster.wait_until("the queues are empty",
                                [&] { return guests.get_pending_count() == 0; });
  return peak_rate;
}

void run_random_overload(Simulation& simulation, OpenLoopGuests& guests, double peak_rate) {
  const Parameters& parameters = simulation.environment.parameters;
  const GuestShape& shape = guests.get_shape();
  const auto max_pending_count = static_cast<std::int64_t>(shape.get_max_pending_count());
  const Overload overload = choose_overload(simulation.random);
  const TransferCounter transfers(simulation, guests);
  cause_overload(simulation, guests, peak_rate, overload,
                 simulation.random.generate_duration(500ms, 5s));
  simulation.cluster.get_server(1).start_process();

  // The backlog has half of the throughput to drain with, and 5 s more.
  const double rate = peak_rate / 2;
  guests.offer_load(rate, 5s + std::chrono::duration_cast<Duration>(max_pending_count * 1s / rate));
  require_condition(guests.get_pending_count() < shape.get_max_pending_count() / 2,
                    fmt::format("the backlog ends: pending_count={}", guests.get_pending_count()));

  // A volume's hedge budget has a burst of one full queue. The requests that were pending on a
  // silent server are also sent again, to any replica.
  const bool has_silence = overload == Overload::kPause || overload == Overload::kServerLoss;
  const std::int64_t excused_count = (has_silence ? 3 : 1) * max_pending_count;
  transfers.require_few_repetitions(excused_count, kReplicaCount * max_pending_count);
  const auto max_trailing_count =
      static_cast<std::int64_t>(parameters.workload.client_count *
                                parameters.client.tuning.backpressure_bytes / shape.request_bytes);
  transfers.require_bounded_memory(kReplicaCount * max_pending_count + excused_count +
                                   max_trailing_count);
  simulation.cluster.wait_until("repair finishes under load", [&] {
    guests.offer_load(rate, 1s);
    return simulation.cluster.list_problems().empty();
  });
}

void run_random_overloads(Scheduler& scheduler) {
  Random& random = scheduler.get_random();
  const GuestShape shape{.guest_count = random.generate_between(8, 16),
                         .queue_depth = random.choose_value<std::size_t>({8, 16}),
                         .request_bytes = random.choose_value({1U, 4U, 8U}) * kBlockBytes,
                         .read_probability = random.choose_value({0.25, 0.7, 0.95})};
  Parameters parameters = generate_overload_parameters(scheduler, random.generate_between(4, 6));
  parameters.disk.time_per_block =
      random.generate_duration(8ms, 16ms) * kBlockBytes / shape.request_bytes;
  parameters.network.link_bytes_per_second = kGigabitBytesPerSecond / random.choose_value({1, 10});
  parameters.server.disk_timeout = ServerOptions().disk_timeout;
  parameters.monitor.rebuild_delay =
      parameters.monitor.failure_timeout + random.choose_value<Duration>({100ms, 300s});
  parameters.server.store = {.max_log_bytes = parameters.server.store.max_log_bytes};
  Simulation simulation(scheduler, parameters);
  OpenLoopGuests guests(simulation, shape);
  const double peak_rate = measure_peak_rate(simulation, guests);
  guests.offer_load(peak_rate / 2, 2s);
  do {
    run_random_overload(simulation, guests, peak_rate);
  } while (random.generate_bool(0.3));
  const double final_rate = measure_peak_rate(simulation, guests);
  require_condition(final_rate > 0.75 * peak_rate,
                    fmt::format("the throughput returns: peak_rate={:.0f} final_rate={:.0f}",
                                peak_rate, final_rate));
}

/// Returns parameters with which a 4 KiB request takes about 0.3 ms.
Parameters generate_fast_parameters(Scheduler& scheduler, std::size_t server_count) {
  Parameters parameters = generate_overload_parameters(scheduler, server_count);
  parameters.network.maximum_delay = parameters.disk.maximum_latency = 100us;
  parameters.max_clock_drift_parts_per_million = 0;
  parameters.server.store = {.max_log_bytes = parameters.server.store.max_log_bytes};
  return parameters;
}

/// Requires that bulk guests get 80% of `bytes_per_second`, and that a quiet one hardly waits.
void require_link_sharing(Simulation& simulation, std::size_t bulk_guest_count, bool is_read,
                          std::uint64_t bytes_per_second) {
  OpenLoopGuests quiet(simulation, {.guest_count = bulk_guest_count, .request_bytes = kBlockBytes},
                       "quiet");
  // Every client learns the round trip of the idle links.
  quiet.offer_load(500, 200ms);
  OpenLoopGuests bulk(simulation, {.guest_count = bulk_guest_count,
                                   .chunk_count = 6,
                                   .request_bytes = kMiB,
                                   .read_probability = is_read ? 1.0 : 0.0});
  bulk.start_closed_loop();
  quiet.offer_load(500, 1500ms);
  const std::uint64_t initial_count = bulk.get_completed_count();
  quiet.offer_load(500, 1s);
  const std::uint64_t link_percent =
      100 * (bulk.get_completed_count() - initial_count) * kMiB / bytes_per_second;
  const Duration p99 = quiet.compute_latency_quantile(0.99);
  require_condition(link_percent >= 80 && p99 < 10ms,
                    fmt::format("both guests are served well: link_percent={} quiet_p99={}",
                                link_percent, format_duration(p99)));
}

void share_link_with_bulk_guest(Scheduler& scheduler) {
  Parameters parameters = generate_fast_parameters(scheduler, 6);
  parameters.network.link_bytes_per_second = kGigabitBytesPerSecond;
  Simulation simulation(scheduler, parameters);
  require_link_sharing(simulation, 1, simulation.random.generate_bool(0.5), kGigabitBytesPerSecond);
}

void share_server_links_with_bulk_guests(Scheduler& scheduler) {
  Parameters parameters = generate_fast_parameters(scheduler, 4);
  parameters.workload.client_count = 8;
  parameters.network.link_bytes_per_second = kGigabitBytesPerSecond;
  Simulation simulation(scheduler, parameters);
  const bool is_read = simulation.random.generate_bool(0.5);
  require_link_sharing(
      simulation, parameters.workload.client_count, is_read,
      parameters.server_count * kGigabitBytesPerSecond / (is_read ? 1 : kReplicaCount));
}

void read_from_nearest_replica(Scheduler& scheduler) {
  Simulation simulation(scheduler, generate_fast_parameters(scheduler, kReplicaCount));
  std::array<Duration, kReplicaCount> round_trips{2ms, 8ms, 12ms};
  simulation.random.shuffle_elements(round_trips);
  for (const ServerNode& server : simulation.cluster.get_servers()) {
    simulation.environment.network.set_host_impairment(
        server.get_host(), {.delay = round_trips.at(server.get_server_id() - 1) / 2});
  }
  OpenLoopGuests guests(simulation,
                        {.guest_count = 1, .request_bytes = kBlockBytes, .read_probability = 1});
  const double rate = simulation.random.choose_value({100, 1000});
  guests.offer_load(rate, 1s);
  guests.offer_load(rate, 1s);
  const Duration median = guests.compute_latency_quantile(0.5);
  require_condition(median < 1.3 * 2ms, fmt::format("median={} is that of the nearest replica",
                                                    format_duration(median)));
}

}  // namespace

std::vector<Scenario> list_overload_scenarios() {
  return {{"recover_from_overload", recover_from_overload},
          {"share_link_with_bulk_guest", share_link_with_bulk_guest},
          {"share_server_links_with_bulk_guests", share_server_links_with_bulk_guests},
          {"read_from_nearest_replica", read_from_nearest_replica},
          {"random_overloads", run_random_overloads}};
}

}  // namespace kobalt
