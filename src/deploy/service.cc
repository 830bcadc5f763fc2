#include "deploy/service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "base/host_port.h"
#include "config/text_file.h"
#include "deploy/etcd_arguments.h"
#include "io/child_process.h"

namespace kobalt {
namespace {

/// Returns the words of the last assignment to ARGUMENTS in an EnvironmentFile of systemd.
std::vector<std::string> parse_arguments(const std::string& text) {
  std::string value;
  bool is_quoted = false;
  bool is_continued = false;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    line = absl::StripAsciiWhitespace(line);
    if (!is_quoted && !is_continued) {
      if (!absl::ConsumePrefix(&line, "ARGUMENTS=")) {
        continue;
      }
      value.clear();
    }
    is_continued = absl::ConsumeSuffix(&line, "\\");
    is_quoted ^= (std::ranges::count(line, '"') + std::ranges::count(line, '\'')) % 2 == 1;
    absl::StrAppend(&value, line, " ");
  }
  return absl::StrSplit(absl::StrReplaceAll(value, {{"\"", ""}, {"'", ""}}), absl::ByAnyChar(" \t"),
                        absl::SkipEmpty());
}

std::string get_option_name(const std::string& argument) {
  return argument.substr(0, argument.find('='));
}

Result<void> run_systemctl(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "systemctl");
  return run_program(arguments, [] { return Result<void>(); })
      .and_then([&](const ProgramOutcome& outcome) -> Result<void> {
        if (outcome.exit_status != 0) {
          return make_error(ErrorCode::kFailedPrecondition, "`{}` failed: {}",
                            fmt::join(arguments, " "), outcome.error_output);
        }
        return {};
      });
}

}  // namespace

std::string get_etcd_peer_url(const std::string& client_url) {
  return replace_port(client_url, parse_url_host_port(client_url).value().port + 1);
}

Service make_etcd_service(const ClusterConfig& config, std::size_t monitor_index,
                          const std::string& data_directory, const std::string& etcd_token,
                          const std::set<std::string>& peer_urls) {
  std::vector<EtcdMember> members;
  members.reserve(config.etcd_endpoints.size());
  for (const std::string& url : config.etcd_endpoints) {
    members.push_back({fmt::format("monitor-{}", members.size() + 1), url, get_etcd_peer_url(url)});
  }
  const EtcdMember own_member = members.at(monitor_index);
  std::erase_if(members, [&](const EtcdMember& member) {
    return !peer_urls.empty() && !peer_urls.contains(member.peer_url);
  });
  Service service{"kobalt-etcd", "etcd",
                  make_etcd_arguments(config, members, own_member, data_directory)};
  service.arguments.push_back(
      fmt::format("--initial-cluster-token={:016x}{}", config.cluster_id, etcd_token));
  if (!peer_urls.empty()) {
    service.arguments.emplace_back("--initial-cluster-state=existing");
  }
  return service;
}

Result<void> check_service_arguments(const std::vector<std::string>& arguments) {
  for (const std::string& argument : arguments) {
    if (argument.find_first_of(" \t\r\n\"'\\`$") != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "\"{}\" contains white space, a quote, a backslash or a dollar sign",
                        argument);
    }
  }
  return {};
}

Result<void> ServiceDirectory::save_service(const Service& service) const {
  return check_service_arguments(service.arguments).and_then([&] {
    return write_durable_file(
        get_path(service.unit_name),
        fmt::format("ARGUMENTS=\"{} \"\n", fmt::join(service.arguments, " ")));
  });
}

Result<std::vector<std::string>> ServiceDirectory::load_arguments(
    const std::string& unit_name) const {
  return read_text_file(get_path(unit_name)).map(parse_arguments);
}

Result<void> ServiceDirectory::append_saved_options(Service& service) const {
  const Result<std::vector<std::string>> saved_arguments = load_arguments(service.unit_name);
  if (!saved_arguments) {
    return saved_arguments.error().code == ErrorCode::kNotFound ? Result<void>()
                                                                : forward_error(saved_arguments);
  }
  // A join sets these only if they apply.
  std::set<std::string> replaced_names{"--take-over-incarnation", "--initial-cluster-state",
                                       "--disk-recovery-public-key", "--site"};
  std::ranges::transform(service.arguments, std::inserter(replaced_names, replaced_names.end()),
                         get_option_name);
  bool is_kept = false;
  for (const std::string& argument : *saved_arguments) {
    // Any other argument is a value of the preceding option.
    if (argument.starts_with("-")) {
      is_kept = !replaced_names.contains(get_option_name(argument));
    }
    if (is_kept) {
      service.arguments.push_back(argument);
    }
  }
  return {};
}

std::vector<std::string> ServiceDirectory::find_units(const std::string& argument) const {
  std::vector<std::string> unit_names;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(path_, ignored)) {
    const std::string unit_name = entry.path().filename();
    if (std::ranges::count(load_arguments(unit_name).value_or(std::vector<std::string>()),
                           argument) > 0) {
      unit_names.push_back(unit_name);
    }
  }
  return unit_names;
}

Result<void> ServiceDirectory::delete_service(const std::string& unit_name) const {
  return (is_managed_by_systemd() ? run_systemctl({"disable", "--now", unit_name}) : Result<void>())
      .map([&] { std::filesystem::remove(get_path(unit_name)); });
}

bool ServiceDirectory::is_managed_by_systemd() const {
  return path_ == "/etc/kobalt/services" && std::filesystem::exists("/run/systemd/system");
}

Result<void> enable_service(const Service& service, bool waits_until_ready) {
  std::vector<std::string> arguments{"enable", "--now", service.unit_name};
  if (!waits_until_ready) {
    arguments.emplace_back("--no-block");
  }
  return run_systemctl(std::move(arguments));
}

}  // namespace kobalt
