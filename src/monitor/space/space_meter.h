#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/layers.h"
#include "monitor/servers/server_tracker.h"
#include "protocol/rpc/rpc_channel.h"

namespace kobalt {

/// Measures the space that volumes and snapshots use, by asking one replica of each partition. It
/// sends nothing unless it is called.
///
/// A measurement is repeated without the servers that fail or are silent. It fails with
/// kUnavailable if a partition has had no other usable replica for two seconds, and with
/// kFailedPrecondition while a disk has not migrated to format version 2.
class SpaceMeter {
 public:
  /// One copy of the data of each volume and its snapshots, in bytes. Omits the empty volumes.
  using VolumeBytes = absl::flat_hash_map<VolumeId, std::uint64_t>;

  /// For each volume with data, a bound of the layers that have it.
  using HighestLayers = absl::flat_hash_map<VolumeId, LayerId>;
  /// The bound from a server that reports none.
  static constexpr LayerId kUnknownLayer = std::numeric_limits<LayerId>::max();

  /// The references outlive the meter.
  SpaceMeter(const RpcContext& context, const ClusterState& state, const ServerTracker& tracker)
      : context_(context), state_(state), tracker_(tracker) {}

  /// Concurrent calls share one measurement. Its result is reused for ten times as long as it took,
  /// and at most 10 s; `callback` then runs inside the call.
  void measure_volumes(Callback<std::shared_ptr<const VolumeBytes>> callback);

  void measure_highest_layers(Callback<HighestLayers> callback);

  /// `views` are the layers of the volume and of all its snapshots, in any order. Returns for each
  /// the bytes of one copy that deleting it alone would free. The servers read index pages for it.
  void measure_exclusive_bytes(VolumeId volume_id, const std::vector<LayerSet>& views,
                               Callback<std::vector<std::uint64_t>> callback);

 private:
  using PartitionsByServer = absl::btree_map<ServerId, std::vector<PartitionId>>;
  template <typename Request, typename Reply, typename Sum>
  struct Survey;

  [[nodiscard]] Result<PartitionsByServer> assign_partitions(
      const absl::btree_set<ServerId>& failed_server_ids) const;
  template <typename SurveyType>
  void start_round(const std::shared_ptr<SurveyType>& survey);
  /// Asks the servers that the round has not asked yet, one after the other.
  template <typename SurveyType>
  void ask_next_server(const std::shared_ptr<SurveyType>& survey, Callback<void> callback);
  /// Parses `reply_bytes` and adds them to the round's sum on another thread. The replies of all
  /// servers have an entry for each volume, which takes seconds in a large cluster.
  template <typename SurveyType>
  void add_in_background(const SurveyType& survey, std::string reply_bytes,
                         Callback<void> callback);
  void start_background_task();

  RpcContext context_;
  const ClusterState& state_;
  const ServerTracker& tracker_;
  /// By address. An idle channel closes its connection.
  std::map<std::string, RpcChannel> channels_;
  std::vector<Callback<std::shared_ptr<const VolumeBytes>>> volume_callbacks_;
  std::shared_ptr<const VolumeBytes> cached_volumes_;
  TimePoint cache_expiry_time_ = TimePoint::min();
  /// Work and its completion. Only the first runs, so the sums need no lock, and the requests to
  /// etcd, which share the background threads, never wait.
  std::deque<std::pair<Task, Task>> background_tasks_;
  Lifetime lifetime_;
};

}  // namespace kobalt
