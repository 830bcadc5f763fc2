#include "admin/gateway_commands.h"

#include <filesystem>
#include <system_error>
#include <tuple>

#include "protocol/gateway_release.h"

namespace kobalt {
namespace {

/// Covers a monitor failover and the lease of an earlier attachment.
constexpr Duration kGatewayTimeout = std::chrono::seconds(60);
constexpr Duration kLogTimeout = std::chrono::seconds(2);

proto::CallGatewayRequest make_call_request(const std::string& gateway_name,
                                            const proto::GatewayCommand& command) {
  proto::CallGatewayRequest request;
  request.set_gateway_name(gateway_name);
  *request.mutable_command() = command;
  return request;
}

Result<void> check_local_release(Session& session, const std::string& gateway_name,
                                 const proto::GatewayCommand& command) {
  const std::optional<Feature> feature = find_required_feature(command);
  if (!feature) {
    return {};
  }
  RpcChannel channel(
      session.get_rpc_context(),
      get_gateway_control_address(session.get_config().runtime_directory, gateway_name));
  // Any reply follows the negotiation of the version.
  const auto exports = session.get_loop().wait_for_result<proto::ListExportsReply>(
      [&](Callback<proto::ListExportsReply> callback) {
        channel.call_method(kListExports, proto::Empty(), kGatewayTimeout, std::move(callback));
      });
  const std::optional<ClusterVersion> version = channel.get_last_peer_version();
  if (version && !is_enabled(*version, *feature)) {
    return make_error(ErrorCode::kFailedPrecondition, "gateway {} {}", gateway_name,
                      kOutdatedGatewayMessage);
  }
  return version ? Result<void>() : exports.map(kIgnoreReply);
}

Result<proto::ExportInfo> call_local_gateway(Session& session, const std::string& gateway_name,
                                             const proto::GatewayCommand& command) {
  Result<proto::ExportInfo> reply =
      check_local_release(session, gateway_name, command).and_then([&] {
        return command.has_attach()
                   ? session.call_gateway(gateway_name, kAttachExport, command.attach(),
                                          kGatewayTimeout)
                   : session
                         .call_gateway(gateway_name, kDetachExport, command.detach(),
                                       kGatewayTimeout)
                         .map([](const proto::Empty& /*reply*/) { return proto::ExportInfo(); });
      });
  if (!reply && is_transient_error(reply.error())) {
    return make_error(reply.error().code,
                      "gateway {}: {}; check that it runs on this machine, and `kobalt status`",
                      gateway_name, reply.error().message);
  }
  if (reply) {
    // The command has taken effect, and the gateway's own entry does not depend on this one.
    std::ignore = session.call_monitor(kLogGatewayCommand, make_call_request(gateway_name, command),
                                       kLogTimeout);
  }
  return reply;
}

Result<proto::ExportInfo> call_remote_gateway(Session& session, const std::string& gateway_name,
                                              const proto::GatewayCommand& command) {
  proto::CallGatewayRequest request = make_call_request(gateway_name, command);
  request.mutable_command()->set_command_id(session.get_loop().generate_random());
  return session.call_monitor(kCallGateway, request, kGatewayTimeout)
      .and_then([](const proto::GatewayCommandResult& result) -> Result<proto::ExportInfo> {
        if (result.error_code() != 0) {
          return make_error(static_cast<ErrorCode>(result.error_code()), "{}",
                            result.error_message());
        }
        return result.export_info();
      })
      .map_error([&](Error error) {
        if (error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kUnsupported) {
          error.message = fmt::format("gateway {} does not run on this machine: {}", gateway_name,
                                      error.message);
        }
        return error;
      });
}

}  // namespace

Result<proto::ExportInfo> run_gateway_command(Session& session, const std::string& gateway_name,
                                              const proto::GatewayCommand& command) {
  std::error_code error;
  // A monitor's user cannot open the socket of a gateway on its own machine.
  const bool is_local =
      session.get_runtime().get_credential().role != PeerRole::kApi &&
      std::filesystem::is_directory(
          get_gateway_directory(session.get_config().runtime_directory, gateway_name), error);
  return is_local ? call_local_gateway(session, gateway_name, command)
                  : call_remote_gateway(session, gateway_name, command);
}

}  // namespace kobalt
