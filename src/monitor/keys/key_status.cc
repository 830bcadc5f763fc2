#include "monitor/keys/key_status.h"

#include <fmt/format.h>

#include "monitor/servers/disk_records.h"
#include "monitor/status/findings.h"

namespace kobalt {
namespace {

/// Requires a copy that its server cannot erase now.
std::string describe_copy(const proto::KeyCopy& copy, proto::KeyCopyState state) {
  return fmt::format("server {} ({}, {})", copy.server_id(), copy.host(),
                     state == proto::KEY_COPY_OFFLINE    ? "down"
                     : state == proto::KEY_COPY_DETACHED ? "a boot device that no longer reports"
                                                         : "its key store fails");
}

std::string format_subject(const proto::DiskKeyRecord& key) {
  return fmt::format("disk {:016x}", key.disk_id());
}

class KeySurvey {
 public:
  KeySurvey(const ServerTracker& tracker, const KeyCustody& custody)
      : tracker_(tracker), custody_(custody) {}

  void add_server(ServerId server_id, const proto::ServerRecord& record) {
    if (const proto::KeyInventory* inventory = custody_.find_inventory(server_id);
        inventory != nullptr && !inventory->error().empty()) {
      findings_.push_back(make_finding("key_store", fmt::format("server {}", server_id),
                                       "cannot save disk keys: " + inventory->error()));
    }
    if (custody_.has_later_recovery_key(server_id)) {
      findings_.push_back(make_finding(
          "key_unprotected", fmt::format("server {}", server_id),
          "uses a recovery key that the monitors do not know; run `kobalt cluster encrypt "
          "--recovery-key FILE --replace-recovery-key` with your present key"));
    }
    for (const proto::DiskReport& disk : tracker_.get_view(server_id).get_disk_reports()) {
      has_pending_work_ |= disk.has_outdated_key_slots() && tracker_.is_up(server_id);
      if (disk.condition() == proto::DISK_UP) {
        (disk.is_encrypted() ? encrypted_count_ : unencrypted_count_) += 1;
        has_pending_work_ |= disk.is_encrypted() && is_store_working(server_id) &&
                             find_key_record(record, disk.disk_id()) == nullptr;
      }
      has_pending_work_ |= disk.is_erasing() && tracker_.is_up(server_id);
      is_converting_ |= get_directive(record, disk.disk_id()).goal() == proto::DISK_GOAL_ENCRYPT;
    }
  }

  void add_key(const proto::ServerRecord& owner, const proto::DiskKeyRecord& key) {
    key.is_retired() || has_left(owner, key.disk_id())
        ? add_leaving_key(key)
        : add_used_key(static_cast<ServerId>(owner.server_id()), key);
  }

  void add_to_status(bool is_paused, proto::ClusterStatus& status) {
    if (custody_.get_recovery_public_key().empty()) {
      if (encrypted_count_ > 0) {
        findings_.push_back(make_finding(
            "key_unprotected", "cluster",
            "has encrypted disks, and has lost its recovery key; run `kobalt cluster encrypt`"));
      }
      has_pending_work_ = false;
    } else if (unencrypted_count_ > 0) {
      findings_.push_back(make_finding(
          "unencrypted", "cluster",
          fmt::format("has {} disks that are not encrypted yet{}", unencrypted_count_,
                      is_paused        ? "; `kobalt cluster encrypt` continues their conversion"
                      : is_converting_ ? ""
                                       : "; the next one starts when every server is up, and the "
                                         "other disks have room for its data on three hosts")));
    }
    add_findings(findings_, status);
    if (has_pending_work_ && status.is_fully_replicated()) {
      add_finding(make_cluster_finding("keys_changing", "disk keys are being copied or erased"),
                  status);
    }
  }

 private:
  /// Names the stores only once all that remain need an operator, because the remedy is to erase
  /// them. The others have the keys of disks in use.
  void add_leaving_key(const proto::DiskKeyRecord& key) {
    std::vector<std::string> unreachable_copies;
    for (const proto::KeyCopy& copy : key.copies()) {
      const proto::KeyCopyState state = custody_.get_copy_state(copy, key.disk_id());
      if (state < proto::KEY_COPY_OFFLINE && is_store_working(copy.server_id())) {
        has_pending_work_ = true;
      } else {
        unreachable_copies.push_back(describe_copy(copy, state));
      }
    }
    if (!key.is_retired() || std::ssize(unreachable_copies) == key.copies_size()) {
      findings_.push_back(make_finding(
          "key_remains", format_subject(key),
          fmt::format("(serial {}) has left the cluster, but its key {}",
                      key.serial().empty() ? "unknown" : key.serial(),
                      key.is_retired() ? fmt::format("remains on {}; see `kobalt disk key forget`",
                                                     fmt::join(unreachable_copies, ", "))
                                       : "is kept until every partition has three copies")));
    }
  }

  void add_used_key(ServerId owner_id, const proto::DiskKeyRecord& key) {
    const bool has_source = custody_.find_source(owner_id, key) != nullptr;
    const bool is_owner_up = tracker_.is_up(owner_id);
    const bool is_being_sealed = !has_source && will_seal_key(owner_id, key.disk_id());
    bool is_protected = false;
    for (const proto::KeyCopy& copy : key.copies()) {
      const proto::KeyCopyState state = custody_.get_copy_state(copy, key.disk_id());
      const bool is_coming = state == proto::KEY_COPY_PENDING &&
                             is_store_working(copy.server_id()) && (has_source || is_being_sealed);
      has_pending_work_ |= is_coming && is_owner_up;
      const bool is_unreported = custody_.find_inventory(copy.server_id()) == nullptr;
      is_protected |=
          copy.server_id() != owner_id &&
          (state == proto::KEY_COPY_STORED || is_coming ||
           (state == proto::KEY_COPY_PENDING && is_unreported) ||
           (state == proto::KEY_COPY_OFFLINE && !custody_.is_holder_lost(copy.server_id())));
    }
    if (has_source && custody_.select_holder(owner_id, key)) {
      has_pending_work_ = true;
    } else if (!is_protected) {
      findings_.push_back(make_finding(
          "key_unprotected", format_subject(key),
          "has no copy of its key on another host that the present recovery key opens"));
    }
  }

  /// Whether the disk's server is about to report its key, sealed to the present recovery key.
  [[nodiscard]] bool will_seal_key(ServerId owner_id, std::uint64_t disk_id) const {
    const proto::KeyInventory* inventory = custody_.find_inventory(owner_id);
    return is_store_working(owner_id) && !custody_.has_later_recovery_key(owner_id) &&
           (inventory == nullptr ||
            std::ranges::count(inventory->keys(), disk_id, &proto::SealedKey::disk_id) > 0);
  }

  [[nodiscard]] bool is_store_working(ServerId server_id) const {
    const proto::KeyInventory* inventory = custody_.find_inventory(server_id);
    return tracker_.is_up(server_id) && (inventory == nullptr || inventory->error().empty());
  }

  const ServerTracker& tracker_;
  const KeyCustody& custody_;
  std::vector<proto::Finding> findings_;
  std::size_t encrypted_count_ = 0;
  std::size_t unencrypted_count_ = 0;
  bool is_converting_ = false;
  /// The servers that are up will finish it without an operator.
  bool has_pending_work_ = false;
};

}  // namespace

void add_key_status(const ClusterState& state, const ServerTracker& tracker,
                    const KeyCustody& custody, proto::ClusterStatus& status) {
  KeySurvey survey(tracker, custody);
  for (const auto& [server_id, record] : state.get_servers()) {
    if (state.get_map().servers.contains(server_id)) {
      survey.add_server(server_id, record);
    }
    for (const proto::DiskKeyRecord& key : record.disk_keys()) {
      survey.add_key(record, key);
    }
  }
  survey.add_to_status(state.get_disk_encryption().is_paused(), status);
}

}  // namespace kobalt
