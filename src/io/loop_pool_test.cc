#include "io/loop_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <numeric>

#include "io/timer.h"

namespace kobalt {
namespace {

using namespace std::chrono_literals;

void spin_for_duration(Duration duration) {
  const TimePoint end_time = TimePoint::clock::now() + duration;
  while (TimePoint::clock::now() < end_time) {
  }
}

class LoopPoolTest : public testing::Test {
 protected:
  void run_pool() {
    Timer timeout(*main_loop);
    timeout.start(60s, [this] {
      ADD_FAILURE() << "the pool was not stopped within 60 s";
      main_loop->stop();
    });
    pool->run(*main_loop);
  }

  std::unique_ptr<LoopPool> pool = LoopPool::create(4).value();
  std::unique_ptr<LinuxEventLoop> main_loop = LinuxEventLoop::create().value();
  std::array<PooledLoop*, 3> remotes{*pool->add_loop(), *pool->add_loop(), *pool->add_loop()};
};

TEST_F(LoopPoolTest, SplitsBusyLoopsAndMergesIdleOnes) {
  std::atomic<std::size_t> running_count;
  std::atomic<bool> has_run_concurrently;
  std::function<void(PooledLoop&)> keep_busy = [&](PooledLoop& remote) {
    if (++running_count > 1) {
      has_run_concurrently = true;
    }
    spin_for_duration(300us);
    --running_count;
    if (!has_run_concurrently) {
      remote.get_loop().start_timer({}, [&] { keep_busy(remote); });
    }
  };
  std::function<void()> stop_after_merge = [&] {
    if (has_run_concurrently && pool->get_thread_count() == 1) {
      main_loop->stop();
    }
    main_loop->start_timer(5ms, stop_after_merge);
  };
  for (PooledLoop* remote : remotes) {
    remote->send_task([&, remote] { keep_busy(*remote); });
  }
  stop_after_merge();
  run_pool();
}

TEST_F(LoopPoolTest, KeepsTheOrderOfTasksAndExclusiveCalls) {
  static constexpr std::size_t kTaskCount = 30'000;
  std::array<std::vector<std::size_t>, 3> received;
  std::array<std::vector<std::size_t>, 3> returned;
  std::size_t sent_count = 0;
  std::size_t returned_count = 0;
  std::size_t max_thread_count = 0;
  const auto send_number = [&](std::size_t index, std::size_t number) {
    remotes[index]->send_task([&, index, number] {
      // This load makes the loops move while they have tasks.
      spin_for_duration(3us);
      received[index].push_back(number);
      remotes[index]->return_task([&, index, number] {
        returned[index].push_back(number);
        max_thread_count = std::max(max_thread_count, pool->get_thread_count());
        if (++returned_count == remotes.size() * kTaskCount) {
          main_loop->stop();
        }
      });
    });
    if (number % 1009 == 0) {
      EXPECT_EQ(remotes[index]->call_exclusively([&] { return received[index].size(); }),
                number + 1);
    }
  };
  std::function<void()> send_batch = [&] {
    for (const std::size_t end_count = sent_count + 100; sent_count < end_count; ++sent_count) {
      for (std::size_t index = 0; index < remotes.size(); ++index) {
        send_number(index, sent_count);
      }
    }
    if (sent_count < kTaskCount) {
      main_loop->start_timer({}, send_batch);
    }
  };
  send_batch();
  run_pool();

  EXPECT_GT(max_thread_count, 1);
  std::vector<std::size_t> expected(kTaskCount);
  std::iota(expected.begin(), expected.end(), 0);
  for (std::size_t index = 0; index < remotes.size(); ++index) {
    EXPECT_EQ(received[index], expected);
    EXPECT_EQ(returned[index], expected);
  }
}

TEST_F(LoopPoolTest, DividesALongQueueOfTasksBetweenTurns) {
  static constexpr int kTaskCount = 100;
  PooledLoop& remote = *remotes[0];
  int started_count = 0;
  int count_after_first_turn = 0;
  for (int index = 0; index < kTaskCount; ++index) {
    remote.send_task([&, index] {
      EXPECT_EQ(started_count++, index);
      spin_for_duration(100us);
      if (index == 0) {
        remote.get_loop().defer_task([&] { count_after_first_turn = started_count; });
      } else if (index == kTaskCount - 1) {
        remote.return_task([this] { main_loop->stop(); });
      }
    });
  }
  run_pool();
  EXPECT_LE(count_after_first_turn, 4);
  EXPECT_EQ(started_count, kTaskCount);
}

TEST_F(LoopPoolTest, WakesForTheTimersAndDescriptorsOfALoopAddedLater) {
  main_loop->defer_task([this] {
    PooledLoop* remote = *pool->add_loop();
    const auto finish = [this, remote] { remote->return_task([this] { main_loop->stop(); }); };
    remote->run_exclusively([&] {
      remote->get_loop().start_timer(
          5ms, [remote, finish] { remote->get_loop().run_in_background([] {}, finish); });
    });
  });
  run_pool();
}

TEST_F(LoopPoolTest, ReturnPathDropsTheTasksThatArriveAfterItsDestruction) {
  PooledLoop& remote = *remotes[0];
  {
    const ReturnPath path(remote);
    remote.run_exclusively([&] { path.return_task([] { ADD_FAILURE() << "the task ran"; }); });
  }
  remote.send_task([&] { remote.return_task([this] { main_loop->stop(); }); });
  run_pool();
}

}  // namespace
}  // namespace kobalt
