#include "monitor/catalog/rename.h"

#include <gmock/gmock.h>

#include "monitor/catalog/catalog_fixture.h"

namespace kobalt {
namespace {

using NameReuseTest = CatalogFixture;

TEST_F(NameReuseTest, OlderVolumeTakesANameInTheBatchThatReleasesIt) {
  ASSERT_TRUE(commit_creation("older"));
  ASSERT_TRUE(commit_creation("disk"));
  commit_edit([&](ChangeDraft& draft) {
    for (const auto& [name, new_name] : {std::pair("disk", "former"), {"older", "disk"}}) {
      proto::RenameVolumeRequest request;
      request.set_name(name);
      request.set_new_name(new_name);
      request.set_known_sequence(state.get_sequence());
      EXPECT_TRUE(rename_volume(draft, request));
    }
  });
  EXPECT_EQ(state.get_name_release_sequence("disk"), state.get_sequence());
}

}  // namespace
}  // namespace kobalt
