#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "protocol/messages/server.pb.h"
#include "server/cluster_view.h"
#include "server/disk/disk.h"
#include "server/disk/key_ring.h"
#include "server/disk/position_reports.h"

namespace kobalt {

/// All disks of a server: the devices at its paths, matched by label with the registered disks. It
/// keeps trying the closed ones, and decides which may be formatted.
///
/// A registered disk that does not serve is *absent*. It stays registered, and nothing that might
/// be it is formatted, until the monitors *release* it because no copy on it is needed.
class DiskSet {
 public:
  /// `change_handler` runs inside the call that closes a disk, and whenever needs_registration may
  /// have become true.
  DiskSet(EventLoop& loop, ClusterId cluster_id, const ServerOptions& options, ClusterView& view,
          std::function<void()> change_handler);

  /// Includes the closed disks. The list only grows.
  [[nodiscard]] const DiskList& get_disks() const { return disks_; }
  [[nodiscard]] bool has_absent_disk() const;
  /// Whether an absent disk may still return with its copies, because it is not known to have
  /// failed, and no operator has given it up.
  [[nodiscard]] bool has_offline_disk() const;
  /// Whether some disk is absent, and an operator has given up every such disk.
  [[nodiscard]] bool are_absent_disks_given_up() const;
  void set_given_up_disks(absl::btree_set<std::uint64_t> disk_ids) {
    given_up_disk_ids_ = std::move(disk_ids);
  }
  /// Whether some disk is registered, and no path has shown the label of one.
  [[nodiscard]] bool lacks_registered_disks() const;
  /// Leaves out what depends on the partitions.
  [[nodiscard]] proto::DiskHeartbeat build_heartbeat() const;
  /// Returns the latest state of each registered disk that has served in this process.
  [[nodiscard]] google::protobuf::RepeatedPtrField<proto::DiskState> build_states() const;

  [[nodiscard]] const KeyRing& get_keys() const { return keys_; }
  /// Never erases the key of a disk that is registered. Of a disk that is still at its path, it
  /// erases the key slots first.
  void apply_key_orders(proto::KeyOrders orders);

  /// Adopts the added and removed paths, unless later ones are known.
  void learn_paths(const proto::DiskPaths& paths);
  /// Returns whether every operation on the disks has completed. None starts afterwards.
  [[nodiscard]] bool close_permanently();
  /// See DiskContext::follows_other_machine.
  void take_over_disks() { context_.follows_other_machine = true; }
  /// See DiskContext::is_ownership_unconfirmed. It ends with set_registration.
  void assume_ownership() { context_.is_ownership_unconfirmed = true; }
  [[nodiscard]] bool is_ownership_unconfirmed() const { return context_.is_ownership_unconfirmed; }
  /// Reads every path's label without writing, and passes on the result of validate_paths.
  void inspect_paths(Callback<void> callback);
  /// Tries every path that has not been tried yet, including those that the disks' records name.
  /// No disk is opened before the first call.
  void open_new_paths(Task done);
  /// Calls Disk::reopen_disk on every open disk.
  void reopen_disks(Task done);
  /// Fails if a path holds foreign data or another server's disk and none a usable disk of this
  /// server, if two hold copies of one disk, or if none can be opened.
  [[nodiscard]] Result<void> validate_paths() const;
  /// Fails if no disk can be opened because keys are missing. Requires the registration, which
  /// tells a destroyed key from a lost one.
  [[nodiscard]] Result<void> validate_keys() const;
  /// Returns a failed disk that may have served although the monitors have never registered this
  /// server, or null. Such monitors have lost their state, and cannot say whether it is needed.
  [[nodiscard]] const Disk* find_forgotten_disk() const;
  /// Whether a failed disk may have served an earlier founding of the cluster: neither its record
  /// nor the monitors show that it belongs to this one. Such a disk is not formatted.
  [[nodiscard]] bool has_unknown_disk() const;
  /// Takes ListDisksReply.removed_disk_ids.
  void learn_removed_disks(const google::protobuf::RepeatedField<std::uint64_t>& disk_ids);
  /// Starts to use the blank device at `path`.
  void add_disk(const std::string& path, Callback<void> callback);

  /// Stops using the device at `path`, also after a restart.
  void remove_path(const std::string& path);
  /// Undoes remove_path for the path of `disk`, which serves and is not being removed.
  void restore_path(const Disk& disk);

  /// Saves the future key of an unencrypted disk, so that a failing key store finds it still in
  /// use. Afterwards it closes a released one, which is then erased and formatted with that key.
  void continue_conversion(std::uint64_t disk_id, bool is_released);

  /// Fails a disk for good, now or when it opens, if it lacks what a client saw acknowledged.
  void record_client_position(std::uint64_t credential_id, const proto::DiskPosition& position);
  /// Replaces the set of released disks. While `is_refilling`, failed disks keep their contents if
  /// the other disks have room.
  void release_disks(absl::btree_set<std::uint64_t> disk_ids, bool is_refilling);
  /// Opens the failed disks that are registered and hold one of the partitions, with kSalvage.
  void start_salvage(std::span<const PartitionId> partition_ids, Task done);
  void finish_salvage();

  // The steps of a registration.

  [[nodiscard]] bool needs_registration() const;
  /// Takes the rollback check of every open disk that does not serve yet.
  void set_registration(proto::Registration registration);
  [[nodiscard]] const proto::Registration& get_registration() const { return registration_; }
  /// Rule R15: stands in for the monitors' registration until they answer.
  void assume_registration(const proto::Registration& registration) {
    if (!has_registration_) {
      registration_ = registration;
    }
  }
  /// Returns a registered disk that has failed, or null.
  [[nodiscard]] const Disk* find_failed_disk() const;
  /// Closes the disks that are being removed, and formats those that are not needed.
  void prepare_disks(Task done);
  /// Adds the disks that stay registered although `request` lacks them, and the paths. Returns
  /// whether it left out an absent disk.
  bool add_absent_disks(proto::RegisterServerRequest& request) const;
  /// Called when `request` has taken effect and its open disks serve.
  void finish_registration(const proto::RegisterServerRequest& request);

 private:
  /// Continues from the registration on the disks, if every listed disk is open and belongs to it.
  void restore_lost_registration();
  /// Continues from the disk's last registration, if a recovery has lost that.
  void adopt_later_registration(const Disk& disk);
  Disk& find_or_add_disk(const std::string& path);
  [[nodiscard]] const proto::DiskState* find_registered(std::uint64_t disk_id) const;
  [[nodiscard]] const Disk* find_device(std::uint64_t disk_id) const;
  [[nodiscard]] const Disk* find_user(std::uint64_t disk_id) const;
  [[nodiscard]] bool is_needed(std::uint64_t disk_id) const;
  [[nodiscard]] bool is_configured(const Disk& disk) const;
  [[nodiscard]] bool is_listed(const Disk& disk) const;
  [[nodiscard]] MemoryLimits divide_memory() const;
  [[nodiscard]] bool is_retired(std::uint64_t disk_id) const;
  /// See has_unknown_disk.
  [[nodiscard]] bool is_unknown(const Disk& disk) const;
  /// The same, but false until the monitors have listed the removed disks.
  [[nodiscard]] bool is_confirmed_unknown(const Disk& disk) const;
  [[nodiscard]] Result<void> check_addable(const Disk& disk) const;
  /// Whether the disk's contents are no longer needed, and it can be used again.
  [[nodiscard]] bool may_overwrite(const Disk& disk) const;
  /// Reads the labels at the paths that an earlier process removed. Returns whether that is still
  /// running.
  bool probe_removed_paths();
  /// Whether DiskPaths.removed needs the path: to override the command line, or to erase the key
  /// slots when the disk's key is destroyed.
  [[nodiscard]] bool must_remember_removal(const Disk& disk) const;
  /// Starts the one attempt to erase the disk's key slots. Returns whether it is still running.
  bool erase_key_slots(std::uint64_t disk_id);
  [[nodiscard]] bool may_format(const Disk& disk) const;
  [[nodiscard]] bool can_refill() const;
  [[nodiscard]] Result<void> check_disk(const Disk& disk);
  void set_listed(const Disk& disk, bool is_listed);
  void maintain_disks();

  ClusterView& view_;
  KeyRing keys_;
  DiskContext context_;
  std::deque<Disk> disk_storage_;
  DiskList disks_;
  std::size_t tried_disk_count_ = 0;
  proto::DiskPaths paths_;
  proto::Registration registration_;
  bool has_registration_ = false;
  /// A registration of this process has taken effect.
  bool is_registered_ = false;
  absl::btree_set<std::uint64_t> released_disk_ids_;
  /// The disks that were registered with this founding, or that this process has formatted.
  absl::btree_set<std::uint64_t> known_disk_ids_;
  bool has_removed_disk_list_ = false;
  /// Such a disk returns only with a new id, because the directive that removed it may still exist.
  absl::btree_set<std::uint64_t> removed_disk_ids_;
  absl::btree_set<std::uint64_t> given_up_disk_ids_;
  absl::btree_set<std::uint64_t> condemned_disk_ids_;
  /// By disk id, whether the attempt to erase its key slots has ended.
  absl::btree_map<std::uint64_t, bool> key_slot_erasures_;
  std::size_t removed_path_probe_count_ = 0;
  /// By credential id, so that a forged position hides no other client's.
  absl::btree_map<std::uint64_t, PositionReports> client_positions_;
  /// Why released disks failed, by disk index, until they are formatted.
  absl::btree_map<std::uint16_t, std::string> defects_;
  bool is_refilling_ = true;
  Timer maintenance_timer_;
};

}  // namespace kobalt
