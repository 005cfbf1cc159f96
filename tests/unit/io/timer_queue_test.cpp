#include "io/timer_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace batchstore {
namespace {

TEST(TimerQueueTest, MatchesAListOfDeadlinesUnderRandomOperations) {
  constexpr size_t kTimerCount = 50;
  TimerQueue queue;
  std::vector<std::unique_ptr<Timer>> timers(kTimerCount);
  std::vector<Duration> deadlines(kTimerCount, TimerQueue::kNever);
  std::mt19937_64 random(1);
  Duration now{};
  for (int step = 0; step < 100'000; ++step) {
    const size_t index = random() % kTimerCount;
    const uint64_t operation = random() % 8;
    if (operation == 0 || !timers[index]) {
      deadlines[index] = TimerQueue::kNever;
      timers[index] = queue.create_timer([&, index] {
        EXPECT_LE(deadlines[index], now);
        EXPECT_EQ(deadlines[index], std::ranges::min(deadlines));
        deadlines[index] = TimerQueue::kNever;
      });
    } else if (operation == 1) {
      deadlines[index] = TimerQueue::kNever;
      timers[index]->cancel();
    } else if (operation == 2) {
      queue.fire_due_timers(now += Duration(random() % 100));
      ASSERT_GT(std::ranges::min(deadlines), now);
      ASSERT_EQ(queue.find_next_deadline(), std::ranges::min(deadlines));
    } else {
      deadlines[index] = now + Duration(random() % 1000);
      timers[index]->set_deadline(deadlines[index]);
    }
    ASSERT_EQ(timers[index]->is_set(), deadlines[index] != TimerQueue::kNever);
  }
}

TEST(TimerQueueTest, CallbackKeepsItsCapturesAfterDestroyingItsTimer) {
  TimerQueue queue;
  std::string result;
  std::unique_ptr<Timer> timer = queue.create_timer([&, text = std::string(100, 'x')] {
    timer.reset();
    result = text;
  });
  timer->set_deadline({});
  queue.fire_due_timers({});
  EXPECT_EQ(result, std::string(100, 'x'));
}

TEST(TimerQueueTest, CallbackCanCancelPostponeOrDestroyOtherDueTimers) {
  TimerQueue queue;
  int fired_count = 0;
  std::array<std::unique_ptr<Timer>, 3> others;
  for (auto& other : others) {
    other = queue.create_timer([&] { ++fired_count; });
    other->set_deadline(Duration(2));
  }
  const auto first = queue.create_timer([&] {
    others[0]->cancel();
    others[1]->set_deadline(Duration(9));
    others[2].reset();
  });
  first->set_deadline(Duration(1));
  queue.fire_due_timers(Duration(5));
  EXPECT_EQ(fired_count, 0);
  queue.fire_due_timers(Duration(9));
  EXPECT_EQ(fired_count, 1);
}

}  // namespace
}  // namespace batchstore
