#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "base/types.h"
#include "monitor/log/key_value_store.h"
#include "monitor/state/monitor_state.pb.h"
#include "protocol/versions.h"

namespace kobalt {

/// The keys of one cluster. Several clusters can share a store.
class LogLayout {
 public:
  explicit LogLayout(ClusterId cluster_id);

  [[nodiscard]] std::string get_head_key() const { return prefix_ + "head"; }
  /// Keys sort in the order of their page indexes.
  [[nodiscard]] std::string get_page_key(std::uint64_t page_index) const;
  [[nodiscard]] KeyRange get_page_range(std::uint64_t first_page, std::uint64_t end_page) const;

  /// Reads the value of the head key, which is empty if the key is absent.
  void read_head(KeyValueStore& store, Callback<std::string> callback) const;

 private:
  std::string prefix_;
};

/// An empty `value` is the head of a new cluster. Fails for a schema version after `version`.
Result<proto::LogHead> decode_head(const std::string& value, ClusterVersion version);

/// Returns the next value of the hash chain in LogHead.
std::uint64_t extend_page_hash(std::uint64_t hash, std::string_view page);

}  // namespace kobalt
