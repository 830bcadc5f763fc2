#include "deploy/service.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>

#include "base/host_port.h"
#include "config/text_file.h"
#include "deploy/etcd_arguments.h"

namespace kobalt {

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

Result<void> ServiceDirectory::save_service(const Service& service) const {
  std::string text = "ARGUMENTS=\"";
  for (const std::string& argument : service.arguments) {
    if (argument.find_first_of(" \t\r\n\"'\\`$") != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "\"{}\" contains white space, a quote, a backslash or a dollar sign",
                        argument);
    }
    text += argument + " ";
  }
  return write_durable_file(path_ / service.unit_name, text + "\"\n");
}

Result<std::vector<std::string>> ServiceDirectory::load_arguments(
    const std::string& unit_name) const {
  return read_text_file(path_ / unit_name).map([](const std::string& text) {
    return std::vector<std::string>(absl::StrSplit(absl::StripPrefix(text, "ARGUMENTS="),
                                                   absl::ByAnyChar("\" \n"), absl::SkipEmpty()));
  });
}

Result<void> ServiceDirectory::check_argument_unused(const std::string& argument,
                                                     const std::string& unit_name) const {
  if (!std::filesystem::exists(path_)) {
    return {};
  }
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    if (entry.path().filename() != unit_name &&
        read_text_file(entry.path()).value_or("").find(argument + " ") != std::string::npos) {
      return make_error(ErrorCode::kFailedPrecondition, "{} is already in use by the service {}",
                        argument, entry.path().string());
    }
  }
  return {};
}

bool ServiceDirectory::is_managed_by_systemd() const {
  return path_ == "/etc/kobalt/services" && std::filesystem::exists("/run/systemd/system");
}

Result<void> enable_service(const Service& service, bool waits_until_ready) {
  std::vector<std::string> words{"systemctl", "enable", "--now", service.unit_name};
  if (!waits_until_ready) {
    words.emplace_back("--no-block");
  }
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  pid_t pid = 0;
  int status = 0;
  if (::posix_spawnp(&pid, arguments[0], nullptr, nullptr, arguments.data(), environ) != 0 ||
      ::waitpid(pid, &status, 0) != pid || status != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "`{}` failed; check that the kobalt package is installed, and repeat that",
                      fmt::join(words, " "));
  }
  return {};
}

}  // namespace kobalt
