#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "monitor/servers/server_tracker.h"
#include "monitor/state/change_draft.h"
#include "protocol/messages/disk_keys.pb.h"

namespace kobalt {

/// Keeps sealed copies of each disk's key on other hosts, and has every copy erased once the disk
/// has left. The state records only where the copies are; the sealed keys stay in memory.
class KeyCustody {
 public:
  /// The hosts with a sealed copy, besides the disk's own.
  static constexpr std::size_t kSealedCopyCount = 3;

  /// The references outlive the object.
  KeyCustody(const ClusterState& state, const ServerTracker& tracker, const MonitorOptions& options)
      : state_(state), tracker_(tracker), options_(options) {}

  /// Returns an empty string unless the cluster encrypts its disks.
  [[nodiscard]] const std::string& get_recovery_public_key() const;
  void amend_registration(ServerId server_id, proto::Registration& registration) const;

  void record_heartbeat(ServerId server_id, const proto::KeyHeartbeat& heartbeat);
  /// Returns nothing if the server needs no orders. They have the recovery key only if the state
  /// `is_established`, since that of a restored etcd may have been replaced.
  [[nodiscard]] std::optional<proto::KeyOrders> build_orders(ServerId server_id,
                                                             bool is_established) const;
  /// Called periodically.
  void update_records(ChangeDraft& draft);

  Result<proto::Empty> set_encryption(ChangeDraft& draft,
                                      const proto::SetDiskEncryptionRequest& request);
  Result<proto::ForgetKeyCopiesReply> forget_copies(ChangeDraft& draft,
                                                    const proto::ForgetKeyCopiesRequest& request);
  [[nodiscard]] proto::ListDiskKeysReply list_keys(const proto::ListDiskKeysRequest& request) const;

  /// Whether the server has its recovery key from a change that a recovery has lost.
  [[nodiscard]] bool has_later_recovery_key(ServerId server_id) const;
  [[nodiscard]] proto::KeyCopyState get_copy_state(const proto::KeyCopy& copy,
                                                   std::uint64_t disk_id) const;
  /// Returns null if the server has reported no store to this leader.
  [[nodiscard]] const proto::KeyInventory* find_inventory(ServerId server_id) const;
  /// Whether the server has been down for the rebuild delay, outside maintenance.
  [[nodiscard]] bool is_holder_lost(ServerId server_id) const;
  /// Returns a server whose store could take a further sealed copy, if the key has too few, or if
  /// that puts one in a further site or rack.
  [[nodiscard]] std::optional<ServerId> select_holder(ServerId owner_id,
                                                      const proto::DiskKeyRecord& key) const;
  /// Returns the sealed key that the other copies should equal, or null.
  [[nodiscard]] const proto::SealedKey* find_source(ServerId owner_id,
                                                    const proto::DiskKeyRecord& key) const;

 private:
  struct Store {
    std::uint64_t inventory_hash = 0;
    proto::KeyInventory inventory;
  };

  [[nodiscard]] const proto::SealedKey* find_sealed_key(const proto::KeyCopy& copy,
                                                        std::uint64_t disk_id) const;
  [[nodiscard]] bool is_copy_erased(const proto::KeyCopy& copy, std::uint64_t disk_id) const;
  /// Whether the server runs, and has a store that works.
  [[nodiscard]] bool can_hold_keys(ServerId server_id, const Store& store) const;
  void count_failure_domains();
  [[nodiscard]] proto::KeyCopy make_copy(ServerId server_id) const;
  void adopt_lost_recovery_key(ChangeDraft& draft) const;
  void record_reported_copies(ChangeDraft& draft, ServerId holder_id) const;
  /// Returns whether it has changed `key`.
  bool update_key(const proto::ServerRecord& owner, proto::DiskKeyRecord& key) const;
  void add_orders(ServerId owner_id, const proto::DiskKeyRecord& key);
  void check_invariants() const;

  const ClusterState& state_;
  const ServerTracker& tracker_;
  const MonitorOptions& options_;
  absl::btree_map<ServerId, Store> stores_;
  /// Derived only from the committed state.
  absl::btree_map<ServerId, proto::KeyOrders> orders_;
  /// Of the servers that could hold keys at the last update.
  std::size_t site_count_ = 0;
  std::size_t rack_count_ = 0;
  /// A reading of the tracker's running time.
  Duration next_update_time_{};
};

}  // namespace kobalt
