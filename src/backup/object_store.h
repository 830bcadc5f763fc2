#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/byte_range.h"
#include "base/result.h"

namespace kobalt {

inline constexpr const char* kDescriptorKey = "repository";

/// The objects of a backup target. Every method blocks and is thread-safe, and sees the effects of
/// the calls that have returned before it, in any process.
class ObjectStore {
 public:
  static constexpr std::size_t kAllKeys = std::numeric_limits<std::size_t>::max();
  static constexpr std::size_t kMaxObjectBytes = 64 << 20;

  virtual ~ObjectStore() = default;

  /// Atomic and durable.
  virtual Result<void> put_object(const std::string& key, ByteSpan data) = 0;
  /// Like put_object, but keeps an existing object, unless an S3 server lacks conditional writes.
  virtual Result<void> create_object(const std::string& key, ByteSpan data) {
    return put_object(key, data);
  }
  /// Fails with kNotFound. The result is shorter than `range` if the object ends earlier.
  virtual Result<std::string> get_object(const std::string& key,
                                         std::optional<ByteRange> range) = 0;
  /// Succeeds if the object does not exist.
  virtual Result<void> delete_object(const std::string& key) = 0;
  /// Returns the ascending keys that start with `prefix`. If it misses an object that is deleted
  /// meanwhile, it includes each greater key of the same directory that was created before that
  /// deletion and still exists.
  virtual Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                                     std::size_t max_count) = 0;

  /// If the store's path can come to mean another file system, each later request fails with
  /// kUnavailable unless the object kDescriptorKey has this content. Not thread-safe.
  virtual void expect_descriptor(const std::string& /*content*/) {}
};

struct ObjectStoreOptions {
  /// file:///PATH or s3://BUCKET/PREFIX.
  std::string url;
  std::string endpoint;
  std::string region;
  std::string credentials_path;
  /// Thread-safe. An error ends the requests.
  std::function<Result<void>()> check_cancellation = [] { return Result<void>(); };
  /// Thread-safe. Is called for each request that the target answers.
  std::function<void()> record_response = [] {};
  /// If set, a pack whose read fails with kUnavailable does not count as damaged.
  bool will_retry_job = false;
};

inline constexpr std::string_view kDirectoryScheme = "file://";
inline constexpr std::string_view kS3Scheme = "s3://";

}  // namespace kobalt
