#include "transfer/text_descriptor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <string>

namespace kobalt {
namespace {

/// Returns the printable ASCII characters, in lower case, that precede the first binary data.
std::string normalize_leading_text(std::string_view head) {
  // Text in UTF-16 or UTF-32 has shorter runs of zeros.
  head = head.substr(0, head.find(std::string(4, '\0')));
  const bool is_wide = head.starts_with("\xff\xfe") || head.starts_with("\xfe\xff");
  std::string text;
  for (const char character : head) {
    if (absl::ascii_isgraph(character)) {
      text += absl::ascii_tolower(character);
    } else if (!is_wide && character != '\0' && absl::ascii_iscntrl(character) &&
               !absl::ascii_isspace(character)) {
      break;
    }
  }
  return text;
}

}  // namespace

std::optional<std::string_view> find_descriptor_format(std::string_view head) {
  const std::string text = normalize_leading_text(head);
  const auto has_text = [&](const char* part) { return absl::StrContains(text, part); };
  if (has_text("#diskdescriptorfile") || has_text("createtype=") || has_text("parentcid=")) {
    return "a vmdk descriptor";
  }
  if (has_text("<!doctypehtml") || text.starts_with("<html")) {
    return "an HTML page";
  }
  if (text.starts_with("<?xml") || has_text("<envelope") || has_text("<ovf:envelope") ||
      has_text("<domaintype=") || has_text("<parallels_disk_image")) {
    return "an XML document, such as an OVF descriptor";
  }
  if (text.starts_with("versionhttps://git-lfs")) {
    return "a Git LFS pointer";
  }
  if (has_text("virtualhw.version=")) {
    return "a VMware configuration";
  }
  return std::nullopt;
}

}  // namespace kobalt
