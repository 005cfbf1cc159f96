// Members of a default group that fail one after another, sooner than the eviction timeout.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr Duration kFaultInterval = 150ms;
constexpr ServerId kFaultCount = 12;
constexpr ServerId kVictimStride = 17;
constexpr Duration kLoadDuration = kFaultInterval * kFaultCount + 1s;

class StaggeredFailure : public Scenario {
 protected:
  void SetUp() override { start_cluster({.code = "simplex15,simplex15"}); }
  void TearDown() override {
    for (ServerNode& server : cluster_->servers) {
      server.resume();
      set_delay(server, 0ms);
    }
    Scenario::TearDown();
  }

  void schedule_faults(const std::function<void(ServerNode&)>& fault) {
    for (ServerId index = 0; index < kFaultCount; ++index) {
      cluster_->world.events.schedule_after(
          kFaultInterval * index, [this, fault, index] { fault(cluster_->servers[index * kVictimStride]); });
    }
  }

  void set_delay(const ServerNode& server, Duration delay) {
    cluster_->world.links.get_host(server.get_name()).extra_delay = delay;
  }

  // Evicts server 0, while the reply of server 1 to that view's Fence is late by `delay`.
  void evict_with_late_fence_reply(Duration delay) {
    cluster_->servers[0].crash();
    intercept_frames(MessageType::kFenceReply, FrameAction::kHold, cluster_->servers[1].get_name());
    wait_for_interception();
    run_for(delay);
    cluster_->set_frame_hook(nullptr);
    write_row(WriteKind::kPut, kRow);
  }
};

TEST_F(StaggeredFailure, CrashesStallWritesForOneEviction) {
  schedule_faults(&Node::crash);
  EXPECT_LT(measure_slowest_write(50ms, kLoadDuration), 400ms);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, PausesStallWritesForUnderASecond) {
  schedule_faults(&Node::pause);
  EXPECT_LT(measure_slowest_write(50ms, kLoadDuration), 1s);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, DelaysStallWritesForUnderASecond) {
  schedule_faults([this](const ServerNode& server) { set_delay(server, 400ms); });
  EXPECT_LT(measure_slowest_write(50ms, 2 * kLoadDuration), 1s);
}

TEST_F(StaggeredFailure, StalledDisksDoNotReturnWhileStalled) {
  schedule_faults([](ServerNode& server) { server.get_disk().stall_jobs(2 * kLoadDuration); });
  EXPECT_LT(measure_slowest_write(50ms, 2 * kLoadDuration), 1500ms);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, ANewLeaderServesReadsWithinASecond) {
  schedule_faults(&Node::pause);
  cluster_->find_leader(0)->crash();
  const Duration start_time = cluster_->world.events.get_time();
  read_row(kRow);
  EXPECT_LT(cluster_->world.events.get_time() - start_time, 1s);
  run_for(kLoadDuration);
}

TEST_F(StaggeredFailure, OneSlowMemberRejoinsAndStays) {
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  server.crash();
  write_row(WriteKind::kPut, kRow);
  set_delay(server, 90ms);
  server.start();
  run_for(5s);
  EXPECT_EQ(cluster_->get_view(0).get_positions(MemberState::kInSync).size(), cluster_->servers.size());
  EXPECT_EQ(get_eviction_count(), 1);
}

TEST_F(StaggeredFailure, ALateMemberIsRemovedEarlyInAnIdleGroup) {
  evict_with_late_fence_reply(220ms);
  EXPECT_EQ(get_eviction_count(), 2);
}

TEST_F(StaggeredFailure, ALateMemberHasTheFullTimeoutInALoadedGroup) {
  for (ServerId server = 100; server < 140; ++server) set_delay(cluster_->servers[server], 20ms);
  evict_with_late_fence_reply(220ms);
  EXPECT_EQ(get_eviction_count(), 1);
}

TEST_F(StaggeredFailure, ALateMemberHasTheFullTimeoutIfFAreDown) {
  const uint32_t fault_limit = cluster_->layout->get_parameters().fault_limit;
  for (ServerId index = 1; index < fault_limit; ++index) cluster_->servers[100 + index].crash();
  run_for(1s);
  evict_with_late_fence_reply(220ms);
  EXPECT_EQ(get_eviction_count(), fault_limit);
}

}  // namespace
}  // namespace batchstore::simulation
