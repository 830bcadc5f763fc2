#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/result.h"
#include "io/send_queue.h"
#include "security/secret.h"
#include "security/tls/record_cipher.h"

namespace kobalt {

/// The application traffic secrets of one end of a connection (RFC 8446, section 7.1).
struct TrafficSecrets {
  Secret send_secret{};
  Secret receive_secret{};
};

/// The records of TLS 1.3 after the handshake, with TLS_AES_128_GCM_SHA256 and key updates (RFC
/// 8446, sections 4.6.3 and 5). It encrypts from the sender's buffers and decrypts from the
/// socket's, with no further copy. Free of I/O.
class RecordLayer {
 public:
  using CipherFactory = std::unique_ptr<RecordCipher> (*)(const RecordCipher::Key&);

  static constexpr std::size_t kMaxPlaintextBytes = 1 << 14;
  /// Far below the 2^24.5 records that one AES-GCM key may encrypt.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 14;

  explicit RecordLayer(const TrafficSecrets& secrets,
                       CipherFactory create_cipher = create_fastest_cipher)
      : sender_(secrets.send_secret, create_cipher),
        receiver_(secrets.receive_secret, create_cipher) {}

  /// Removes up to `max_bytes` from `plaintext`, and returns their records.
  Buffer encrypt_records(SendQueue& plaintext, std::size_t max_bytes);

  /// Returns the application data of the records that the untrusted `input` completes. The layer is
  /// unusable after an error.
  Result<Buffer> decrypt_records(ByteSpan input);

 private:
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

  /// `pieces` end with the content type. Returns the size of the record at `output`.
  std::size_t encrypt_record(std::span<const ByteSpan> pieces, std::byte* output);
  /// Returns the next complete record, or an empty span when `input` is exhausted.
  Result<ByteSpan> take_record(ByteSpan& input);
  /// Returns the size of the application data at `output`.
  Result<std::size_t> decrypt_record(ByteSpan record, std::byte* output);

  TrafficKey sender_;
  TrafficKey receiver_;
  bool is_update_requested_ = false;
  /// Allocated only while a record is incomplete.
  Buffer partial_record_;
  std::size_t partial_bytes_ = 0;
};

}  // namespace kobalt
