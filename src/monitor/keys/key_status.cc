#include "monitor/keys/key_status.h"

#include <fmt/format.h>

#include "monitor/servers/disk_records.h"
#include "monitor/status/findings.h"

namespace kobalt {
namespace {

std::string describe_copy(const proto::KeyCopy& copy, proto::KeyCopyState state) {
  return fmt::format("server {} ({}{})", copy.server_id(), copy.host(),
                     state == proto::KEY_COPY_OFFLINE    ? ", down"
                     : state == proto::KEY_COPY_DETACHED ? ", a boot device that no longer reports"
                                                         : "");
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
    for (const proto::DiskReport& disk : tracker_.get_view(server_id).get_disk_reports()) {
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
    const auto owner_id = static_cast<ServerId>(owner.server_id());
    const std::string subject = fmt::format("disk {:016x}", key.disk_id());
    const bool has_source = custody_.find_source(owner_id, key) != nullptr;
    const bool is_owner_up = !owner.is_removed() && tracker_.is_up(owner_id);
    const bool is_leaving = key.is_retired() || has_left(owner, key.disk_id());
    std::vector<std::string> copies;
    std::size_t sealed_count = 0;
    for (const proto::KeyCopy& copy : key.copies()) {
      const proto::KeyCopyState state = custody_.get_copy_state(copy, key.disk_id());
      const bool is_reachable =
          state < proto::KEY_COPY_OFFLINE && is_store_working(copy.server_id());
      copies.push_back(describe_copy(copy, state));
      has_pending_work_ |=
          is_reachable &&
          (is_leaving || (state == proto::KEY_COPY_PENDING && has_source && is_owner_up));
      sealed_count += copy.server_id() != owner_id && state != proto::KEY_COPY_DETACHED &&
                              (state != proto::KEY_COPY_PENDING || is_reachable)
                          ? 1
                          : 0;
    }
    if (is_leaving) {
      findings_.push_back(make_finding(
          "key_remains", subject,
          fmt::format("(serial {}) has left the cluster, but its key remains on {}; see `kobalt "
                      "disk key forget`",
                      key.serial().empty() ? "unknown" : key.serial(), fmt::join(copies, ", "))));
    } else if (has_source && custody_.select_holder(owner_id, key)) {
      has_pending_work_ = true;
    } else if (sealed_count == 0) {
      findings_.push_back(
          make_finding("key_unprotected", subject, "has no copy of its key on another host"));
    }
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
