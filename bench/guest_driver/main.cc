// Many NBD guests with verified reads, for bench/kobalt_bench/guest_fleet.py.
//
// Usage: guest-driver [--no-verification] THREAD_COUNT URI...
//
// Each line of input is a JSON command, which is answered with one line:
//   {"jobs": [{"guest": 0, "group": "quiet", ...}, ...]}   starts a run; see parse_job_options
//   {"rate_factor": 2}                                     scales the rates of the running jobs
//   {"should_stop": true}                                  ends the run, or waits for its end
// The report that answers the last has an entry per group, and "combined" for all of them. With
// "has_histograms": true, it has each second's histogram.

#include <deque>
#include <future>
#include <iostream>
#include <map>

#include "base/units.h"
#include "io/daemon.h"
#include "job_runner.h"
#include "loadgen/latency_json.h"

namespace kobalt::guests {
namespace {

using Json = nlohmann::ordered_json;
using Guests = std::vector<std::unique_ptr<NbdGuest>>;

JobOptions parse_job_options(const Json& job) {
  const std::map<std::string, RangeCommand> commands{{"trim", RangeCommand::kTrim},
                                                     {"write_zeroes", RangeCommand::kWriteZeroes},
                                                     {"block_status", RangeCommand::kBlockStatus}};
  return {.workload = {.pattern = get_access_patterns().at(job.at("pattern")),
                       .read_percent = job.at("read_percent"),
                       .discard_percent = job.at("range_command_percent"),
                       .sizes = parse_sizes(job.at("sizes").get<std::string>()).value()},
          .range_command = commands.at(job.at("range_command")),
          .depth = job.at("depth"),
          .rate = job.at("rate"),
          .burst_fraction = job.at("burst_fraction"),
          .should_shed_load = job.at("should_shed_load") && job.at("rate") > 0,
          .request_count = job.at("request_count"),
          .seed = job.at("seed"),
          .watched_chunks = job.at("watched_chunks")};
}

Json describe_group(const std::vector<const Job*>& jobs, bool has_histograms) {
  JobStatistics total;
  Json guest_bytes;
  for (const Job* job : jobs) {
    total.merge_from(job->get_statistics());
    const LoadStatistics& load = job->get_statistics().load;
    guest_bytes.push_back(load.read_bytes + load.written_bytes);
  }
  return {{"all", convert_to_json(total.load.all_requests, has_histograms)},
          {"watched", convert_to_json(total.load.watched_requests, has_histograms)},
          {"reads", convert_to_json(total.load.reads)},
          {"writes", convert_to_json(total.load.writes)},
          {"read_bytes", total.load.read_bytes},
          {"written_bytes", total.load.written_bytes},
          {"guest_bytes", guest_bytes},
          {"completed_counts", total.completed_counts}};
}

void print_reply(const Json& reply) { std::cout << reply << '\n' << std::flush; }

/// Returns null at the end of the input.
Json read_command() {
  std::string line;
  return std::getline(std::cin, line) ? Json::parse(line) : Json();
}

Result<Json> execute_run(const Guests& guests, const Json& job_list, std::size_t thread_count) {
  const double start_unix_time =
      convert_to_seconds(std::chrono::system_clock::now().time_since_epoch());
  RunControl control;
  std::deque<Job> jobs;
  std::vector<std::vector<Job*>> thread_jobs(thread_count);
  std::map<std::string, std::vector<const Job*>> groups;
  for (const Json& job : job_list) {
    jobs.emplace_back(*guests.at(job.at("guest")), parse_job_options(job), control);
    thread_jobs.at(job.at("thread")).push_back(&jobs.back());
    groups[job.at("group")].push_back(&jobs.back());
    groups["combined"].push_back(&jobs.back());
  }
  std::vector<std::future<Result<void>>> threads;
  threads.reserve(thread_count);
  for (const std::vector<Job*>& share : thread_jobs) {
    threads.push_back(std::async(std::launch::async, [&share] { return run_jobs(share); }));
  }
  Json command;
  do {
    print_reply({{"start_unix_time", start_unix_time}});
    command = read_command();
    control.rate_factor =
        command.contains("rate_factor") ? command["rate_factor"].get<double>() : 1;
  } while (command.contains("rate_factor"));
  control.should_stop = command.is_null() || command.at("should_stop");
  for (auto& thread : threads) {
    if (const Result<void> result = thread.get(); !result) {
      control.should_stop = true;
      return forward_error(result);
    }
  }
  Json report{
      {"elapsed_seconds", convert_to_seconds(TimePoint::clock::now() - control.start_time)}};
  for (const auto& [name, members] : groups) {
    report[name] = describe_group(members, command["has_histograms"] == true);
  }
  return report;
}

Result<void> serve_commands(std::size_t thread_count, std::span<char*> uris, bool is_verified) {
  raise_descriptor_limit();
  Guests guests;
  for (const char* uri : uris) {
    Result<std::unique_ptr<NbdGuest>> guest =
        NbdGuest::connect_export(uri, guests.size(), is_verified);
    if (!guest) {
      return forward_error(guest);
    }
    guests.push_back(std::move(*guest));
  }
  for (Json command = read_command(); !command.is_null(); command = read_command()) {
    if (Result<void> result =
            execute_run(guests, command.at("jobs"), thread_count).map(print_reply);
        !result) {
      return result;
    }
  }
  return {};
}

}  // namespace
}  // namespace kobalt::guests

int main(int argc, char** argv) {
  const std::span arguments(argv, argc);
  KOBALT_CHECK(arguments.size() > 2);
  const bool is_verified = std::string_view(arguments[1]) != "--no-verification";
  const std::span operands = arguments.subspan(is_verified ? 1 : 2);
  const kobalt::Result<void> result =
      kobalt::guests::serve_commands(std::stoul(operands[0]), operands.subspan(1), is_verified);
  if (!result) {
    std::cerr << result.error().message << '\n';
  }
  return result ? 0 : 1;
}
