#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <compare>
#include <string>

#include "base/types.h"
#include "monitor/state/monitor_state.pb.h"

namespace kobalt {

/// Finds the attachment records of a gateway without a scan of the catalog.
class AttachmentIndex {
 public:
  struct Key {
    VolumeId volume_id = 0;
    /// 0 for the volume itself.
    std::uint32_t snapshot_id = 0;
    std::uint64_t lock_id = 0;

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  using KeySet = absl::btree_set<Key>;

  /// Adds or removes the records in `volume`.
  void index_volume(const proto::VolumeRecord& volume, bool is_added);

  [[nodiscard]] const KeySet& get_keys(const std::string& gateway_name) const;
  /// No set is empty.
  [[nodiscard]] const auto& get_keys_by_gateway() const { return keys_; }

 private:
  absl::btree_map<std::string, KeySet> keys_;
};

}  // namespace kobalt
