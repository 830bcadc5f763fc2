#include "monitor/recovery/unconfirmed_rows.h"

#include "base/map_lookup.h"
#include "base/mutation.h"
#include "placement/map_codec.h"

namespace kobalt {

void mark_rows_unconfirmed(const ClusterState& state, proto::StateChange& snapshot) {
  if (!state.is_enabled(Feature::kStoredRows)) {
    return;
  }
  Result<ClusterMap> map = decode_map(snapshot.map());
  KOBALT_CHECK(map.has_value());
  for (PartitionRow& row : map->rows) {
    if (!row.is_unconfirmed() && !row.replicas.empty() && !is_mutated("rows_serve_unconfirmed")) {
      row.was_salvaging = row.state == RowState::kSalvaging;
      row.state = RowState::kUnconfirmed;
      row.evidence_epoch = state.get_map().epoch;
    }
  }
  snapshot.set_map(encode_map(*map));
  for (proto::ServerRecord& record : *snapshot.mutable_servers()) {
    const ServerEntry* entry =
        find_value(state.get_map().servers, static_cast<ServerId>(record.server_id()));
    record.set_needs_inventory(entry != nullptr);
    if (entry != nullptr && !record.has_recovered_incarnation()) {
      record.set_recovered_incarnation(entry->incarnation);
    }
  }
}

}  // namespace kobalt
