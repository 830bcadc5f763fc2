#include "monitor/log/log_layout.h"

#include <utility>

#include "base/content_hash.h"

namespace kobalt {

LogLayout::LogLayout(ClusterId cluster_id) : prefix_(fmt::format("/kobalt/{:016x}/", cluster_id)) {}

std::string LogLayout::get_page_key(std::uint64_t page_index) const {
  return fmt::format("{}log/{:016x}", prefix_, page_index);
}

KeyRange LogLayout::get_page_range(std::uint64_t first_page, std::uint64_t end_page) const {
  return {get_page_key(first_page), get_page_key(end_page)};
}

void LogLayout::read_head(KeyValueStore& store, Callback<std::string> callback) const {
  store.read_range({get_head_key(), get_head_key() + '\0'}, 1,
                   [callback = std::move(callback)](Result<RangePage> page) mutable {
                     callback(page.map([](const RangePage& found) {
                       return found.entries.empty() ? std::string() : found.entries.front().value;
                     }));
                   });
}

Result<proto::LogHead> decode_head(const std::string& value, ClusterVersion version) {
  proto::LogHead head;
  if (value.empty()) {
    head.set_schema_version(static_cast<std::uint32_t>(ClusterVersion::kVersion1));
  } else if (!head.ParseFromString(value)) {
    return make_error(ErrorCode::kCorrupted, "the head key in etcd is malformed");
  }
  const auto max_version = static_cast<std::uint32_t>(version);
  if (head.schema_version() == 0 || head.schema_version() > max_version) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "etcd holds schema_version={}, and this monitor supports schema_version={}",
                      head.schema_version(), max_version);
  }
  return head;
}

std::uint64_t extend_page_hash(std::uint64_t hash, std::string_view page) {
  return compute_content_hash(to_byte_span(page), hash);
}

}  // namespace kobalt
