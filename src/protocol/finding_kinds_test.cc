#include "protocol/finding_kinds.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <set>
#include <sstream>
#include <string>
#include <vector>

namespace kobalt {
namespace {

using testing::AllOf;
using testing::HasSubstr;

/// Returns the text after each `separator` in a file of the repository.
std::vector<std::string> read_sections(std::string_view path, const std::string& separator) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("{}/{}", KOBALT_SOURCE_DIRECTORY, path)).rdbuf();
  std::vector<std::string> sections = absl::StrSplit(text.str(), separator);
  sections.erase(sections.begin());
  return sections;
}

std::string get_first_line(const std::string& text) { return text.substr(0, text.find('\n')); }

TEST(FindingKindsTest, EachKindHasOneAlertAndOneRunbookEntry) {
  constexpr std::string_view kLinkPrefix = "runbook.md#";
  std::map<std::string, std::string> rules_by_kind;
  std::set<std::string> alert_names;
  for (const std::string& rule :
       read_sections("packaging/prometheus/kobalt.rules.yml", "- alert: ")) {
    EXPECT_TRUE(alert_names.insert(get_first_line(rule)).second) << rule;
    if (const std::size_t index = rule.find(kLinkPrefix); index != std::string::npos) {
      const std::string link = rule.substr(index + kLinkPrefix.size());
      const std::string name = link.substr(0, link.find_first_of("\"\n"));
      EXPECT_TRUE(rules_by_kind.emplace(name, rule).second) << name;
    }
  }
  std::map<std::string, std::string> entries_by_kind;
  for (const std::string& entry : read_sections("docs/operate/runbook.md", "\n### ")) {
    EXPECT_TRUE(entries_by_kind.emplace(get_first_line(entry), entry).second) << entry;
  }

  for (const FindingKind& kind : kFindingKinds) {
    SCOPED_TRACE(kind.name);
    EXPECT_FALSE(kind.remedy.empty());
    const auto rule = rules_by_kind.extract(std::string(kind.name));
    const auto entry = entries_by_kind.extract(std::string(kind.name));
    ASSERT_TRUE(rule) << "the kind has no alert";
    ASSERT_TRUE(entry) << "the kind has no runbook entry";
    if (rule.mapped().find("kobalt_cluster_findings") != std::string::npos) {
      EXPECT_THAT(rule.mapped(), HasSubstr(fmt::format("{{kind=\"{}\"}}", kind.name)));
    }
    EXPECT_THAT(entry.mapped(), AllOf(HasSubstr(fmt::format("Severity `{}`, alert `{}`.",
                                                            get_severity_name(kind.severity),
                                                            get_first_line(rule.mapped()))),
                                      HasSubstr("**Guests:**"), HasSubstr("**Action:**")));
  }
  EXPECT_THAT(rules_by_kind, testing::IsEmpty());
  EXPECT_THAT(entries_by_kind, testing::IsEmpty());
}

/// `kobalt wait --healthy` ends when health is ok.
TEST(FindingKindsTest, NoNoticeDelaysTheWait) {
  for (const FindingKind& kind : kFindingKinds) {
    EXPECT_FALSE(kind.severity == Severity::kNotice && (kind.flags & FindingKind::kDelaysWait) != 0)
        << kind.name;
  }
}

}  // namespace
}  // namespace kobalt
