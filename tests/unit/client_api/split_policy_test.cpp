#include "client/api/split_policy.h"

#include <gtest/gtest.h>

namespace batchstore::client {
namespace {

using namespace std::chrono_literals;

constexpr LookupSize kLargeLookup{.id_count = 4096, .output_bytes = 4096 * 4096, .server_count = 15};
constexpr LookupSize kHugeLookup{.id_count = 1 << 20, .output_bytes = 512 << 20, .server_count = 49};

class SplitPolicyTest : public ::testing::Test {
 protected:
  // Runs lookups for a second. Their threads are fully used, up to `needed_cores` in total.
  LookupSplit run_lookups(double needed_cores, const LookupSize& size = kLargeLookup) {
    for (int step = 0; step < 100; ++step) {
      const double used_cores = std::min<double>(needed_cores, std::max(split_.thread_count, 1U));
      now_ += 10ms;
      cpu_time_ += std::chrono::duration_cast<Duration>(10ms * used_cores);
      split_ = policy_.choose_split(now_, size);
    }
    return split_;
  }

  Duration now_{};
  Duration cpu_time_{};
  bool is_host_busy_ = false;
  LookupSplit split_;
  SplitPolicy policy_{{32, [this] { return cpu_time_; }, [this] { return is_host_busy_; }}};
};

TEST_F(SplitPolicyTest, ThreadCountFollowsTheCpuTime) {
  EXPECT_EQ(run_lookups(0.5), LookupSplit{});
  EXPECT_EQ(run_lookups(2), (LookupSplit{4, 4}));
  EXPECT_EQ(run_lookups(100), (LookupSplit{8, 8}));
  EXPECT_EQ(run_lookups(0.4), LookupSplit{});
}

TEST_F(SplitPolicyTest, ConcurrentLookupsHaveFewerShares) {
  run_lookups(100);
  EXPECT_EQ(policy_.choose_split(now_, kLargeLookup, 1), (LookupSplit{8, 4}));
  EXPECT_EQ(policy_.choose_split(now_, kLargeLookup, 20), (LookupSplit{8, 1}));
}

TEST_F(SplitPolicyTest, BusyHostGetsNoThreads) {
  is_host_busy_ = true;
  EXPECT_EQ(run_lookups(100), LookupSplit{});
}

TEST_F(SplitPolicyTest, SmallLookupsStayOnTheIoThread) {
  ASSERT_EQ(run_lookups(100).thread_count, 8);
  EXPECT_EQ(policy_.choose_split(now_, {.id_count = 512, .output_bytes = 512 << 16}), LookupSplit{});
}

TEST_F(SplitPolicyTest, ShareHasManyRowsPerServerAndTable) {
  LookupSize size = kLargeLookup;
  size.server_count = 480;
  EXPECT_EQ(run_lookups(100, size), (LookupSplit{8, 1}));
  size = kLargeLookup;
  size.table_count = 26;
  EXPECT_EQ(run_lookups(100, size), (LookupSplit{8, 2}));
}

TEST_F(SplitPolicyTest, FirstHugeLookupLeavesTheIoThread) {
  EXPECT_EQ(policy_.choose_split(now_, kHugeLookup), (LookupSplit{8, 8, true}));
  LookupSize size = kHugeLookup;
  size.read_budget = 5000;
  EXPECT_EQ(policy_.choose_split(now_, size), (LookupSplit{1, 1, true}));
  is_host_busy_ = true;
  EXPECT_EQ(policy_.choose_split(now_, kHugeLookup), (LookupSplit{1, 1, true}));
}

}  // namespace
}  // namespace batchstore::client
