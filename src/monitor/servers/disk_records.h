#pragma once

#include <algorithm>

#include "monitor/state/monitor_state.pb.h"

namespace kobalt {

inline bool is_absent(const proto::DiskReport& disk) {
  return disk.is_registered() && disk.condition() != proto::DISK_UP;
}

/// Returns the default directive, which is to use the disk, if the record has none for it.
inline const proto::DiskDirective& get_directive(const proto::ServerRecord& record,
                                                 std::uint64_t disk_id) {
  const auto directive =
      std::ranges::find(record.disk_directives(), disk_id, &proto::DiskDirective::disk_id);
  return directive == record.disk_directives().end() ? proto::DiskDirective::default_instance()
                                                     : *directive;
}

inline bool is_draining(const proto::ServerRecord& record, std::uint64_t disk_id) {
  return get_directive(record, disk_id).goal() != proto::DISK_GOAL_USE;
}

inline bool is_registered(const proto::ServerRecord& owner, std::uint64_t disk_id) {
  return !owner.is_removed() &&
         std::ranges::count(owner.disks(), disk_id, &proto::DiskState::disk_id) > 0;
}

/// That a disk is not registered proves nothing: a recovery may have lost its registration.
inline bool has_left(const proto::ServerRecord& owner, std::uint64_t disk_id) {
  return !is_registered(owner, disk_id) &&
         (owner.is_removed() || std::ranges::count(owner.removed_disk_ids(), disk_id) > 0);
}

inline const proto::DiskKeyRecord* find_key_record(const proto::ServerRecord& owner,
                                                   std::uint64_t disk_id) {
  const auto key = std::ranges::find(owner.disk_keys(), disk_id, &proto::DiskKeyRecord::disk_id);
  return key == owner.disk_keys().end() ? nullptr : &*key;
}

}  // namespace kobalt
