#pragma once

#include "security/key_store.h"

namespace kobalt {

/// A server's boot device. Each write is durable at once.
struct SimulatedKeyStore final : KeyStore {
  Result<KeyListing> read_files() override {
    KeyListing listing{files};
    if (unreadable_disk_id && listing.files.erase(*unreadable_disk_id) > 0) {
      listing.read_errors.emplace(*unreadable_disk_id,
                                  Error{ErrorCode::kIoError, "the file cannot be read"});
    }
    return listing;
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
