#include "client/machines/reconcile_machine.h"

#include "client/machines/machine_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using Outcome = ReconcileActions::Outcome;

class ReconcileMachineTest : public MachineFixture {
 protected:
  /// Replies for the first members, and returns the actions after the last reply.
  ReconcileActions send_replies(ReconcileMachine& receiver,
                                std::initializer_list<Result<Digest>> replies) {
    const std::uint32_t attempt = receiver.get_attempt();
    ReconcileActions actions;
    for (std::uint32_t index = 0; const Result<Digest>& reply : replies) {
      actions = receiver.handle_reply({attempt, index++}, reply, now);
    }
    return actions;
  }

  const Result<Digest> conflict = tl::unexpected(Error{ErrorCode::kConflict});
  ReconcileMachine machine{chunks, 0, ReconcilePriority::kGuest};
};

TEST_F(ReconcileMachineTest, UnanimousDigestsNeedNoSeal) {
  EXPECT_EQ(machine.advance_state(now).request_digests, 0b111);
  EXPECT_TRUE(chunks.reconciled.are_writes_held(0));
  EXPECT_EQ(send_replies(machine, {7, 7, 7}).outcome, Outcome::kReconciled);
  EXPECT_TRUE(chunks.reconciled.is_reconciled(0));
}

TEST_F(ReconcileMachineTest, WaitsForUnacknowledgedWrite) {
  const ChunkFragment write{.extents = {{{0, 1}, BlockContent::kZero, {2, 1}}}};
  chunks.pending_writes.add_write(0, write);
  EXPECT_TRUE(machine.advance_state(now).request_digests.none());
  chunks.pending_writes.remove_write(0, write);
  EXPECT_EQ(machine.advance_state(now).request_digests, 0b111);
}

TEST_F(ReconcileMachineTest, MergesAndSealsWithoutSilentMemberAcrossEpochs) {
  make_silent(2);
  EXPECT_EQ(machine.advance_state(now).request_digests, 0b011);
  EXPECT_EQ(send_replies(machine, {7, 8}).request_merges, 0b011);
  advance_epoch();
  EXPECT_EQ(send_replies(machine, {9, 9}).request_seals, 0b011);
  EXPECT_EQ(machine.get_seal().expected_digest, 9);
  const ReconcileActions end = send_replies(machine, {0, 0});
  EXPECT_EQ(end.outcome, Outcome::kReconciled);
  EXPECT_EQ(end.hint_repair, 0b100);
}

TEST_F(ReconcileMachineTest, FailedSealReleasesWritesAndRequiresNewerSeal) {
  machine.advance_state(now);
  EXPECT_EQ(send_replies(machine, {7, 7, 8}).request_seals, 0b111);
  const std::uint64_t first_sequence = machine.get_seal().sequence;
  const ReconcileActions failure = send_replies(machine, {conflict, conflict});
  EXPECT_TRUE(failure.release_writes);
  EXPECT_FALSE(chunks.reconciled.are_writes_held(0));

  now = failure.deadline;
  EXPECT_EQ(machine.advance_state(now).request_digests, 0b111);
  EXPECT_EQ(send_replies(machine, {8, 8, 8}).request_seals, 0b111);
  EXPECT_GT(machine.get_seal().sequence, first_sequence);
}

TEST_F(ReconcileMachineTest, DigestsFromBeforeAnUnsealedReadAreNotSealed) {
  chunks.reconciled.set_unsealable(0, true);
  machine.advance_state(now);
  chunks.reconciled.record_unsealed_read(0);
  const ReconcileActions failure = send_replies(machine, {7, 7, 8});
  EXPECT_TRUE(failure.request_seals.none());
  EXPECT_FALSE(chunks.reconciled.is_unsealable(0));

  now = failure.deadline;
  machine.advance_state(now);
  EXPECT_EQ(send_replies(machine, {7, 8, 8}).request_seals, 0b111);
}

TEST_F(ReconcileMachineTest, RefusedSealWaitsForSlowMemberWithoutDoubledTimeout) {
  for (int round_index = 0; round_index < 16; ++round_index) {
    now += kMaxPollInterval;
    ASSERT_EQ(machine.advance_state(now).request_digests, 0b111);
    ASSERT_EQ(send_replies(machine, {7, 7, 8}).request_seals, 0b111);
    EXPECT_FALSE(send_replies(machine, {0, conflict}).release_writes);
    EXPECT_TRUE(machine.advance_state(now += kMaxHedgeDelay).release_writes);
  }
}

TEST_F(ReconcileMachineTest, SlowMembersAreNotAskedAgain) {
  machine.advance_state(now);
  now += 10s;
  EXPECT_FALSE(machine.advance_state(now).release_writes);
  EXPECT_EQ(send_replies(machine, {7, 7}).request_seals, 0b111);
}

TEST_F(ReconcileMachineTest, MergeTimeoutDoublesOnlyAfterLateCompletion) {
  const auto start_merge = [&] {
    now += kMaxPollInterval;
    EXPECT_EQ(machine.advance_state(now).request_digests, 0b111);
    return send_replies(machine, {7, 8, 9}).request_merges;
  };
  EXPECT_EQ(start_merge(), 0b111);
  const RequestTag first_merge{machine.get_attempt(), 0};
  for (int round_index = 0; round_index < 8; ++round_index) {
    ASSERT_TRUE(machine.advance_state(now += kMaxHedgeDelay).release_writes);
    EXPECT_EQ(start_merge(), 0b111);
  }
  machine.handle_reply(first_merge, 9, now);
  EXPECT_FALSE(machine.advance_state(now += kMaxHedgeDelay).release_writes);
  EXPECT_TRUE(machine.advance_state(now += kMaxHedgeDelay).release_writes);
}

TEST_F(ReconcileMachineTest, OnlySnapshotSealsWithoutAbsentMember) {
  make_silent(2);
  EXPECT_EQ(ReconcileMachine(chunks, 1, ReconcilePriority::kBackground).advance_state(now).outcome,
            Outcome::kPostponed);
  for (const ChunkIndex chunk_index : {1, 2}) {
    ReconcileMachine urgent(chunks, chunk_index, ReconcilePriority::kSnapshot);
    urgent.advance_state(now);
    EXPECT_EQ(send_replies(urgent, {7, 7}).request_seals, 0b011);
    EXPECT_EQ(urgent.get_seal().sequence, 1) << "the seals cannot share a request";
  }
}

}  // namespace
}  // namespace kobalt
