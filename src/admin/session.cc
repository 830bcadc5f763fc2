#include "admin/session.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/map_lookup.h"
#include "base/units.h"
#include "config/founding_permit.h"
#include "deploy/etcd_token.h"
#include "placement/map_history.h"
#include "protocol/messages/commit_methods.h"
#include "protocol/messages/monitor_methods.h"

namespace kobalt {
namespace {

std::string get_login_name() {
  if (const char* name = std::getenv("SUDO_USER")) {
    return name;
  }
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> strings{};
  ::getpwuid_r(::geteuid(), &entry, strings.data(), strings.size(), &found);
  return found == nullptr ? std::to_string(::geteuid()) : entry.pw_name;
}

}  // namespace

Result<void> check_name_encoding(const std::string& name) {
  const nlohmann::json text = name;
  const auto encode_text = [&](nlohmann::json::error_handler_t handler) {
    return text.dump(-1, ' ', false, handler);
  };
  // The two differ exactly if there is an invalid byte.
  const std::string replaced = encode_text(nlohmann::json::error_handler_t::replace);
  if (replaced != encode_text(nlohmann::json::error_handler_t::ignore)) {
    return make_error(ErrorCode::kInvalidArgument, "the name {} is invalid: it is not UTF-8",
                      replaced);
  }
  return {};
}

Result<void> VolumeReference::check_identity(const proto::VolumeInfo& volume) const {
  if (volume_id != 0 && volume.volume_id() != volume_id) {
    return make_error(ErrorCode::kNotFound, "'{}' with volume_id={} was deleted", name, volume_id);
  }
  return {};
}

Result<std::unique_ptr<Session>> Session::open_session(FrontEnd& front_end,
                                                       const std::string& config_path,
                                                       const std::vector<PeerRole>& roles) {
  return load_cluster_config(config_path).and_then([&](const ClusterConfig& config) {
    return ClusterRuntime::create(config, roles).map([&](std::unique_ptr<ClusterRuntime> runtime) {
      return std::make_unique<Session>(front_end, config, std::move(runtime));
    });
  });
}

Session::Session(FrontEnd& front_end, ClusterConfig config, std::unique_ptr<ClusterRuntime> runtime)
    : front_end_(front_end),
      config_(std::move(config)),
      runtime_(std::move(runtime)),
      monitors_(get_rpc_context(), config_.monitor_addresses),
      user_name_(get_login_name() + "@" + get_host_name()) {}

VolumeReference Session::resolve_pins(const std::string& name) const {
  if (const VolumeReference* pin = find_value(pins_, name)) {
    return *pin;
  }
  const VolumeReference* volume = find_value(pins_, name.substr(0, name.find('@')));
  return {name, volume == nullptr ? 0 : volume->volume_id};
}

Result<void> Session::warn_after_commit(std::string_view subject,
                                        const Result<void>& later_steps) const {
  if (!later_steps) {
    front_end_.show_warning(fmt::format("{} has taken effect, but a later step failed: {}", subject,
                                        later_steps.error().message));
  }
  return {};
}

void Session::run_loop_for(Duration duration) const {
  bool is_due = false;
  get_loop().start_timer(duration, [&] { is_due = true; });
  get_loop().run_until([&] { return is_due; });
}

Result<ClusterMap> Session::fetch_map() {
  MapHistory history;
  return call_monitor(kGetMonitorMap, {})
      .and_then([&](const auto& reply) { return history.apply_update(reply.map_update()); })
      .map([&] { return history.get_map(); });
}

Result<proto::VolumeInfo> Session::fetch_volume(const std::string& name) {
  return call_monitor(kGetVolume, make_request<proto::GetVolumeRequest>(name));
}

Result<proto::VolumeInfo> Session::fetch_volume(const VolumeReference& reference) {
  return call_monitor(kGetVolume, make_request<proto::GetVolumeRequest>(reference))
      .and_then([&](const proto::VolumeInfo& volume) {
        return reference.check_identity(volume).map([&] { return volume; });
      });
}

Result<void> Session::found_cluster_if_permitted(Duration timeout) {
  if (!has_founding_permit(config_)) {
    return {};
  }
  const Result<proto::Empty> reply = call_method(monitors_, kFoundCluster, {}, timeout);
  // A stale state has had servers, and monitors of release 0.2.0 found their cluster by themselves.
  if (reply || reply.error().code == ErrorCode::kStaleMonitors ||
      reply.error().code == ErrorCode::kUnsupported) {
    delete_founding_permit(config_);
  } else if (reply.error().code != ErrorCode::kPermissionDenied) {
    return forward_error(reply);
  }
  return {};
}

void Session::record_leader_reply() {
  if (!std::exchange(has_leader_replied_, true)) {
    discard_etcd_token(config_);
  }
}

void Session::show_wait_notice() const {
  front_end_.show_warning(fmt::format("Waiting up to {} for a reply from the monitors at {}",
                                      format_duration(kMonitorTimeout),
                                      fmt::join(config_.monitor_addresses, ", ")));
}

Error Session::explain_monitor_error(Error error) {
  if (is_transient_error(error)) {
    error.message += "; check that a monitor and a majority of the etcd members are running";
  }
  return error;
}

bool is_transient_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kOverloaded;
}

}  // namespace kobalt
