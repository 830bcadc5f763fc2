#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "placement/map_history.h"
#include "protocol/caller.h"
#include "protocol/messages/generation_table.h"
#include "protocol/messages/server.pb.h"
#include "protocol/messages/version_codec.h"
#include "server/disk_record.pb.h"

namespace kobalt {

/// A server's copy of the map and the generations. It comes from a registration, or from the
/// ViewJournal of the previous process.
class ClusterView {
 public:
  struct Observer {
    /// Runs as part of installing an epoch, before any request of that epoch is accepted.
    Task handle_new_epoch = [] {};
    /// Receives the volumes that were deleted or have a new layer map.
    absl::AnyInvocable<void(const std::vector<VolumeId>&)> handle_garbage = [](const auto&) {};
    /// Runs in place of `handle_garbage` if there are too many volumes to list.
    Task handle_unlisted_garbage = [] {};
  };

  void set_observer(Observer observer) { observer_ = std::move(observer); }
  /// `recorder`, which may be empty, receives each change before the server acts on it.
  void set_recorder(std::function<void(const proto::ViewRecord&)> recorder) {
    recorder_ = std::move(recorder);
  }
  /// Like build_update for a receiver without a map. The last page includes the seen generations.
  [[nodiscard]] proto::ViewRecord build_record(std::uint64_t generation_revision,
                                               int page_size) const;
  Result<void> apply_record(const proto::ViewRecord& record);

  /// The server stores nothing that a program of this version would misread.
  [[nodiscard]] ClusterVersion get_version() const { return version_; }
  [[nodiscard]] bool is_enabled(Feature feature) const {
    return kobalt::is_enabled(get_version(), feature);
  }
  /// Runs `task` when `feature` becomes enabled, or inside this call if it is already.
  void call_when_enabled(Feature feature, Task task) {
    call_at_version(get_required_version(feature), std::move(task));
  }
  void call_at_version(ClusterVersion version, Task task);
  /// Runs `task` for each version above kMinPeerVersion that the cluster has reached or reaches.
  template <typename VersionTask>
  void call_at_each_upgrade(const VersionTask& task) {
    for (const ClusterVersion version : {ClusterVersion::kVersion3, ClusterVersion::kVersion4}) {
      call_at_version(version, [copy = task, version]() mutable { copy(version); });
    }
  }
  /// A cluster's version never decreases, so a lower one has no effect.
  void learn_version(proto::ClusterVersion version);
  [[nodiscard]] bool is_finalized() const { return version_ >= kMinPeerVersion; }

  [[nodiscard]] const MapHistory& get_history() const { return history_; }
  [[nodiscard]] const ClusterMap& get_map() const { return history_.get_map(); }
  [[nodiscard]] Epoch get_epoch() const { return history_.get_epoch(); }
  /// The first update sets it, and those of another founding fail with kFailedPrecondition.
  [[nodiscard]] std::optional<std::uint64_t> get_founding_id() const { return founding_id_; }
  [[nodiscard]] std::uint64_t get_generation_revision() const {
    return generations_.get_revision();
  }
  /// Returns the last revision of which the server is known to have every change. After a partial
  /// update, the table lacks those of the entries that have changed again since.
  [[nodiscard]] std::optional<std::uint64_t> get_complete_revision() const {
    return complete_revision_;
  }
  /// Called after a monitor has answered the server's revision. A peer's table may be partial.
  void confirm_revision();
  /// Returns the last revision that deleted a volume or changed a layer map.
  [[nodiscard]] std::uint64_t get_deletion_revision() const { return deletion_revision_; }
  [[nodiscard]] bool is_deleted(VolumeId volume_id) const {
    return generations_.is_deleted(volume_id);
  }

  [[nodiscard]] const LayerMap& get_layer_map(VolumeId volume_id) const {
    return generations_.get_layer_map(volume_id);
  }

  [[nodiscard]] LayerId get_first_mutable_layer(VolumeId volume_id) const {
    return generations_.get_first_mutable_layer(volume_id);
  }
  [[nodiscard]] const GrantTable& get_grants() const { return generations_.get_grants(); }
  /// Returns the highest generation that the monitors have reported to this server.
  [[nodiscard]] Generation get_issued_generation(VolumeId volume_id) const {
    return generations_.get_generation(volume_id);
  }
  [[nodiscard]] const GenerationTable& get_generations() const { return generations_; }
  /// See GenerationTable.
  [[nodiscard]] std::vector<proto::GenerationEntry> list_recent_deletions(
      std::size_t max_bytes = std::numeric_limits<std::size_t>::max()) const {
    return generations_.list_recent_deletions(max_bytes);
  }
  [[nodiscard]] proto::GenerationUpdate build_deletion_update(std::uint64_t known_revision,
                                                              int page_size) const {
    return generations_.build_deletion_update(known_revision, page_size);
  }

  Result<void> apply_update(const proto::ServerUpdate& update);

  /// Applies the generations, and keeps the map of the committed `epoch` for activate_epoch.
  Result<void> stage_update(Epoch epoch, const proto::ServerUpdate& update);
  /// Returns the map update that stage_update has kept, or an empty string.
  [[nodiscard]] const std::string& get_staged_update() const { return staged_map_update_; }
  /// Installs the staged map, if its epoch is at most `epoch`.
  void activate_epoch(Epoch epoch);

  [[nodiscard]] proto::ServerUpdate build_update(
      Epoch known_epoch, std::uint64_t generation_revision,
      int page_size = GenerationTable::kDefaultPageSize) const;

  /// Rule R3: fails with kFenced if a later generation is known, and otherwise remembers this one.
  Result<void> admit_generation(VolumeId volume_id, Generation generation);
  /// Rule R14: fails with kFenced if a later process of the version's generation is known.
  [[nodiscard]] Result<void> admit_version(VolumeId volume_id, Version version) const;
  /// Like admit_version for the header's base sequence, which it then remembers.
  Result<void> admit_process(const proto::ClientHeader& header);
  /// See kCheckFence.
  [[nodiscard]] Result<void> check_fence(VolumeId volume_id, Generation exclusive_generation) const;
  /// Fails with kFenced if `layers` were those of a snapshot that has been deleted.
  [[nodiscard]] Result<void> admit_snapshot_read(VolumeId volume_id, const LayerSet& layers) const;

  [[nodiscard]] bool may_write_volume(const Caller& caller, VolumeId volume_id) const;

 private:
  Result<void> apply_generations(const proto::ServerUpdate& update);
  Result<void> apply_map(std::string_view map_update);

  ClusterVersion version_ = ClusterVersion::kVersion1;
  std::multimap<ClusterVersion, Task> version_tasks_;
  std::optional<std::uint64_t> founding_id_;
  MapHistory history_;
  GenerationTable generations_;
  bool is_table_partial_ = false;
  std::optional<std::uint64_t> complete_revision_;
  std::uint64_t deletion_revision_ = 0;
  /// The highest generation seen in a request, which may be ahead of `generations_`.
  absl::flat_hash_map<VolumeId, Generation> seen_generations_;
  /// Is not stored, because the connections of an ended client end with this process.
  absl::flat_hash_map<VolumeId, Version> base_versions_;
  Epoch staged_epoch_ = 0;
  std::string staged_map_update_;
  Observer observer_;
  std::function<void(const proto::ViewRecord&)> recorder_;
};

}  // namespace kobalt
