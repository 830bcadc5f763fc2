#include "monitor/state/checkpoint_encoder.h"

namespace kobalt {

std::string CheckpointEncoder::encode_next_part(const ClusterState& state,
                                                std::size_t target_bytes) {
  proto::StateChange part;
  if (!std::exchange(has_encoded_base_, true)) {
    part.set_checkpoint_base(state.build_checkpoint_base().SerializeAsString());
    command_position_ = state.get_commands().get_end_position();
    audit_end_id_ = state.get_audit_log().get_last_id() + 1;
  }
  std::string& records = *part.mutable_checkpoint_records();
  if (command_position_) {
    proto::StateChange commands;
    command_position_ = state.get_commands().write_older_commands(
        commands, *command_position_, 1 + target_bytes / CommandJournal::kCommandBytes);
    records = commands.SerializeAsString();
  }
  const auto& audit_entries = state.get_audit_log().get_entries();
  auto audit_end = audit_entries.lower_bound(audit_end_id_);
  while (audit_end != audit_entries.begin() && records.size() < target_bytes) {
    audit_end_id_ = (--audit_end)->first;
    append_field(records, proto::StateChange::kAuditEntriesFieldNumber, audit_end->second);
  }
  const auto& volumes = state.get_encoded_volumes();
  auto entry = volumes.upper_bound(last_volume_id_);
  for (; entry != volumes.end() && records.size() < target_bytes; ++entry) {
    append_field(records, proto::StateChange::kVolumesFieldNumber, entry->second);
    last_volume_id_ = entry->first;
  }
  is_complete_ = entry == volumes.end() && !command_position_ && audit_end == audit_entries.begin();
  return encode_change(part);
}

}  // namespace kobalt
