#include "gateway/libvirt/domain_disk.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

namespace kobalt::libvirt {
namespace {

constexpr std::size_t kUuidBytes = 36;

// libvirt prints canonical XML: attributes have single quotes, and text has no angle brackets.

/// Returns the text from the first `start` until the next `end`, without both, or an empty one.
std::string_view find_between(std::string_view text, std::string_view start, std::string_view end) {
  const std::size_t offset = text.find(start);
  const std::string_view rest =
      offset == std::string_view::npos ? "" : text.substr(offset + start.size());
  return rest.substr(0, rest.find(end));
}

std::string_view find_attribute(std::string_view xml, std::string_view tag, std::string_view name) {
  return find_between(find_between(xml, fmt::format("<{}", tag), ">"), fmt::format(" {}='", name),
                      "'");
}

bool has_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

bool has_only(std::string_view text, std::string_view characters) {
  return !text.empty() && text.find_first_not_of(characters) == std::string_view::npos;
}

/// Such a name needs no quoting in a command of virsh or of QEMU's monitor.
bool is_plain_name(std::string_view name) {
  return has_only(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.");
}

}  // namespace

std::optional<std::string> find_domain_uuid(std::string_view command_line) {
  const std::vector<std::string> words = absl::StrSplit(std::string(command_line), '\0');
  const auto option = std::ranges::find(words, "-uuid");
  if (!has_text(command_line, "id=charmonitor") || words.end() - option < 2 ||
      option[1].size() != kUuidBytes || !has_only(option[1], "0123456789abcdef-")) {
    return std::nullopt;
  }
  return option[1];
}

std::optional<DomainDisk> find_domain_disk(std::string_view xml, std::string_view socket_name) {
  const std::string path_end = fmt::format("/{}'", socket_name);
  // An earlier element of this name is part of <metadata>.
  const std::string_view devices = xml.substr(std::min(xml.rfind("<devices>"), xml.size()));
  const std::vector<std::string> elements =
      absl::StrSplit(std::string(find_between(devices, "<devices>", "</devices>")), "<disk ");
  for (const std::string_view rest : elements) {
    const std::string_view disk = rest.substr(0, rest.find("</disk>"));
    const std::string_view sources = disk.substr(0, disk.find("<mirror"));
    const std::string_view target = find_attribute(disk, "target", "dev");
    const std::string_view alias = find_attribute(disk, "alias", "name");
    if (!has_text(sources, path_end) || !is_plain_name(target) || !is_plain_name(alias)) {
      continue;
    }
    const std::string_view read_policy = find_attribute(disk, "driver", "rerror_policy");
    return DomainDisk{.target = std::string(target),
                      .device_id = find_attribute(disk, "target", "bus") == "virtio"
                                       ? fmt::format("/machine/peripheral/{}/virtio-backend", alias)
                                       : std::string(alias),
                      .pauses_on_error = find_attribute(disk, "driver", "error_policy") == "stop" &&
                                         (read_policy.empty() || read_policy == "stop"),
                      .is_raw = find_attribute(disk, "driver", "type") == "raw" &&
                                !has_text(disk, "<encryption") && !has_text(disk, "<slices"),
                      .has_block_job = sources.size() < disk.size()};
  }
  return std::nullopt;
}

}  // namespace kobalt::libvirt
