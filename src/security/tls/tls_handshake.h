#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "base/result.h"
#include "security/key_exchange.h"
#include "security/openssl_pointer.h"
#include "security/tls/record_layer.h"

namespace kobalt {

/// OpenSSL's TLS 1.3 handshake with a pre-shared key and X25519. It is free of I/O, and may move
/// between threads. It allocates OpenSSL's state, tens of kilobytes, only in its first step.
class TlsHandshake {
 public:
  struct Step {
    /// To be sent to the peer.
    std::string output;
    /// Set when the handshake is complete, together with the input that followed it.
    std::unique_ptr<RecordLayer> records;
    std::string unused_input;
  };

  TlsHandshake(ConnectionSide side, const Secret& key) : side_(side), key_(key) {}
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  /// A caller's first step has no `input`.
  Result<Step> run_step(std::string_view input);
  /// Returns the alert that tells the peer why a step has failed.
  std::string take_alert();

  [[nodiscard]] ConnectionSide get_side() const { return side_; }
  [[nodiscard]] bool has_started() const { return connection_ != nullptr; }
  /// Both are valid once the handshake is complete.
  [[nodiscard]] SSL* get_connection() const { return connection_.get(); }
  [[nodiscard]] const TrafficSecrets& get_secrets() const { return secrets_; }

 private:
  static SSL_CTX* get_context();
  static SSL_SESSION* create_session(SSL* connection);
  static void capture_secret(const SSL* connection, const char* line);
  void create_connection();

  ConnectionSide side_;
  Secret key_;
  TrafficSecrets secrets_;
  OpenSslPointer<SSL, SSL_free> connection_;
};

/// Removes and returns the contents of a memory BIO.
std::string drain_bio(BIO* bio);

}  // namespace kobalt
