#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.h"
#include "client/client.h"
#include "monitor/state/monitor_options.h"
#include "protocol/rpc/memory_budget.h"
#include "protocol/versions.h"
#include "server/server_options.h"
#include "sim/network_topology.h"
#include "sim/simulated_disk.h"

namespace kobalt {

struct WorkloadParameters {
  std::size_t client_count = 0;
  std::size_t volume_count = 0;
  /// Reads and writes go to a region of blocks around each of a volume's first chunk boundaries.
  std::uint32_t region_count = 0;
  std::uint32_t region_blocks = 0;
  /// The chunks from one region to the next.
  std::uint32_t region_stride_chunks = 1;
  std::uint32_t max_operation_blocks = 0;
  std::size_t queue_depth = 0;
  double write_probability = 0;
  /// Among writes.
  double discard_probability = 0;
  double sub_block_probability = 0;
  /// The mean time between two bursts of operations on one attachment.
  Duration burst_interval{};
};

/// The shape of one simulated cluster. Everything is small, so that rare branches run often.
struct Parameters {
  /// With kPrevious, the cluster starts unfinalized, and every process but the operator is
  /// outdated.
  ClusterVersion initial_release = kCurrentVersion;
  std::size_t monitor_count = 0;
  std::size_t server_count = 0;
  /// 0 for no racks.
  std::size_t rack_count = 0;
  /// The site of each server in the order of their ids, or empty for no sites.
  std::vector<std::string> server_sites;
  std::size_t disk_count = 0;
  std::uint64_t disk_size_bytes = 0;
  std::int64_t max_clock_drift_parts_per_million = 0;

  /// Of each server's MemoryBudget.
  std::size_t request_memory_bytes = MemoryBudget::kDefaultLimitBytes;

  /// The further threads of each client process.
  std::size_t helper_thread_count = 0;

  /// The options that all processes of a role share.
  MonitorOptions monitor;
  ServerOptions server;
  ClientOptions client;

  /// Every key that a server has generated, by disk id, for the checkers. Copies share it.
  std::shared_ptr<std::map<std::uint64_t, Secret>> disk_keys =
      std::make_shared<std::map<std::uint64_t, Secret>>();

  NetworkConditions network;
  DiskConditions disk;
  WorkloadParameters workload;
};

Parameters generate_parameters(Random& random);

}  // namespace kobalt
