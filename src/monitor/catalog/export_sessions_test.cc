#include "monitor/catalog/export_sessions.h"

#include <gtest/gtest.h>

#include "monitor/monitor_fixture.h"

namespace kobalt {
namespace {

constexpr std::uint64_t kOldToken = 11;
constexpr std::uint64_t kNewToken = 12;

class ExportSessionsTest : public MonitorFixture {
 protected:
  ExportSessionsTest() {
    volume.set_access_token(kOldToken);
    volume.add_exports()->mutable_gateway()->set_name("host");
  }

  /// Returns the access token of the new session.
  std::uint64_t open_session(std::uint64_t boot_id) {
    const ChangeDraft draft(state);
    volume.set_holder("host");
    begin_export_session(draft, volume, "host", 1);
    proto::OpenExportRequest request;
    request.mutable_gateway()->set_name("host");
    request.mutable_gateway()->set_boot_id(boot_id);
    request.set_proposed_access_token(kNewToken);
    select_socket_path(draft, volume, get_record(), request);
    *get_record().mutable_gateway() = request.gateway();
    get_record().set_phase(proto::PHASE_OPEN);
    return volume.access_token();
  }

  void end_session() {
    volume.clear_holder();
    end_export_sessions(ChangeDraft(state), volume);
  }

  proto::ExportRecord& get_record() { return *volume.mutable_exports(0); }

  proto::VolumeRecord volume;
};

TEST_F(ExportSessionsTest, RevocationByThePreviousReleaseChangesThePath) {
  get_record().set_revocation_count(1);
  EXPECT_EQ(open_session(1), kNewToken);
}

TEST_F(ExportSessionsTest, RevocationByThePreviousReleaseOutlastsTheSessionThatWasOpen) {
  open_session(1);
  get_record().set_revocation_count(1);
  get_record().set_phase(proto::PHASE_CLOSED);
  end_session();
  EXPECT_EQ(open_session(1), kNewToken);
}

TEST_F(ExportSessionsTest, RevocationWithoutSocketClientKeepsThePath) {
  open_session(1);
  get_record().set_phase(proto::PHASE_CLOSED);
  get_record().set_session_id(get_record().session_id() + 1);
  get_record().mutable_clients()->set_has_unknown_client(true);
  end_session();
  EXPECT_EQ(get_record().revocation_count(), 1);
  EXPECT_EQ(open_session(1), kOldToken);
}

TEST_F(ExportSessionsTest, ForcedDetachChangesThePathOnlyUnderTheSameKernel) {
  open_session(1);
  end_session();
  EXPECT_EQ(open_session(2), kOldToken);
  end_session();
  EXPECT_EQ(open_session(2), kNewToken);
}

}  // namespace
}  // namespace kobalt
