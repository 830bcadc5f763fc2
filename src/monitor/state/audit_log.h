#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/messages/audit_log.pb.h"

namespace kobalt {

/// Who makes a change, and when.
struct AuditAuthor {
  std::string actor;
  std::uint64_t unix_milliseconds = 0;
};

/// The other fields of an entry. See proto::AuditEntry.
struct AuditAction {
  std::string action;
  std::string target;
  std::string detail;
  std::uint64_t volume_id = 0;
};

/// Leaves the id unset.
proto::AuditEntry make_audit_entry(const AuditAuthor& author, AuditAction action);

/// The latest entries of each category. The categories have separate capacities, so that a night's
/// snapshots do not displace last month's deletions. The content depends only on the set of entries
/// that were added, and neither on their order nor on repetitions.
class AuditLog {
 public:
  static constexpr std::size_t kDefaultCapacity = 100'000;

  /// Keeps `capacity` entries of the category.
  void add_entry(const proto::AuditEntry& entry, std::size_t capacity);

  /// Maps each id to the serialized entry.
  [[nodiscard]] const auto& get_entries() const { return entries_; }
  [[nodiscard]] std::uint64_t get_last_id() const {
    return entries_.empty() ? 0 : entries_.rbegin()->first;
  }
  /// Returns the latest event of each condition that has not ended.
  [[nodiscard]] std::vector<proto::AuditEntry> list_open_conditions() const;

  [[nodiscard]] std::size_t get_size_bytes() const { return size_bytes_; }

  /// `encoded` is a value of get_entries.
  static proto::AuditEntry decode_entry(const std::string& encoded);

 private:
  enum Category : std::uint8_t { kEvents, kSnapshots, kAttachments, kCommands, kCategoryCount };

  struct Condition {
    std::uint64_t last_entry_id = 0;
    bool is_open = false;
  };

  static Category get_category(const proto::AuditEntry& entry);
  void erase_entry(std::uint64_t entry_id);

  absl::btree_map<std::uint64_t, std::string> entries_;
  std::array<absl::btree_set<std::uint64_t>, kCategoryCount> category_ids_;
  absl::btree_map<std::string, Condition> conditions_;
  std::size_t size_bytes_ = 0;
};

}  // namespace kobalt
