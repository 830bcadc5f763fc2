#include "monitor/catalog/rename.h"

#include "monitor/catalog/origins.h"
#include "monitor/catalog/volume_record.h"

namespace kobalt {

void change_name(ChangeDraft& draft, proto::VolumeRecord& volume, const std::string& name) {
  volume.set_name(name);
  rename_origins(draft, volume);
}

Result<proto::VolumeInfo> rename_volume(ChangeDraft& draft,
                                        const proto::RenameVolumeRequest& request) {
  const auto apply_name = [&](proto::VolumeRecord& volume) {
    return check_name_available(draft, request.new_name()).map([&] {
      change_name(draft, volume, request.new_name());
    });
  };
  return validate_name(request.new_name()).and_then([&] {
    return update_volume(
        draft, VolumeCommand::from_request(request, "volume.rename", "to " + request.new_name()),
        apply_name);
  });
}

}  // namespace kobalt
