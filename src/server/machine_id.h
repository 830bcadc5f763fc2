#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"
#include "io/file_descriptor.h"

namespace kobalt {

/// Returns ServerOptions::machine_id for a process whose namespace has `namespace_id`.
[[nodiscard]] std::string build_machine_id(const std::string& namespace_id);

[[nodiscard]] std::string read_network_namespace_id();

/// The network namespace that a server reports, which tells it from a second process at its
/// address.
///
/// A restarted container has a new namespace. Its process therefore inherits the id of its
/// predecessor, whose end it proves by taking a lock. A process that runs beside the lock's holder,
/// or with a copy of the file, reports another id than that holder.
class NamespaceIdFile {
 public:
  /// Blocks for up to `lock_timeout`. If `path` is not usable, the id is `own_id`.
  NamespaceIdFile(const std::filesystem::path& path, std::string own_id, Duration lock_timeout);

  [[nodiscard]] const std::string& get_id() const { return id_; }

 private:
  FileDescriptor file_;
  std::string id_;
};

}  // namespace kobalt
