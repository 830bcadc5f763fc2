#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "admin/session.h"

namespace kobalt {

/// Writes what the server's abandoned copies hold of each volume to a sparse file, and the ranges
/// that it covers to a second one. Returns the paths. Overwrites no file. If a copy is unreadable,
/// it fails after exporting the others.
Result<std::vector<std::string>> export_abandoned_copies(
    Session& session, ServerId server_id, const std::filesystem::path& output_directory);

/// Lets the server delete its abandoned copies, and returns their number.
Result<std::size_t> discard_abandoned_copies(Session& session, ServerId server_id);

}  // namespace kobalt
