#include "backup/repository.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <set>

#include "backup/directory_store.h"
#include "backup/s3_store.h"
#include "backup/secret_file.h"
#include "config/text_file.h"

namespace kobalt {
namespace {

constexpr std::size_t kIdPartLength = 16;
constexpr std::size_t kIdLength = 2 * kIdPartLength + 1;
constexpr std::string_view kRecordPrefix = "backups/";
constexpr std::string_view kFormatLine = "kobalt backup repository 1\n";
/// Bounds the requests that a wrong key file costs.
constexpr std::size_t kMaxProbedFamilyCount = 100;

std::string encode_secret(const Secret& secret) {
  return absl::BytesToHexString(std::string(to_string_view(secret))) + "\n";
}

std::string make_descriptor(const Secret& key) {
  return std::string(kFormatLine) + encode_secret(derive_secret(key, "backup key check"));
}

Result<Secret> read_key_file(const std::string& path) {
  return read_secret_file(path).and_then([&](std::string text) -> Result<Secret> {
    absl::StripAsciiWhitespace(&text);
    Secret key;
    if (text.size() != 2 * key.size() || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the key file {} does not consist of {} hexadecimal digits", path,
                        2 * key.size());
    }
    copy_bytes(to_byte_span(absl::HexStringToBytes(text)), key.data());
    return key;
  });
}

Result<Secret> obtain_key(const std::string& path) {
  Result<Secret> existing = read_key_file(path);
  if (get_error_code(existing) != ErrorCode::kNotFound) {
    return existing;
  }
  // A concurrent command must not replace the key with which this one initializes a target.
  return lock_directory(std::filesystem::absolute(path).parent_path())
      .and_then([&](const FileDescriptor& /*lock*/) {
        existing = read_key_file(path);
        if (get_error_code(existing) != ErrorCode::kNotFound) {
          return existing;
        }
        Secret key;
        generate_random_bytes(key);
        return write_private_file(path, encode_secret(key)).map([&] { return key; });
      });
}

Result<std::unique_ptr<ObjectStore>> open_store(const ObjectStoreOptions& options) {
  if (options.url.starts_with(kDirectoryScheme)) {
    return open_directory_store(options);
  }
  if (options.url.starts_with(kS3Scheme)) {
    return open_s3_store(options);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the URL '{}' is neither s3://BUCKET/PREFIX nor file:///PATH", options.url);
}

Result<void> initialize_store(ObjectStore& store, const std::string& url,
                              const std::string& key_path) {
  const Result<std::vector<std::string>> keys = store.list_keys(std::string(kRecordPrefix), 1);
  if (keys && !keys->empty()) {
    // Another process may have initialized it meanwhile.
    if (store.get_object(kDescriptorKey, {})) {
      return {};
    }
    return make_error(ErrorCode::kCorrupted, "{} has backups, but the object '{}' is missing", url,
                      kDescriptorKey);
  }
  return keys.and_then([&](const auto& /*keys*/) { return obtain_key(key_path); })
      .and_then([&](const Secret& key) {
        return store.create_object(kDescriptorKey, to_byte_span(make_descriptor(key)));
      });
}

std::optional<BackupId> parse_id(std::string_view text, char separator) {
  const auto parse_part = [&](std::size_t offset, std::uint64_t& value) {
    const char* end = text.data() + offset + kIdPartLength;
    return std::from_chars(text.data() + offset, end, value, 16).ptr == end;
  };
  BackupId id;
  if (text.size() != kIdLength || text[kIdPartLength] != separator || !parse_part(0, id.family) ||
      !parse_part(kIdPartLength + 1, id.sequence)) {
    return std::nullopt;
  }
  return id;
}

}  // namespace

Result<BackupId> BackupId::parse_text(std::string_view text) {
  if (const std::optional<BackupId> id = parse_id(text, '-')) {
    return *id;
  }
  return make_error(ErrorCode::kNotFound, "'{}' is no backup id; see `kobalt backup list`", text);
}

std::string BackupId::format_text() const {
  return fmt::format("{:016x}-{:016x}", family, sequence);
}

std::string get_record_key(BackupId id, BackupRecordKind kind) {
  static constexpr std::array kSuffixes{"begin",  "manifest", "tombstone", "bridge",
                                        "permit", "damage",   "hold"};
  return fmt::format("{}{:016x}/{:016x}.{}", kRecordPrefix, id.family, id.sequence,
                     kSuffixes.at(static_cast<std::size_t>(kind)));
}

std::string get_pack_prefix(std::uint64_t family) { return fmt::format("packs/{:016x}/", family); }

std::string get_pack_key(const proto::FrameLocation& frame) {
  return fmt::format("{}{:016x}-{}", get_pack_prefix(frame.family()), frame.sequence(),
                     frame.pack_index());
}

std::string get_pin_prefix(BackupId template_id) {
  return fmt::format("{}{}/", kPinPrefix, template_id.format_text());
}

Result<Repository> Repository::open_target(const ObjectStoreOptions& options,
                                           const std::string& key_path) {
  Result<std::unique_ptr<ObjectStore>> store = open_store(options);
  const Result<std::string> descriptor =
      store.and_then([](const auto& opened) { return opened->get_object(kDescriptorKey, {}); });
  if (store && get_error_code(descriptor) == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kFailedPrecondition, "{} holds no backup repository: {}",
                      options.url, descriptor.error().message);
  }
  if (!descriptor) {
    return forward_error(descriptor);
  }
  if (!descriptor->starts_with(kFormatLine)) {
    return make_error(ErrorCode::kUnsupported,
                      "the object '{}' of {} is damaged, or has the format of a later release",
                      kDescriptorKey, options.url);
  }
  const Result<Secret> key = read_key_file(key_path);
  if (!key) {
    return make_error(key.error().code, "{} needs the key file with which it was created: {}",
                      options.url, key.error().message);
  }
  (*store)->expect_descriptor(*descriptor);
  Repository repository(std::move(*store), *key, options.endpoint + " " + options.url);
  repository.descriptor_ = *descriptor;
  // Without conditional writes, a concurrent initialization may have replaced the descriptor.
  const Result<bool> is_accepted =
      *descriptor == make_descriptor(*key) ? true : repository.can_decode_manifest();
  if (is_accepted && !*is_accepted) {
    return make_error(ErrorCode::kPermissionDenied, "{} is not the key file of {}", key_path,
                      options.url);
  }
  return is_accepted.map([&](bool /*is_accepted*/) { return repository; });
}

Result<bool> Repository::can_decode_manifest() const {
  return list_records({}).and_then([&](const BackupListing& listing) -> Result<bool> {
    std::set<std::uint64_t> families;
    for (const auto& [id, records] : listing) {
      if (!records.is_complete() || families.size() == kMaxProbedFamilyCount ||
          !families.insert(id.family).second) {
        continue;
      }
      const Result<StoredBackup> backup = read_manifest(id);
      if (const auto code = get_error_code(backup);
          code != ErrorCode::kCorrupted && code != ErrorCode::kNotFound) {
        return backup.map([](const StoredBackup& /*decoded*/) { return true; });
      }
    }
    return false;
  });
}

Result<void> Repository::check_descriptor() const {
  const Result<std::string> descriptor = store_->get_object(kDescriptorKey, {});
  if (descriptor ? *descriptor != descriptor_ : descriptor.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kUnavailable, "the target's object '{}' was {} meanwhile",
                      kDescriptorKey, descriptor ? "replaced" : "deleted");
  }
  return descriptor.map([](const std::string& /*content*/) {});
}

Result<Repository> Repository::initialize_target(const ObjectStoreOptions& options,
                                                 const std::string& key_path) {
  return open_store(options)
      .and_then([&](const std::unique_ptr<ObjectStore>& store) {
        const Result<std::string> descriptor = store->get_object(kDescriptorKey, {});
        return get_error_code(descriptor) == ErrorCode::kNotFound
                   ? initialize_store(*store, options.url, key_path)
                   : descriptor.map([](const std::string& /*text*/) {});
      })
      .and_then([&] { return open_target(options, key_path); });
}

std::uint64_t Repository::derive_family(std::uint64_t cluster_id, std::uint64_t volume_id) const {
  const std::array context{cluster_id, volume_id};
  const Secret secret = derive_secret(key_, "backup family", std::as_bytes(std::span(context)));
  std::uint64_t family = 0;
  std::memcpy(&family, secret.data(), sizeof(family));
  return family;
}

Result<BackupListing> Repository::list_records(std::optional<std::uint64_t> family) const {
  const std::string prefix =
      family ? fmt::format("{}{:016x}/", kRecordPrefix, *family) : std::string(kRecordPrefix);
  return store_->list_keys(prefix, ObjectStore::kAllKeys).map([](std::vector<std::string> keys) {
    BackupListing listing;
    for (std::string& key : keys) {
      if (const auto id = parse_id(key.substr(kRecordPrefix.size(), kIdLength), '/')) {
        BackupRecords& records = listing[*id];
        records.has_begin |= key == get_record_key(*id, BackupRecordKind::kBegin);
        records.has_manifest |= key == get_record_key(*id, BackupRecordKind::kManifest);
        records.has_permit |= key == get_record_key(*id, BackupRecordKind::kPermit);
        records.has_tombstone |= key == get_record_key(*id, BackupRecordKind::kTombstone);
        records.has_bridge |= key == get_record_key(*id, BackupRecordKind::kBridge);
        records.has_damage |= key == get_record_key(*id, BackupRecordKind::kDamage);
        records.keys.push_back(std::move(key));
      }
    }
    return listing;
  });
}

Result<bool> Repository::has_record(BackupId id, BackupRecordKind kind) const {
  const Result<std::string> record = store_->get_object(get_record_key(id, kind), {});
  if (record || record.error().code == ErrorCode::kNotFound) {
    return record.has_value();
  }
  return forward_error(record);
}

Result<StoredBackup> Repository::read_backup(BackupId id) const {
  return store_->get_object(get_record_key(id, BackupRecordKind::kBegin), {})
      .and_then([&](const std::string& /*record*/) { return read_manifest(id); })
      .map_error([&](Error error) {
        if (error.code == ErrorCode::kNotFound) {
          error.message = fmt::format("the target has no backup {}; see `kobalt backup list`",
                                      id.format_text());
        }
        return error;
      });
}

Result<StoredBackup> Repository::read_manifest(BackupId id) const {
  return read_record<proto::BackupManifest>(id, BackupRecordKind::kManifest)
      .map([&](proto::BackupManifest manifest) { return StoredBackup{id, std::move(manifest)}; });
}

Result<void> Repository::write_record(BackupId id, BackupRecordKind kind,
                                      const google::protobuf::MessageLite& message) const {
  const std::string key = get_record_key(id, kind);
  std::string object;
  make_codec(key).append_frame(to_byte_span(message.SerializeAsString()), object);
  return store_->put_object(key, to_byte_span(object));
}

Result<std::vector<Buffer>> Repository::read_frames(
    std::span<const proto::FrameLocation> frames) const {
  std::uint64_t start_bytes = frames.front().offset_bytes();
  std::uint64_t end_bytes = 0;
  for (const proto::FrameLocation& frame : frames) {
    start_bytes = std::min<std::uint64_t>(start_bytes, frame.offset_bytes());
    end_bytes = std::max(end_bytes, std::uint64_t{frame.offset_bytes()} + frame.size_bytes());
  }
  const std::string key = get_pack_key(frames.front());
  const auto object = store_->get_object(key, ByteRange{start_bytes, end_bytes - start_bytes});
  if (get_error_code(object) == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorrupted, "object {} is missing", key);
  }
  if (!object) {
    return forward_error(object);
  }
  if (object->size() != end_bytes - start_bytes) {
    return make_error(ErrorCode::kCorrupted, "object {} is truncated", key);
  }
  const FrameCodec codec = make_codec(key);
  std::vector<Buffer> plaintexts;
  for (const proto::FrameLocation& frame : frames) {
    Result<Buffer> plaintext = codec.decode_frame(
        to_byte_span(*object).subspan(frame.offset_bytes() - start_bytes, frame.size_bytes()),
        frame.offset_bytes());
    if (!plaintext) {
      return forward_error(plaintext);
    }
    plaintexts.push_back(std::move(*plaintext));
  }
  return plaintexts;
}

}  // namespace kobalt
