#include "security/tls/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <string>

#include "base/result.h"
#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

/// HKDF-Expand-Label with an empty context.
template <typename Output>
Output expand_label(Secret& secret, std::string label) {
  // It is never destroyed, because an application may use libkobalt while it exits.
  // NOLINTNEXTLINE(*-non-const-global-variables)
  static EVP_KDF* const kKdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kKdf));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  Output output{};
  KOBALT_CHECK(context &&
               EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(output.data()),
                              output.size(), parameters.data()) == 1);
  return output;
}

}  // namespace

TrafficKey::TrafficKey(const Secret& secret, CipherFactory create_cipher)
    : secret_(secret), create_cipher_(create_cipher) {
  derive_key();
}

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

RecordCipher::Nonce TrafficKey::take_nonce() {
  RecordCipher::Nonce nonce = initialization_vector_;
  auto position = nonce.rbegin();
  for (std::uint64_t sequence = record_count_++; sequence != 0; sequence >>= 8) {
    *position++ ^= static_cast<std::byte>(sequence);
  }
  return nonce;
}

void TrafficKey::update_key() {
  secret_ = expand_label<Secret>(secret_, "traffic upd");
  derive_key();
}

void TrafficKey::derive_key() {
  auto key = expand_label<RecordCipher::Key>(secret_, "key");
  cipher_ = create_cipher_(key);
  OPENSSL_cleanse(key.data(), key.size());
  initialization_vector_ = expand_label<RecordCipher::Nonce>(secret_, "iv");
  record_count_ = 0;
}

}  // namespace kobalt
