#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "io/timer.h"
#include "security/key_store.h"
#include "server/server_options.h"

namespace kobalt {

/// The keys of a server's encrypted disks, and its sealed copies of other servers' keys. It keeps
/// the key store equal to its memory: a file that is lost or damaged is written again, and one that
/// an operator restores is adopted.
class KeyRing {
 public:
  /// Reads the store, which blocks. `options` outlive the ring.
  KeyRing(EventLoop& loop, const ServerOptions& options);

  /// Whether new disks are encrypted. It never becomes false again.
  [[nodiscard]] bool is_enabled() const { return !recovery_public_key_.empty(); }
  /// Ignores an empty or invalid key. Only apply_orders replaces a key.
  void learn_recovery_key(const std::string& recovery_public_key);

  [[nodiscard]] std::optional<Secret> find_key(std::uint64_t disk_id) const;
  /// Returns an own disk's key, sealed to the present recovery key.
  [[nodiscard]] std::optional<proto::SealedKey> find_sealed_key(std::uint64_t disk_id) const;
  [[nodiscard]] bool is_erased(std::uint64_t disk_id) const;
  /// Whether the key store had the key when it was last read or written.
  [[nodiscard]] bool is_saved(std::uint64_t disk_id) const;
  /// Returns the disk id of a new key. Requires is_enabled.
  std::uint64_t create_key(const std::string& serial);
  /// Succeeds once every change up to this call is durable. Fails if the store hangs.
  void save_keys(Callback<void> callback);

  /// Returns nothing while the cluster has never encrypted a disk.
  [[nodiscard]] std::optional<proto::KeyHeartbeat> build_heartbeat() const;
  void apply_orders(const proto::KeyOrders& orders);

 private:
  void set_recovery_key(const std::string& recovery_public_key, std::uint64_t key_sequence);
  /// Merges `stored_files` into `files_`, and seals the own keys among them to the recovery key.
  void adopt_files(const KeyFiles& stored_files);
  void seal_own_keys();
  void put_own_key(proto::SealedKey sealed, const Secret& disk_key);
  void start_synchronization();
  void finish_synchronization(const KeyListing& listing, const Result<void>& result);
  void handle_timeout();
  void set_inventory(proto::KeyInventory inventory, const Result<void>& result);
  void check_invariants() const;

  EventLoop& loop_;
  const ServerOptions& options_;
  std::string recovery_public_key_;
  /// See proto::DiskEncryption.
  std::uint64_t key_sequence_ = 0;
  KeyFiles files_;
  /// Describes only what is durable.
  proto::KeyInventory inventory_;
  std::uint64_t inventory_hash_ = 0;
  std::uint64_t delivered_hash_ = 0;

  bool is_synchronizing_ = false;
  bool is_synchronization_overdue_ = false;
  /// `files_` has changed since the last synchronization began.
  bool has_changes_ = false;
  /// Of the running synchronization, and of the next one.
  std::vector<Callback<void>> current_waiters_;
  std::vector<Callback<void>> waiters_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kobalt
