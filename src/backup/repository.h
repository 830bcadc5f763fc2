#pragma once

#include <compare>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backup/backup_format.pb.h"
#include "backup/frame_codec.h"
#include "backup/object_store.h"
#include "backup/pack_slots.h"

namespace kobalt {

struct BackupId {
  /// Identifies one volume of one cluster.
  std::uint64_t family = 0;
  /// Greater than that of the backup's base.
  std::uint64_t sequence = 0;

  static Result<BackupId> parse_text(std::string_view text);
  static BackupId get_writer(const proto::FrameLocation& frame) {
    return {frame.family(), frame.sequence()};
  }
  [[nodiscard]] std::string format_text() const;

  friend auto operator<=>(const BackupId&, const BackupId&) = default;
};

enum class BackupRecordKind : std::uint8_t {
  kBegin,
  kManifest,
  kTombstone,
  kBridge,
  kPermit,
  kDamage,
  kHold
};

/// The records of one backup that a listing has found.
struct BackupRecords {
  bool has_begin = false;
  bool has_manifest = false;
  bool has_permit = false;
  bool has_tombstone = false;
  bool has_bridge = false;
  bool has_damage = false;
  /// Includes the remains of interrupted uploads.
  std::vector<std::string> keys;

  [[nodiscard]] bool is_complete() const { return has_begin && has_manifest; }
  [[nodiscard]] bool is_pending() const { return has_begin && !has_manifest; }
};

using BackupListing = std::map<BackupId, BackupRecords>;

struct StoredBackup {
  BackupId id;
  proto::BackupManifest manifest;
  /// Only visit_backups and assess_backups set it.
  bool is_damaged = false;
};

// The keys of docs/reference/backup-format.md.
std::string get_record_key(BackupId id, BackupRecordKind kind);
std::string get_pack_prefix(std::uint64_t family);
std::string get_pack_key(const proto::FrameLocation& frame);
std::string get_pin_prefix(BackupId template_id);
inline constexpr const char* kPinPrefix = "pins/";
/// Follows the key of a pack in which a read has found a damaged frame.
inline constexpr const char* kSuspectSuffix = ".suspect";

/// A backup target with its key. Every method blocks and is thread-safe.
class Repository {
 public:
  /// Fails unless the target is initialized, with the key in the file.
  static Result<Repository> open_target(const ObjectStoreOptions& options,
                                        const std::string& key_path);
  /// Like open_target, but initializes an empty target, and creates a missing key file for it.
  static Result<Repository> initialize_target(const ObjectStoreOptions& options,
                                              const std::string& key_path);

  Repository(std::shared_ptr<ObjectStore> store, const Secret& key, std::string target_key = {})
      : store_(std::move(store)),
        key_(key),
        pack_slots_(std::make_shared<PackSlots>(std::move(target_key))) {}

  [[nodiscard]] ObjectStore& get_store() const { return *store_; }
  [[nodiscard]] PackSlots& get_pack_slots() const { return *pack_slots_; }
  [[nodiscard]] FrameCodec make_codec(std::string object_key) const {
    return {key_, std::move(object_key)};
  }
  [[nodiscard]] std::uint64_t derive_family(std::uint64_t cluster_id,
                                            std::uint64_t volume_id) const;

  /// Fails unless open_target would still accept the target.
  [[nodiscard]] Result<void> check_descriptor() const;

  /// Without `family`, it lists the whole target.
  [[nodiscard]] Result<BackupListing> list_records(std::optional<std::uint64_t> family) const;
  [[nodiscard]] Result<bool> has_record(BackupId id, BackupRecordKind kind) const;

  /// Fails with kNotFound unless the backup is complete.
  [[nodiscard]] Result<StoredBackup> read_backup(BackupId id) const;
  [[nodiscard]] Result<StoredBackup> read_manifest(BackupId id) const;

  // For the kinds of records that consist of one frame.
  [[nodiscard]] Result<void> write_record(BackupId id, BackupRecordKind kind,
                                          const google::protobuf::MessageLite& message) const;
  template <typename Message>
  [[nodiscard]] Result<Message> read_record(BackupId id, BackupRecordKind kind) const {
    const std::string key = get_record_key(id, kind);
    return store_->get_object(key, {})
        .and_then([&](const std::string& object) {
          return make_codec(key).decode_frame(to_byte_span(object), 0);
        })
        .and_then([&](const Buffer& bytes) { return parse_message<Message>(bytes, key); });
  }

  /// Reads frames of one pack in one request. Fails with kCorrupted if the pack is missing.
  [[nodiscard]] Result<std::vector<Buffer>> read_frames(
      std::span<const proto::FrameLocation> frames) const;

  /// `frames` are in one pack.
  template <typename Node>
  [[nodiscard]] Result<std::vector<Node>> read_nodes(
      std::span<const proto::FrameLocation> frames) const {
    const Result<std::vector<Buffer>> plaintexts = read_frames(frames);
    Result<std::vector<Node>> nodes =
        plaintexts.map([](const auto&) { return std::vector<Node>(); });
    const std::string key = get_pack_key(frames.front());
    for (std::size_t index = 0; nodes && index < frames.size(); ++index) {
      Result<Node> node = parse_message<Node>((*plaintexts)[index], key);
      if (!node) {
        return forward_error(node);
      }
      nodes->push_back(std::move(*node));
    }
    return nodes;
  }

  template <typename Node>
  [[nodiscard]] Result<Node> read_node(const proto::FrameLocation& frame) const {
    return read_nodes<Node>({&frame, 1}).map([](std::vector<Node> nodes) {
      return std::move(nodes.front());
    });
  }

 private:
  /// Reads one manifest of each of the first families.
  [[nodiscard]] Result<bool> can_decode_manifest() const;

  template <typename Message>
  static Result<Message> parse_message(const Buffer& bytes, const std::string& object_key) {
    Message message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return make_error(ErrorCode::kCorrupted, "object {} has an invalid message", object_key);
    }
    return message;
  }

  std::shared_ptr<ObjectStore> store_;
  Secret key_;
  std::shared_ptr<PackSlots> pack_slots_;
  std::string descriptor_;
};

}  // namespace kobalt
