#include "io/host_load.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

namespace batchstore {
namespace {

using std::chrono::seconds;

cpu_set_t make_core_set(size_t core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

// The thread may use only core 1, and core 0 is always idle.
class HostLoadTest : public testing::Test {
 protected:
  bool sample_second(int idle_percent, int io_wait_percent = 0) {
    const int64_t ticks_per_second = sysconf(_SC_CLK_TCK);
    now_ += seconds(1);
    idle_ticks_ += ticks_per_second * idle_percent / 100;
    io_wait_ticks_ += ticks_per_second * io_wait_percent / 100;
    const std::string text =
        fmt::format("cpu  1 0 0 {0} 0 0 0\ncpu0 0 0 0 {0} 0 0 0\ncpu1 7 0 7 {1} {2} 0 0\nintr 1 2 3 4 5 6\n",
                    now_ / seconds(1) * ticks_per_second, idle_ticks_, io_wait_ticks_);
    EXPECT_EQ(pwrite(file_.get(), text.data(), text.size(), 0), std::ssize(text));
    return load_.is_busy(now_);
  }

  FileDescriptor file_{memfd_create("stat", MFD_CLOEXEC)};
  HostLoad load_{fmt::format("/proc/self/fd/{}", file_.get()).c_str(), make_core_set(1)};
  Duration now_{};
  int64_t idle_ticks_ = 0;
  int64_t io_wait_ticks_ = 0;
};

TEST_F(HostLoadTest, KeepsItsResultBetweenTheThresholds) {
  EXPECT_FALSE(sample_second(/*idle_percent=*/50));
  EXPECT_TRUE(sample_second(/*idle_percent=*/30));
  EXPECT_TRUE(sample_second(/*idle_percent=*/50));
  EXPECT_FALSE(sample_second(/*idle_percent=*/70));
}

TEST_F(HostLoadTest, WaitingForADiskIsNoLoad) {
  EXPECT_FALSE(sample_second(/*idle_percent=*/0, /*io_wait_percent=*/90));
}

TEST_F(HostLoadTest, IgnoresAnIntervalNearTheResolutionOfTheFile) {
  EXPECT_FALSE(sample_second(/*idle_percent=*/100));
  EXPECT_FALSE(load_.is_busy(now_ + std::chrono::milliseconds(1)));
}

TEST_F(HostLoadTest, AnEmptyOrMissingFileIsNoLoad) {
  EXPECT_FALSE(load_.is_busy(seconds(1)));
  EXPECT_FALSE(HostLoad("/proc/self/missing", make_core_set(1)).is_busy(seconds(1)));
}

TEST_F(HostLoadTest, AFileWithoutAValidLineOfItsCoreIsNoLoad) {
  for (const std::string& text :
       {std::string("cpu1 7 0 7\n"), std::string("cpu1 7 0 7 x -1 0\n"),
        std::string("intr 1\ncpu1 7 0 7 0 0\n"), std::string("cpu99999999999 7 0 7 0 0\n"),
        "cpu" + std::string(10'000, '1'), std::string(100, '\0')}) {
    ASSERT_EQ(ftruncate(file_.get(), 0), 0);
    ASSERT_EQ(pwrite(file_.get(), text.data(), text.size(), 0), std::ssize(text));
    EXPECT_FALSE(load_.is_busy(now_ += seconds(1))) << text;
  }
}

// The kernel's counter of I/O waits can decrease.
TEST_F(HostLoadTest, RecoversFromADecreasingCounter) {
  EXPECT_FALSE(sample_second(/*idle_percent=*/0, /*io_wait_percent=*/100));
  sample_second(/*idle_percent=*/0, /*io_wait_percent=*/-50);
  EXPECT_FALSE(sample_second(/*idle_percent=*/100));
}

}  // namespace
}  // namespace batchstore
