#include "coordinator/failure_detector.h"

#include <gtest/gtest.h>

#include "unit/coordinator/position_range.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

// Every row has all 14 positions as holders, with f = 5 and w = 2.
class FailureDetectorTest : public testing::Test {
 protected:
  FailureDetectorTest() { set_servers_per_host(1); }

  void set_servers_per_host(int count) {
    config_.servers.clear();
    for (int server = 0; server < 14; ++server)
      config_.servers.push_back({.address = std::to_string(server / count) + ":1"});
  }

  // The first `count` members have `delay`.
  MemberFailures detect_failures(size_t count, const MemberDelay& delay,
                                 const WaitingWork& work = {.skip_limit = 2}) {
    std::vector<MemberDelay> delays(count, delay);
    delays.resize(14);
    for (Position position = 0; position < delays.size(); ++position)
      delays[position].server = delays[position].position = position;
    return detector_.detect_failures(delays, work);
  }

  ClusterConfig config_;
  std::shared_ptr<const Layout> layout_ = make_layout("replica14", 0).value();
  RowClasses classes_{*layout_, config_.limits.skipped_holder_percent};
  FailureDetector detector_{classes_, config_};
};

TEST_F(FailureDetectorTest, KeepsLaggingMembersThatCommitsCanSkipUntilTheEvictionTimeout) {
  EXPECT_TRUE(detect_failures(2, {.stall = 100ms}).lagging.empty());
  const MemberFailures failures = detect_failures(2, {.stall = 2s});
  EXPECT_EQ(failures.lagging, make_range(0, 2));
  EXPECT_TRUE(failures.failed.empty() && failures.silent.empty());
  EXPECT_EQ(detect_failures(2, {.stall = 2001ms}).failed, make_range(0, 2));
}

TEST_F(FailureDetectorTest, RemovesMembersThatBlockWorkAfterTheBlockingTimeout) {
  EXPECT_TRUE(detect_failures(3, {.silence = 250ms}).failed.empty());
  EXPECT_EQ(detect_failures(3, {.silence = 251ms}).failed.size(), 3);
  EXPECT_EQ(detect_failures(1, {.silence = 251ms}, {.skip_limit = 2, .is_throttled = true}).failed.size(), 1);
  const std::vector<RowClass> uncovered = {0};
  EXPECT_EQ(
      detect_failures(1, {.silence = 251ms}, {.skip_limit = 2, .uncovered_classes = uncovered}).failed.size(),
      1);
}

TEST_F(FailureDetectorTest, TakesManyLaggingMembersForOverloadUnlessTheirConnectionsClosed) {
  EXPECT_TRUE(detect_failures(6, {.silence = 1s}).failed.empty());
  EXPECT_EQ(detect_failures(6, {.silence = 1s, .is_connected = false}).failed.size(), 6);
}

TEST_F(FailureDetectorTest, RemovesWholeSilentHostsAfterTheBlockingTimeout) {
  set_servers_per_host(3);
  EXPECT_TRUE(detect_failures(6, {.silence = 250ms}).failed.empty());
  EXPECT_EQ(detect_failures(6, {.silence = 251ms}).failed, make_range(0, 6));
}

TEST_F(FailureDetectorTest, RemovesAWholeSilentRackOrZoneOfSingleServerHosts) {
  for (std::string NodeConfig::*const domain : {&NodeConfig::rack, &NodeConfig::zone}) {
    set_servers_per_host(1);
    for (ServerId server = 0; server < 14; ++server) config_.servers[server].*domain = server < 6 ? "a" : "b";
    EXPECT_EQ(detect_failures(6, {.silence = 251ms}).failed, make_range(0, 6));
  }
}

TEST_F(FailureDetectorTest, SuspectsOverloadIfTheHostStillAnswers) {
  set_servers_per_host(7);
  EXPECT_TRUE(detect_failures(6, {.silence = 1s}).failed.empty());
  set_servers_per_host(6);
  EXPECT_TRUE(detect_failures(6, {.stall = 1s}).failed.empty());
}

TEST_F(FailureDetectorTest, SuspectsOverloadIfTheSilentHostHasAnsweredLate) {
  set_servers_per_host(6);
  for (Position position = 0; position < 6; ++position) detector_.record_reply(position, 200ms, 0ms);
  EXPECT_TRUE(detect_failures(6, {.silence = 700ms}).failed.empty());
}

TEST_F(FailureDetectorTest, SuspectsOverloadIfMostHostsAreSilent) {
  set_servers_per_host(2);
  EXPECT_TRUE(detect_failures(8, {.silence = 1s}).failed.empty());
}

TEST_F(FailureDetectorTest, RemembersAnOverloadWhileItsLastMembersAreStillSilent) {
  for (Position position = 3; position < 6; ++position) detector_.record_reply(position, 200ms, 0ms);
  const MemberFailures failures = detect_failures(3, {.silence = 700ms});
  EXPECT_EQ(failures.lagging, make_range(0, 3));
  EXPECT_TRUE(failures.failed.empty());
  EXPECT_EQ(detect_failures(3, {.silence = 801ms}).failed, make_range(0, 3));
}

TEST_F(FailureDetectorTest, RemovesMoreMembersThanCanFailAfterTheEvictionTimeout) {
  EXPECT_EQ(detect_failures(6, {.silence = 2001ms}).failed, make_range(0, 6));
}

TEST_F(FailureDetectorTest, OutlastsTheEvictionTimeoutOnlyAfterLongStallsHaveEnded) {
  for (Position position = 0; position < 6; ++position) detector_.record_reply(position, 0ms, 3s);
  EXPECT_EQ(detect_failures(6, {.stall = 3s}).failed, make_range(0, 6));
  for (Position position = 0; position < 6; ++position) detector_.record_reply(position, 0ms, 0s);
  EXPECT_TRUE(detect_failures(1, {.stall = 11s}).failed.empty());
  EXPECT_EQ(detect_failures(1, {.stall = 12s}).failed, make_range(0, 1));
}

TEST_F(FailureDetectorTest, ExtendsAllTimeoutsWhileMostMembersHaveBeenSlow) {
  for (Position position = 0; position < 8; ++position) detector_.record_reply(position, 300ms, 0ms);
  EXPECT_TRUE(detect_failures(3, {.silence = 700ms}).lagging.empty());
  for (int tick = 0; tick < 200; ++tick) detect_failures(0, {});
  EXPECT_EQ(detect_failures(3, {.silence = 300ms}).failed.size(), 3);
}

TEST_F(FailureDetectorTest, ExtendsAllTimeoutsAfterMoreMembersWereSlowThanCanFail) {
  for (Position position = 0; position < 5; ++position) detector_.record_reply(position, 100ms, 0ms);
  EXPECT_EQ(detect_failures(1, {.silence = 101ms}).lagging, make_range(0, 1));
  detector_.record_reply(5, 100ms, 0ms);
  EXPECT_TRUE(detect_failures(1, {.silence = 350ms}).lagging.empty());
  const MemberFailures failures = detect_failures(1, {.silence = 3s});
  EXPECT_EQ(failures.lagging, make_range(0, 1));
  EXPECT_TRUE(failures.failed.empty());
  EXPECT_EQ(detect_failures(1, {.silence = 3200ms}).failed, make_range(0, 1));
}

}  // namespace
}  // namespace batchstore
