#include "security/etcd_certificates.h"

#include <openssl/pem.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <array>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/host_port.h"
#include "security/openssl_pointer.h"

namespace kobalt {
namespace {

using Certificate = OpenSslPointer<X509, X509_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

/// Tolerates machines whose clocks are behind.
constexpr std::chrono::seconds kBackdating = std::chrono::days(30);
constexpr std::chrono::seconds kValidity = std::chrono::years(20);
/// etcd refuses a chain that exceeds 64 KiB or needs 100 signature checks.
constexpr std::size_t kMaxCrossCertificateCount = 90;

struct Subject {
  std::string name;
  OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key;
};

Subject make_subject(std::string name, const Secret& seed) {
  EVP_PKEY* key = EVP_PKEY_new_raw_private_key(
      EVP_PKEY_ED25519, nullptr, reinterpret_cast<const unsigned char*>(seed.data()), seed.size());
  KOBALT_CHECK(key != nullptr);
  return {std::move(name), decltype(Subject::key)(key)};
}

void set_common_name(X509_NAME* name, const std::string& text) {
  KOBALT_CHECK(X509_NAME_add_entry_by_NID(name, NID_commonName, MBSTRING_ASC,
                                          reinterpret_cast<const unsigned char*>(text.c_str()), -1,
                                          -1, 0) == 1);
}

/// Returns the SHA-1 digest of the public key, as in RFC 5280. The caller owns the result.
ASN1_OCTET_STRING* make_key_identifier(const Subject& subject) {
  constexpr std::size_t kPublicKeyBytes = 32;
  std::array<unsigned char, kPublicKeyBytes> public_key{};
  std::size_t size_bytes = public_key.size();
  KOBALT_CHECK(EVP_PKEY_get_raw_public_key(subject.key.get(), public_key.data(), &size_bytes) == 1);
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(public_key.data(), size_bytes, digest.data());
  ASN1_OCTET_STRING* identifier = ASN1_OCTET_STRING_new();
  KOBALT_CHECK(ASN1_OCTET_STRING_set(identifier, digest.data(), digest.size()) == 1);
  return identifier;
}

/// Strict verification, the default since Python 3.13, requires both identifiers.
void add_key_identifiers(X509* certificate, const Subject& subject, const Subject& issuer) {
  const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> subject_id(
      make_key_identifier(subject));
  const OpenSslPointer<AUTHORITY_KEYID, AUTHORITY_KEYID_free> issuer_id(AUTHORITY_KEYID_new());
  issuer_id->keyid = make_key_identifier(issuer);
  KOBALT_CHECK(X509_add1_ext_i2d(certificate, NID_subject_key_identifier, subject_id.get(), 0,
                                 X509V3_ADD_DEFAULT) == 1);
  KOBALT_CHECK(X509_add1_ext_i2d(certificate, NID_authority_key_identifier, issuer_id.get(), 0,
                                 X509V3_ADD_DEFAULT) == 1);
}

template <typename Function>
std::string write_to_string(Function write) {
  const OpenSslPointer<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  KOBALT_CHECK(write(output.get()) == 1);
  char* text = nullptr;
  const auto size_bytes = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size_bytes};
}

Result<std::string> sign_certificate(const Subject& subject, const Subject& issuer,
                                     const Extensions& extensions) {
  const Certificate certificate(X509_new());
  X509* fields = certificate.get();
  std::uint64_t serial_number = 0;
  generate_random_bytes(std::as_writable_bytes(std::span(&serial_number, 1)));
  X509_set_version(fields, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), serial_number);
  X509_gmtime_adj(X509_getm_notBefore(fields), -kBackdating.count());
  X509_gmtime_adj(X509_getm_notAfter(fields), kValidity.count());
  set_common_name(X509_get_subject_name(fields), subject.name);
  set_common_name(X509_get_issuer_name(fields), issuer.name);
  X509_set_pubkey(fields, subject.key.get());
  add_key_identifiers(fields, subject, issuer);
  for (const auto& [type, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, type, value.c_str()));
    if (!extension || X509_add_ext(fields, extension.get(), -1) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "invalid certificate extension \"{}\"", value);
    }
  }
  KOBALT_CHECK(X509_sign(fields, issuer.key.get(), nullptr) > 0);
  return write_to_string([&](BIO* output) { return PEM_write_bio_X509(output, fields); });
}

std::string sign_authority(const Subject& subject, const Subject& issuer) {
  return sign_certificate(
             subject, issuer,
             {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}})
      .value();
}

std::string list_alternative_names(const std::vector<std::string>& endpoints) {
  std::string names = "IP:127.0.0.1";
  for (const std::string& url : endpoints) {
    const std::string host = parse_url_host_port(url).value().host;
    const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(
        a2i_IPADDRESS(host.c_str()));
    names += (ip_address ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

/// Oldest first.
std::vector<Subject> make_issuers(const Authority& authority) {
  std::vector<Subject> issuers;
  issuers.reserve(authority.root_secrets.size());
  for (const auto& [version, root_secret] : authority.root_secrets) {
    issuers.push_back(
        make_subject(fmt::format("Kobalt {:016x} version {}", authority.cluster_id, version),
                     derive_secret(root_secret, "etcd certificate authority")));
  }
  return issuers;
}

/// Returns the certificates that lead from the newest authority to its latest predecessors.
std::string build_chain(const Authority& authority) {
  const std::vector<Subject> issuers = make_issuers(authority);
  const std::string chain =
      (issuers.size() > 1 ? sign_authority(issuers.back(), issuers.front()) : "") +
      authority.etcd_chain;
  std::size_t end_offset = 0;
  for (std::size_t count = 0; count < kMaxCrossCertificateCount && end_offset < chain.size();
       ++count) {
    end_offset = chain.find("-----BEGIN", end_offset + 1);
  }
  return chain.substr(0, end_offset);
}

}  // namespace

void extend_etcd_chain(Authority& authority) { authority.etcd_chain = build_chain(authority); }

std::string select_newest_authority(const std::string& trusted_authorities) {
  const std::size_t offset = trusted_authorities.rfind("-----BEGIN");
  return trusted_authorities.substr(offset == std::string::npos ? 0 : offset);
}

Result<EtcdCertificates> issue_etcd_certificates(const Authority& authority,
                                                 const std::vector<std::string>& endpoints) {
  EtcdCertificates certificates;
  const std::vector<Subject> issuers = make_issuers(authority);
  for (const Subject& issuer : issuers) {
    certificates.trusted_authorities += sign_authority(issuer, issuer);
  }
  Secret seed{};
  generate_random_bytes(seed);
  const Subject monitor = make_subject("Kobalt monitor", seed);
  return sign_certificate(monitor, issuers.back(),
                          {{NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_subject_alt_name, list_alternative_names(endpoints)}})
      .map([&](const std::string& certificate) {
        certificates.identity =
            certificate + build_chain(authority) + write_to_string([&](BIO* output) {
              return PEM_write_bio_PrivateKey(output, monitor.key.get(), nullptr, nullptr, 0,
                                              nullptr, nullptr);
            });
        return certificates;
      });
}

}  // namespace kobalt
