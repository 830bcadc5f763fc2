#pragma once

#include <string>
#include <vector>

#include "admin/session.h"
#include "protocol/messages/dashboard_methods.h"

namespace kobalt {

/// Returns the new token, which cannot be retrieved later.
Result<std::string> create_token(Session& session, const std::string& name, bool is_read_only);
Result<void> revoke_token(Session& session, const std::string& name);

Result<proto::TokenList> list_tokens(Session& session);

struct ApiLocation {
  /// Of the monitors that answer and serve the API.
  std::vector<std::string> urls;
  /// The certificate authorities to trust, or empty without TLS.
  std::string ca_path;
};

/// Asks every monitor, and writes the authorities' file to the credential directory.
Result<ApiLocation> locate_api(Session& session);

}  // namespace kobalt
