#include "dev/layout.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <nlohmann/json.hpp>

#include "config/text_file.h"
#include "placement/topology.h"

template <>
struct nlohmann::adl_serializer<kobalt::Duration> {
  static void to_json(json& value, kobalt::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, kobalt::Duration& duration) {
    duration = kobalt::Duration(value.get<std::int64_t>());
  }
};

namespace kobalt {
namespace {

constexpr const char* kLayoutFileName = "dev.json";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessSpec, role, number, port, peer_port, http_port,
                                   disk_count, disk_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DevSettings, server_count, disk_count, disk_bytes,
                                                rack_count, site_count, monitor_count,
                                                gateway_count, partition_count, rebuild_delay,
                                                is_sparse, is_tls_enabled, encrypts_disks,
                                                has_restricted_gateways, index_cache_bytes,
                                                server_arguments)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DevLayout, settings, ip_address, processes)

std::string_view get_role_name(Role role) {
  static constexpr std::array kRoleNames{"etcd", "monitor", "server", "gateway", "backup"};
  return kRoleNames.at(static_cast<std::size_t>(role));
}

std::string ProcessSpec::get_name() const {
  return fmt::format("{}-{}", get_role_name(role), number);
}

std::vector<ProcessSpec> DevLayout::select_processes(Role role) const {
  std::vector<ProcessSpec> selected;
  std::ranges::copy_if(processes, std::back_inserter(selected),
                       [role](const ProcessSpec& process) { return process.role == role; });
  return selected;
}

std::string DevLayout::get_site(const ProcessSpec& process) const {
  const Location location = assign_location_in_rotation(process.number - 1, settings.site_count, 0);
  return settings.site_count == 0 ? "" : fmt::format("site-{}", location.site + 1);
}

std::string DevLayout::get_rack(const ProcessSpec& server) const {
  const Location location =
      assign_location_in_rotation(server.number - 1, settings.site_count, settings.rack_count);
  return settings.rack_count == 0 ? "" : fmt::format("rack-{}", location.rack + 1);
}

Result<ProcessSpec> DevLayout::find_process(std::string_view name) const {
  const auto process = std::ranges::find(processes, name, &ProcessSpec::get_name);
  if (process == processes.end()) {
    return make_error(ErrorCode::kNotFound,
                      "no process is named \"{}\"; `kobalt dev list --dir {}` shows the names",
                      name, directory.string());
  }
  return *process;
}

std::string DevLayout::get_address(std::uint16_t port) const {
  return fmt::format("{}:{}", ip_address, port);
}

std::string DevLayout::get_url(std::uint16_t port) const {
  return (settings.is_tls_enabled ? "https://" : "http://") + get_address(port);
}

std::filesystem::path DevLayout::get_config_path() const { return directory / "kobalt.toml"; }

std::filesystem::path DevLayout::get_config_path(const ProcessSpec& process) const {
  return process.role == Role::kGateway && settings.has_restricted_gateways
             ? get_process_directory(process) / get_config_path().filename()
             : get_config_path();
}

std::filesystem::path DevLayout::get_process_directory(const ProcessSpec& process) const {
  return directory / process.get_name();
}

std::filesystem::path DevLayout::get_log_path(const ProcessSpec& process) const {
  return directory / "logs" / (process.get_name() + ".log");
}

std::filesystem::path DevLayout::get_pid_path(const ProcessSpec& process) const {
  return directory / "pids" / process.get_name();
}

std::vector<std::string> DevLayout::get_disk_paths(const ProcessSpec& process) const {
  std::vector<std::string> paths;
  for (std::uint32_t number = 1; number <= process.disk_count; ++number) {
    paths.push_back(get_process_directory(process) / fmt::format("disk-{}", number));
  }
  return paths;
}

Result<DevLayout> load_layout(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kLayoutFileName;
  const Result<std::string> text = read_text_file(path);
  if (!text && text.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound,
                      "{0} holds no development cluster; create one with `kobalt dev up --dir {0}`",
                      directory.string());
  }
  if (!text) {
    return forward_error(text);
  }
  try {
    auto layout = nlohmann::json::parse(*text).get<DevLayout>();
    layout.directory = std::filesystem::canonical(directory);
    return layout;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorrupted, "{} is invalid: {}", path.string(), error.what());
  }
}

Result<void> save_layout(const DevLayout& layout) {
  return write_text_file(layout.directory / kLayoutFileName, nlohmann::json(layout).dump(2) + '\n');
}

}  // namespace kobalt
