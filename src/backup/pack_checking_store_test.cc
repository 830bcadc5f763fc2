#include "backup/pack_checking_store.h"

#include <gtest/gtest.h>

namespace kobalt {
namespace {

constexpr const char* kFirstKey = "packs/1/1-0";
constexpr const char* kSecondKey = "packs/1/1-1";

using FailurePredicate = std::function<bool(const std::string& key)>;

/// Has two packs. A request fails with kUnavailable if `should_fail` accepts its key or prefix.
class FailingStore final : public ObjectStore {
 public:
  explicit FailingStore(FailurePredicate should_fail) : should_fail_(std::move(should_fail)) {}

  Result<void> put_object(const std::string& key, ByteSpan /*data*/) override {
    return check_request(key);
  }
  Result<std::string> get_object(const std::string& key,
                                 std::optional<ByteRange> /*range*/) override {
    return check_request(key).map([&] { return key; });
  }
  Result<void> delete_object(const std::string& key) override { return check_request(key); }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             std::size_t /*max_count*/) override {
    return check_request(prefix).map(
        [] { return std::vector<std::string>{kFirstKey, kSecondKey}; });
  }

 private:
  Result<void> check_request(const std::string& key) {
    return should_fail_(key) ? make_error(ErrorCode::kUnavailable, "cannot access {}", key)
                             : Result<void>();
  }

  FailurePredicate should_fail_;
};

std::unique_ptr<ObjectStore> make_store(FailurePredicate should_fail, bool will_retry_job = false) {
  return make_pack_checking_store(std::make_unique<FailingStore>(std::move(should_fail)),
                                  will_retry_job);
}

TEST(PackCheckingStoreTest, UnreadablePackIsDamagedAndIsNotRequestedAgain) {
  int failure_count = 0;
  const auto store =
      make_store([&](const std::string& key) { return key == kFirstKey && ++failure_count > 0; });

  EXPECT_EQ(get_error_code(store->get_object(kFirstKey, {})), ErrorCode::kCorrupted);
  EXPECT_EQ(get_error_code(store->get_object(kFirstKey, {})), ErrorCode::kCorrupted);
  EXPECT_EQ(failure_count, 2);
  EXPECT_TRUE(store->get_object(kSecondKey, {}));
}

TEST(PackCheckingStoreTest, TransientFailureBeforeAnOutageIsNoDamage) {
  for (int start_index = 0; start_index < 8; ++start_index) {
    int request_index = -1;
    const auto store = make_store([&](const std::string& /*key*/) {
      ++request_index;
      return request_index == 0 || request_index >= start_index;
    });

    EXPECT_NE(get_error_code(store->get_object(kFirstKey, {})), ErrorCode::kCorrupted)
        << start_index;
  }
}

TEST(PackCheckingStoreTest, UnavailablePackIsNoDamageWhileTheJobHasRetries) {
  const auto store = make_store([](const std::string& key) { return key == kFirstKey; },
                                /*will_retry_job=*/true);

  EXPECT_EQ(get_error_code(store->get_object(kFirstKey, {})), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace kobalt
