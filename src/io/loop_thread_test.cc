#include "io/loop_thread.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

namespace kobalt {
namespace {

using namespace std::chrono_literals;

class TestLoop final : public BoundLoop {
 public:
  [[nodiscard]] LinuxEventLoop& get_event_loop() override { return *loop_; }

  /// Thread-safe.
  void submit_task(Task task) {
    std::vector<Task> tasks;
    tasks.push_back(std::move(task));
    deliver_tasks(tasks);
    request_turn();
  }

 private:
  void finish_turn(std::vector<BoundLoop*>& /*receivers*/) override {}

  std::unique_ptr<LinuxEventLoop> loop_ = LinuxEventLoop::create().value();
};

class LoopThreadTest : public testing::Test {
 protected:
  LoopThreadTest() {
    owner->assign_loops({.own_loops = {&blocking_loop, &delayed_loop}});
    borrower->assign_loops({.other_loops = {&blocking_loop, &delayed_loop}});
  }

  /// Makes the borrower run `task` on `delayed_loop`, while the owner is inside a turn of
  /// `blocking_loop`. The owner then runs cycles until `is_finished` is set.
  void run_borrowed_task(Task task) {
    std::latch owner_blocked(1);
    std::latch task_finished(1);
    blocking_loop.submit_task([&] {
      owner_blocked.count_down();
      task_finished.wait();
    });
    const std::jthread owner_thread([this] {
      while (!is_finished) {
        owner->run_cycle(TimePoint::max());
      }
    });
    owner_blocked.wait();
    delayed_loop.submit_task(std::move(task));
    borrower->run_cycle(TimePoint::min());
    task_finished.count_down();
  }

  TestLoop blocking_loop;
  TestLoop delayed_loop;
  std::unique_ptr<LoopThread> owner = LoopThread::create().value();
  std::unique_ptr<LoopThread> borrower = LoopThread::create().value();
  std::atomic<bool> is_finished;
};

TEST_F(LoopThreadTest, IdleThreadRunsALoopWhoseOwnerIsBusy) {
  std::thread::id thread_id;
  run_borrowed_task([&] {
    thread_id = std::this_thread::get_id();
    is_finished = true;
  });
  EXPECT_EQ(thread_id, std::this_thread::get_id());
}

TEST_F(LoopThreadTest, OwnerHandlesTheEventsAndTimersThatABorrowedTurnCauses) {
  LinuxEventLoop& loop = delayed_loop.get_event_loop();
  std::thread::id thread_id;
  const auto finish = [&] {
    thread_id = std::this_thread::get_id();
    is_finished = true;
  };
  run_borrowed_task([&] { loop.start_timer(1ms, [&] { loop.run_in_background([] {}, finish); }); });
  EXPECT_NE(thread_id, std::this_thread::get_id());
}

}  // namespace
}  // namespace kobalt
