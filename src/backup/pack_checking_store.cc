#include "backup/pack_checking_store.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace kobalt {
namespace {

/// An outage may end before the first probe, so the second failure lies between two probes.
constexpr int kFailedReadCount = 2;
/// A pack, its suspect mark, and another pack.
constexpr std::size_t kListedKeyCount = 3;
constexpr std::size_t kProbeCount = 2;

/// A key, and the offset of a byte that is expected to be readable.
using Probe = std::pair<const std::string, std::uint64_t>;

bool has_response(const Result<std::string>& object) {
  return object || object.error().code == ErrorCode::kNotFound;
}

/// Suspect marks and partial files have a suffix.
bool is_pack_key(const std::string& key) {
  return key.starts_with("packs/") && key.find('.') == std::string::npos;
}

class PackCheckingStore final : public ObjectStore {
 public:
  PackCheckingStore(std::unique_ptr<ObjectStore> store, bool will_retry_job)
      : store_(std::move(store)), will_retry_job_(will_retry_job) {}

  Result<std::string> get_object(const std::string& key, std::optional<ByteRange> range) override {
    if (!is_pack_key(key)) {
      return store_->get_object(key, range);
    }
    if (const std::scoped_lock lock(mutex_); errors_by_key_.contains(key)) {
      return tl::unexpected(errors_by_key_.at(key));
    }
    for (int read_count = 1;; ++read_count) {
      Result<std::string> object = store_->get_object(key, range);
      if (const std::scoped_lock lock(mutex_); object && probes_.size() < kProbeCount) {
        probes_.try_emplace(key, range.value_or(ByteRange()).offset_bytes);
      }
      if (has_response(object) ||
          (will_retry_job_ && object.error().code == ErrorCode::kUnavailable) ||
          !can_read_other_pack(key)) {
        return object;
      }
      if (read_count == kFailedReadCount) {
        object = make_error(ErrorCode::kCorrupted, "object {} is unreadable: {}", key,
                            object.error().message);
        const std::scoped_lock lock(mutex_);
        errors_by_key_.try_emplace(key, object.error());
        return object;
      }
    }
  }

  Result<void> put_object(const std::string& key, ByteSpan data) override {
    return store_->put_object(key, data);
  }
  Result<void> create_object(const std::string& key, ByteSpan data) override {
    return store_->create_object(key, data);
  }
  Result<void> delete_object(const std::string& key) override { return store_->delete_object(key); }
  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             std::size_t max_count) override {
    return store_->list_keys(prefix, max_count);
  }
  void expect_descriptor(const std::string& content) override {
    store_->expect_descriptor(content);
  }

 private:
  /// Selects the descriptor if the family of `failed_key` has no other pack.
  Result<Probe> select_probe(const std::string& failed_key) {
    {
      const std::scoped_lock lock(mutex_);
      for (const Probe& probe : probes_) {
        if (probe.first != failed_key && !errors_by_key_.contains(probe.first)) {
          return probe;
        }
      }
    }
    return store_->list_keys(failed_key.substr(0, failed_key.rfind('/') + 1), kListedKeyCount)
        .map([&](const std::vector<std::string>& keys) {
          const auto other = std::ranges::find_if(
              keys, [&](const std::string& key) { return key != failed_key && is_pack_key(key); });
          return Probe(other == keys.end() ? std::string(kDescriptorKey) : *other, 0);
        });
  }

  bool can_read_other_pack(const std::string& failed_key) {
    const Result<Probe> probe = select_probe(failed_key);
    return probe && has_response(store_->get_object(probe->first, ByteRange{probe->second, 1}));
  }

  std::unique_ptr<ObjectStore> store_;
  bool will_retry_job_;
  std::mutex mutex_;
  /// The first packs that were read.
  std::map<std::string, std::uint64_t> probes_;
  std::map<std::string, Error> errors_by_key_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_pack_checking_store(std::unique_ptr<ObjectStore> store,
                                                      bool will_retry_job) {
  return std::make_unique<PackCheckingStore>(std::move(store), will_retry_job);
}

}  // namespace kobalt
