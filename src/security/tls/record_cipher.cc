#include "security/tls/record_cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef __x86_64__
// The library's former names collide with OpenSSL's.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

#include <algorithm>

#include "base/check.h"
#include "base/types.h"
#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

const unsigned char* to_octets(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}
unsigned char* to_octets(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

class OpenSslCipher final : public RecordCipher {
 public:
  explicit OpenSslCipher(const Key& key) {
    KOBALT_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                                                to_octets(key.data()), nullptr) == 1);
  }

  void encrypt_record(const Nonce& nonce, ByteSpan header, std::span<const ByteSpan> pieces,
                      std::byte* output) override {
    start_record(nonce, header, true);
    for (const ByteSpan piece : pieces) {
      process_bytes(piece, output);
      output += piece.size();
    }
    KOBALT_CHECK(finish_record() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                                        kTagBytes, output) == 1);
  }

  bool decrypt_record(const Nonce& nonce, ByteSpan header, ByteSpan ciphertext,
                      std::byte* output) override {
    start_record(nonce, header, false);
    process_bytes(ciphertext.first(ciphertext.size() - kTagBytes), output);
    std::array<std::byte, kTagBytes> tag{};
    copy_bytes(ciphertext.last(kTagBytes), tag.data());
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1 &&
           finish_record();
  }

 private:
  void start_record(const Nonce& nonce, ByteSpan header, bool is_encrypting) {
    KOBALT_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr,
                                   to_octets(nonce.data()), is_encrypting ? 1 : 0) == 1);
    process_bytes(header, nullptr);
  }

  void process_bytes(ByteSpan input, std::byte* output) {
    int size_bytes = 0;
    KOBALT_CHECK(EVP_CipherUpdate(context_.get(), to_octets(output), &size_bytes,
                                  to_octets(input.data()), static_cast<int>(input.size())) == 1);
  }

  bool finish_record() {
    // GCM has no final block.
    unsigned char unused_output = 0;
    int size_bytes = 0;
    return EVP_CipherFinal_ex(context_.get(), &unused_output, &size_bytes) == 1;
  }

  OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

#ifdef __x86_64__
class VaesCipher final : public RecordCipher {
 public:
  explicit VaesCipher(const Key& key) { IMB_AES128_GCM_PRE(manager_, key.data(), &key_); }
  ~VaesCipher() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void encrypt_record(const Nonce& nonce, ByteSpan header, std::span<const ByteSpan> pieces,
                      std::byte* output) override {
    gcm_context_data state{};
    IMB_AES128_GCM_INIT(manager_, &key_, &state, to_octets(nonce.data()), to_octets(header.data()),
                        header.size());
    for (ByteSpan piece : pieces) {
      const bool is_long = piece.size() > kBlockBytes;
      while (!piece.empty()) {
        const std::size_t size_bytes =
            is_long ? std::min(kPrefetchStepBytes, piece.size()) : piece.size();
        prefetch_output(output, is_long ? size_bytes : 0);
        IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &state, to_octets(output),
                                  to_octets(piece.data()), size_bytes);
        output += size_bytes;
        piece = piece.subspan(size_bytes);
      }
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &state, to_octets(output), kTagBytes);
  }

  bool decrypt_record(const Nonce& nonce, ByteSpan header, ByteSpan ciphertext,
                      std::byte* output) override {
    gcm_context_data state{};
    std::array<unsigned char, kTagBytes> tag{};
    IMB_AES128_GCM_DEC(manager_, &key_, &state, to_octets(output), to_octets(ciphertext.data()),
                       ciphertext.size() - kTagBytes, to_octets(nonce.data()),
                       to_octets(header.data()), header.size(), tag.data(), kTagBytes);
    return CRYPTO_memcmp(tag.data(), ciphertext.last(kTagBytes).data(), kTagBytes) == 0;
  }

 private:
  /// Twice what the library's main loop processes at once.
  static constexpr std::size_t kPrefetchStepBytes = 1536;

  /// The GCM functions only read their addresses from the manager, so all threads share one.
  static const IMB_MGR* get_manager() {
    static const IMB_MGR* const kManager = [] {
      IMB_MGR* manager = alloc_mb_mgr(0);
      KOBALT_CHECK(manager != nullptr);
      init_mb_mgr_auto(manager, nullptr);
      KOBALT_CHECK(imb_get_errno(manager) == 0);
      return manager;
    }();
    return kManager;
  }

  alignas(64) gcm_key_data key_{};
  const IMB_MGR* manager_ = get_manager();
};
#endif

}  // namespace

std::unique_ptr<RecordCipher> create_openssl_cipher(const RecordCipher::Key& key) {
  return std::make_unique<OpenSslCipher>(key);
}

std::unique_ptr<RecordCipher> create_fastest_cipher(const RecordCipher::Key& key) {
#ifdef __x86_64__
  static const bool kHasVaes = (imb_get_feature_flags() & IMB_FEATURE_VAES) != 0;
  if (kHasVaes) {
    return std::make_unique<VaesCipher>(key);
  }
#endif
  return create_openssl_cipher(key);
}

}  // namespace kobalt
