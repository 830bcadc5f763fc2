#include "security/tls/tls_handshake.h"

#include <openssl/err.h>

#include <array>

namespace kobalt {
namespace {

constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherId{0x13, 0x01};
/// A connection has only one key, so its name is a constant.
constexpr std::array<unsigned char, 6> kKeyName{'k', 'o', 'b', 'a', 'l', 't'};

}  // namespace

std::string drain_bio(BIO* bio) {
  std::string bytes(BIO_ctrl_pending(bio), '\0');
  KOBALT_CHECK(bytes.empty() ||
               BIO_read(bio, bytes.data(), static_cast<int>(bytes.size())) == std::ssize(bytes));
  return bytes;
}

TlsHandshake::~TlsHandshake() { OPENSSL_cleanse(&secrets_, sizeof(secrets_)); }

Result<TlsHandshake::Step> TlsHandshake::run_step(std::string_view input) {
  if (!has_started()) {
    create_connection();
  }
  SSL* connection = connection_.get();
  KOBALT_CHECK(input.empty() || BIO_write(SSL_get_rbio(connection), input.data(),
                                          static_cast<int>(input.size())) == std::ssize(input));
  // SSL_get_error requires an empty error queue.
  ERR_clear_error();
  const int status = SSL_do_handshake(connection);
  if (status != 1 && SSL_get_error(connection, status) != SSL_ERROR_WANT_READ) {
    const char* reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    return make_error(ErrorCode::kUnavailable, "TLS failed: {}",
                      reason == nullptr ? "closed by the peer" : reason);
  }
  Step step{.output = drain_bio(SSL_get_wbio(connection))};
  if (status == 1) {
    KOBALT_CHECK(secrets_.send_secret != Secret() && secrets_.receive_secret != Secret());
    step.records = std::make_unique<RecordLayer>(side_, secrets_);
    step.unused_input = drain_bio(SSL_get_rbio(connection));
  }
  return step;
}

std::string TlsHandshake::take_alert() { return drain_bio(SSL_get_wbio(connection_.get())); }

void TlsHandshake::create_connection() {
  connection_.reset(SSL_new(get_context()));
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  KOBALT_CHECK(connection_ && input != nullptr && output != nullptr);
  SSL_set_bio(connection_.get(), input, output);
  SSL_set_app_data(connection_.get(), this);
  if (side_ == ConnectionSide::kCaller) {
    // No authority is trusted, so a listener that presents a certificate instead of the key is
    // refused. A listener has no certificate, so it cannot complete a handshake without the key.
    SSL_set_verify(connection_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(connection_.get());
  } else {
    SSL_set_accept_state(connection_.get());
  }
}

// The key log is OpenSSL 3.0's only interface to the traffic secrets. A line is "LABEL RANDOM
// SECRET".
void TlsHandshake::capture_secret(const SSL* connection, const char* line) {
  const std::string_view text(line);
  const bool is_of_caller = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_of_caller && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) {
    return;
  }
  auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(connection));
  const bool is_own = is_of_caller == (handshake.side_ == ConnectionSide::kCaller);
  Secret& secret = is_own ? handshake.secrets_.send_secret : handshake.secrets_.receive_secret;
  std::size_t size_bytes = 0;
  KOBALT_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.data()), secret.size(),
                                     &size_bytes, line + text.rfind(' ') + 1, '\0') == 1 &&
               size_bytes == secret.size());
}

SSL_CTX* TlsHandshake::get_context() {
  // It is never destroyed, because an application may use libkobalt while it exits.
  static SSL_CTX* const kContext([] {  // NOLINT(*-non-const-global-variables)
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    KOBALT_CHECK(context != nullptr &&
                 SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                 SSL_CTX_set_ciphersuites(context, kCipherName) == 1 &&
                 SSL_CTX_set1_groups_list(context, "X25519") == 1);
    SSL_CTX_set_keylog_callback(context, capture_secret);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_use_session_callback(
        context, [](SSL* connection, const EVP_MD* /*digest*/, const unsigned char** name,
                    std::size_t* name_bytes, SSL_SESSION** session) {
          *name = kKeyName.data();
          *name_bytes = kKeyName.size();
          *session = create_session(connection);
          return 1;
        });
    SSL_CTX_set_psk_find_session_callback(
        context, [](SSL* connection, const unsigned char* /*name*/, std::size_t /*name_bytes*/,
                    SSL_SESSION** session) {
          *session = create_session(connection);
          return 1;
        });
    return context;
  }());
  return kContext;
}

SSL_SESSION* TlsHandshake::create_session(SSL* connection) {
  const Secret& key = static_cast<TlsHandshake*>(SSL_get_app_data(connection))->key_;
  SSL_SESSION* session = SSL_SESSION_new();
  KOBALT_CHECK(session != nullptr &&
               SSL_SESSION_set1_master_key(
                   session, reinterpret_cast<const unsigned char*>(key.data()), key.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(connection, kCipherId.data())) ==
                   1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

}  // namespace kobalt
