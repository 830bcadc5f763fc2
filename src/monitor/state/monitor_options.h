#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/types.h"
#include "placement/cluster_map.h"
#include "protocol/messages/generation_table.h"

namespace kobalt {

struct MonitorOptions {
  /// The address to listen on. It also identifies this monitor in the election.
  std::string address;
  /// The addresses of all monitors of the cluster.
  std::vector<std::string> monitor_addresses;
  /// How long every monitor and server runs this release before the upgrade is finalized.
  Duration finalization_delay = std::chrono::days(1);
  /// Both are used only when the cluster is created. See StateChange.audit_capacity.
  std::uint32_t partition_count = kDefaultPartitionCount;
  std::uint64_t audit_capacity = 0;
  /// Gives the first volume a random id, because an erased etcd looks like that of a new cluster.
  bool has_random_volume_ids = false;
  /// Applies while the state has none. See proto::DiskEncryption.
  std::string recovery_public_key;

  /// How long a server is silent before it counts as down. Servers send a heartbeat every 500 ms.
  Duration failure_timeout = std::chrono::seconds(3);
  /// How long a server is silent before its partitions are rebuilt elsewhere.
  Duration rebuild_delay = kDefaultRebuildDelay;
  /// The shortest time between two epochs.
  Duration epoch_interval = std::chrono::seconds(1);
  /// How often the log positions in heartbeats are made durable.
  Duration position_interval = std::chrono::seconds(3);

  /// How long the leader may commit nothing before another monitor takes over.
  Duration election_timeout = std::chrono::milliseconds(1500);
  /// Rule R8. Equal on all monitors. Safe while every clock's rate is within 10% of real time.
  Duration lease_duration = std::chrono::seconds(3);

  /// The most entries of the generation table in a reply to a server.
  int generation_page_size = GenerationTable::kDefaultPageSize;

  /// The largest value that is stored under one key.
  std::size_t log_page_bytes = std::size_t{256} << 10;
  /// The log is replaced by a snapshot when it has grown by this many keys, at the latest.
  std::uint64_t snapshot_interval_pages = 1024;

  /// The clock for the times that people read. No decision depends on it.
  std::function<std::uint64_t()> read_unix_milliseconds = [] {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  };
};

}  // namespace kobalt
