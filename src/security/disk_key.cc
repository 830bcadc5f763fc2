#include "security/disk_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/byte_codec.h"
#include "config/text_file.h"
#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

constexpr std::string_view kRecoveryKeyPrefix = "kobalt-disk-recovery-key-1:";
constexpr std::size_t kWrappedKeyBytes = sizeof(Secret) + 8;

using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

const unsigned char* get_input(const void* bytes) {
  return static_cast<const unsigned char*>(bytes);
}
unsigned char* get_output(void* bytes) { return static_cast<unsigned char*>(bytes); }

KeyPointer make_private_key(const Secret& key) {
  KeyPointer private_key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, get_input(key.data()), key.size()));
  KOBALT_CHECK(private_key != nullptr);
  return private_key;
}

/// `public_keys` is the ephemeral public key, followed by the recovery key's.
std::optional<Secret> derive_wrapping_key(const Secret& private_key, std::string_view peer_key,
                                          std::string_view public_keys) {
  const KeyPointer own = make_private_key(private_key);
  const KeyPointer peer(EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr,
                                                    get_input(peer_key.data()), peer_key.size()));
  const OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new(own.get(), nullptr));
  Secret shared{};
  std::size_t size_bytes = shared.size();
  if (!peer || !context || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), peer.get()) != 1 ||
      EVP_PKEY_derive(context.get(), get_output(shared.data()), &size_bytes) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  return derive_secret(shared, "disk key wrap", to_byte_span(public_keys));
}

/// RFC 3394. Returns an empty string if unwrapping fails its integrity check.
std::string run_key_wrap(const Secret& wrapping_key, std::string_view input, bool is_wrapping) {
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  std::string output(input.size() + EVP_MAX_BLOCK_LENGTH, '\0');
  int size_bytes = 0;
  if (EVP_CipherInit_ex(context.get(), EVP_aes_256_wrap(), nullptr, get_input(wrapping_key.data()),
                        nullptr, is_wrapping ? 1 : 0) != 1 ||
      EVP_CipherUpdate(context.get(), get_output(output.data()), &size_bytes,
                       get_input(input.data()), static_cast<int>(input.size())) != 1) {
    ERR_clear_error();
    return {};
  }
  output.resize(std::max(size_bytes, 0));
  return output;
}

std::string format_recovery_key(const Secret& key) {
  // The checksum exposes a mistake in a key that was typed from paper.
  const Secret checksum = derive_secret(key, "recovery key checksum");
  return fmt::format("{}{}{}", kRecoveryKeyPrefix,
                     absl::BytesToHexString(std::string(to_string_view(key))),
                     absl::BytesToHexString(std::string(to_string_view(checksum).substr(0, 4))));
}

}  // namespace

std::optional<Secret> parse_secret(std::string_view bytes) {
  if (bytes.size() != sizeof(Secret)) {
    return std::nullopt;
  }
  Secret secret;
  copy_bytes(to_byte_span(bytes), secret.data());
  return secret;
}

std::uint64_t derive_disk_id(const Secret& disk_key) {
  const Secret fingerprint = derive_secret(disk_key, "disk id");
  return ByteReader(fingerprint).read_fixed<std::uint64_t>() | 1U;
}

std::string derive_recovery_public_key(const Secret& recovery_key) {
  std::string public_key(sizeof(Secret), '\0');
  std::size_t size_bytes = public_key.size();
  const int status = EVP_PKEY_get_raw_public_key(make_private_key(recovery_key).get(),
                                                 get_output(public_key.data()), &size_bytes);
  KOBALT_CHECK(status == 1);
  return public_key;
}

Result<std::string> seal_disk_key(const Secret& disk_key, std::string_view recovery_public_key) {
  const Secret ephemeral_key =
      derive_secret(disk_key, "ephemeral key", to_byte_span(recovery_public_key));
  const std::string ephemeral_public_key = derive_recovery_public_key(ephemeral_key);
  const std::optional<Secret> wrapping_key = derive_wrapping_key(
      ephemeral_key, recovery_public_key, ephemeral_public_key + std::string(recovery_public_key));
  if (!wrapping_key) {
    return make_error(ErrorCode::kInvalidArgument, "the recovery key is not an X25519 public key");
  }
  const std::string wrapped = run_key_wrap(*wrapping_key, to_string_view(disk_key), true);
  KOBALT_CHECK(wrapped.size() == kWrappedKeyBytes);
  return ephemeral_public_key + wrapped;
}

std::optional<Secret> unseal_disk_key(std::string_view ciphertext, const Secret& recovery_key,
                                      std::uint64_t disk_id) {
  if (ciphertext.size() != sizeof(Secret) + kWrappedKeyBytes) {
    return std::nullopt;
  }
  const std::string ephemeral_public_key(ciphertext.substr(0, sizeof(Secret)));
  const std::optional<Secret> wrapping_key =
      derive_wrapping_key(recovery_key, ephemeral_public_key,
                          ephemeral_public_key + derive_recovery_public_key(recovery_key));
  const std::optional<Secret> disk_key =
      wrapping_key
          ? parse_secret(run_key_wrap(*wrapping_key, ciphertext.substr(sizeof(Secret)), false))
          : std::nullopt;
  return disk_key && derive_disk_id(*disk_key) == disk_id ? disk_key : std::nullopt;
}

std::filesystem::path get_default_recovery_key_path(const ClusterConfig& config) {
  return std::filesystem::path(config.credential_directory) / "disk-recovery.key";
}

Result<Secret> load_recovery_key(const std::filesystem::path& path) {
  return read_private_file(path).and_then([&](const std::string& text) -> Result<Secret> {
    // A key that was typed from paper may have capitals, spaces and line breaks.
    std::string line = absl::AsciiStrToLower(absl::StripPrefix(text, "\xEF\xBB\xBF"));
    std::erase_if(line, absl::ascii_isspace);
    const std::string digits =
        line.substr(std::min(line.size(), kRecoveryKeyPrefix.size()), 2 * sizeof(Secret));
    const std::optional<Secret> key = parse_secret(absl::HexStringToBytes(digits));
    if (!key || format_recovery_key(*key) != line) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{} is not a disk recovery key, or fails its checksum; expected ASCII text with "
          "`{}` and 72 hexadecimal digits",
          path.string(), kRecoveryKeyPrefix);
    }
    return *key;
  });
}

Result<void> save_recovery_key(const std::filesystem::path& path, const Secret& recovery_key) {
  return write_private_file(path, format_recovery_key(recovery_key) + '\n');
}

Result<std::string> obtain_recovery_public_key(const std::filesystem::path& path) {
  Result<Secret> key = load_recovery_key(path);
  if (get_error_code(key) == ErrorCode::kNotFound) {
    Secret new_key;
    generate_random_bytes(new_key);
    key = save_recovery_key(path, new_key).map([&] { return new_key; });
  }
  return key.map(derive_recovery_public_key);
}

}  // namespace kobalt
