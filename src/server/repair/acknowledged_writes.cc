#include "server/repair/acknowledged_writes.h"

namespace kobalt {

void AcknowledgedWrites::record_hint(const ClusterView& view, const Caller& caller,
                                     const proto::HintRepairRequest& request) {
  for (const proto::AcknowledgedWrite& write : request.acknowledged_writes()) {
    // The server also admits the writes of the next generation before it hears of that.
    if (view.may_write_volume(caller, write.volume_id()) &&
        write.generation() <= std::uint64_t{1} + view.get_issued_generation(write.volume_id())) {
      record_write({write.volume_id(), write.chunk_index()}, {write.generation(), write.sequence()},
                   write.covers_lower_versions());
    }
  }
}

void AcknowledgedWrites::record_write(const ChunkKey& key, Version version,
                                      bool covers_lower_versions) {
  if (covers_lower_versions) {
    writes_.erase(writes_.lower_bound({key, Version()}), writes_.lower_bound({key, version}));
  }
  if (writes_.size() == kMaxEntryCount) {
    writes_.erase(writes_.begin());
  }
  writes_[{key, version}] |= covers_lower_versions;
  // Reports arrive out of order.
  if (const auto next = writes_.upper_bound({key, version});
      next != writes_.end() && next->first.first == key && next->second) {
    writes_.erase({key, version});
  }
}

bool AcknowledgedWrites::contains(const ChunkKey& key, Version version) const {
  const auto entry = writes_.lower_bound({key, version});
  return entry != writes_.end() && entry->first.first == key &&
         (entry->first.second == version || entry->second);
}

}  // namespace kobalt
