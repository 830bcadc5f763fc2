#include "client/machines/read_machine.h"

#include "base/omitted_versions.h"
#include "client/machines/currency_check_machine.h"
#include "client/machines/machine_fixture.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;
using Outcome = ReadActions::Outcome;

constexpr BlockRange kRange{0, 1};
constexpr Duration kServerClockOffset = 5h;

class ReadMachineTest : public MachineFixture {
 protected:
  /// Replies with a discarded block of `version`.
  ReadActions send_reply(ReadMachine& machine, MemberMask member, Version version = {1, 1},
                         Version seal = {}) {
    ChunkFragment fragment{.seal = seal, .extents = {{kRange, BlockContent::kZero, version}}};
    return machine.handle_reply({machine.get_attempt(), get_index(member)}, &fragment, now,
                                now + kServerClockOffset);
  }

  void make_replicas_current() {
    attachment.lease_start_time = now;
    attachment.lease_expiry_time = now + 1h;
    for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
      get_health(index).get_clock().record_reading(1, now + kServerClockOffset, now);
    }
    CurrencyCheckMachine check(chunks, kCleanChunk, now);
    now = check.advance_state(now).deadline;
    ASSERT_EQ(check.advance_state(now).request_digests, 0b111);
    for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
      EXPECT_EQ(check.handle_reply({0, index}, Digest{5}, now).is_finished, index == 2);
    }
  }

  ReadMachine read{chunks, {kCleanChunk, kRange}};
};

TEST_F(ReadMachineTest, WithoutLeaseReturnsHighestVersionOfQuorum) {
  const ReadActions start = read.advance_state(now);
  EXPECT_EQ(send_reply(read, start.request_data).outcome, Outcome::kPending);
  EXPECT_EQ(send_reply(read, start.request_versions, {1, 2}).outcome, Outcome::kSucceeded);
  EXPECT_EQ(read.take_result().extents.front().version, (Version{1, 2}));
}

TEST_F(ReadMachineTest, RepeatedCurrencyCheckWaitsForALateDigest) {
  for (const bool is_repeated : {false, true}) {
    CurrencyCheckMachine check(chunks, kCleanChunk, now);
    now = check.advance_state(now).deadline;
    ASSERT_EQ(check.advance_state(now).request_digests, 0b111);
    check.handle_reply({0, 0}, Digest{5}, now);
    now += chunks.load.write_delay.get_delay();
    ASSERT_EQ(check.handle_reply({0, 1}, Digest{5}, now).is_finished, !is_repeated);
    if (is_repeated) {
      EXPECT_TRUE(check.handle_reply({0, 2}, Digest{5}, now).is_finished);
    }
  }
  EXPECT_EQ(chunks.current_replicas.get_readable_members(kCleanChunk, kRange,
                                                         chunks.locate_chunk(kCleanChunk)),
            0b111);
}

TEST_F(ReadMachineTest, UnsealedReadNeedsAResultThatNoMergeOrSealCanChange) {
  chunks.reconciled.set_unsealable(0, true);
  const auto run_read = [&](std::array<Version, kReplicaCount> versions, Version first_seal = {}) {
    ReadMachine machine(chunks, {0, kRange});
    const ReadActions start = machine.advance_state(now);
    EXPECT_EQ(start.request_data | start.request_versions, 0b111);
    send_reply(machine, 0b001, versions[0], first_seal);
    EXPECT_EQ(send_reply(machine, 0b010, versions[1]).outcome, Outcome::kPending);
    return send_reply(machine, 0b100, versions[2]).outcome;
  };
  constexpr Version kOld{1, 1};
  constexpr Version kNew{1, 2};
  EXPECT_EQ(run_read({kOld, kOld, kNew}), Outcome::kNeedsReconciliation);
  EXPECT_EQ(run_read({kOld, kOld, kNew}, {1, 3}), Outcome::kNeedsReconciliation);
  EXPECT_EQ(run_read({kOld, kNew, kNew}), Outcome::kSucceeded);
  EXPECT_EQ(run_read({kOld, kOld, kOld}, {1, 3}), Outcome::kSucceeded);
  EXPECT_TRUE(chunks.reconciled.take_unsealed_read(0));

  chunks.reconciled.record_sent_seal(0);
  chunks.reconciled.set_unsealable(0, true);
  EXPECT_EQ(ReadMachine(chunks, {0, kRange}).advance_state(now).outcome,
            Outcome::kNeedsReconciliation);
}

TEST_F(ReadMachineTest, UnsealedReadThatMeetsASilentMemberOutlastsTheReconciliation) {
  chunks.reconciled.set_unsealable(0, true);
  ReadMachine machine(chunks, {0, kRange});
  machine.advance_state(now);
  make_silent(2);
  EXPECT_EQ(machine.advance_state(now).outcome, Outcome::kNeedsReconciliation);
  EXPECT_FALSE(chunks.reconciled.is_unsealable(0));
  chunks.reconciled.set_unsealable(0, true);
  EXPECT_TRUE(machine.may_succeed_without_seal());
}

TEST_F(ReadMachineTest, AsksAMemberThatLackedABlockOnlyForVersionsUntilItMatches) {
  const ReadActions start = read.advance_state(now);
  const MemberMask outdated = start.request_data;
  send_reply(read, outdated, {1, 1});
  ASSERT_EQ(send_reply(read, start.request_versions, {1, 2}).outcome, Outcome::kSucceeded);
  for (int index = 0; index < MemberHistory::kRequiredMatchCount; ++index) {
    ReadMachine next_read(chunks, {kCleanChunk, kRange});
    const ReadActions actions = next_read.advance_state(now);
    ASSERT_EQ(actions.request_versions, outdated);
    send_reply(next_read, actions.request_data);
    send_reply(next_read, actions.request_versions);
  }
  EXPECT_EQ(ReadMachine(chunks, {kCleanChunk, kRange}).advance_state(now).request_data, outdated);
}

TEST_F(ReadMachineTest, AsksNoNewReplicaForData) {
  MapHistory& history = cluster.get_map_history();
  ASSERT_TRUE(history.apply_delta(
      {.epoch = 2,
       .changed_servers = {{4, {.address = "new:1", .host = "new", .incarnation = 1}}},
       .changed_rows = {{0, {.replicas = {1, 2, 3}, .target = {1, 2, 4}, .begin_epoch = 2}}}}));
  // The survivors have pending work, so the new replica is the fastest.
  for (std::uint32_t index = 0; index < 2; ++index) {
    RequestRecord request;
    get_health(index).add_request(request);
  }
  const ReadActions during_move = read.advance_state(now);
  EXPECT_EQ(during_move.request_data | during_move.request_versions, 0b0011);

  ASSERT_TRUE(history.apply_delta({.epoch = 3, .changed_rows = {{0, {.replicas = {1, 2, 4}}}}}));
  EXPECT_EQ(ReadMachine(chunks, {kCleanChunk, kRange}).advance_state(now).request_versions, 0b100);
}

TEST_F(ReadMachineTest, OneCurrentReplicaSufficesOnlyUntilTheLeaseExpires) {
  make_replicas_current();
  EXPECT_EQ(send_reply(read, read.advance_state(now).request_data).outcome, Outcome::kSucceeded);

  ReadMachine late_read(chunks, {kCleanChunk, kRange});
  const MemberMask member = late_read.advance_state(now).request_data;
  attachment.lease_expiry_time = now;
  EXPECT_EQ(send_reply(late_read, member).request_versions.count(), 1);
}

TEST_F(ReadMachineTest, ReplyWithoutVersionsDecidesOnlyAlone) {
  EXPECT_FALSE(ReadMachine(chunks, {kCleanChunk, kRange}).advance_state(now).are_versions_optional);
  make_replicas_current();
  ReadActions start = read.advance_state(now);
  EXPECT_TRUE(start.are_versions_optional);
  EXPECT_EQ(send_reply(read, start.request_data, kOmittedVersion).outcome, Outcome::kSucceeded);

  ReadMachine overlapped_read(chunks, {kCleanChunk, kRange});
  start = overlapped_read.advance_state(now);
  ReadMachine earlier_read(chunks, {kCleanChunk, kRange});
  const MemberMask member = earlier_read.advance_state(now).request_data;
  const ChunkFragment write{.extents = {{kRange, BlockContent::kZero, {2, 1}}}};
  chunks.pending_writes.add_write(kCleanChunk, write);
  EXPECT_EQ(send_reply(earlier_read, member, kOmittedVersion, {1, 9}).outcome, Outcome::kSucceeded);
  // A BlockTable would drop a block without a version.
  EXPECT_EQ(earlier_read.take_result().extents.front().version, (Version{1, 9}));
  EXPECT_EQ(send_reply(overlapped_read, start.request_data, kOmittedVersion, {2, 1}).outcome,
            Outcome::kWaitsForWrite);
  EXPECT_FALSE(ReadMachine(chunks, {kCleanChunk, kRange}).advance_state(now).are_versions_optional);
  chunks.pending_writes.remove_write(kCleanChunk, write);
  EXPECT_EQ(overlapped_read.advance_state(now).outcome, Outcome::kSucceeded);

  ReadMachine late_read(chunks, {kCleanChunk, kRange});
  start = late_read.advance_state(now);
  attachment.lease_expiry_time = now;
  const ReadActions quorum = send_reply(late_read, start.request_data, kOmittedVersion);
  EXPECT_EQ((quorum.request_data | quorum.request_versions).count(), 2);
  EXPECT_FALSE(quorum.are_versions_optional);
}

TEST_F(ReadMachineTest, ReplicaOnTheClientsMachineSufficesOnlyIfTheOthersHaveNoQuorum) {
  make_replicas_current();
  get_health(0).get_clock().record_reading(2, now, now);
  make_silent(1);
  make_silent(2);
  EXPECT_NE(read.advance_state(now).request_data, 0b001);

  get_health(1).get_clock().record_reading(2, now, now);
  ReadMachine local_read(chunks, {kCleanChunk, kRange});
  const ReadActions actions = local_read.advance_state(now);
  EXPECT_EQ(actions.request_data, 0b001);
  EXPECT_EQ(actions.request_versions, 0);
}

TEST_F(ReadMachineTest, ReturnsBlocksOfABlockedChunkOnlyWithItsOwnVersion) {
  ReadMachine blocked(chunks, {0, kRange});
  const auto send_replies = [&](const ReadActions& start, Version version) {
    send_reply(blocked, start.request_data, version);
    return send_reply(blocked, start.request_versions, version);
  };
  EXPECT_EQ(blocked.advance_state(now).outcome, Outcome::kNeedsReconciliation);
  chunks.reconciled.record_blocked_merge(0);
  EXPECT_EQ(send_replies(blocked.advance_state(now), {1, 1}).outcome, Outcome::kNeedsRewrite);
  ASSERT_EQ(blocked.list_rewrites().size(), 1);
  EXPECT_EQ(blocked.list_rewrites().front().range, kRange);

  chunks.reconciled.record_write(0, kRange);
  const ReadActions repetition = blocked.advance_state(now);
  ASSERT_EQ(repetition.outcome, Outcome::kPending) << "the result is older than that write";
  EXPECT_EQ(send_replies(repetition, {2, 1}).outcome, Outcome::kSucceeded);
}

TEST_F(ReadMachineTest, RewritesAbsentBlocksWithTheOriginsContent) {
  chunks.reconciled.record_blocked_merge(0);
  const Buffer origin_data = Buffer::allocate(3 * kBlockBytes);
  ReadMachine blocked(chunks, {.range = {0, 3}, .origin_data = &origin_data});
  const ReadActions start = blocked.advance_state(now);
  send_reply(blocked, start.request_data);
  ASSERT_EQ(send_reply(blocked, start.request_versions).outcome, Outcome::kNeedsRewrite);
  const std::vector<BlockRewrite> rewrites = blocked.list_rewrites();
  ASSERT_EQ(rewrites.size(), 2);
  EXPECT_TRUE(!rewrites[0].is_absent && rewrites[0].data.empty()) << "the clone has discarded it";
  EXPECT_TRUE(rewrites[1].is_absent);
  EXPECT_EQ(rewrites[1].data.data(), origin_data.data() + kBlockBytes);
  EXPECT_EQ(rewrites[1].data.size(), 2 * kBlockBytes);
}

TEST_F(ReadMachineTest, DoesNotRewriteAfterASealWasSent) {
  chunks.reconciled.record_blocked_merge(0);
  ReadMachine blocked(chunks, {0, kRange});
  const ReadActions start = blocked.advance_state(now);
  send_reply(blocked, start.request_data);
  chunks.reconciled.record_sent_seal(0);
  EXPECT_EQ(send_reply(blocked, start.request_versions).outcome, Outcome::kNeedsReconciliation);
}

TEST_F(ReadMachineTest, StartsOverIfTheOnlySourceOfTheNewestVersionIsLate) {
  const ReadActions start = read.advance_state(now);
  send_reply(read, start.request_data);
  ChunkFragment newest{.extents = {{kRange, BlockContent::kOmittedData, {1, 2}}}};
  ReadActions actions =
      read.handle_reply({read.get_attempt(), get_index(start.request_versions)}, &newest, now);
  const TimePoint deadline = now + 2 * kMaxHedgeDelay;
  const std::uint32_t first_attempt = read.get_attempt();
  while (read.get_attempt() == first_attempt) {
    ASSERT_LT(now, deadline);
    const MemberMask other = actions.request_data & ~start.request_versions;
    actions = other.any() ? send_reply(read, other) : read.advance_state(now = actions.deadline);
  }
}

TEST_F(ReadMachineTest, WaitsForReconciliation) {
  ReadMachine blocked(chunks, {0, kRange});
  EXPECT_EQ(blocked.advance_state(now).outcome, Outcome::kNeedsReconciliation);
  chunks.reconciled.mark_reconciled(0);
  EXPECT_TRUE(blocked.advance_state(now).request_data.any());
}

TEST_F(ReadMachineTest, WaitsForTheUnacknowledgedWriteThatItSees) {
  make_replicas_current();
  const ChunkFragment write{.extents = {{kRange, BlockContent::kZero, {2, 1}}}};
  chunks.pending_writes.add_write(kCleanChunk, write);
  EXPECT_EQ(send_reply(read, read.advance_state(now).request_data, {2, 1}).outcome,
            Outcome::kWaitsForWrite);
  chunks.pending_writes.remove_write(kCleanChunk, write);
  EXPECT_EQ(read.advance_state(now).outcome, Outcome::kSucceeded);
}

TEST_F(ReadMachineTest, LateReplyCountsAfterHedgeAndNewEpoch) {
  make_replicas_current();
  const ReadActions start = read.advance_state(now);
  advance_epoch();
  now = start.deadline;
  const ReadActions hedge = read.advance_state(now);
  EXPECT_EQ((hedge.request_data | start.request_data).count(), 2);
  EXPECT_EQ(hedge.probe, start.request_data);
  EXPECT_EQ(send_reply(read, start.request_data).outcome, Outcome::kSucceeded);
}

TEST_F(ReadMachineTest, HedgesAwayFromSlowServersHaveBudgetButNotThoseFromSilentOnes) {
  make_replicas_current();
  chunks.load.small_read_delay.add_sample(1s);
  constexpr int kReadCount = 3200;
  int hedge_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    ReadMachine slow_read(chunks, {kCleanChunk, kRange});
    slow_read.advance_state(now);
    hedge_count += slow_read.advance_state(now + 1s).request_data.any() ? 1 : 0;
  }
  EXPECT_NEAR(hedge_count, 0.035 * kReadCount, 0.005 * kReadCount);

  while (chunks.load.hedge_budget.try_charge(kWholeChunk)) {
  }
  make_silent(get_index(read.advance_state(now).request_data));
  EXPECT_EQ(read.advance_state(now).request_data.count(), 1);
}

TEST_F(ReadMachineTest, OverdueReadIsHedgedWithoutBudgetAndItsServerAvoided) {
  make_replicas_current();
  ASSERT_TRUE(chunks.load.hedge_budget.try_charge(kWholeChunk));
  const MemberMask first = read.advance_state(now).request_data;
  EXPECT_TRUE(read.advance_state(now + 20ms).request_data.none());
  now += 50ms;
  EXPECT_EQ(send_reply(read, read.advance_state(now).request_data).outcome, Outcome::kSucceeded);
  EXPECT_TRUE(get_health(get_index(first)).is_suspect(now));
}

TEST_F(ReadMachineTest, OverdueReadIsNotHedgedToEquallySlowServers) {
  make_replicas_current();
  ASSERT_TRUE(chunks.load.hedge_budget.try_charge(kWholeChunk));
  read.advance_state(now);
  for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
    get_health(index).record_waiting_request(now + 500ms, now + 1s);
  }
  EXPECT_TRUE(read.advance_state(now + 1s).request_data.none());
  EXPECT_TRUE(read.advance_state(now + 1100ms).request_data.any());
}

TEST_F(ReadMachineTest, HighMeanLatencyDoesNotPreventHedgeToFastServer) {
  make_replicas_current();
  chunks.load.small_read_delay.add_sample(1s);
  ASSERT_TRUE(chunks.load.hedge_budget.try_charge(kWholeChunk));
  const std::uint32_t index = (get_index(read.advance_state(now).request_data) + 1) % kReplicaCount;
  now += kMaxHedgeDelay;
  for (const Duration latency : {30ms, 1ms}) {
    const RequestRecord request{
        .data_bytes = kBlockBytes, .submit_time = now - latency, .send_time = now - latency};
    cluster.record_success(get_health(index), request, latency, now);
    EXPECT_EQ(read.advance_state(now).request_data, latency == 1ms ? 1U << index : 0U);
  }
}

TEST_F(ReadMachineTest, UsualWaitInAQueueIsHedgedToFastServerOnlyWithBudget) {
  make_replicas_current();
  chunks.load.small_read_delay.add_sample(100ms);
  ASSERT_TRUE(chunks.load.hedge_budget.try_charge(kWholeChunk));
  const std::uint32_t queued_index = get_index(read.advance_state(now).request_data);
  const auto advance_after = [&](Duration delay) {
    now += delay;
    for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
      const Duration latency = index == queued_index ? 300ms : 1ms;
      const RequestRecord request{
          .data_bytes = kBlockBytes, .submit_time = now - latency, .send_time = now - latency};
      cluster.record_success(get_health(index), request, latency, now);
    }
    return read.advance_state(now).request_data;
  };
  EXPECT_TRUE(advance_after(100ms).none());
  EXPECT_TRUE(advance_after(400ms).any()) << "the wait has exceeded the hedge delay";
}

TEST_F(ReadMachineTest, OverdueReadIsHedgedToServerAvoidedForAnEarlierOutage) {
  make_replicas_current();
  ASSERT_TRUE(chunks.load.hedge_budget.try_charge(kWholeChunk));
  for (std::uint32_t index = 0; index < kReplicaCount; ++index) {
    RequestRecord request{.submit_time = now - 1s};
    get_health(index).add_request(request);
    get_health(index).record_overtaken_read(request.submit_time);
    get_health(index).remove_request(request, now);
    ASSERT_TRUE(get_health(index).is_suspect(now + 1s));
  }
  read.advance_state(now);
  EXPECT_EQ(read.advance_state(now + 50ms).request_data.count(), 1);
}

TEST_F(ReadMachineTest, BriefSilenceDoesNotRepeatLongWait) {
  make_replicas_current();
  chunks.load.small_read_delay.add_sample(1s);
  ASSERT_TRUE(chunks.load.hedge_budget.try_charge(kWholeChunk));
  const MemberMask member = read.advance_state(now).request_data;
  ASSERT_TRUE(get_health(get_index(member)).start_probe(now + 1s));
  EXPECT_TRUE(read.advance_state(now + 1100ms).request_data.none());
  EXPECT_TRUE(read.advance_state(now + 1500ms).request_data.any());
}

TEST_F(ReadMachineTest, PrefersNearestReplica) {
  make_replicas_current();
  for (std::uint32_t index = 0; const Duration round_trip : {8ms, 2ms, 12ms}) {
    for (int sample = 0; sample < 3; ++sample) {
      cluster.record_success(get_health(index), {.send_time = now - round_trip}, 100us, now);
    }
    ++index;
  }
  RequestRecord pending_read;
  get_health(1).add_request(pending_read);
  EXPECT_EQ(read.advance_state(now).request_data, 0b010);
}

}  // namespace
}  // namespace kobalt
