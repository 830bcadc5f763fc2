#pragma once

#include <cstdint>
#include <memory>

#include "security/secret.h"
#include "security/tls/record_cipher.h"

namespace kobalt {

using CipherFactory = std::unique_ptr<RecordCipher> (*)(const RecordCipher::Key&);

/// The key and the sequence number of one direction.
class TrafficKey {
 public:
  TrafficKey(const Secret& secret, CipherFactory create_cipher);
  ~TrafficKey();

  [[nodiscard]] RecordCipher& get_cipher() const { return *cipher_; }
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }
  RecordCipher::Nonce take_nonce();
  void update_key();

 private:
  void derive_key();

  Secret secret_;
  CipherFactory create_cipher_;
  std::unique_ptr<RecordCipher> cipher_;
  RecordCipher::Nonce initialization_vector_{};
  std::uint64_t record_count_ = 0;
};

}  // namespace kobalt
