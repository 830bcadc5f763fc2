#include "client/cluster/position_ledger.h"

#include "base/map_lookup.h"
#include "protocol/messages/position_codec.h"

namespace kobalt {

void PositionLedger::record_position(ServerId server_id, const DiskPosition& position) {
  if (const auto known = positions_.find(server_id);
      known != positions_.end() && known->second.try_advance_position(position)) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  positions_[server_id].record_position(position);
}

void PositionLedger::add_attachment(VolumeId volume_id, Generation generation) {
  const std::scoped_lock lock(mutex_);
  attachments_.emplace(volume_id, generation);
}

void PositionLedger::remove_attachment(VolumeId volume_id, Generation generation) {
  const std::scoped_lock lock(mutex_);
  attachments_.erase({volume_id, generation});
}

proto::ReportDiskPositionsRequest PositionLedger::build_report(const List& ledgers,
                                                               ServerId server_id) {
  proto::ReportDiskPositionsRequest request;
  request.set_server_id(server_id);
  DiskPositions highest_positions;
  for (const auto& ledger : ledgers) {
    const std::scoped_lock lock(ledger->mutex_);
    if (const DiskPositions* positions = find_value(ledger->positions_, server_id)) {
      positions->add_positions_to(highest_positions);
    }
    for (const auto& [volume_id, generation] : ledger->attachments_) {
      auto& held = *request.add_held_volumes();
      held.set_volume_id(volume_id);
      held.set_generation(generation);
    }
  }
  for (const DiskPosition& position : highest_positions.get_positions()) {
    *request.add_positions() = encode_disk_position(position);
  }
  return request;
}

}  // namespace kobalt
