#include "backup/backup_lifecycle.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <chrono>
#include <set>

#include "backup/backup_damage.h"
#include "backup/task_pipeline.h"

namespace kobalt {
namespace {

using Kind = BackupRecordKind;
using KeySet = absl::flat_hash_set<std::string>;

constexpr unsigned kRandomSequenceBits = 20;
constexpr int kMaxCollectionAttemptCount = 5;

std::uint64_t get_start_unix_milliseconds(BackupId id) {
  return id.sequence >> kRandomSequenceBits;
}

std::uint64_t generate_sequence(std::uint64_t previous_sequence) {
  std::uint32_t random = 0;
  generate_random_bytes(std::as_writable_bytes(std::span(&random, 1)));
  const auto now = std::chrono::duration_cast<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  const std::uint64_t start =
      std::max<std::uint64_t>(now.count(), (previous_sequence >> kRandomSequenceBits) + 1);
  return start << kRandomSequenceBits | random % (1U << kRandomSequenceBits);
}

Result<void> expect_record(const Repository& repository, BackupId id, Kind kind) {
  return repository.has_record(id, kind).and_then([&](bool exists) -> Result<void> {
    if (!exists) {
      return make_error(ErrorCode::kConflict, "another process has deleted backup {} meanwhile",
                        id.format_text());
    }
    return {};
  });
}

/// If this succeeds, any unlink_if_unused of the backup has yet to evaluate its condition.
Result<void> check_not_condemned(const Repository& repository, BackupId id) {
  return expect_record(repository, id, Kind::kPermit).and_then([&] {
    return expect_record(repository, id, Kind::kBegin);
  });
}

/// The content of a template's permit. It tells whose a pending one is.
std::string format_template_owner(std::uint64_t job_id) { return fmt::format("{:016x}", job_id); }

/// Once this succeeds, no collection deletes what `base` refers to.
Result<void> begin_backup(const Repository& repository, const StoredBackup& backup,
                          const StoredBackup* base) {
  ObjectStore& store = repository.get_store();
  const std::string& template_id = backup.manifest.template_id();
  const std::string owner =
      backup.manifest.is_template() ? format_template_owner(backup.manifest.job_id()) : "";
  // The permit is first, so that no abort can delete it before it exists.
  Result<void> result =
      store.put_object(get_record_key(backup.id, Kind::kPermit), to_byte_span(owner)).and_then([&] {
        return store.put_object(get_record_key(backup.id, Kind::kBegin), to_byte_span(template_id));
      });
  // A collection deletes a permit without a begin record. This spares the upload in that case.
  result = result.and_then([&] { return expect_record(repository, backup.id, Kind::kPermit); });
  if (result && !template_id.empty()) {
    result = BackupId::parse_text(template_id).and_then([&](BackupId id) {
      return store.put_object(get_pin_prefix(id) + backup.id.format_text(), {});
    });
  }
  if (!result || base == nullptr) {
    return result;
  }
  return base->id.family == backup.id.family ? expect_record(repository, base->id, Kind::kBegin)
                                             : check_not_condemned(repository, base->id);
}

Result<void> expect_content(const Repository& repository, const std::string& key,
                            const std::string& expected) {
  const Result<std::string> content = repository.get_store().get_object(key, {});
  if (content ? *content != expected : content.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorrupted, "object {} is {}", key,
                      content ? "damaged" : "missing");
  }
  return content.map([](const std::string& /*text*/) {});
}

Result<void> verify_template_records(const Repository& repository, const StoredBackup& backup) {
  if (backup.manifest.template_id().empty()) {
    return {};
  }
  return BackupId::parse_text(backup.manifest.template_id()).and_then([&](BackupId id) {
    return expect_content(repository, get_pin_prefix(id) + backup.id.format_text(), "")
        .and_then([&]() -> Result<void> {
          const Result<StoredBackup> origin = repository.read_manifest(id);
          if (origin) {
            return verify_records(repository, *origin);
          }
          if (origin.error().code == ErrorCode::kNotFound) {
            return make_error(ErrorCode::kCorrupted, "object {} is missing",
                              get_record_key(id, Kind::kManifest));
          }
          // No restore needs a manifest that the target does not send, and the pin keeps the packs.
          return origin.error().code == ErrorCode::kCorrupted ? forward_error(origin)
                                                              : Result<void>();
        });
  });
}

/// Covers the objects that the backup shares, and those that it has just written.
Result<void> check_objects(const Repository& repository, const StoredBackup& backup) {
  return DamageFinder(repository).find_damage(backup).and_then([&](const BackupDamage& damage) {
    return damage.problem.empty() ? verify_template_records(repository, backup)
                                  : make_error(ErrorCode::kCorrupted, "{}", damage.problem);
  });
}

struct Pin {
  BackupId template_id;
  BackupId user_id;
  /// A directory has such a file while it stores the pin, or if the writer was killed.
  bool is_partial = false;
};

/// Returns nothing for an object that another program has put below kPinPrefix.
std::optional<Pin> parse_pin(const std::string& key) {
  const std::vector<std::string> parts = absl::StrSplit(key, '/');
  if (parts.size() != 3) {
    return std::nullopt;
  }
  const bool is_partial = key.ends_with(".partial");
  const Result<BackupId> template_id = BackupId::parse_text(parts[1]);
  const Result<BackupId> user_id =
      BackupId::parse_text(is_partial ? parts[2].substr(0, parts[2].find('.')) : parts[2]);
  return template_id && user_id ? std::optional(Pin{*template_id, *user_id, is_partial})
                                : std::nullopt;
}

/// Returns the keys of some of the template's pins, and of all if none of those is complete.
Result<std::vector<std::string>> list_pins(const Repository& repository, BackupId id) {
  constexpr std::size_t kFirstPageCount = 64;
  ObjectStore& store = repository.get_store();
  auto keys = store.list_keys(get_pin_prefix(id), kFirstPageCount);
  const auto is_complete = [](const std::string& key) {
    const std::optional<Pin> pin = parse_pin(key);
    return pin && !pin->is_partial;
  };
  if (keys && keys->size() >= kFirstPageCount && std::ranges::none_of(*keys, is_complete)) {
    keys = store.list_keys(get_pin_prefix(id), ObjectStore::kAllKeys);
  }
  if (keys) {
    std::erase_if(*keys, [](const std::string& key) { return !parse_pin(key); });
  }
  return keys;
}

Result<bool> has_pins(const Repository& repository, BackupId id) {
  return list_pins(repository, id).map([](const auto& pins) { return !pins.empty(); });
}

/// Deletes the pin of backup `id`, and then releases the template, if `record` names one.
Result<void> delete_pin(const Repository& repository, BackupId id, const std::string& record) {
  const Result<BackupId> template_id = BackupId::parse_text(record);
  if (!template_id) {
    return {};
  }
  return repository.get_store()
      .delete_object(get_pin_prefix(*template_id) + id.format_text())
      .and_then([&] { return release_template(repository, *template_id); });
}

/// Deletes the permit, and then the begin record if `is_still_unused`. It needs no free space.
Result<void> unlink_if_unused(const Repository& repository, BackupId id,
                              absl::FunctionRef<Result<bool>()> is_still_unused) {
  ObjectStore& store = repository.get_store();
  const std::string begin_key = get_record_key(id, Kind::kBegin);
  const Result<std::string> begin = store.get_object(begin_key, {});
  if (!begin) {
    return begin.error().code == ErrorCode::kNotFound ? Result<void>() : forward_error(begin);
  }
  const std::string tombstone_key = get_record_key(id, Kind::kTombstone);
  Result<void> result = store.put_object(tombstone_key, to_byte_span(*begin));
  // A full file system may have room for an empty tombstone, which does not name the pin.
  const bool is_full = get_error_code(result) == ErrorCode::kNoSpace;
  if (is_full) {
    result = store.put_object(tombstone_key, {});
  }
  if (result || result.error().code == ErrorCode::kNoSpace) {
    result = store.delete_object(get_record_key(id, Kind::kPermit));
  }
  return result.and_then(is_still_unused).and_then([&](bool is_unused) {
    if (!is_unused) {
      return Result<void>();
    }
    return store.delete_object(begin_key).and_then([&] {
      if (!is_full || begin->empty()) {
        return Result<void>();
      }
      // The users of a template that has lost its manifest need its own template too.
      return has_pins(repository, id).and_then([&](bool is_pinned) {
        return is_pinned ? Result<void>() : delete_pin(repository, id, *begin);
      });
    });
  });
}

/// Keeps a complete backup, which another process may have used or reported as a success.
Result<void> abort_backup(const Repository& repository, BackupId id) {
  return unlink_if_unused(repository, id, [&] {
    return repository.has_record(id, Kind::kManifest).map(std::logical_not());
  });
}

Result<void> delete_objects(ObjectStore& store, const std::vector<std::string>& keys) {
  return process_in_parallel(
      keys,
      [&](const std::string& key) { return store.delete_object(key).map([] { return true; }); },
      [](bool /*is_deleted*/) { return Result<void>(); });
}

/// Returns whether a begin record names the template, which shows a use whose pin the target has
/// lost.
Result<bool> is_template_referenced(const Repository& repository, BackupId template_id) {
  ObjectStore& store = repository.get_store();
  const auto pins = store.list_keys(kPinPrefix, ObjectStore::kAllKeys);
  const Result<BackupListing> listing =
      pins.and_then([&](const auto& /*keys*/) { return repository.list_records({}); });
  if (!listing) {
    return forward_error(listing);
  }
  std::set<BackupId> pinned_ids;
  for (const std::string& key : *pins) {
    if (const std::optional<Pin> pin = parse_pin(key); pin && !pin->is_partial) {
      pinned_ids.insert(pin->user_id);
    }
  }
  // A backup has at most one template, and a higher sequence than that.
  std::vector<std::string> begin_keys;
  for (const auto& [id, records] : *listing) {
    if (records.has_begin && id.sequence > template_id.sequence && !pinned_ids.contains(id)) {
      begin_keys.push_back(get_record_key(id, Kind::kBegin));
    }
  }
  const auto names_template = [&](const std::string& key) -> Result<bool> {
    const Result<std::string> begin = store.get_object(key, {});
    if (!begin && begin.error().code != ErrorCode::kNotFound) {
      return forward_error(begin);
    }
    return begin && *begin == template_id.format_text();
  };
  bool is_referenced = false;
  return process_in_parallel(begin_keys, names_template,
                             [&](bool is_match) {
                               is_referenced |= is_match;
                               return Result<void>();
                             })
      .map([&] { return is_referenced; });
}

/// Adds the packs of the backup's own family that it refers to.
Result<void> mark_packs(const Repository& repository, BackupId id, KeySet& visited_nodes,
                        KeySet& live_packs) {
  const auto enter_node = [&](const proto::FrameLocation& node) {
    if (node.family() != id.family || !visited_nodes.insert(node.SerializeAsString()).second) {
      return false;
    }
    live_packs.insert(get_pack_key(node));
    return true;
  };
  const auto visit_leaf = [&](const std::vector<BackupExtent>& extents) {
    for (const BackupExtent& extent : extents) {
      live_packs.insert(get_pack_key(*extent.frame));
    }
    return Result<void>();
  };
  const auto forward = [](const Error& error) { return Result<void>(tl::unexpected(error)); };
  Result<void> result = repository.read_manifest(id).and_then([&](const StoredBackup& backup) {
    return visit_index(repository, backup.manifest.root(), {enter_node, visit_leaf, forward});
  });
  // The backups that were based on a deleted one may be missing from the listing.
  return result ? result
                : expect_record(repository, id, Kind::kBegin).and_then([&] { return result; });
}

/// The tombstone is deleted last, so that the next collection repeats an interrupted call.
Result<void> delete_records(const Repository& repository, BackupId id, BackupRecords records) {
  ObjectStore& store = repository.get_store();
  // A backup that had only its permit may have begun since, so a later tombstone proves nothing.
  if (!records.has_tombstone) {
    return delete_objects(store, records.keys);
  }
  const std::string tombstone_key = get_record_key(id, Kind::kTombstone);
  std::erase(records.keys, tombstone_key);
  const Result<std::string> tombstone = store.get_object(tombstone_key, {});
  if (!tombstone && tombstone.error().code != ErrorCode::kNotFound) {
    return forward_error(tombstone);
  }
  return delete_objects(store, records.keys)
      .and_then([&] { return delete_pin(repository, id, tombstone.value_or("")); })
      .and_then([&] { return store.delete_object(tombstone_key); });
}

/// Sorts after the packs of backup `id`, and before those of its family's later backups.
std::string get_later_pack_prefix(BackupId id) {
  return fmt::format("{}{:016x}", get_pack_prefix(id.family), id.sequence + 1);
}

/// Returns the family's templates that have pins but no begin record in `listing`, which a lost
/// record causes.
Result<std::set<BackupId>> find_pinned_templates(const Repository& repository, std::uint64_t family,
                                                 const BackupListing& listing) {
  const auto select_templates = [&](const std::vector<std::string>& pin_keys) {
    std::set<BackupId> pinned_ids;
    for (const std::string& key : pin_keys) {
      const std::optional<Pin> pin = parse_pin(key);
      // The writer of a partial pin has yet to check the template's begin record.
      if (pin && !pin->is_partial &&
          !(listing.contains(pin->template_id) && listing.at(pin->template_id).has_begin)) {
        pinned_ids.insert(pin->template_id);
      }
    }
    return pinned_ids;
  };
  return repository.get_store()
      .list_keys(fmt::format("{}{:016x}-", kPinPrefix, family), ObjectStore::kAllKeys)
      .map(select_templates);
}

Result<bool> collect_once(const Repository& repository, std::uint64_t family) {
  ObjectStore& store = repository.get_store();
  // The packs are listed first, so that the second listing has each one's writer.
  auto packs = store.list_keys(get_pack_prefix(family), ObjectStore::kAllKeys);
  const Result<BackupListing> listing =
      packs.and_then([&](const auto& /*keys*/) { return repository.list_records(family); });
  if (!listing) {
    return forward_error(listing);
  }
  if (std::ranges::any_of(*listing, [](const auto& entry) { return entry.second.is_pending(); })) {
    return false;
  }
  KeySet visited_nodes;
  KeySet live_packs;
  Result<void> result;
  // A backup with a damaged index may refer to any pack that precedes those of later backups.
  std::string first_collectable_key;
  for (const auto& [id, records] : *listing) {
    if (result && records.has_begin) {
      result = mark_packs(repository, id, visited_nodes, live_packs);
      if (get_error_code(result) == ErrorCode::kCorrupted) {
        first_collectable_key = get_later_pack_prefix(id);
        result = {};
      }
    }
  }
  std::erase_if(*packs, [&](const std::string& key) {
    return key < first_collectable_key ||
           live_packs.contains(absl::StripSuffix(key, kSuspectSuffix));
  });
  const Result<std::set<BackupId>> pinned_ids =
      result.and_then([&] { return find_pinned_templates(repository, family, *listing); });
  if (!pinned_ids) {
    return forward_error(pinned_ids);
  }
  if (!pinned_ids->empty()) {
    // Such a template may lack its manifest, so its index is unknown too.
    first_collectable_key = get_later_pack_prefix(*pinned_ids->rbegin());
    std::erase_if(*packs, [&](const std::string& key) { return key < first_collectable_key; });
  }
  result = delete_objects(store, *packs);
  for (const auto& entry : *listing) {
    // A page of the listing may end between the records of a backup that is just being written.
    if (result && !entry.second.has_begin && !pinned_ids->contains(entry.first)) {
      result = repository.has_record(entry.first, Kind::kBegin).and_then([&](bool has_begin) {
        return has_begin ? Result<void>() : delete_records(repository, entry.first, entry.second);
      });
    }
  }
  return result.map([] { return true; });
}

/// Like has_pins, but first deletes the partial files of killed writers if there is no other pin.
/// A writer whose partial file is deleted writes it again, and only then checks the template.
Result<bool> has_complete_pins(const Repository& repository, BackupId id) {
  ObjectStore& store = repository.get_store();
  return list_pins(repository, id)
      .and_then([&](const std::vector<std::string>& keys) -> Result<bool> {
        const auto is_partial = [](const std::string& key) { return key.ends_with(".partial"); };
        if (keys.empty() || !std::ranges::all_of(keys, is_partial)) {
          return !keys.empty();
        }
        return delete_objects(store, keys).and_then([&] { return has_pins(repository, id); });
      });
}

}  // namespace

Result<StoredBackup> write_backup(const Repository& repository, std::uint64_t family,
                                  proto::BackupManifest manifest, const StoredBackup* base,
                                  BackupSource& source, const BackupWriteOptions& options) {
  const std::uint64_t previous_sequence =
      std::max(options.previous_sequence, base == nullptr ? 0 : base->id.sequence);
  StoredBackup backup{{family, generate_sequence(previous_sequence)}, std::move(manifest)};
  if (base != nullptr) {
    KOBALT_CHECK(base->id.family == family || base->manifest.is_template());
    KOBALT_CHECK(base->manifest.size_bytes() <= backup.manifest.size_bytes());
    *backup.manifest.mutable_root() = base->manifest.root();
    backup.manifest.set_template_id(base->id.family == family ? base->manifest.template_id()
                                                              : base->id.format_text());
  }
  return begin_backup(repository, backup, base)
      .and_then([&] { return upload_content(repository, source, backup); })
      .and_then([&] { return check_objects(repository, backup); })
      .or_else([&](const Error& error) -> Result<void> {
        // A collection deletes the packs and the pin of an aborted backup.
        return (error.code == ErrorCode::kCorrupted
                    ? expect_record(repository, backup.id, Kind::kBegin)
                    : Result<void>())
            .and_then([&]() -> Result<void> { return tl::unexpected(error); });
      })
      .and_then(options.check_source)
      .and_then(
          [&] { return repository.write_record(backup.id, Kind::kManifest, backup.manifest); })
      .or_else([&](const Error& /*error*/) {
        // If this fails too, the family's next backup repeats it.
        std::ignore = abort_backup(repository, backup.id);
      })
      .and_then([&] { return check_not_condemned(repository, backup.id); })
      .map([&] { return backup; })
      .or_else([&](const Error& /*error*/) {
        if (backup.manifest.is_template()) {
          std::ignore = release_template(repository, backup.id);
        }
      });
}

Result<void> verify_records(const Repository& repository, const StoredBackup& backup) {
  return expect_content(repository, get_record_key(backup.id, Kind::kBegin),
                        backup.manifest.template_id())
      .and_then([&] { return verify_template_records(repository, backup); });
}

Result<void> check_not_referenced(const Repository& repository, BackupId id) {
  return has_pins(repository, id)
      .and_then(
          [&](bool is_pinned) { return is_pinned ? true : is_template_referenced(repository, id); })
      .and_then([&](bool is_referenced) -> Result<void> {
        if (is_referenced) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "backup {} is a template that the backups of clones need; delete those "
                            "first, which {} lists",
                            id.format_text(), get_pin_prefix(id));
        }
        return {};
      });
}

Result<std::vector<BackupId>> list_template_users(const Repository& repository, BackupId id) {
  return repository.get_store()
      .list_keys(get_pin_prefix(id), ObjectStore::kAllKeys)
      .map([](const std::vector<std::string>& keys) {
        std::vector<BackupId> user_ids;
        for (const std::string& key : keys) {
          if (const std::optional<Pin> pin = parse_pin(key)) {
            user_ids.push_back(pin->user_id);
          }
        }
        return user_ids;
      });
}

Result<void> unlink_backup(const Repository& repository, BackupId id) {
  return unlink_if_unused(repository, id, [] { return Result<bool>(true); });
}

Result<void> abort_pending_backups(const Repository& repository, const BackupListing& listing,
                                   std::uint64_t max_start_milliseconds) {
  Result<void> result;
  for (const auto& entry : listing) {
    if (result && entry.second.is_pending() &&
        get_start_unix_milliseconds(entry.first) <= max_start_milliseconds) {
      result = abort_backup(repository, entry.first);
    }
  }
  return result;
}

Result<void> release_template(const Repository& repository, BackupId id) {
  const auto is_unpinned = [&] {
    return has_complete_pins(repository, id).map(std::logical_not());
  };
  return is_unpinned().and_then([&](bool is_unused) -> Result<void> {
    if (!is_unused) {
      return {};
    }
    // The id is from a record that is not authenticated.
    const Result<StoredBackup> backup = repository.read_manifest(id);
    if (!backup || !backup->manifest.is_template()) {
      // An operator can delete a template whose manifest is damaged.
      const std::optional<ErrorCode> code = get_error_code(backup);
      return !code || code == ErrorCode::kNotFound || code == ErrorCode::kCorrupted
                 ? Result<void>()
                 : forward_error(backup);
    }
    if (const Result<bool> is_referenced = is_template_referenced(repository, id);
        is_referenced.value_or(true)) {
      return is_referenced.map([](bool /*is_referenced*/) {});
    }
    return unlink_if_unused(repository, id, is_unpinned)
        .and_then([&] { return collect_garbage(repository, id.family); })
        .map([](bool /*is_collected*/) {});
  });
}

Result<void> release_job_templates(const Repository& repository, BackupListing listing,
                                   std::uint64_t job_id, std::uint64_t min_start_milliseconds) {
  std::erase_if(listing, [&](const auto& entry) {
    return get_start_unix_milliseconds(entry.first) < min_start_milliseconds;
  });
  std::vector<BackupId> ids;
  Result<void> result = visit_backups(repository, listing, [&](const Result<StoredBackup>& backup) {
    if (backup && backup->manifest.is_template() && backup->manifest.job_id() == job_id) {
      ids.push_back(backup->id);
    }
  });
  for (const BackupId id : ids) {
    result = result.and_then([&] { return release_template(repository, id); });
  }
  std::set<std::uint64_t> garbage_families;
  for (const auto& [id, records] : listing) {
    const bool is_own =
        records.is_pending() &&
        repository.get_store().get_object(get_record_key(id, Kind::kPermit), {}).value_or("") ==
            format_template_owner(job_id);
    if (result && is_own) {
      result = abort_backup(repository, id);
    }
    // An attempt that was repeated has aborted its template without a collection.
    if (is_own || (records.has_tombstone && !records.has_begin)) {
      garbage_families.insert(id.family);
    }
  }
  for (const std::uint64_t family : garbage_families) {
    result = result.and_then(
        [&] { return collect_garbage(repository, family).map([](bool /*is_collected*/) {}); });
  }
  return result;
}

Result<bool> collect_garbage(const Repository& repository, std::uint64_t family) {
  for (int attempt = 1;; ++attempt) {
    Result<bool> result = collect_once(repository, family);
    if (get_error_code(result) != ErrorCode::kConflict || attempt == kMaxCollectionAttemptCount) {
      return result;
    }
  }
}

Result<void> visit_backups(const Repository& repository, const BackupListing& listing,
                           absl::FunctionRef<void(Result<StoredBackup>)> visitor,
                           int max_unreadable_count) {
  std::vector<BackupId> ids;
  for (const auto& [id, records] : listing) {
    if (records.is_complete()) {
      ids.push_back(id);
    }
  }
  const auto read_manifest = [&](BackupId id) {
    return Result<Result<StoredBackup>>(tl::in_place, repository.read_manifest(id));
  };
  return process_in_parallel(ids, read_manifest, [&](Result<StoredBackup> backup) -> Result<void> {
    if (backup) {
      backup->is_damaged = listing.at(backup->id).has_damage;
    }
    const std::optional<ErrorCode> code = get_error_code(backup);
    if (code == ErrorCode::kNotFound) {
      return {};
    }
    if (code && code != ErrorCode::kCorrupted && max_unreadable_count-- == 0) {
      return forward_error(backup);
    }
    visitor(std::move(backup));
    return {};
  });
}

}  // namespace kobalt
