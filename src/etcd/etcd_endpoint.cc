#include "etcd/etcd_endpoint.h"

#include <absl/strings/escaping.h>
#include <httplib.h>

#include "base/host_port.h"

namespace kobalt {
namespace {

constexpr auto kConnectTimeout = std::chrono::milliseconds(300);
constexpr std::size_t kMaxQuotedReplyBytes = 200;

bool configure_tls(httplib::SSLClient& client, const EtcdTlsFiles& files) {
  client.set_ca_cert_path(files.trusted_authorities_path);
  SSL_CTX* context = client.ssl_context();
  const char* path = files.identity_path.c_str();
  return SSL_CTX_use_certificate_chain_file(context, path) == 1 &&
         SSL_CTX_use_PrivateKey_file(context, path, SSL_FILETYPE_PEM) == 1;
}

}  // namespace

Result<EtcdEndpoint> EtcdEndpoint::create(const std::string& url, const EtcdTlsFiles& tls_files,
                                          Duration reply_timeout) {
  // httplib's own parser accepts only decimal digits in an IPv6 address.
  const std::optional<HostPort> address = parse_url_host_port(url);
  const bool uses_tls = url.starts_with("https://");
  if (!address || !(uses_tls || url.starts_with("http://"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd endpoint '{}' is not http://HOST:PORT or https://HOST:PORT", url);
  }
  const auto& [host, port] = *address;
  std::shared_ptr<httplib::ClientImpl> client;
  if (!uses_tls) {
    client = std::make_shared<httplib::ClientImpl>(host, port);
  } else if (auto tls_client = std::make_shared<httplib::SSLClient>(host, port);
             configure_tls(*tls_client, tls_files)) {
    client = std::move(tls_client);
  } else {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the etcd certificate and key {}",
                      tls_files.identity_path);
  }
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(kConnectTimeout);
  client->set_read_timeout(reply_timeout);
  client->set_write_timeout(reply_timeout);
  return EtcdEndpoint(url, std::move(client));
}

Result<nlohmann::json> EtcdEndpoint::post_request(const char* path,
                                                  const nlohmann::json& body) const {
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = body.dump();
  request.set_header("Content-Type", "application/json");
  httplib::Response response;
  httplib::Error error = httplib::Error::Success;
  const bool is_complete = client_->send(request, response, error);
  // etcd ends an error reply with an HTTP trailer, at which httplib fails after reading the body.
  if (response.status > 0 && response.status != 200) {
    return make_error(ErrorCode::kUnavailable, "HTTP status {}: {}", response.status,
                      absl::CEscape(response.body.substr(0, kMaxQuotedReplyBytes)));
  }
  if (!is_complete) {
    return make_error(ErrorCode::kUnavailable, "no reply ({})", httplib::to_string(error));
  }
  nlohmann::json reply = nlohmann::json::parse(response.body);
  // Without this, any JSON object would pass for an empty range.
  if (!reply.contains("header")) {
    return make_error(ErrorCode::kProtocolError, "the field 'header' of the reply is malformed");
  }
  return reply;
}

}  // namespace kobalt
