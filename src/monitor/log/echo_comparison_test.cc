#include "monitor/log/echo_comparison.h"

#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "monitor/log/contact_counter.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 1500ms;
constexpr Duration kPollInterval = 125ms;
using CountFunction = std::function<EchoCounts(Duration)>;

/// Returns the time at which the follower is first ahead, within `duration`.
std::optional<Duration> find_takeover_time(const CountFunction& get_own_counts,
                                           const CountFunction& get_leader_counts,
                                           Duration duration = 60s) {
  EchoComparison comparison(kPeriod);
  for (Duration time{}; time < duration; time += kPollInterval) {
    comparison.record_counts(get_own_counts(time), get_leader_counts(time), TimePoint(time));
    if (comparison.is_follower_ahead()) {
      return time;
    }
  }
  return std::nullopt;
}

CountFunction make_constant_counts(EchoCounts counts) {
  return [counts](Duration /*time*/) { return counts; };
}

/// Simulates 1,000 servers that send 100 echoes per second, of which `cut_off_count` do not reach
/// the leader. The follower sees the leader's count 375 ms late.
std::optional<Duration> find_sampled_takeover_time(std::size_t cut_off_count, Duration duration) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed,cert-msc32-c,cert-msc51-cpp)
  const auto draw_interval = [&] { return 5s + Duration(random() % Duration(10s).count()); };
  std::vector<Duration> send_times(1000);
  std::ranges::generate(send_times, draw_interval);
  ContactCounter own_echoes(2 * kPeriod);
  ContactCounter leader_echoes(2 * kPeriod);
  std::vector<std::uint32_t> leader_counts(3);
  const auto get_own_counts = [&](Duration time) {
    for (std::size_t index = 0; index < send_times.size(); ++index) {
      if (send_times[index] <= time) {
        send_times[index] += draw_interval();
        own_echoes.record_contact(index, TimePoint(time));
        if (index >= cut_off_count) {
          leader_echoes.record_contact(index, TimePoint(time));
        }
      }
    }
    leader_counts.push_back(leader_echoes.count_contacts(TimePoint(time)));
    return EchoCounts{own_echoes.count_contacts(TimePoint(time))};
  };
  const auto get_leader_counts = [&](Duration time) {
    return EchoCounts{leader_counts.at(time / kPollInterval)};
  };
  return find_takeover_time(get_own_counts, get_leader_counts, duration);
}

TEST(EchoComparisonTest, OneMoreServerOrGatewaySuffices) {
  for (const EchoCounts own : {EchoCounts{5, 2}, EchoCounts{4, 3}}) {
    EXPECT_LT(find_takeover_time(make_constant_counts(own), make_constant_counts({4, 2})).value(),
              7s);
  }
}

TEST(EchoComparisonTest, EqualOrPartlyLowerCountsDoNotSuffice) {
  for (const EchoCounts own : {EchoCounts{4, 2}, EchoCounts{6, 1}, EchoCounts{3, 3}}) {
    EXPECT_FALSE(find_takeover_time(make_constant_counts(own), make_constant_counts({4, 2})));
  }
}

TEST(EchoComparisonTest, BriefDeficitsOfTheLeaderDoNotSuffice) {
  EXPECT_FALSE(find_takeover_time(make_constant_counts({6, 3}), [](Duration time) {
    return time % 10s < 3s ? EchoCounts{} : EchoCounts{6, 3};
  }));
}

TEST(EchoComparisonTest, SamplesShowOneRackOfTwentyAndNoFalseDifference) {
  EXPECT_TRUE(find_sampled_takeover_time(50, 120s));
  EXPECT_FALSE(find_sampled_takeover_time(0, 1h));
}

}  // namespace
}  // namespace kobalt
