#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "security/credential.h"

namespace kobalt {

/// PEM text.
struct EtcdCertificates {
  /// A certificate chain and its private key, for both ends of a connection.
  std::string identity;
  std::string trusted_authorities;
};

/// Issues a certificate for the hosts of all `endpoints` and for 127.0.0.1, valid for 20 years.
/// Each key version has its own certificate authority. The newest signs the certificate and is
/// itself signed by the oldest, so that machines at consecutive steps of a rotation accept each
/// other.
Result<EtcdCertificates> issue_etcd_certificates(const Authority& authority,
                                                 const std::vector<std::string>& endpoints);

/// Called before the oldest of two key versions is dropped. It keeps that version's signature of
/// the newest authority for the next 90 rotations, because a running etcd trusts only the
/// authorities that it read when it started.
void extend_etcd_chain(Authority& authority);

/// Returns the last certificate of `trusted_authorities`, which is that of the newest key version.
std::string select_newest_authority(const std::string& trusted_authorities);

}  // namespace kobalt
