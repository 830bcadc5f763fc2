#include "api/targets.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "admin/snapshots.h"

namespace kobalt {
namespace {

constexpr auto kVolumeOperationIds = std::to_array<std::string_view>(
    {"limit_volume", "clone_volume", "flatten_volume", "attach_volume", "create_snapshot"});

}  // namespace

Result<ResolvedTarget> resolve_target(Session& session, const std::string& name) {
  const std::size_t separator = name.find('@');
  return list_snapshots(session, {name.substr(0, separator)})
      .and_then([&](const proto::SnapshotList& list) -> Result<ResolvedTarget> {
        ResolvedTarget target{{name, list.volume_id()}, list.name_sequence()};
        session.pin_name({name.substr(0, separator), list.volume_id()});
        if (separator == std::string::npos) {
          return target;
        }
        const proto::SnapshotInfo* snapshot = find_snapshot(list, name.substr(separator + 1));
        const std::uint32_t pinned_id = session.resolve_pins(name).snapshot_id;
        if (snapshot == nullptr || (pinned_id != 0 && snapshot->snapshot_id() != pinned_id)) {
          return make_error(ErrorCode::kNotFound, "snapshot '{}' does not exist", name);
        }
        target.reference.snapshot_id = snapshot->snapshot_id();
        target.name_sequence = std::max(target.name_sequence, snapshot->name_sequence());
        session.pin_name(target.reference);
        return target;
      });
}

std::vector<std::string> list_target_names(const std::string& operation_id, const ApiCall& call) {
  if (std::ranges::count(kVolumeOperationIds, operation_id) > 0) {
    return {call.get_string("name")};
  }
  if (operation_id == "clone_snapshot" || operation_id == "attach_snapshot") {
    return {call.get_string("name") + "@" + call.get_string("snapshot")};
  }
  std::vector<std::string> names;
  if (operation_id == "create_backup") {
    names = call.arguments.value("volumes", names);
  } else if (operation_id == "create_snapshot_group") {
    for (const std::string& name : call.arguments.value("names", std::vector<std::string>())) {
      names.push_back(name.substr(0, name.find('@')));
    }
  }
  return names;
}

}  // namespace kobalt
