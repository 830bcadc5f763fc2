#include "config/cluster_config.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <random>
#include <sstream>

#include "base/host_port.h"
#include "base/label.h"
#include "base/units.h"
#include "config/public_key.h"
#include "config/text_file.h"

namespace kobalt {
namespace {

constexpr const char* kDefaultPath = "/etc/kobalt/kobalt.toml";
/// toml++ recurses once for each part of a dotted key, without a limit.
constexpr std::ptrdiff_t kMaxDotCount = 2000;

Result<std::string> parse_string(const toml::node& node) {
  const auto* text = node.as_string();
  if (text == nullptr || text->get().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a non-empty string in quotes");
  }
  return text->get();
}

Result<std::string> parse_label(const std::string& text) {
  if (!is_valid_label(text)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected at most {} bytes without control characters", kMaxLabelBytes);
  }
  return text;
}

Result<ClusterId> parse_cluster_id(const toml::node& node) {
  ClusterId cluster_id = 0;
  if (!absl::SimpleHexAtoi(node.value_or(std::string()), &cluster_id) || cluster_id == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected up to 16 hexadecimal digits in quotes, not all zero");
  }
  return cluster_id;
}

Result<std::uint32_t> parse_partition_count(const toml::node& node) {
  const std::int64_t count = node.value_exact<std::int64_t>().value_or(0);
  if (count < 1 || count > kMaxConfiguredPartitionCount) {
    return make_error(ErrorCode::kInvalidArgument, "expected an integer from 1 to {}",
                      kMaxConfiguredPartitionCount);
  }
  return static_cast<std::uint32_t>(count);
}

Result<bool> parse_boolean(const toml::node& node) {
  if (!node.is_boolean()) {
    return make_error(ErrorCode::kInvalidArgument, "expected true or false");
  }
  return node.as_boolean()->get();
}

Result<std::string> parse_absolute_path(const toml::node& node) {
  Result<std::string> path = parse_string(node);
  if (path && !path->starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is not an absolute path", *path);
  }
  return path;
}

bool is_host_and_port(std::string_view address) {
  const std::optional<HostPort> parsed = parse_host_port(address);
  return parsed && parsed->port != 0 && address.find_first_of("/, ") == std::string_view::npos;
}

/// Parses a non-empty array whose elements are `scheme` followed by HOST:PORT.
Result<std::vector<std::string>> parse_addresses(const toml::node& node, std::string_view scheme) {
  const toml::array* elements = node.as_array();
  if (elements == nullptr || !elements->is_homogeneous<std::string>()) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(expected a non-empty array such as ["{}HOST:PORT"])", scheme);
  }
  std::vector<std::string> addresses;
  for (const toml::node& element : *elements) {
    const std::string& address = element.as_string()->get();
    if (!address.starts_with(scheme) || !is_host_and_port(address.substr(scheme.size()))) {
      return make_error(ErrorCode::kInvalidArgument, "\"{}\" does not have the form {}HOST:PORT",
                        address, scheme);
    }
    addresses.push_back(address);
  }
  return addresses;
}

Result<std::vector<std::string>> parse_etcd_endpoints(const toml::node& node, bool is_tls_enabled) {
  return parse_addresses(node, is_tls_enabled ? "https://" : "http://").map_error([](Error error) {
    error.message += "; the scheme is http with `tls = false`, and otherwise https";
    return error;
  });
}

template <typename T>
Result<void> assign_value(T& field, Result<T> value) {
  return std::move(value).map([&](T parsed) { field = std::move(parsed); });
}

Result<void> apply_setting(ClusterConfig& config, std::string_view key, const toml::node& node) {
  if (key == "cluster_id") {
    return assign_value(config.cluster_id, parse_cluster_id(node));
  }
  if (key == "monitor_addresses") {
    return assign_value(config.monitor_addresses, parse_addresses(node, ""));
  }
  if (key == "etcd_endpoints") {
    return assign_value(config.etcd_endpoints, parse_etcd_endpoints(node, config.is_tls_enabled));
  }
  if (key == "partition_count") {
    return assign_value(config.partition_count, parse_partition_count(node));
  }
  if (key == "rebuild_delay") {
    return assign_value(config.rebuild_delay, parse_string(node).and_then(parse_duration));
  }
  if (key == "runtime_directory") {
    return assign_value(config.runtime_directory, parse_absolute_path(node));
  }
  if (key == "gateway_name") {
    return assign_value(config.gateway_name, parse_string(node));
  }
  if (key == "site") {
    return assign_value(config.site, parse_string(node).and_then(parse_label));
  }
  if (key == "trust_flushes") {
    return assign_value(config.trusts_flushes, parse_boolean(node));
  }
  if (key == "tls") {
    return assign_value(config.is_tls_enabled, parse_boolean(node));
  }
  if (key == "disk_recovery_public_key") {
    return assign_value(config.recovery_public_key, parse_string(node).and_then(parse_public_key));
  }
  if (key == "credential_directory") {
    return assign_value(config.credential_directory, parse_absolute_path(node));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown key; the keys are cluster_id, monitor_addresses, etcd_endpoints, "
                    "partition_count, rebuild_delay, runtime_directory, gateway_name, site, "
                    "trust_flushes, tls, disk_recovery_public_key and credential_directory");
}

toml::array make_array(const std::vector<std::string>& strings) {
  toml::array array;
  array.insert(array.end(), strings.begin(), strings.end());
  return array;
}

const std::vector<std::string>& get_file_addresses(const ClusterConfig& config) {
  return config.monitor_revision == 0 ? config.monitor_addresses : config.superseded_addresses;
}

std::string format_table(const toml::table& table) {
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

}  // namespace

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

ClusterId generate_cluster_id() {
  std::random_device random;
  return std::uniform_int_distribution<ClusterId>(1)(random);
}

std::string select_config_path(const std::string& path) {
  if (!path.empty()) {
    return path;
  }
  const char* variable = std::getenv("KOBALT_CONFIG");
  return variable != nullptr && *variable != '\0' ? variable : kDefaultPath;
}

Result<ClusterConfig> load_cluster_config(const std::string& path) {
  const std::string selected_path = select_config_path(path);
  const Result<std::string> text = read_text_file(selected_path);
  if (!text) {
    return make_error(text.error().code,
                      "{}; name the cluster's kobalt.toml with --config FILE or KOBALT_CONFIG",
                      text.error().message);
  }
  return parse_cluster_config(*text, selected_path).map([](ClusterConfig config) {
    if (Result<MonitorSet> learned = load_learned_monitors(config)) {
      config.monitor_revision = learned->revision;
      config.superseded_addresses = std::exchange(config.monitor_addresses, learned->addresses);
      config.etcd_endpoints = learned->etcd_endpoints;
    }
    return config;
  });
}

Result<MonitorSet> load_learned_monitors(const ClusterConfig& config) {
  const auto absent = make_error(ErrorCode::kNotFound, "this machine has learned no monitors");
  const auto path = std::filesystem::path(config.credential_directory) / kLearnedMonitorsFileName;
  toml::table table;
  try {
    table = toml::parse(read_text_file(path).value_or(""));
  } catch (const toml::parse_error&) {
    return absent;
  }
  const auto get_list = [&](const char* key, std::string_view scheme) {
    const toml::node* node = table.get(key);
    return node == nullptr ? std::vector<std::string>()
                           : parse_addresses(*node, scheme).value_or(std::vector<std::string>());
  };
  MonitorSet monitors{table["revision"].value_or(std::uint64_t{0}),
                      get_list("monitor_addresses", ""),
                      get_list("etcd_endpoints", config.is_tls_enabled ? "https://" : "http://")};
  if (monitors.revision == 0 || monitors.addresses.empty() ||
      monitors.addresses.size() != monitors.etcd_endpoints.size() ||
      get_list("superseded_addresses", "") != get_file_addresses(config)) {
    return absent;
  }
  return monitors;
}

std::string format_learned_monitors(const ClusterConfig& config, const MonitorSet& monitors) {
  return format_table(
      toml::table{{"revision", static_cast<std::int64_t>(monitors.revision)},
                  {"monitor_addresses", make_array(monitors.addresses)},
                  {"etcd_endpoints", make_array(monitors.etcd_endpoints)},
                  {"superseded_addresses", make_array(get_file_addresses(config))}});
}

Result<ClusterConfig> parse_cluster_config(std::string_view text, const std::string& path) {
  if (std::ranges::count(text, '.') > kMaxDotCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} exceeds the limit of {} '.' characters",
                      path, kMaxDotCount);
  }
  toml::table table;
  try {
    table = toml::parse(text, path);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path,
                      error.source().begin.line, error.description());
  }
  ClusterConfig config{.gateway_name = get_host_name(),
                       // The valid form of etcd_endpoints depends on it.
                       .is_tls_enabled = table["tls"].value_or(true),
                       .credential_directory = std::filesystem::absolute(path).parent_path() /
                                               kDefaultCredentialDirectoryName};
  for (const auto& [key, node] : table) {
    if (const Result<void> applied = apply_setting(config, key.str(), node); !applied) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: {}", path, key.source().begin.line,
                        key.str(), applied.error().message);
    }
  }
  for (const char* key : {"cluster_id", "monitor_addresses"}) {
    if (!table.contains(key)) {
      return make_error(ErrorCode::kInvalidArgument, "{}: the required key {} is missing", path,
                        key);
    }
  }
  return config;
}

Result<ClusterConfig> save_cluster_config(const ClusterConfig& config, const std::string& path) {
  const std::string text = format_cluster_config(config);
  return parse_cluster_config(text, path).and_then([&](const ClusterConfig& parsed) {
    return write_durable_file(path, text).map([&] { return parsed; });
  });
}

std::string format_cluster_config(const ClusterConfig& config) {
  toml::table table{
      {"cluster_id", fmt::format("{:016x}", config.cluster_id)},
      {"monitor_addresses", make_array(config.monitor_addresses)},
      {"partition_count", config.partition_count},
      {"rebuild_delay", absl::FormatDuration(absl::FromChrono(config.rebuild_delay))},
      {"runtime_directory", config.runtime_directory},
      {"tls", config.is_tls_enabled},
  };
  if (!config.etcd_endpoints.empty()) {
    table.insert("etcd_endpoints", make_array(config.etcd_endpoints));
  }
  if (!config.gateway_name.empty()) {
    table.insert("gateway_name", config.gateway_name);
  }
  if (!config.site.empty()) {
    table.insert("site", config.site);
  }
  if (config.trusts_flushes) {
    table.insert("trust_flushes", true);
  }
  if (!config.recovery_public_key.empty()) {
    table.insert("disk_recovery_public_key", absl::BytesToHexString(config.recovery_public_key));
  }
  if (!config.credential_directory.empty()) {
    table.insert("credential_directory", config.credential_directory);
  }
  return format_table(table);
}

}  // namespace kobalt
