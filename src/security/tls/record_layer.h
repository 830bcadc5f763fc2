#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "io/send_queue.h"
#include "security/key_exchange.h"
#include "security/secret.h"
#include "security/tls/traffic_key.h"

namespace kobalt {

/// The application traffic secrets of one end of a connection (RFC 8446, section 7.1).
struct TrafficSecrets {
  Secret send_secret{};
  Secret receive_secret{};
};

/// The records of TLS 1.3 after the handshake, with TLS_AES_128_GCM_SHA256, key updates and alerts
/// (RFC 8446, sections 4.6, 5 and 6). It encrypts from the sender's buffers and decrypts from the
/// socket's, with no further copy. Free of I/O.
class RecordLayer {
 public:
  static constexpr std::size_t kMaxPlaintextBytes = 1 << 14;
  /// The largest record's data and content type.
  static constexpr std::size_t kMinOutputBytes = kMaxPlaintextBytes + 1;
  /// Far below the 2^24.5 records that one AES-GCM key may encrypt.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 14;

  RecordLayer(ConnectionSide side, const TrafficSecrets& secrets,
              CipherFactory create_cipher = create_fastest_cipher)
      : side_(side),
        sender_(secrets.send_secret, create_cipher),
        receiver_(secrets.receive_secret, create_cipher) {}

  /// Returns the size of an output in which encrypt_records has room for `plaintext_bytes`.
  static std::size_t get_max_ciphertext_bytes(std::size_t plaintext_bytes);
  /// Removes up to `max_bytes` from `plaintext`, writes their records to `output`, and returns the
  /// records' size.
  std::size_t encrypt_records(SendQueue& plaintext, std::size_t max_bytes,
                              std::span<std::byte> output);

  /// Consumes the untrusted `input` while at least kMinOutputBytes of `output` are unused. Returns
  /// the application data of the completed records, which is a prefix of `output`; the rest is then
  /// undefined. All input after the first alert or invalid record is consumed and ignored.
  ByteSpan decrypt_records(ByteSpan& input, std::span<std::byte> output);
  /// Set once an alert or an invalid record has ended the input.
  [[nodiscard]] const std::optional<Error>& get_close_reason() const { return close_reason_; }

  /// Returns the last record to send: the alert for an invalid input, nothing after the peer's
  /// error alert, or else `close_notify`.
  Buffer encrypt_final_alert();

 private:
  /// `pieces` end with the content type. Returns the size of the record at `output`.
  std::size_t encrypt_record(std::span<const ByteSpan> pieces, std::byte* output);
  /// Returns the next complete record, or an empty span when `input` is exhausted.
  ByteSpan take_record(ByteSpan& input);
  /// Returns the size of the whole record whose header `bytes` begin with, or 0 if it is invalid.
  std::size_t parse_record_size(ByteSpan bytes);
  /// Returns the size of the application data at `output`.
  std::size_t decrypt_record(ByteSpan record, std::byte* output);
  void handle_alert(ByteSpan content);
  void handle_handshake_fragment(ByteSpan fragment);
  void reject_input(int alert, std::string_view cause);

  ConnectionSide side_;
  TrafficKey sender_;
  TrafficKey receiver_;
  bool is_update_requested_ = false;
  /// Allocated only while a record is incomplete.
  Buffer partial_record_;
  std::size_t partial_bytes_ = 0;
  /// A handshake message may span records.
  std::array<std::byte, 4> message_header_{};
  std::size_t message_header_bytes_ = 0;
  std::size_t skipped_ticket_bytes_ = 0;
  std::optional<Error> close_reason_;
  /// An AlertDescription; 0 is `close_notify`.
  std::optional<std::byte> final_alert_ = std::byte{0};
};

}  // namespace kobalt
