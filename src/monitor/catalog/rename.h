#pragma once

#include "monitor/state/change_draft.h"
#include "protocol/messages/rename.pb.h"

namespace kobalt {

/// Also updates the name by which the clones show their origin. The caller puts `volume`.
void change_name(ChangeDraft& draft, proto::VolumeRecord& volume, const std::string& name);

/// Fails while a gateway that finds the volume by its name is a member.
Result<proto::VolumeInfo> rename_volume(ChangeDraft& draft,
                                        const proto::RenameVolumeRequest& request);

}  // namespace kobalt
