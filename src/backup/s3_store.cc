#include "backup/s3_store.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/sha.h>

#include <array>
#include <atomic>
#include <boost/property_tree/ini_parser.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <mutex>
#include <regex>
#include <sstream>
#include <thread>

#include "backup/pack_checking_store.h"
#include "backup/secret_file.h"
#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

using PropertyTree = boost::property_tree::ptree;
using CurlHandle = OpenSslPointer<CURL, curl_easy_cleanup>;

constexpr int kMaxAttemptCount = 7;
constexpr std::chrono::milliseconds kFirstRetryDelay{100};
constexpr std::chrono::milliseconds kMaxRetryDelay{3200};
/// A failed request aborts the backup, so it is repeated for longer once data would be discarded.
constexpr std::chrono::seconds kUploadRetryTimeout{60};
constexpr std::size_t kMinDiscardedBytes = 1 << 20;
constexpr long kConnectTimeoutSeconds = 10;
constexpr long kStallTimeoutSeconds = 30;
constexpr long kTransferBufferBytes = 512 << 10;
constexpr std::size_t kMaxPageKeyCount = 1000;

struct S3Credentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
};

struct S3Request {
  std::string method;
  /// Follows the bucket. libcurl signs it as it is, so it must be in canonical form.
  std::string resource;
  ByteSpan body;
  std::optional<ByteRange> range;
  bool keeps_existing = false;
};

struct S3Response {
  long status = 0;
  std::string body;
};

Result<S3Credentials> read_credentials(const std::string& path) {
  return read_secret_file(path).and_then([&](const std::string& text) -> Result<S3Credentials> {
    try {
      // As in the AWS tools, a colon is a delimiter too, and the case of the keys is ignored.
      static const std::regex kColonPattern(R"((^|\n)([\w \t]+):)");
      std::istringstream stream(std::regex_replace(text, kColonPattern, "$1$2="));
      boost::property_tree::iptree profiles;
      boost::property_tree::read_ini(stream, profiles);
      const auto& profile =
          profiles.size() == 1 ? profiles.front().second : profiles.get_child("default");
      return S3Credentials{profile.get<std::string>("aws_access_key_id"),
                           profile.get<std::string>("aws_secret_access_key"),
                           profile.get("aws_session_token", "")};
    } catch (const boost::property_tree::ini_parser_error& error) {
      return make_error(ErrorCode::kInvalidArgument, "{}, line {}: {}", path, error.line(),
                        error.message());
    } catch (const boost::property_tree::ptree_error&) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} needs a [default] section with aws_access_key_id and "
                        "aws_secret_access_key",
                        path);
    }
  });
}

/// Returns an empty tree if `text` is malformed.
PropertyTree parse_xml(const std::string& text) {
  std::istringstream stream(text);
  PropertyTree tree;
  try {
    boost::property_tree::read_xml(stream, tree);
  } catch (const boost::property_tree::ptree_error&) {
    tree.clear();
  }
  return tree;
}

std::string compute_sha256_hex(ByteSpan data) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(), digest.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

std::size_t receive_bytes(char* data, std::size_t /*size*/, std::size_t count, std::string* body) {
  return body->size() + count > ObjectStore::kMaxObjectBytes ? 0
                                                             : (body->append(data, count), count);
}

std::size_t send_bytes(char* data, std::size_t /*size*/, std::size_t count, ByteSpan* remaining) {
  count = std::min(count, remaining->size());
  copy_bytes(remaining->first(count), reinterpret_cast<std::byte*>(data));
  *remaining = remaining->subspan(count);
  return count;
}

int poll_cancellation(const ObjectStoreOptions* options, curl_off_t /*download_total*/,
                      curl_off_t /*downloaded*/, curl_off_t /*upload_total*/,
                      curl_off_t /*uploaded*/) {
  return options->check_cancellation() ? 0 : 1;
}

ErrorCode classify_failure(long status, const std::string& code) {
  if (code == "NoSuchKey") {
    return ErrorCode::kNotFound;
  }
  if (status == 507 || code.find("Quota") != std::string::npos) {
    return ErrorCode::kNoSpace;
  }
  if (status == 412) {
    return ErrorCode::kAlreadyExists;
  }
  if (status == 501) {
    return ErrorCode::kUnsupported;
  }
  // After ExpiredToken, the job's next attempt reads the credentials file again.
  if (status >= 500 || status == 307 || status == 408 || status == 409 || status == 429 ||
      code == "RequestTimeout" || code == "ExpiredToken" || code == "XAmzContentSHA256Mismatch") {
    return ErrorCode::kUnavailable;
  }
  return status == 401 || status == 403 ? ErrorCode::kPermissionDenied
                                        : ErrorCode::kFailedPrecondition;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(ObjectStoreOptions options, S3Credentials credentials, std::string bucket_url,
          std::string key_prefix)
      : options_(std::move(options)),
        credentials_(std::move(credentials)),
        bucket_url_(std::move(bucket_url)),
        key_prefix_(std::move(key_prefix)),
        signature_scope_(fmt::format("aws:amz:{}:s3",
                                     options_.region.empty() ? "us-east-1" : options_.region)) {}

  Result<void> put_object(const std::string& key, ByteSpan data) override {
    return send_with_retries({"PUT", "/" + key_prefix_ + key, data}).map([](const auto&) {});
  }

  Result<void> create_object(const std::string& key, ByteSpan data) override {
    const Result<std::string> result =
        send_with_retries({"PUT", "/" + key_prefix_ + key, data, {}, /*keeps_existing=*/true});
    if (result || result.error().code == ErrorCode::kAlreadyExists) {
      return {};
    }
    return result.error().code == ErrorCode::kUnsupported ? put_object(key, data)
                                                          : forward_error(result);
  }

  Result<std::string> get_object(const std::string& key, std::optional<ByteRange> range) override {
    return send_with_retries({"GET", "/" + key_prefix_ + key, {}, range});
  }

  Result<void> delete_object(const std::string& key) override {
    const Result<std::string> result = send_with_retries({"DELETE", "/" + key_prefix_ + key});
    return result || result.error().code == ErrorCode::kNotFound ? Result<void>()
                                                                 : forward_error(result);
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix,
                                             std::size_t max_count) override {
    const auto encode_text = [](const std::string& text) {
      const OpenSslPointer<char, curl_free> encoded(curl_easy_escape(nullptr, text.c_str(), 0));
      return std::string(encoded.get());
    };
    std::vector<std::string> keys;
    std::string token;
    for (bool is_truncated = true; is_truncated && keys.size() < max_count;) {
      const Result<std::string> page = send_with_retries(
          {"GET",
           fmt::format("?{}list-type=2&max-keys={}&prefix={}",
                       token.empty() ? "" : "continuation-token=" + encode_text(token) + "&",
                       std::min(max_count, kMaxPageKeyCount), encode_text(key_prefix_ + prefix))});
      if (!page) {
        return forward_error(page);
      }
      const PropertyTree result = parse_xml(*page).get_child("ListBucketResult", PropertyTree());
      for (const auto& [tag, element] : result) {
        if (const std::string key = element.get("Key", "");
            tag == "Contents" && key.starts_with(key_prefix_)) {
          keys.push_back(key.substr(key_prefix_.size()));
        }
      }
      is_truncated = result.get("IsTruncated", true);
      const std::string previous_token =
          std::exchange(token, result.get("NextContinuationToken", ""));
      if (is_truncated && (token.empty() || token == previous_token)) {
        return make_error(ErrorCode::kUnavailable, "{} has sent an incomplete listing of {}",
                          bucket_url_, prefix);
      }
    }
    return keys;
  }

 private:
  Result<std::string> send_with_retries(const S3Request& request) {
    const std::string body_hash = compute_sha256_hex(request.body);
    const auto deadline = std::chrono::steady_clock::now() + kUploadRetryTimeout;
    std::chrono::milliseconds delay = kFirstRetryDelay;
    for (int attempt = 1;; ++attempt) {
      Result<std::string> result =
          options_.check_cancellation()
              .and_then([&] { return send_request(request, body_hash); })
              .and_then([&](S3Response response) { return extract_body(request, response); });
      if (get_error_code(result) != ErrorCode::kUnavailable) {
        if (result || result.error().code == ErrorCode::kNotFound) {
          options_.record_response();
        }
        uploaded_bytes_ += result ? request.body.size() : 0;
        return result;
      }
      if (attempt >= kMaxAttemptCount &&
          (uploaded_bytes_ < kMinDiscardedBytes || std::chrono::steady_clock::now() >= deadline)) {
        uploaded_bytes_ = 0;
        return result;
      }
      std::this_thread::sleep_for(std::exchange(delay, std::min(2 * delay, kMaxRetryDelay)));
    }
  }

  Result<std::string> extract_body(const S3Request& request, S3Response& response) const {
    if (request.range && response.status == 416) {
      return std::string();
    }
    if (request.range && response.status == 200) {
      return response.body.substr(std::min(request.range->offset_bytes, response.body.size()),
                                  request.range->size_bytes);
    }
    if (response.status / 100 == 2) {
      return std::move(response.body);
    }
    const PropertyTree error = parse_xml(response.body);
    const std::string code = error.get("Error.Code", "");
    return make_error(classify_failure(response.status, code), "{} {}{}: HTTP {} {}: {}",
                      request.method, bucket_url_, request.resource, response.status, code,
                      error.get("Error.Message", "no S3 error message"));
  }

  Result<S3Response> send_request(const S3Request& request, const std::string& body_hash) {
    CurlHandle handle = take_handle();
    CURL* curl = handle.get();
    OpenSslPointer<curl_slist, curl_slist_free_all> headers;
    const auto add_header = [&](const std::string& header) {
      headers.reset(curl_slist_append(headers.release(), header.c_str()));
    };
    add_header("x-amz-content-sha256: " + body_hash);
    if (!credentials_.session_token.empty()) {
      add_header("x-amz-security-token: " + credentials_.session_token);
    }
    if (request.keeps_existing) {
      add_header("If-None-Match: *");
    }
    S3Response response;
    ByteSpan remaining = request.body;
    curl_easy_setopt(curl, CURLOPT_URL, (bucket_url_ + request.resource).c_str());
    curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response.body);
    if (request.method == "PUT") {
      curl_easy_setopt(curl, CURLOPT_UPLOAD, 1L);
      curl_easy_setopt(curl, CURLOPT_READDATA, &remaining);
      curl_easy_setopt(curl, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(remaining.size()));
    }
    if (request.range) {
      const std::string range =
          fmt::format("{}-{}", request.range->offset_bytes, request.range->get_end() - 1);
      curl_easy_setopt(curl, CURLOPT_RANGE, range.c_str());
      response.body.reserve(std::min(request.range->size_bytes, kMaxObjectBytes));
    }
    if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
      return make_error(code == CURLE_PEER_FAILED_VERIFICATION ? ErrorCode::kFailedPrecondition
                                                               : ErrorCode::kUnavailable,
                        "{} {}{}: {}", request.method, bucket_url_, request.resource,
                        curl_easy_strerror(code));
    }
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &response.status);
    curl_easy_reset(curl);
    const std::scoped_lock lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    return response;
  }

  /// Returns a handle with the options that all requests share. An idle one has a connection.
  CurlHandle take_handle() {
    const std::scoped_lock lock(mutex_);
    if (idle_handles_.empty()) {
      idle_handles_.emplace_back(curl_easy_init());
    }
    CurlHandle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    CURL* curl = handle.get();
    curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, signature_scope_.c_str());
    curl_easy_setopt(curl, CURLOPT_USERNAME, credentials_.access_key.c_str());
    curl_easy_setopt(curl, CURLOPT_PASSWORD, credentials_.secret_key.c_str());
    curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    curl_easy_setopt(curl, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
    curl_easy_setopt(curl, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
    curl_easy_setopt(curl, CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, receive_bytes);
    curl_easy_setopt(curl, CURLOPT_READFUNCTION, send_bytes);
    curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, poll_cancellation);
    curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &options_);
    return handle;
  }

  ObjectStoreOptions options_;
  S3Credentials credentials_;
  std::string bucket_url_;
  /// Empty, or ends with a slash.
  std::string key_prefix_;
  std::string signature_scope_;
  /// Since the last request that was given up.
  std::atomic<std::size_t> uploaded_bytes_ = 0;
  std::mutex mutex_;
  std::vector<CurlHandle> idle_handles_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(const ObjectStoreOptions& options) {
  constexpr std::size_t kMaxUrlBytes = 512;
  static const std::regex kUrlPattern(R"(s3://([\w.-]+)((/[\w-][\w.-]*)*)/?)");
  static const std::regex kEndpointPattern(R"((https?://[\w.:\[\]-]+)/?)");
  static const std::regex kRegionPattern(R"([\w-]*)");
  std::smatch url;
  std::smatch endpoint;
  if (options.url.size() > kMaxUrlBytes || !std::regex_match(options.url, url, kUrlPattern)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the URL '{}' is not s3://BUCKET/PREFIX with letters, digits, '.', '_' and '-'",
        options.url);
  }
  if (options.endpoint.size() > kMaxUrlBytes ||
      !std::regex_match(options.endpoint, endpoint, kEndpointPattern) ||
      options.credentials_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an S3 target needs --endpoint http[s]://HOST[:PORT] and --credentials-file");
  }
  if (options.region.size() > kMaxUrlBytes || !std::regex_match(options.region, kRegionPattern)) {
    return make_error(ErrorCode::kInvalidArgument, "the region '{}' is invalid", options.region);
  }
  static const CURLcode kInitialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  KOBALT_CHECK(kInitialization == CURLE_OK);
  return read_credentials(options.credentials_path)
      .map([&](S3Credentials credentials) -> std::unique_ptr<ObjectStore> {
        return make_pack_checking_store(
            std::make_unique<S3Store>(options, std::move(credentials),
                                      endpoint.str(1) + "/" + url.str(1),
                                      (url.str(2) + "/").substr(1)),
            options.will_retry_job);
      });
}

}  // namespace kobalt
