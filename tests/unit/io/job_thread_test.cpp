#include "io/job_thread.h"

#include <gmock/gmock.h>

#include <future>

#include "unit/io/loop_fixture.h"

namespace batchstore {
namespace {

using JobThreadTest = LoopTest;

TEST_F(JobThreadTest, LoopRunsDuringAJobAndGetsTheCallbacksInOrder) {
  std::promise<void> loop_has_run;
  const std::future<void> release = loop_has_run.get_future();
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::vector<int> order;
  const std::unique_ptr<JobThread> thread = JobThread::start("test", *loop_).value();
  for (const int index : {0, 1, 2}) {
    thread->run_job([&, index]() -> Callback {
      release.wait();
      EXPECT_NE(std::this_thread::get_id(), loop_thread);
      return [&, index] {
        EXPECT_EQ(std::this_thread::get_id(), loop_thread);
        order.push_back(index);
      };
    });
  }
  run_for(std::chrono::milliseconds(1));
  EXPECT_TRUE(order.empty());
  loop_has_run.set_value();
  ASSERT_TRUE(run_until([&] { return order.size() == 3; }));
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2));
}

TEST_F(JobThreadTest, DestructorWaitsForTheRunningJob) {
  std::promise<void> has_started;
  bool has_ended = false;
  std::unique_ptr<JobThread> thread = JobThread::start("test", *loop_).value();
  thread->run_job([&]() -> Callback {
    has_started.set_value();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    has_ended = true;
    return [] {};
  });
  has_started.get_future().wait();
  thread.reset();
  EXPECT_TRUE(has_ended);
}

}  // namespace
}  // namespace batchstore
