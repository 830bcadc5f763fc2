#include "security/tls/record_layer.h"

#include <gmock/gmock.h>
#include <openssl/err.h>

#include <optional>

#include "base/random.h"
#include "security/tls/test_record.h"
#include "security/tls/tls_handshake.h"

namespace kobalt {
namespace {

using namespace std::string_view_literals;

/// A RecordLayer whose peer is OpenSSL's own record layer.
class RecordLayerTest : public testing::TestWithParam<CipherFactory> {
 protected:
  RecordLayerTest() {
    std::string flight;
    for (TlsHandshake* handshake : {&own, &peer, &own, &peer}) {
      flight = handshake->run_step(flight).value().output;
    }
    records.emplace(own.get_side(), own.get_secrets(), GetParam());
    peer_key.emplace(peer.get_secrets().send_secret, GetParam());
  }

  std::string generate_text(std::size_t size_bytes) {
    std::string text(size_bytes, '\0');
    random.fill_bytes(std::as_writable_bytes(std::span(text)));
    return text;
  }

  std::size_t generate_size() { return 1 + random.generate_below(1U << random.generate_below(17)); }

  /// Returns what OpenSSL decrypts from `text`, which is queued in pieces.
  std::string send_to_openssl(std::string_view text) {
    std::string received(text.size(), '\0');
    SendQueue queue;
    while (!text.empty()) {
      const std::string_view piece = text.substr(0, generate_size());
      queue.append_buffer(Buffer::copy_from(to_byte_span(piece)));
      text.remove_prefix(piece.size());
    }
    while (queue.get_size_bytes() > 0) {
      const std::size_t max_bytes = generate_size();
      const Buffer output = Buffer::allocate(RecordLayer::get_max_ciphertext_bytes(max_bytes));
      BIO_write(SSL_get_rbio(peer.get_connection()), output.data(),
                static_cast<int>(records->encrypt_records(queue, max_bytes, output.get_span())));
    }
    std::size_t filled_bytes = 0;
    std::size_t size_bytes = 0;
    while (filled_bytes < received.size() &&
           SSL_read_ex(peer.get_connection(), &received[filled_bytes],
                       received.size() - filled_bytes, &size_bytes) == 1) {
      filled_bytes += size_bytes;
    }
    return received.substr(0, filled_bytes);
  }

  std::string encrypt_with_openssl(std::string_view text) {
    KOBALT_CHECK(SSL_write(peer.get_connection(), text.data(), static_cast<int>(text.size())) ==
                 std::ssize(text));
    return drain_bio(SSL_get_wbio(peer.get_connection()));
  }

  std::string decrypt_all(std::string_view ciphertext) {
    std::string text;
    for (ByteSpan input = to_byte_span(ciphertext); !input.empty();) {
      const Buffer space = Buffer::allocate(RecordLayer::kMinOutputBytes + generate_size() - 1);
      text += to_string_view(records->decrypt_records(input, space.get_span()));
    }
    return text;
  }

  /// Returns the text that was delivered before any error.
  std::string decrypt_in_pieces(std::string_view ciphertext) {
    std::string text;
    while (!ciphertext.empty()) {
      const std::string_view piece = ciphertext.substr(0, generate_size());
      ciphertext.remove_prefix(piece.size());
      text += decrypt_all(piece);
    }
    return text;
  }

  /// Returns the SSL_get_error code with which OpenSSL reads the final alert.
  int send_final_alert() {
    const Buffer alert = records->encrypt_final_alert();
    SSL* connection = peer.get_connection();
    BIO_write(SSL_get_rbio(connection), alert.data(), static_cast<int>(alert.size()));
    char received = 0;
    ERR_clear_error();
    return SSL_get_error(connection, SSL_read(connection, &received, 1));
  }

  /// Returns the peer's next record, for inner plaintext that OpenSSL would not send.
  std::string encrypt_inner_plaintext(std::string_view content) {
    return encrypt_test_record(*peer_key, to_byte_span(content));
  }

  [[nodiscard]] std::string get_close_message() const {
    return records->get_close_reason().value_or(Error{}).message;
  }

  Random random{1};
  TlsHandshake own{ConnectionSide::kCaller, Secret{std::byte{1}}};
  TlsHandshake peer{ConnectionSide::kListener, Secret{std::byte{1}}};
  std::optional<RecordLayer> records;
  std::optional<TrafficKey> peer_key;
};

TEST_P(RecordLayerTest, ExchangesDataWithOpenSslAcrossPaddingAndKeyUpdates) {
  for (int index = 0; index < 2000; ++index) {
    const std::string text = generate_text(generate_size());
    ASSERT_TRUE(send_to_openssl(text) == text) << index;
    ASSERT_EQ(SSL_set_block_padding(peer.get_connection(), random.choose_value({0, 512})), 1);
    if (random.generate_bool(0.1)) {
      ASSERT_EQ(SSL_key_update(
                    peer.get_connection(),
                    random.choose_value({SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED})),
                1);
    }
    ASSERT_TRUE(decrypt_in_pieces(encrypt_with_openssl(text)) == text) << index;
  }
}

TEST_P(RecordLayerTest, UpdatesItsKeyPeriodicallyAndOnRequest) {
  int update_count = 0;
  SSL_set_msg_callback_arg(peer.get_connection(), &update_count);
  SSL_set_msg_callback(
      peer.get_connection(), [](int is_sent, int /*version*/, int type, const void* /*message*/,
                                std::size_t /*size_bytes*/, SSL* /*connection*/, void* count) {
        *static_cast<int*>(count) += is_sent == 0 && type == SSL3_RT_HANDSHAKE ? 1 : 0;
      });
  for (std::uint64_t index = 0; index <= 2 * RecordLayer::kRecordsPerKey; ++index) {
    ASSERT_EQ(send_to_openssl("x"), "x");
  }
  EXPECT_EQ(update_count, 2);
  ASSERT_EQ(SSL_key_update(peer.get_connection(), SSL_KEY_UPDATE_REQUESTED), 1);
  ASSERT_EQ(decrypt_in_pieces(encrypt_with_openssl("y")), "y");
  ASSERT_EQ(send_to_openssl("x"), "x");
  EXPECT_EQ(update_count, 3);
}

TEST_P(RecordLayerTest, DeliversNoAlteredRepeatedOrReorderedRecord) {
  const std::string first = encrypt_with_openssl("first");
  const std::string second = encrypt_with_openssl("second");
  const auto decrypt_from_start = [&](const std::string& ciphertext) {
    records.emplace(own.get_side(), own.get_secrets(), GetParam());
    return decrypt_in_pieces(ciphertext);
  };
  EXPECT_EQ(decrypt_from_start(first + second), "firstsecond");
  EXPECT_EQ(decrypt_in_pieces(second), "");
  EXPECT_EQ(decrypt_from_start(second + first), "");
  for (std::size_t bit_index = 0; bit_index < 8 * first.size(); ++bit_index) {
    std::string altered = first + second;
    altered[bit_index / 8] = static_cast<char>(altered[bit_index / 8] ^ (1 << (bit_index % 8)));
    EXPECT_EQ(decrypt_from_start(altered), "") << bit_index;
  }
}

TEST_P(RecordLayerTest, DecryptsOnlyWhileTheOutputHasRoomForAnyRecord) {
  constexpr std::size_t kRecordBytes = RecordLayer::kMaxPlaintextBytes;
  for (const std::size_t output_bytes : {kRecordBytes, 2 * kRecordBytes, 2 * kRecordBytes + 1}) {
    const std::string text = generate_text(3 * kRecordBytes);
    const std::string ciphertext = encrypt_with_openssl(text);
    const Buffer space = Buffer::allocate(output_bytes);
    ByteSpan input = to_byte_span(ciphertext);
    const ByteSpan output = records->decrypt_records(input, space.get_span());
    EXPECT_EQ(output.data(), space.data());
    EXPECT_EQ(output.size(), (output_bytes - 1) / kRecordBytes * kRecordBytes);
    EXPECT_TRUE(std::string(to_string_view(output)) + decrypt_all(to_string_view(input)) == text);
  }
}

TEST_P(RecordLayerTest, DeliversTheDataBeforeCloseNotify) {
  std::string ciphertext = encrypt_with_openssl("last");
  SSL_shutdown(peer.get_connection());
  ciphertext += drain_bio(SSL_get_wbio(peer.get_connection())) + "ignored";
  EXPECT_EQ(decrypt_all(ciphertext), "last");
  EXPECT_EQ(get_close_message(), "connection closed by the peer");
}

TEST_P(RecordLayerTest, SendsCloseNotify) { EXPECT_EQ(send_final_alert(), SSL_ERROR_ZERO_RETURN); }

TEST_P(RecordLayerTest, SendsAnAlertForAnAlteredRecord) {
  std::string ciphertext = encrypt_with_openssl("x");
  ciphertext.back() ^= 1;
  EXPECT_EQ(decrypt_in_pieces(ciphertext), "");
  EXPECT_EQ(send_final_alert(), SSL_ERROR_SSL);
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

TEST_P(RecordLayerTest, NamesThePeersAlertAndSendsNone) {
  EXPECT_EQ(decrypt_in_pieces(encrypt_inner_plaintext("\x02\x14\x15")), "");
  EXPECT_THAT(get_close_message(), testing::HasSubstr("bad record mac"));
  EXPECT_TRUE(records->encrypt_final_alert().empty());
}

TEST_P(RecordLayerTest, AcceptsATicketAndAKeyUpdateThatAreSplitAtAnyByte) {
  const std::string messages("\x04\0\0\x03xyz\x18\0\0\x01\0"sv);
  for (std::size_t split_index = 1; split_index < messages.size(); ++split_index) {
    std::string ciphertext = encrypt_inner_plaintext(messages.substr(0, split_index) + "\x16");
    ciphertext += encrypt_inner_plaintext(messages.substr(split_index) + "\x16");
    peer_key->update_key();
    ASSERT_EQ(decrypt_in_pieces(ciphertext + encrypt_inner_plaintext("x\x17")), "x") << split_index;
  }
}

TEST_P(RecordLayerTest, RejectsDataInsideAHandshakeMessage) {
  const std::string fragment = encrypt_inner_plaintext("\x18\x16");
  EXPECT_EQ(decrypt_in_pieces(fragment + encrypt_inner_plaintext("x\x17")), "");
  EXPECT_THAT(get_close_message(), testing::HasSubstr("unexpected content type"));
}

TEST_P(RecordLayerTest, IgnoresTheLegacyVersion) {
  EXPECT_EQ(decrypt_in_pieces(encrypt_test_record(*peer_key, to_byte_span("x\x17"sv), 1)), "x");
}

TEST(TlsHandshakeTest, TellsTheCallerWhyItFailed) {
  TlsHandshake caller(ConnectionSide::kCaller, Secret{std::byte{1}});
  TlsHandshake listener(ConnectionSide::kListener, Secret{std::byte{2}});
  ASSERT_FALSE(listener.run_step(caller.run_step("").value().output));
  const Result<TlsHandshake::Step> step = caller.run_step(listener.take_alert());
  ASSERT_FALSE(step);
  EXPECT_THAT(step.error().message, testing::HasSubstr("alert"));
}

INSTANTIATE_TEST_SUITE_P(Ciphers, RecordLayerTest,
                         testing::Values(create_openssl_cipher, create_fastest_cipher));

}  // namespace
}  // namespace kobalt
