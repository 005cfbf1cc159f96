#include "io/host_load.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

namespace batchstore {
namespace {

using std::chrono::milliseconds;

class HostLoadTest : public testing::Test {
 protected:
  static constexpr unsigned kCoreCount = 4;

  bool sample_after(Duration interval, double used_fraction) {
    now_ += interval;
    idle_seconds_ += (1 - used_fraction) * kCoreCount * std::chrono::duration<double>(interval).count();
    const std::string text = fmt::format("{}.00 {:.2f}\n", now_ / std::chrono::seconds(1), idle_seconds_);
    EXPECT_EQ(pwrite(file_.get(), text.data(), text.size(), 0), std::ssize(text));
    return load_.is_busy(now_);
  }

  FileDescriptor file_{memfd_create("uptime", MFD_CLOEXEC)};
  HostLoad load_{fmt::format("/proc/self/fd/{}", file_.get()).c_str(), kCoreCount};
  Duration now_{};
  double idle_seconds_ = 0;
};

TEST_F(HostLoadTest, KeepsItsResultBetweenTheThresholds) {
  EXPECT_FALSE(sample_after(milliseconds(100), 0.5));
  EXPECT_TRUE(sample_after(milliseconds(100), 0.7));
  EXPECT_TRUE(sample_after(milliseconds(100), 0.5));
  EXPECT_FALSE(sample_after(milliseconds(100), 0.3));
}

TEST_F(HostLoadTest, IgnoresAnIntervalNearTheResolutionOfTheFile) {
  EXPECT_FALSE(sample_after(milliseconds(100), 0));
  EXPECT_FALSE(sample_after(milliseconds(1), 0));
}

TEST_F(HostLoadTest, AnUnreadableFileIsNoLoad) {
  EXPECT_FALSE(load_.is_busy(milliseconds(100)));
  EXPECT_FALSE(HostLoad("/proc/self/missing", kCoreCount).is_busy(milliseconds(100)));
}

}  // namespace
}  // namespace batchstore
