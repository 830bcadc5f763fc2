// Random faults of the files of a key directory, with restarts of the server.

#include <gtest/gtest.h>

#include <optional>
#include <set>

#include "security/disk_key.h"
#include "server/disk/key_ring.h"
#include "sim/simulated_loop.h"
#include "sim/test_support.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

struct FaultyKeyStore final : KeyStore {
  explicit FaultyKeyStore(Random& source) : random(source) {}

  Result<KeyListing> read_files() override {
    if (has_fault()) {
      return make_error(ErrorCode::kIoError, "the directory cannot be listed");
    }
    KeyListing listing;
    for (const auto& [disk_id, content] : files) {
      if (has_fault()) {
        listing.read_errors.emplace(disk_id, Error{ErrorCode::kIoError, "a read has failed"});
      } else {
        listing.files.emplace(disk_id, content);
      }
    }
    return listing;
  }

  /// A write that fails may have taken effect.
  Result<void> write_file(std::uint64_t disk_id, const std::string& content) override {
    const bool has_failed = has_fault();
    if (!has_failed || random.generate_bool(0.5)) {
      files[disk_id] = content;
    }
    return has_failed ? make_error(ErrorCode::kIoError, "a write has failed") : Result<void>();
  }

  bool has_fault() { return random.generate_bool(fault_probability); }

  Random& random;
  KeyFiles files;
  double fault_probability = 0.3;
};

class KeyRingFaultTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  KeyRingFaultTest() {
    options.server_id = 1;
    options.key_store = store;
    options.generate_disk_key = [this] { return generate_secret(); };
    ring.emplace(loop, options);
  }

  Secret generate_secret() {
    const std::array seed{random.generate_uint64()};
    return derive_secret({}, "test", std::as_bytes(std::span(seed)));
  }

  /// Acts as the leader, which sends the recovery key and a sealed key of another server.
  void exchange_heartbeat(std::uint64_t erased_disk_id = 0) {
    const proto::KeyHeartbeat heartbeat = ring->build_heartbeat().value_or(proto::KeyHeartbeat());
    if (heartbeat.inventory().store_id() != 0) {
      store_ids.insert(heartbeat.inventory().store_id());
    }
    proto::KeyOrders orders;
    orders.set_inventory_hash(heartbeat.inventory_hash());
    orders.set_recovery_public_key(derive_recovery_public_key(recovery_key));
    orders.set_key_sequence(key_sequence);
    orders.set_store_id(store_ids.empty() ? 0 : *store_ids.begin());
    proto::SealedKey& sealed = *orders.add_keys_to_store();
    sealed.set_disk_id(kForeignDiskId);
    sealed.set_server_id(2);
    if (erased_disk_id != 0) {
      orders.add_disk_ids_to_erase(erased_disk_id);
    }
    ring->apply_orders(orders);
  }

  void run_random_step() {
    if (random.generate_bool(0.3)) {
      ring.emplace(loop, options);
    } else if (random.generate_bool(0.2)) {
      recovery_key = generate_secret();
      ++key_sequence;
    } else if (ring->is_enabled() && random.generate_bool(0.4)) {
      const std::uint64_t disk_id = ring->create_key("serial");
      if (run_until_result<void>(scheduler, [&](auto callback) { ring->save_keys(callback); })) {
        saved_keys.emplace(disk_id, ring->find_key(disk_id).value());
      }
    }
    exchange_heartbeat(random.generate_bool(0.05) ? kForeignDiskId : 0);
    scheduler.run_for(random.generate_duration(1ms, 3s));
  }

  [[nodiscard]] bool has_tombstone() const {
    return store->files.contains(kForeignDiskId) &&
           store->files.at(kForeignDiskId) == kKeyTombstone;
  }

  static constexpr std::uint64_t kForeignDiskId = 77;

  Scheduler scheduler{GetParam()};
  Random& random = scheduler.get_random();
  SimulatedLoop loop{scheduler};
  std::shared_ptr<FaultyKeyStore> store = std::make_shared<FaultyKeyStore>(random);
  ServerOptions options;
  std::optional<KeyRing> ring;
  Secret recovery_key = generate_secret();
  std::uint64_t key_sequence = 0;
  std::map<std::uint64_t, Secret> saved_keys;
  std::set<std::uint64_t> store_ids;
};

TEST_P(KeyRingFaultTest, SavedKeysTombstonesAndTheStoreIdSurvive) {
  for (int step = 0; step < 60; ++step) {
    const bool had_tombstone = has_tombstone();
    run_random_step();
    ASSERT_TRUE(has_tombstone() || !had_tombstone) << "step=" << step;
    ASSERT_LE(store_ids.size(), 1) << "step=" << step;
  }
  store->fault_probability = 0;
  for (int round = 0; round < 4; ++round) {
    scheduler.run_for(3s);
    exchange_heartbeat();
  }
  EXPECT_EQ(store_ids.size(), 1);
  for (const auto& [disk_id, disk_key] : saved_keys) {
    EXPECT_EQ(ring->find_key(disk_id), disk_key);
    proto::KeyFile file;
    ASSERT_TRUE(file.ParseFromString(store->files.at(disk_id)));
    EXPECT_EQ(unseal_disk_key(file.sealed().ciphertext(), recovery_key, disk_id), disk_key);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeyRingFaultTest, testing::Range<std::uint64_t>(1, 31));

}  // namespace
}  // namespace kobalt
