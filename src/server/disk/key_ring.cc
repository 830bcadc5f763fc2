#include "server/disk/key_ring.h"

#include <spdlog/spdlog.h>

#include "base/content_hash.h"
#include "base/map_lookup.h"
#include "base/units.h"
#include "base/utf8.h"
#include "security/disk_key.h"

namespace kobalt {
namespace {

constexpr Duration kSynchronizationInterval = std::chrono::seconds(2);
/// A registration waits for a format, and that for the store, so a boot device must not hang it.
constexpr Duration kSynchronizationTimeout = std::chrono::seconds(15);
constexpr std::uint64_t kStoreIdFileNumber = 0;

/// Of two versions of a file, the one of the higher kind is kept.
enum class FileKind : std::uint8_t { kDamaged, kSealedKey, kOwnKey, kStoreId, kTombstone };

proto::KeyFile parse_key_file(const std::string& content) {
  proto::KeyFile file;
  return file.ParseFromString(content) ? file : proto::KeyFile();
}

FileKind classify_file(std::uint64_t disk_id, const std::string& content) {
  const proto::KeyFile file = parse_key_file(content);
  if (disk_id == kStoreIdFileNumber) {
    return file.store_id() != 0 ? FileKind::kStoreId : FileKind::kDamaged;
  }
  if (content == kKeyTombstone) {
    return FileKind::kTombstone;
  }
  if (extract_disk_key(disk_id, content)) {
    return FileKind::kOwnKey;
  }
  return file.sealed().disk_id() == disk_id ? FileKind::kSealedKey : FileKind::kDamaged;
}

/// A file of `files` is replaced only by one of a higher kind. Returns whether `files` changed.
bool merge_files(KeyFiles& files, const KeyFiles& others) {
  bool is_changed = false;
  for (const auto& [disk_id, content] : others) {
    const std::string* known = find_value(files, disk_id);
    if (known != nullptr && *known == content) {
      continue;
    }
    if (classify_file(disk_id, content) >
        (known == nullptr ? FileKind::kDamaged : classify_file(disk_id, *known))) {
      files[disk_id] = content;
      is_changed = true;
    }
  }
  return is_changed;
}

/// Blocks. Sets `listing` to the store's contents afterwards, unless it cannot be read. A store
/// without an id gets `new_store_id`, unless that is 0.
Result<void> synchronize_store(KeyStore& store, KeyFiles files, std::uint64_t new_store_id,
                               KeyListing& listing) {
  return store.read_files().and_then([&](KeyListing found) {
    listing = std::move(found);
    merge_files(files, listing.files);
    if (new_store_id != 0 && !listing.read_errors.contains(kStoreIdFileNumber)) {
      proto::KeyFile file;
      file.set_store_id(new_store_id);
      files.try_emplace(kStoreIdFileNumber, file.SerializeAsString());
    }
    // One file that cannot be written must not keep the others from being saved.
    Result<void> result;
    for (const auto& [disk_id, content] : files) {
      if (const std::string* stored = find_value(listing.files, disk_id);
          stored != nullptr && *stored == content) {
        continue;
      }
      // The unreadable file may be a tombstone.
      if (listing.read_errors.contains(disk_id) &&
          classify_file(disk_id, content) == FileKind::kSealedKey) {
        continue;
      }
      if (const Result<void> written = store.write_file(disk_id, content); written) {
        listing.files[disk_id] = content;
        listing.read_errors.erase(disk_id);
      } else if (result) {
        result = written;
      }
    }
    return result;
  });
}

/// Omits an own file whose key is damaged, because the other copies are made equal to the owner's.
proto::KeyInventory build_inventory(const KeyFiles& files, ServerId server_id) {
  proto::KeyInventory inventory;
  for (const auto& [disk_id, content] : files) {
    const proto::KeyFile file = parse_key_file(content);
    if (disk_id == kStoreIdFileNumber) {
      inventory.set_store_id(file.store_id());
    } else if (content == kKeyTombstone) {
      inventory.add_erased_disk_ids(disk_id);
    } else if (file.sealed().disk_id() == disk_id &&
               (file.sealed().server_id() != server_id || extract_disk_key(disk_id, content))) {
      *inventory.add_keys() = file.sealed();
    }
  }
  return inventory;
}

tl::unexpected<Error> make_timeout_error() {
  return make_error(ErrorCode::kTimeout, "the key directory has not responded for {}",
                    format_duration(kSynchronizationTimeout));
}

void notify_waiters(std::vector<Callback<void>>& waiters, const Result<void>& result) {
  for (Callback<void>& waiter : std::exchange(waiters, {})) {
    waiter(result);
  }
}

}  // namespace

KeyRing::KeyRing(EventLoop& loop, const ServerOptions& options)
    : loop_(loop), options_(options), timer_(loop) {
  if (options.key_store == nullptr) {
    return;
  }
  const Result<KeyListing> listing = options.key_store->read_files();
  if (listing) {
    adopt_files(listing->files);
  }
  if (!is_synchronizing_ && (!files_.empty() || !listing || !listing->read_errors.empty())) {
    start_synchronization();
  }
}

void KeyRing::adopt_files(const KeyFiles& stored_files) {
  if (!merge_files(files_, stored_files)) {
    return;
  }
  // Monitors that have lost the setting must not make this server format a disk unencrypted.
  if (!is_enabled()) {
    std::multimap<std::uint64_t, std::string, std::greater<>> public_keys_by_sequence;
    for (const auto& [disk_id, content] : files_) {
      if (const proto::SealedKey sealed = parse_key_file(content).sealed();
          extract_disk_key(disk_id, content)) {
        public_keys_by_sequence.emplace(sealed.key_sequence(), sealed.recovery_public_key());
      }
    }
    for (const auto& [key_sequence, public_key] : public_keys_by_sequence) {
      if (!is_enabled()) {
        set_recovery_key(public_key, key_sequence);
      }
    }
  } else {
    // A file that was unreadable, or that an operator has restored, may predate a replacement.
    seal_own_keys();
  }
}

void KeyRing::seal_own_keys() {
  for (const auto& [disk_id, content] : files_) {
    if (const std::optional<Secret> disk_key = extract_disk_key(disk_id, content)) {
      put_own_key(parse_key_file(content).sealed(), *disk_key);
    }
  }
}

void KeyRing::learn_recovery_key(const std::string& recovery_public_key) {
  if (!is_enabled()) {
    set_recovery_key(recovery_public_key, 0);
  }
}

void KeyRing::set_recovery_key(const std::string& recovery_public_key, std::uint64_t key_sequence) {
  if (recovery_public_key.empty() ||
      (recovery_public_key == recovery_public_key_ && key_sequence == key_sequence_) ||
      options_.key_store == nullptr || !seal_disk_key({}, recovery_public_key)) {
    return;
  }
  recovery_public_key_ = recovery_public_key;
  key_sequence_ = key_sequence;
  seal_own_keys();
  start_synchronization();
}

std::optional<Secret> KeyRing::find_key(std::uint64_t disk_id) const {
  const std::string* content = find_value(files_, disk_id);
  return content == nullptr ? std::nullopt : extract_disk_key(disk_id, *content);
}

std::optional<proto::SealedKey> KeyRing::find_sealed_key(std::uint64_t disk_id) const {
  return is_enabled() && find_key(disk_id)
             ? std::optional(parse_key_file(files_.at(disk_id)).sealed())
             : std::nullopt;
}

bool KeyRing::is_erased(std::uint64_t disk_id) const {
  const std::string* content = find_value(files_, disk_id);
  return content != nullptr && *content == kKeyTombstone;
}

bool KeyRing::is_saved(std::uint64_t disk_id) const {
  return std::ranges::count(inventory_.keys(), disk_id, &proto::SealedKey::disk_id) > 0;
}

std::uint64_t KeyRing::create_key(const std::string& serial) {
  const Secret disk_key = options_.generate_disk_key();
  proto::SealedKey sealed;
  sealed.set_serial(serial);
  put_own_key(std::move(sealed), disk_key);
  return derive_disk_id(disk_key);
}

void KeyRing::put_own_key(proto::SealedKey sealed, const Secret& disk_key) {
  sealed.set_disk_id(derive_disk_id(disk_key));
  sealed.set_server_id(options_.server_id);
  sealed.set_recovery_public_key(recovery_public_key_);
  sealed.set_key_sequence(key_sequence_);
  sealed.set_ciphertext(seal_disk_key(disk_key, recovery_public_key_).value());
  files_[sealed.disk_id()] = encode_key_file(sealed, disk_key);
}

void KeyRing::save_keys(Callback<void> callback) {
  if (is_synchronization_overdue_) {
    loop_.defer_task(lifetime_.guard(
        [callback = std::move(callback)]() mutable { callback(make_timeout_error()); }));
    return;
  }
  waiters_.push_back(std::move(callback));
  start_synchronization();
}

std::optional<proto::KeyHeartbeat> KeyRing::build_heartbeat() const {
  if (inventory_hash_ == 0) {
    return std::nullopt;
  }
  proto::KeyHeartbeat heartbeat;
  heartbeat.set_inventory_hash(inventory_hash_);
  if (delivered_hash_ != inventory_hash_ || !inventory_.error().empty()) {
    *heartbeat.mutable_inventory() = inventory_;
  }
  return heartbeat;
}

void KeyRing::apply_orders(const proto::KeyOrders& orders) {
  delivered_hash_ = orders.inventory_hash();
  // A leader that has not seen this server's key may have lost it in a recovery.
  if (!is_enabled() || (inventory_hash_ != 0 && delivered_hash_ == inventory_hash_)) {
    set_recovery_key(orders.recovery_public_key(), orders.key_sequence());
  }
  if (orders.store_id() == 0 || orders.store_id() != inventory_.store_id()) {
    return;
  }
  bool is_changed = false;
  const auto put_file = [&](std::uint64_t disk_id, const std::string& content) {
    const std::string* known = find_value(files_, disk_id);
    if (disk_id != kStoreIdFileNumber && (known == nullptr || *known != content)) {
      files_[disk_id] = content;
      is_changed = true;
    }
  };
  for (const proto::SealedKey& sealed : orders.keys_to_store()) {
    // A deposed leader may order what its successor has had erased. An own disk's sealed key would
    // replace a file that has the key itself, but was unreadable or is being restored.
    if (!is_erased(sealed.disk_id()) && sealed.server_id() != options_.server_id &&
        !find_key(sealed.disk_id())) {
      put_file(sealed.disk_id(), encode_key_file(sealed, std::nullopt));
    }
  }
  for (const std::uint64_t disk_id : orders.disk_ids_to_erase()) {
    put_file(disk_id, std::string(kKeyTombstone));
  }
  if (is_changed) {
    start_synchronization();
  }
}

void KeyRing::start_synchronization() {
  has_changes_ = is_synchronizing_;
  if (std::exchange(is_synchronizing_, true)) {
    return;
  }
  timer_.start(kSynchronizationTimeout, [this] { handle_timeout(); });
  current_waiters_ = std::exchange(waiters_, {});
  const std::uint64_t new_store_id =
      is_enabled() && !files_.contains(kStoreIdFileNumber) ? loop_.generate_random() | 1U : 0;
  const auto outcome = std::make_shared<std::pair<KeyListing, Result<void>>>();
  loop_.run_in_background(
      [outcome, new_store_id, store = options_.key_store, files = files_]() mutable {
        outcome->second = synchronize_store(*store, std::move(files), new_store_id, outcome->first);
      },
      lifetime_.guard([this, outcome] {
        finish_synchronization(outcome->first, outcome->second);
        notify_waiters(current_waiters_, outcome->second);
      }));
}

void KeyRing::handle_timeout() {
  is_synchronization_overdue_ = true;
  set_inventory(inventory_, make_timeout_error());
  notify_waiters(current_waiters_, make_timeout_error());
  notify_waiters(waiters_, make_timeout_error());
}

void KeyRing::finish_synchronization(const KeyListing& listing, const Result<void>& result) {
  adopt_files(listing.files);
  set_inventory(build_inventory(listing.files, options_.server_id),
                !result || listing.read_errors.empty()
                    ? result
                    : tl::unexpected(listing.read_errors.begin()->second));
  is_synchronizing_ = is_synchronization_overdue_ = false;
  timer_.start(has_changes_ ? Duration() : kSynchronizationInterval,
               [this] { start_synchronization(); });
}

void KeyRing::set_inventory(proto::KeyInventory inventory, const Result<void>& result) {
  if (!result) {
    inventory.set_error(replace_invalid_utf8(result.error().message));
    if (inventory.error() != inventory_.error()) {
      spdlog::error("the disk keys are not saved: {}", inventory.error());
    }
    // A store that cannot be read is not a new one.
    if (inventory.store_id() == 0) {
      inventory.set_store_id(inventory_.store_id());
    }
  }
  inventory.set_recovery_public_key(recovery_public_key_);
  inventory.set_key_sequence(key_sequence_);
  inventory_ = std::move(inventory);
  inventory_hash_ = compute_content_hash(to_byte_span(inventory_.SerializeAsString())) | 1U;
  check_invariants();
}

void KeyRing::check_invariants() const {
  KOBALT_CHECK(is_synchronizing_ || !is_synchronization_overdue_);
  for (const proto::SealedKey& sealed : inventory_.keys()) {
    KOBALT_CHECK(files_.contains(sealed.disk_id()));
  }
}

}  // namespace kobalt
