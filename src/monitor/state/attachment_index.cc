#include "monitor/state/attachment_index.h"

#include "base/map_lookup.h"
#include "protocol/messages/layer_codec.h"

namespace kobalt {

void AttachmentIndex::index_volume(const proto::VolumeRecord& volume, bool is_added) {
  const auto index_record = [&](const proto::ExportRecord& record, std::uint32_t snapshot_id) {
    const Key key{volume.volume_id(), snapshot_id, record.gateway().lock_id()};
    KeySet& keys = keys_[record.gateway().name()];
    if (is_added) {
      keys.insert(key);
    } else if (keys.erase(key); keys.empty()) {
      keys_.erase(record.gateway().name());
    }
  };
  for (const proto::ExportRecord& record : volume.exports()) {
    if (record.phase() != proto::PHASE_ENDED) {
      index_record(record, 0);
    }
  }
  for (const proto::SnapshotRecord& snapshot : volume.snapshots()) {
    for (const proto::AttachmentRecord& record : snapshot.attachments()) {
      index_record(record.export_record(), get_top_layer(snapshot.layers()) + 1);
    }
  }
}

const AttachmentIndex::KeySet& AttachmentIndex::get_keys(const std::string& gateway_name) const {
  static const KeySet kEmptySet;
  const KeySet* keys = find_value(keys_, gateway_name);
  return keys == nullptr ? kEmptySet : *keys;
}

}  // namespace kobalt
