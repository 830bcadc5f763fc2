#include "monitor/keys/key_custody.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/content_hash.h"
#include "base/label.h"
#include "base/map_lookup.h"
#include "base/mutation.h"
#include "monitor/servers/disk_listing.h"
#include "monitor/servers/disk_records.h"
#include "monitor/servers/registration.h"
#include "security/disk_key.h"

namespace kobalt {
namespace {

/// An update visits every key, so its interval grows with the number of servers.
constexpr Duration kUpdateIntervalPerStore = std::chrono::milliseconds(5);

std::string describe_destruction(ServerId owner_id, const proto::DiskKeyRecord& key) {
  std::string detail = fmt::format("serial {} of server {}; every copy of its key is erased",
                                   key.serial().empty() ? "unknown" : key.serial(), owner_id);
  if (!key.attested_server_ids().empty()) {
    detail += fmt::format(", on server {} by an operator's statement",
                          fmt::join(key.attested_server_ids(), ", "));
  }
  return detail;
}

/// Returns whether the server has its key from a change that a recovery has lost.
bool has_lost_recovery_key(const proto::DiskEncryption& encryption,
                           const proto::KeyInventory& inventory) {
  return encryption.may_be_outdated() && inventory.key_sequence() > encryption.key_sequence() &&
         seal_disk_key({}, inventory.recovery_public_key()) &&
         !is_mutated("keys_recovery_undoes_replacement");
}

/// Returns the number of different values of `label`, such as the rack.
std::size_t count_labels(const std::vector<const ServerEntry*>& servers,
                         std::string ServerEntry::* label) {
  absl::flat_hash_set<std::string_view> values;
  for (const ServerEntry* server : servers) {
    values.insert(server->*label);
  }
  return values.size();
}

void log_encryption(ChangeDraft& draft, const proto::DiskEncryption& encryption,
                    std::string_view remark) {
  draft.log_action(
      {"cluster.encrypt", "cluster",
       fmt::format("recovery key {}{}",
                   absl::BytesToHexString(encryption.recovery_public_key().substr(0, 8)), remark)});
}

}  // namespace

const std::string& KeyCustody::get_recovery_public_key() const {
  const std::string& stored = state_.get_disk_encryption().recovery_public_key();
  return stored.empty() && state_.is_enabled(Feature::kDiskEncryption)
             ? options_.recovery_public_key
             : stored;
}

void KeyCustody::amend_registration(ServerId server_id, proto::Registration& registration) const {
  registration.set_recovery_public_key(get_recovery_public_key());
  const proto::ServerRecord* record = find_value(state_.get_servers(), server_id);
  if (record != nullptr && !get_recovery_public_key().empty()) {
    for (const std::uint64_t disk_id : record->removed_disk_ids()) {
      if (has_left(*record, disk_id)) {
        registration.add_retired_disk_ids(disk_id);
      }
    }
  }
}

void KeyCustody::record_heartbeat(ServerId server_id, const proto::KeyHeartbeat& heartbeat) {
  if (heartbeat.has_inventory()) {
    stores_[server_id] = {heartbeat.inventory_hash(), heartbeat.inventory()};
  }
}

std::optional<proto::KeyOrders> KeyCustody::build_orders(ServerId server_id,
                                                         bool is_established) const {
  const Store* store = find_value(stores_, server_id);
  if (store == nullptr && get_recovery_public_key().empty()) {
    return std::nullopt;
  }
  const proto::KeyOrders* pending = find_value(orders_, server_id);
  proto::KeyOrders orders = pending == nullptr ? proto::KeyOrders() : *pending;
  const proto::DiskEncryption& encryption = state_.get_disk_encryption();
  if (is_established &&
      (store == nullptr || !has_lost_recovery_key(encryption, store->inventory))) {
    orders.set_recovery_public_key(get_recovery_public_key());
    orders.set_key_sequence(encryption.key_sequence());
  }
  orders.set_inventory_hash(store == nullptr ? 0 : store->inventory_hash);
  return orders;
}

const proto::KeyInventory* KeyCustody::find_inventory(ServerId server_id) const {
  const Store* store = find_value(stores_, server_id);
  return store == nullptr ? nullptr : &store->inventory;
}

const proto::SealedKey* KeyCustody::find_sealed_key(const proto::KeyCopy& copy,
                                                    std::uint64_t disk_id) const {
  const proto::KeyInventory* inventory = find_inventory(copy.server_id());
  if (inventory == nullptr || inventory->store_id() != copy.store_id()) {
    return nullptr;
  }
  const auto sealed = std::ranges::find(inventory->keys(), disk_id, &proto::SealedKey::disk_id);
  return sealed == inventory->keys().end() ? nullptr : &*sealed;
}

proto::KeyCopyState KeyCustody::get_copy_state(const proto::KeyCopy& copy,
                                               std::uint64_t disk_id) const {
  const proto::KeyInventory* inventory = find_inventory(copy.server_id());
  if (!state_.get_map().servers.contains(copy.server_id()) ||
      (inventory != nullptr && inventory->store_id() != 0 &&
       inventory->store_id() != copy.store_id())) {
    return proto::KEY_COPY_DETACHED;
  }
  if (!tracker_.is_up(copy.server_id())) {
    return state_.get_servers().at(copy.server_id()).is_replaced() ? proto::KEY_COPY_DETACHED
                                                                   : proto::KEY_COPY_OFFLINE;
  }
  const proto::SealedKey* sealed = find_sealed_key(copy, disk_id);
  return sealed != nullptr && sealed->recovery_public_key() == get_recovery_public_key()
             ? proto::KEY_COPY_STORED
             : proto::KEY_COPY_PENDING;
}

const proto::SealedKey* KeyCustody::find_source(ServerId owner_id,
                                                const proto::DiskKeyRecord& key) const {
  const proto::SealedKey* source = nullptr;
  for (const proto::KeyCopy& copy : key.copies()) {
    const proto::SealedKey* sealed = find_sealed_key(copy, key.disk_id());
    if (sealed != nullptr && sealed->recovery_public_key() == get_recovery_public_key() &&
        (source == nullptr || copy.server_id() == owner_id)) {
      source = sealed;
    }
  }
  return source;
}

bool KeyCustody::has_later_recovery_key(ServerId server_id) const {
  const proto::KeyInventory* inventory = find_inventory(server_id);
  return inventory != nullptr && has_lost_recovery_key(state_.get_disk_encryption(), *inventory);
}

bool KeyCustody::is_holder_lost(ServerId server_id) const {
  return !tracker_.is_up(server_id) && tracker_.get_silence(server_id) >= options_.rebuild_delay &&
         !state_.get_servers().at(server_id).is_in_maintenance();
}

bool KeyCustody::can_hold_keys(ServerId server_id, const Store& store) const {
  return state_.get_map().servers.contains(server_id) && tracker_.is_up(server_id) &&
         store.inventory.store_id() != 0 && store.inventory.error().empty();
}

void KeyCustody::count_failure_domains() {
  std::vector<const ServerEntry*> servers;
  for (const auto& [server_id, store] : stores_) {
    if (can_hold_keys(server_id, store)) {
      servers.push_back(&state_.get_map().servers.at(server_id));
    }
  }
  site_count_ = count_labels(servers, &ServerEntry::site);
  rack_count_ = count_labels(servers, &ServerEntry::rack);
}

std::optional<ServerId> KeyCustody::select_holder(ServerId owner_id,
                                                  const proto::DiskKeyRecord& key) const {
  const auto& servers = state_.get_map().servers;
  const ServerEntry* owner = find_value(servers, owner_id);
  if (owner == nullptr) {
    return std::nullopt;
  }
  std::vector<const ServerEntry*> holders{owner};
  for (const proto::KeyCopy& copy : key.copies()) {
    const proto::KeyInventory* inventory = find_inventory(copy.server_id());
    const bool is_unable_to_store = inventory != nullptr && !inventory->error().empty() &&
                                    find_sealed_key(copy, key.disk_id()) == nullptr;
    if (get_copy_state(copy, key.disk_id()) != proto::KEY_COPY_DETACHED && !is_unable_to_store &&
        !is_holder_lost(copy.server_id()) && servers.at(copy.server_id()).host != owner->host) {
      holders.push_back(&servers.at(copy.server_id()));
    }
  }
  // An erased copy leaves a tombstone for good, so a copy is added and none is moved.
  const bool lacks_copy = holders.size() <= kSealedCopyCount;
  const bool lacks_site =
      count_labels(holders, &ServerEntry::site) < std::min(site_count_, kSealedCopyCount + 1);
  const bool lacks_rack =
      count_labels(holders, &ServerEntry::rack) < std::min(rack_count_, kSealedCopyCount + 1);
  if (!lacks_copy && !lacks_site && !lacks_rack) {
    return std::nullopt;
  }
  std::optional<std::tuple<std::ptrdiff_t, std::ptrdiff_t, std::uint64_t, ServerId>> best;
  for (const auto& [server_id, store] : stores_) {
    const ServerEntry* entry = find_value(servers, server_id);
    if (!can_hold_keys(server_id, store) ||
        absl::c_linear_search(store.inventory.erased_disk_ids(), key.disk_id()) ||
        std::ranges::count(holders, entry->host, &ServerEntry::host) > 0) {
      continue;
    }
    // All keys of a server rank the holders alike, so that few stores have to confirm an erasure.
    const std::array pair{owner_id, server_id};
    const std::tuple rank(std::ranges::count(holders, entry->site, &ServerEntry::site),
                          std::ranges::count(holders, entry->rack, &ServerEntry::rack),
                          compute_content_hash(std::as_bytes(std::span(pair))), server_id);
    const bool is_useful = lacks_copy || (lacks_site && std::get<0>(rank) == 0) ||
                           (lacks_rack && std::get<1>(rank) == 0);
    if (is_useful && (!best || rank < *best)) {
      best = rank;
    }
  }
  return best ? std::optional(std::get<3>(*best)) : std::nullopt;
}

bool KeyCustody::is_copy_erased(const proto::KeyCopy& copy, std::uint64_t disk_id) const {
  const proto::KeyInventory* inventory = find_inventory(copy.server_id());
  if (is_mutated("keys_silent_copy_counts_as_erased") && !tracker_.is_up(copy.server_id())) {
    return true;
  }
  // That a store lacks the key proves nothing, because an order to store it may be on its way.
  return inventory != nullptr &&
         (inventory->store_id() == copy.store_id() || is_mutated("keys_ignore_store_id")) &&
         absl::c_linear_search(inventory->erased_disk_ids(), disk_id);
}

proto::KeyCopy KeyCustody::make_copy(ServerId server_id) const {
  proto::KeyCopy copy;
  copy.set_server_id(server_id);
  copy.set_store_id(stores_.at(server_id).inventory.store_id());
  copy.set_host(state_.get_map().servers.at(server_id).host);
  return copy;
}

void KeyCustody::record_reported_copies(ChangeDraft& draft, ServerId holder_id) const {
  const proto::KeyCopy copy = make_copy(holder_id);
  const auto is_same_store = [&](const proto::KeyCopy& other) {
    return other.server_id() == copy.server_id() && other.store_id() == copy.store_id();
  };
  for (const proto::SealedKey& sealed : stores_.at(holder_id).inventory.keys()) {
    const auto owner_id = static_cast<ServerId>(sealed.server_id());
    const proto::ServerRecord* owner = draft.find_record(owner_id);
    if (owner == nullptr ||
        !(is_registered(*owner, sealed.disk_id()) || has_left(*owner, sealed.disk_id()))) {
      continue;
    }
    const proto::DiskKeyRecord* known = find_key_record(*owner, sealed.disk_id());
    if (known != nullptr && std::ranges::any_of(known->copies(), is_same_store)) {
      continue;
    }
    auto& keys = *draft.edit_record(owner_id).mutable_disk_keys();
    const auto found = std::ranges::find(keys, sealed.disk_id(), &proto::DiskKeyRecord::disk_id);
    proto::DiskKeyRecord& key = found == keys.end() ? *keys.Add() : *found;
    key.set_disk_id(sealed.disk_id());
    if (key.serial().empty() && is_valid_label(sealed.serial())) {
      key.set_serial(sealed.serial());
    }
    *key.add_copies() = copy;
  }
}

bool KeyCustody::update_key(const proto::ServerRecord& owner, proto::DiskKeyRecord& key) const {
  const auto owner_id = static_cast<ServerId>(owner.server_id());
  auto& copies = *key.mutable_copies();
  // A key that is not retired has tombstones too, if a recovery has lost its retirement.
  const auto is_erased = [&](const auto& copy) { return is_copy_erased(copy, key.disk_id()); };
  const auto first_erased = std::remove_if(copies.begin(), copies.end(), is_erased);
  bool is_changed = first_erased != copies.end();
  copies.erase(first_erased, copies.end());
  if (key.is_retired()) {
    return is_changed;
  }
  if (has_left(owner, key.disk_id())) {
    // A disk that has left keeps its contents for as long as they might help a salvage.
    key.set_is_retired(is_cluster_fully_replicated(state_, tracker_));
    return is_changed || key.is_retired();
  }
  if (find_source(owner_id, key) != nullptr) {
    while (const std::optional<ServerId> holder_id = select_holder(owner_id, key)) {
      *copies.Add() = make_copy(*holder_id);
      is_changed = true;
    }
  }
  return is_changed;
}

void KeyCustody::add_orders(ServerId owner_id, const proto::DiskKeyRecord& key) {
  const proto::SealedKey* source = find_source(owner_id, key);
  // Only the owner can verify a sealed key, so no other copy, which may be damaged, replaces one.
  const bool is_verified = std::ranges::any_of(key.copies(), [&](const proto::KeyCopy& copy) {
    return copy.server_id() == owner_id && find_sealed_key(copy, key.disk_id()) == source;
  });
  for (const proto::KeyCopy& copy : key.copies()) {
    const proto::KeyInventory* inventory = find_inventory(copy.server_id());
    if (inventory == nullptr ||
        (inventory->store_id() != copy.store_id() && !is_mutated("keys_ignore_store_id"))) {
      continue;
    }
    proto::KeyOrders& orders = orders_[copy.server_id()];
    orders.set_store_id(inventory->store_id());
    const proto::SealedKey* sealed = find_sealed_key(copy, key.disk_id());
    if (key.is_retired()) {
      orders.add_disk_ids_to_erase(key.disk_id());
    } else if (source != nullptr &&
               (sealed == nullptr ||
                (is_verified && sealed->SerializeAsString() != source->SerializeAsString()))) {
      *orders.add_keys_to_store() = *source;
    }
  }
}

void KeyCustody::adopt_lost_recovery_key(ChangeDraft& draft) const {
  // Whoever sets the recovery key can open every disk, so the report of one server is not enough.
  const auto& servers = state_.get_map().servers;
  absl::btree_map<std::pair<std::uint64_t, std::string>, std::vector<ServerId>> reporter_ids;
  for (const auto& [server_id, store] : stores_) {
    if (servers.contains(server_id) &&
        has_lost_recovery_key(draft.get_disk_encryption(), store.inventory)) {
      reporter_ids[{store.inventory.key_sequence(), store.inventory.recovery_public_key()}]
          .push_back(server_id);
    }
  }
  for (const auto& [key, server_ids] : reporter_ids) {
    if (2 * server_ids.size() > std::max(servers.size(), std::size_t{kReplicaCount})) {
      proto::DiskEncryption encryption = draft.get_disk_encryption();
      encryption.set_key_sequence(key.first);
      encryption.set_recovery_public_key(key.second);
      log_encryption(draft, encryption,
                     fmt::format("; restored from {} servers", server_ids.size()));
      draft.set_disk_encryption(encryption);
    }
  }
}

void KeyCustody::update_records(ChangeDraft& draft) {
  adopt_lost_recovery_key(draft);
  if (get_recovery_public_key().empty() || tracker_.get_running_time() < next_update_time_) {
    return;
  }
  next_update_time_ = tracker_.get_running_time() + std::ssize(stores_) * kUpdateIntervalPerStore;
  check_invariants();
  count_failure_domains();
  // Only a server that has registered shows that this is the cluster's state.
  if (draft.get_disk_encryption().recovery_public_key().empty() && !stores_.empty()) {
    proto::DiskEncryption encryption = draft.get_disk_encryption();
    encryption.set_recovery_public_key(get_recovery_public_key());
    draft.set_disk_encryption(encryption);
  }
  for (const auto& [server_id, store] : stores_) {
    if (state_.get_map().servers.contains(server_id) && tracker_.is_up(server_id) &&
        store.inventory.store_id() != 0) {
      record_reported_copies(draft, server_id);
    }
  }
  orders_.clear();
  for (const auto& [server_id, committed] : state_.get_servers()) {
    for (const proto::DiskKeyRecord& key : committed.disk_keys()) {
      add_orders(server_id, key);
    }
    for (int index = draft.find_record(server_id)->disk_keys_size() - 1; index >= 0; --index) {
      proto::DiskKeyRecord key = draft.find_record(server_id)->disk_keys(index);
      const bool is_changed = update_key(*draft.find_record(server_id), key);
      if (key.is_retired() && key.copies().empty()) {
        draft.log_action({"disk.key_destroyed", fmt::format("disk {:016x}", key.disk_id()),
                          describe_destruction(server_id, key)});
        draft.edit_record(server_id).mutable_disk_keys()->DeleteSubrange(index, 1);
      } else if (is_changed) {
        *draft.edit_record(server_id).mutable_disk_keys(index) = std::move(key);
      }
    }
  }
}

void KeyCustody::check_invariants() const {
  for (const auto& [server_id, record] : state_.get_servers()) {
    for (const proto::DiskKeyRecord& key : record.disk_keys()) {
      KOBALT_CHECK(find_key_record(record, key.disk_id()) == &key);
    }
  }
}

Result<proto::Empty> KeyCustody::set_encryption(ChangeDraft& draft,
                                                const proto::SetDiskEncryptionRequest& request) {
  proto::DiskEncryption encryption = request.encryption();
  const std::string& stored_key = draft.get_disk_encryption().recovery_public_key();
  const std::string previous_key = stored_key.empty() ? get_recovery_public_key() : stored_key;
  if (encryption.recovery_public_key().empty()) {
    encryption.set_recovery_public_key(previous_key);
  }
  const std::string& public_key = encryption.recovery_public_key();
  if (!previous_key.empty() && public_key != previous_key && !request.replaces_recovery_key()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster has another recovery key; add --replace-recovery-key to seal "
                      "every disk's key to this one instead");
  }
  if (public_key.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster does not encrypt its disks");
  }
  const bool is_new_key = public_key != previous_key || request.replaces_recovery_key();
  encryption.set_key_sequence(is_new_key ? state_.get_sequence() + 1
                                         : draft.get_disk_encryption().key_sequence());
  encryption.set_may_be_outdated(!is_new_key && draft.get_disk_encryption().may_be_outdated());
  return check_enabled(draft, Feature::kDiskEncryption, "encrypting disks")
      .and_then([&] { return seal_disk_key({}, public_key); })
      .map([&](const std::string& /*ciphertext*/) {
        log_encryption(draft, encryption, encryption.is_paused() ? "; paused" : "");
        draft.set_disk_encryption(encryption);
        return proto::Empty();
      });
}

Result<proto::ForgetKeyCopiesReply> KeyCustody::forget_copies(
    ChangeDraft& draft, const proto::ForgetKeyCopiesRequest& request) {
  const Result<ServerId> holder_id = parse_server_id(request.server_id());
  if (!holder_id || draft.find_record(*holder_id) == nullptr) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist", request.server_id());
  }
  const bool is_in_map = state_.get_map().servers.contains(*holder_id);
  const bool is_down = !is_in_map || tracker_.get_view(*holder_id).liveness == Liveness::kDown;
  const auto is_unreachable = [&](const proto::KeyCopy& copy) {
    return copy.server_id() == *holder_id &&
           (is_down || get_copy_state(copy, 0) == proto::KEY_COPY_DETACHED);
  };
  proto::ForgetKeyCopiesReply reply;
  for (const auto& [owner_id, committed] : state_.get_servers()) {
    for (int index = 0; index < draft.find_record(owner_id)->disk_keys_size(); ++index) {
      if (std::ranges::none_of(draft.find_record(owner_id)->disk_keys(index).copies(),
                               is_unreachable)) {
        continue;
      }
      proto::DiskKeyRecord& key = *draft.edit_record(owner_id).mutable_disk_keys(index);
      auto& copies = *key.mutable_copies();
      const auto first_forgotten = std::remove_if(copies.begin(), copies.end(), is_unreachable);
      reply.set_copy_count(reply.copy_count() + (copies.end() - first_forgotten));
      copies.erase(first_forgotten, copies.end());
      if (!absl::c_linear_search(key.attested_server_ids(), *holder_id)) {
        key.add_attested_server_ids(*holder_id);
      }
    }
  }
  if (is_down) {
    stores_.erase(*holder_id);
  }
  if (reply.copy_count() > 0) {
    draft.log_action({"disk.key_forget", fmt::format("server {}", *holder_id),
                      fmt::format("{} copies of keys are declared erased", reply.copy_count())});
  }
  return reply;
}

proto::ListDiskKeysReply KeyCustody::list_keys(const proto::ListDiskKeysRequest& request) const {
  proto::ListDiskKeysReply reply;
  *reply.mutable_encryption() = state_.get_disk_encryption();
  reply.mutable_encryption()->set_recovery_public_key(get_recovery_public_key());
  for (const auto& [server_id, record] : state_.get_servers()) {
    for (const proto::DiskKeyRecord& key : record.disk_keys()) {
      if (request.server_id() != 0 && request.server_id() != server_id) {
        break;
      }
      proto::ListedKey& listed = *reply.add_keys();
      listed.set_server_id(server_id);
      *listed.mutable_record() = key;
      for (const proto::KeyCopy& copy : key.copies()) {
        listed.add_copy_states(get_copy_state(copy, key.disk_id()));
        const proto::SealedKey* sealed = find_sealed_key(copy, key.disk_id());
        if (request.includes_sealed_keys() && sealed != nullptr && !key.is_retired()) {
          *reply.add_sealed_keys() = *sealed;
        }
      }
    }
  }
  return reply;
}

}  // namespace kobalt
