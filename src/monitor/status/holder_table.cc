#include "monitor/status/holder_table.h"

#include <algorithm>
#include <vector>

#include "base/map_lookup.h"
#include "monitor/catalog/volume_record.h"
#include "monitor/state/access_grants.h"
#include "monitor/status/findings.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

/// Clients renew every second.
constexpr Duration kWaitLifetime = 2500ms;
/// With this many chunks per partition, 98% of the partitions have one.
constexpr std::uint64_t kAllPartitionsChunkFactor = 4;
constexpr int kMaxListedVolumeCount = 10'000;

}  // namespace

void HolderTable::record_renewal(const proto::RenewLeasesRequest& request) {
  const auto find_attached = [this](const auto& attachment) -> const proto::VolumeRecord* {
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), attachment.volume_id());
    return volume != nullptr && volume->is_attached() &&
                   volume->generation() == attachment.generation()
               ? volume
               : nullptr;
  };
  const Duration now = clock_.get_running_time();
  if (const auto attachment = std::ranges::find_if(
          request.attachments(), [&](const auto& each) { return find_attached(each) != nullptr; });
      attachment != request.attachments().end()) {
    const std::string& holder = find_attached(*attachment)->holder();
    renewal_times_[holder] = now;
    for (const std::uint32_t server_id : request.samples().unresponsive_server_ids()) {
      links_.add_suspect({.gateway_name = holder}, server_id);
    }
  }
  for (const proto::WaitSample& wait : request.samples().waits()) {
    if (find_attached(wait) != nullptr) {
      waits_[{wait.volume_id(), "", ""}] = {Duration(wait.wait_nanoseconds()), now};
    }
  }
}

void HolderTable::record_snapshot_wait(const Caller& caller,
                                       const proto::SnapshotWaitReport& report) {
  const proto::VolumeRecord* volume = find_value(state_.get_volumes(), report.volume_id());
  if (volume == nullptr || !may_read_snapshot(caller, volume, report.snapshot_id()) ||
      !validate_holder(report.holder())) {
    return;
  }
  for (const proto::SnapshotRecord& snapshot : volume->snapshots()) {
    if (get_top_layer(snapshot.layers()) + 1 == report.snapshot_id()) {
      waits_[{report.volume_id(), "@" + snapshot.info().name(), report.holder()}] = {
          Duration(report.wait_nanoseconds()), clock_.get_running_time()};
    }
  }
}

bool HolderTable::may_request_wait_for(PartitionId partition_id) {
  if (!is_partition_awaited_.empty()) {
    return is_partition_awaited_[partition_id];
  }
  const ClusterMap& map = state_.get_map();
  is_partition_awaited_.resize(map.rows.size());
  std::uint64_t total_chunk_count = 0;
  for (const auto& [key, wait] : waits_) {
    const auto& [volume_id, name_suffix, reader] = key;
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), volume_id);
    // The reader of a snapshot seals nothing.
    if (volume == nullptr || !name_suffix.empty()) {
      continue;
    }
    const std::uint64_t chunk_count = (volume->size_bytes() + kChunkBytes - 1) / kChunkBytes;
    total_chunk_count += chunk_count;
    if (total_chunk_count > kAllPartitionsChunkFactor * map.rows.size()) {
      is_partition_awaited_.assign(map.rows.size(), true);
      break;
    }
    for (ChunkIndex chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
      is_partition_awaited_[map.locate_chunk(volume_id, chunk_index)] = true;
    }
  }
  return is_partition_awaited_[partition_id];
}

void HolderTable::expire_reports() {
  is_partition_awaited_.clear();
  const Duration now = clock_.get_running_time();
  absl::erase_if(
      waits_, [now](const auto& entry) { return now - entry.second.report_time > kWaitLifetime; });
  absl::erase_if(renewal_times_,
                 [this](const auto& entry) { return !gateways_.is_recent(entry.second); });
}

void HolderTable::add_to_status(proto::ClusterStatus& status) const {
  add_stalled_volumes(status);
  add_silent_holders(status);
  std::vector<proto::Finding> findings;
  for (const auto& [name, description] : gateways_.list_export_failures()) {
    findings.push_back(make_finding("exports_failing", "gateway " + name, description));
  }
  add_findings(findings, status);
}

void HolderTable::add_stalled_volumes(proto::ClusterStatus& status) const {
  std::vector<proto::Finding> findings;
  for (const auto& [key, wait] : waits_) {
    const auto& [volume_id, name_suffix, reader] = key;
    const proto::VolumeRecord* volume = find_value(state_.get_volumes(), volume_id);
    if (volume == nullptr || status.stalled_volumes_size() == kMaxListedVolumeCount) {
      continue;
    }
    proto::StalledVolume& stalled = *status.add_stalled_volumes();
    stalled.set_name(volume->name() + name_suffix);
    stalled.set_holder(name_suffix.empty() ? volume->holder() : reader);
    stalled.set_wait_seconds(wait.duration / 1s);
    findings.push_back(make_finding("request_waits", "volume " + stalled.name(),
                                    fmt::format("on {} has a request that has waited for {} s",
                                                stalled.holder(), stalled.wait_seconds())));
  }
  status.set_stalled_volume_count(waits_.size());
  add_findings(findings, status);
}

void HolderTable::add_silent_holders(proto::ClusterStatus& status) const {
  if (!gateways_.is_complete()) {
    return;
  }
  std::vector<proto::Finding> findings;
  for (const auto& [name, volume_count] : state_.get_catalog_totals().gateway_volume_counts) {
    if (!renewal_times_.contains(name) && gateways_.count_running(name) == 0) {
      findings.push_back(
          make_finding("gateway_down", "gateway " + name,
                       fmt::format("is down, and holds {} volume(s)", volume_count)));
    }
  }
  add_findings(findings, status);
}

}  // namespace kobalt
