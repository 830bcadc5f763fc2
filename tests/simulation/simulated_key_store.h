#pragma once

#include "security/key_store.h"

namespace kobalt {

/// A server's boot device. Each write is durable at once.
struct SimulatedKeyStore final : KeyStore {
  Result<KeyFiles> read_files() override {
    KeyFiles readable_files = files;
    if (unreadable_disk_id) {
      readable_files.erase(*unreadable_disk_id);
    }
    return readable_files;
  }
  Result<void> write_file(std::uint64_t disk_id, const std::string& content) override {
    if (is_read_only) {
      return make_error(ErrorCode::kIoError, "the file system is read-only");
    }
    files[disk_id] = content;
    return {};
  }

  KeyFiles files;
  bool is_read_only = false;
  std::optional<std::uint64_t> unreadable_disk_id;
};

}  // namespace kobalt
