#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <ranges>
#include <string>
#include <thread>
#include <vector>

#include "base/mutation.h"
#include "simulation/scenario.h"
#include "simulation/simulated_time_log.h"
#include "simulation/violation.h"
#include "simulation/worker_pool.h"

namespace kobalt {
namespace {

struct Arguments {
  std::vector<std::string> scenario_names{"random"};
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  std::size_t max_failure_count = 1;
  std::string log_level = "off";
  bool is_determinism_checked = false;
  std::string mutation;
};

std::vector<Scenario> list_scenarios() {
  std::vector<Scenario> scenarios;
  for (const auto list : {list_random_scenarios,         list_availability_scenarios,
                          list_disk_scenarios,           list_damage_scenarios,
                          list_durability_scenarios,     list_salvage_scenarios,
                          list_fencing_scenarios,        list_interruption_scenarios,
                          list_listing_scenarios,        list_membership_scenarios,
                          list_migration_scenarios,      list_move_commit_scenarios,
                          list_overload_scenarios,       list_upgrade_scenarios,
                          list_connection_scenarios,     list_storage_scenarios,
                          list_catalog_scenarios,        list_origin_scenarios,
                          list_hidden_fault_scenarios,   list_outage_scenarios,
                          list_lost_commit_scenarios,    list_unsealed_read_scenarios,
                          list_snapshot_group_scenarios, list_row_recovery_scenarios,
                          list_site_scenarios,           list_late_change_scenarios,
                          list_resumption_scenarios,     list_encryption_scenarios,
                          list_history_scenarios,        list_machine_restart_scenarios}) {
    std::ranges::copy(list(), std::back_inserter(scenarios));
  }
  return scenarios;
}

void define_options(CLI::App& app, Arguments& arguments) {
  std::vector<std::string> names{"directed"};
  for (const Scenario& scenario : list_scenarios()) {
    names.emplace_back(scenario.name);
  }
  app.option_defaults()->always_capture_default();
  app.add_option("--scenario", arguments.scenario_names,
                 "The scenarios to run with each seed; `directed` is all that are not random")
      ->check(CLI::IsMember(names));
  app.add_option("--seed", arguments.first_seed, "The first seed");
  app.add_option("--seeds", arguments.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", arguments.job_count, "The number of worker processes")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.max_failure_count, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_option("--log", arguments.log_level, "The level of the log on standard output")
      ->check(CLI::IsMember({"off", "error", "warning", "info", "debug", "trace"}));
  app.add_flag("--check-determinism", arguments.is_determinism_checked,
               "Run each seed twice and compare the trace hashes");
#ifdef KOBALT_MUTATIONS
  app.add_option("--mutation", arguments.mutation, "The deliberate defect to enable");
#endif
}

std::vector<Scenario> select_scenarios(const std::vector<std::string>& names) {
  std::vector<Scenario> scenarios;
  std::ranges::copy_if(
      list_scenarios(), std::back_inserter(scenarios), [&](const Scenario& scenario) {
        return std::ranges::count(names, scenario.name) > 0 ||
               (!scenario.name.starts_with("random") && std::ranges::count(names, "directed") > 0);
      });
  return scenarios;
}

RunResult run_scenario(const Scenario& scenario, std::uint64_t seed, const std::string& log_level) {
  Scheduler scheduler(seed);
  const SimulatedTimeLog log(scheduler, spdlog::level::from_str(log_level));
  scenario.run(scheduler);
  return {scheduler.get_trace_hash(), scheduler.get_event_count(),
          static_cast<std::uint64_t>(scheduler.get_time() / std::chrono::milliseconds(1))};
}

int run_seeds(const Arguments& arguments, const char* program_path) {
  const std::vector<Scenario> scenarios = select_scenarios(arguments.scenario_names);
  const auto get_scenario = [&](std::uint64_t index) {
    return scenarios[index % scenarios.size()];
  };
  const auto get_seed = [&](std::uint64_t index) {
    return arguments.first_seed + index / scenarios.size();
  };
  const auto run_index = [&](std::uint64_t index) {
    const RunResult result =
        run_scenario(get_scenario(index), get_seed(index), arguments.log_level);
    if (arguments.is_determinism_checked &&
        run_scenario(get_scenario(index), get_seed(index), arguments.log_level).trace_hash !=
            result.trace_hash) {
      report_violation("two runs of one seed have different traces");
    }
    return result;
  };
  const auto print_replay_command = [&](std::uint64_t index) {
    fmt::print(stderr, "replay: {} --scenario {} --seed {}{} --log debug\n", program_path,
               get_scenario(index).name, get_seed(index),
               arguments.mutation.empty() ? "" : " --mutation " + arguments.mutation);
  };
  const PoolResult result = run_in_workers(
      {arguments.seed_count * scenarios.size(), arguments.job_count, arguments.max_failure_count},
      run_index, print_replay_command);
  fmt::print("passed={} failed={} events={} simulated_seconds={} trace_hash={:016x}\n",
             result.passed_count, result.failed_count, result.total.event_count,
             result.total.simulated_milliseconds / 1000, result.total.trace_hash);
  return result.failed_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace kobalt

int main(int argc, char** argv) {
  CLI::App app("Runs Kobalt's client, server, storage engine and monitor under simulated faults.");
  kobalt::Arguments arguments;
  kobalt::define_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
#ifdef KOBALT_MUTATIONS
  kobalt::enabled_mutation = arguments.mutation;
#endif
  return kobalt::run_seeds(arguments, argv[0]);
}
