#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <thread>

#include "unit/io/loop_fixture.h"

namespace batchstore {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using testing::ElementsAre;

using EventLoopTest = LoopTest;

// A descriptor that is always readable.
class ReadySource final : public DescriptorHandler {
 public:
  ReadySource(EventLoop& loop, Callback callback) : loop_(loop), callback_(std::move(callback)) {
    EXPECT_TRUE(loop_.watch_descriptor(descriptor_.get(), EPOLLIN, *this).ok());
  }
  ~ReadySource() override { loop_.unwatch_descriptor(descriptor_.get(), *this); }
  void prioritize_input() { loop_.prioritize_descriptor(descriptor_.get(), *this); }
  void suspend_input() { loop_.suspend_descriptor(descriptor_.get()); }
  bool try_resume_input() { return loop_.try_resume_descriptor(descriptor_.get(), EPOLLIN, *this); }
  void on_ready(uint32_t /*events*/) override { callback_(); }

 private:
  EventLoop& loop_;
  Callback callback_;
  FileDescriptor descriptor_{eventfd(1, EFD_CLOEXEC)};
};

TEST_F(EventLoopTest, SuspendedDescriptorIsNotDispatchedAndCanBeUnwatched) {
  int call_count = 0;
  ReadySource source(*loop_, [&] { ++call_count; });
  const auto run_turn = [&] {
    loop_->stop();
    loop_->run();
  };
  source.suspend_input();
  run_turn();
  EXPECT_EQ(call_count, 0);
  ASSERT_TRUE(source.try_resume_input());
  run_turn();
  EXPECT_EQ(call_count, 1);
  source.suspend_input();
}

TEST_F(EventLoopTest, TimerNeverFiresEarly) {
  Duration deadline{};
  const auto timer = loop_->create_timer([&] {
    EXPECT_GE(loop_->get_time(), deadline);
    loop_->stop();
  });
  for (int i = 0; i < 100; ++i) {
    timer->set_deadline(loop_->get_time() + microseconds(50));
    deadline = loop_->get_time() + microseconds(200);
    timer->set_deadline(deadline);
    loop_->run();
    EXPECT_FALSE(timer->is_set());
  }
}

TEST_F(EventLoopTest, EarlierDeadlineRearmsTheAlarm) {
  const auto distant_timer = loop_->create_timer([] { FAIL(); });
  distant_timer->set_deadline(loop_->get_time() + std::chrono::hours(1));
  std::thread stopper([this] {
    std::this_thread::sleep_for(milliseconds(20));
    loop_->stop();
  });
  loop_->run();
  stopper.join();
  run_for(milliseconds(1));
  EXPECT_TRUE(distant_timer->is_set());
}

TEST_F(EventLoopTest, TurnRunsInputThenPostsThenTimersThenFlush) {
  std::vector<std::string> phases;
  const auto flush_timer = loop_->create_flush_timer([&] { phases.emplace_back("flush"); });
  const auto timer = loop_->create_timer([&] { phases.emplace_back("timer"); });
  const ReadySource source(*loop_, [&] {
    phases.emplace_back("input");
    flush_timer->set_deadline({});
    timer->set_deadline(loop_->get_time());
    loop_->post([&] { phases.emplace_back("post"); });
  });
  loop_->stop();
  loop_->run();
  EXPECT_THAT(phases, ElementsAre("input", "post", "timer", "flush"));
}

TEST_F(EventLoopTest, RearmingTimerDoesNotStarveInput) {
  int timer_count = 0;
  int input_count = 0;
  std::unique_ptr<Timer> timer = loop_->create_timer([&] {
    timer->set_deadline({});
    if (++timer_count == 10) loop_->stop();
  });
  timer->set_deadline({});
  const ReadySource source(*loop_, [&] { ++input_count; });
  loop_->run();
  EXPECT_EQ(input_count, 10);
}

TEST_F(EventLoopTest, UnwatchedHandlerIsSkippedInTheSameTurn) {
  int call_count = 0;
  std::array<std::unique_ptr<ReadySource>, 2> sources;
  for (size_t i = 0; i < sources.size(); ++i) {
    sources[i] = std::make_unique<ReadySource>(*loop_, [&, i] {
      ++call_count;
      sources[1 - i].reset();
    });
  }
  loop_->stop();
  loop_->run();
  EXPECT_EQ(call_count, 1);
}

TEST_F(EventLoopTest, PrioritizedDescriptorIsServedInEveryTurnAndNoOtherStarves) {
  std::vector<int> order;
  std::vector<std::unique_ptr<ReadySource>> slow_sources;
  for (int index = 0; index < 3; ++index) {
    slow_sources.push_back(std::make_unique<ReadySource>(*loop_, [&, index] {
      order.push_back(index);
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }));
  }
  ReadySource control(*loop_, [&] { order.push_back(-1); });
  control.prioritize_input();
  for (int turn = 0; turn < 3; ++turn) {
    loop_->stop();
    loop_->run();
    EXPECT_THAT(std::exchange(order, {}), testing::ElementsAre(turn, -1));
  }
}

TEST_F(EventLoopTest, PostsFromSeveralThreadsKeepTheirOrder) {
  constexpr int kPostCount = 5000;
  std::array<int, 4> next_values{};
  size_t finished_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(next_values.size());
  for (int& next_value : next_values) {
    threads.emplace_back([&] {
      for (int i = 0; i < kPostCount; ++i) loop_->post([&next_value, i] { EXPECT_EQ(next_value++, i); });
      loop_->post([&] {
        if (++finished_count == next_values.size()) loop_->stop();
      });
    });
  }
  loop_->run();
  EXPECT_THAT(next_values, testing::Each(kPostCount));
}

TEST_F(EventLoopTest, LoopsDrawDifferentRandomNumbers) {
  EXPECT_NE(EventLoop::create().value()->generate_random(), loop_->generate_random());
  EXPECT_NE(loop_->generate_random(), loop_->generate_random());
}

}  // namespace
}  // namespace batchstore
