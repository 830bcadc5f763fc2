#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "admin/proto_json.h"
#include "admin/session.h"
#include "protocol/messages/scrub.pb.h"

namespace kobalt {

/// Returns what the servers that are up report at present.
Result<FindingList> list_findings(Session& session);

/// Writes each quarantined block to a file in `output_directory`, and returns the paths. Fails
/// after writing the others if a server is down or has an absent disk.
Result<std::vector<std::string>> export_quarantine(Session& session,
                                                   const std::filesystem::path& output_directory);

/// Deletes the quarantined blocks that export_quarantine has written to `export_directory`, and
/// those that are unreadable. Fails afterwards if any other may remain.
Result<void> clear_quarantine(Session& session, const std::filesystem::path& export_directory);

/// Lets the servers restore the volume's INDEX_LOST ranges from the entries that survive and give
/// up its undecided writes, and waits until they have. Fails with kNotFound if it has no such
/// range.
Result<void> accept_volume_loss(Session& session, const std::string& volume_name);

}  // namespace kobalt
