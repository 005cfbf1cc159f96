#include "server/write/write_pacer.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

using namespace std::chrono_literals;

class WritePacerTest : public testing::Test {
 protected:
  void SetUp() override { record_commits(1, 0ms, 0ms); }

  // Returns the interval after `count` commits with these delays, on a network with a round trip of 100 ms.
  Duration record_commits(int count, Duration quorum_delay, Duration commit_delay) {
    for (int index = 0; index < count; ++index)
      pacer_.record_commit({}, 64, 100ms + quorum_delay, 100ms + commit_delay);
    pacer_.record_start({});
    return pacer_.get_start_time();
  }

  WritePacer pacer_{/*server_count=*/225, /*core_count=*/4};
};

TEST_F(WritePacerTest, IgnoresASlowDiskAndABusyLeader) {
  EXPECT_EQ(record_commits(10, 200ms, 4ms), 0ms);
  EXPECT_EQ(record_commits(10, 15ms, 200ms), 0ms);
}

TEST_F(WritePacerTest, BarelyReactsToOnePause) { EXPECT_EQ(record_commits(1, 1s, 1s), 16ms); }

TEST_F(WritePacerTest, FollowsAnOverloadUpToItsLimitAndRecovers) {
  EXPECT_EQ(record_commits(4, 50ms, 8ms), 64 * 3ms);
  EXPECT_EQ(record_commits(4, 1s, 1s), 500ms);
  EXPECT_LT(record_commits(25, 0ms, 0ms), 1ms);
}

TEST_F(WritePacerTest, LeavesWritesAShareOfTheHostsCores) {
  for (const auto& [server_count, interval] : {std::pair(1, 12800us), {8, 12800us}, {80, 128000us}}) {
    pacer_ = WritePacer(server_count, /*core_count=*/8);
    record_commits(1, 0ms, 0ms);
    EXPECT_EQ(record_commits(8, 1s, 1s), interval);
  }
}

TEST_F(WritePacerTest, ForgetsAnOverloadWhileIdle) {
  ASSERT_EQ(record_commits(8, 1s, 1s), 500ms);
  pacer_.record_start(30s);
  EXPECT_EQ(pacer_.get_start_time(), 30s);
}

TEST_F(WritePacerTest, RecoversWithoutCommits) {
  ASSERT_EQ(record_commits(8, 1s, 1s), 500ms);
  for (int count = 0; count < 25; ++count) pacer_.record_refusal();
  EXPECT_LT(pacer_.get_start_time(), 1ms);
}

}  // namespace
}  // namespace batchstore
