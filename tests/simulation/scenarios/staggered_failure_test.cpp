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

  ServerNode& get_non_holder(size_t index) {
    const PositionSet positions = cluster_->get_view(0).get_positions(MemberState::kInSync);
    std::vector<Position> non_holders;
    for (const Position position : positions - get_holders(kRow)) non_holders.push_back(position);
    return cluster_->servers[non_holders.at(index)];
  }

  // Crashes `count` members that do not hold kRow, 200 ms apart, and waits for the first eviction.
  void crash_until_eviction(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      cluster_->world.events.schedule_after(200ms * index,
                                            [server = &get_non_holder(index)] { server->crash(); });
    }
    wait_until([&] { return get_eviction_count() != 0; });
  }

  PendingCall start_stalled_write(const PositionSet& stalled, Duration duration) {
    for (const Position position : stalled) cluster_->servers[position].get_disk().stall_jobs(duration);
    return start_write(WriteKind::kPut, {kRow});
  }

  // Evicts `crash_count` members during a sync of kRow's primary that takes just under 2 timeouts.
  void evict_with_late_sync(size_t crash_count) {
    PositionSet primary;
    primary.insert(get_plain_server(kRow));
    const PendingCall write = start_stalled_write(primary, 480ms);
    crash_until_eviction(crash_count);
    EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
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

TEST_F(StaggeredFailure, AClosedConnectionIsRemovedWithAnotherMember) {
  crash_until_eviction(2);
  EXPECT_EQ(get_eviction_count(), 2);
}

TEST_F(StaggeredFailure, FailuresAreExpectedForTwoTimeoutsAfterAStraggler) {
  crash_until_eviction(2);
  run_for(200ms);
  get_non_holder(0).crash();
  run_for(100ms);
  EXPECT_EQ(get_eviction_count(), 3);
  run_for(600ms);
  get_non_holder(0).crash();
  run_for(200ms);
  EXPECT_EQ(get_eviction_count(), 3);
}

TEST_F(StaggeredFailure, AMemberThatIsNeverSilentHasOneTimeoutForAFence) {
  for (Duration delay = 25ms; delay <= 250ms; delay += 25ms, run_for(200ms)) {
    set_delay(cluster_->servers[get_plain_server(kRow)], delay);
  }
  crash_until_eviction(1);
  run_for(200ms);
  EXPECT_EQ(get_eviction_count(), 1);
  run_for(200ms);
  EXPECT_EQ(get_eviction_count(), 2);
}

TEST_F(StaggeredFailure, ALateSyncIsRemovedEarlyIfFailuresAreExpected) {
  evict_with_late_sync(2);
  EXPECT_EQ(get_eviction_count(), 3);
}

TEST_F(StaggeredFailure, ALateSyncHasTheFullTimeoutAfterOneFailure) {
  evict_with_late_sync(1);
  EXPECT_EQ(get_eviction_count(), 1);
}

TEST_F(StaggeredFailure, ALateSyncHasTheFullTimeoutOnLoadedDisks) {
  EXPECT_EQ(wait_for_call(start_stalled_write(get_holders(kRow), 100ms)), ErrorCode::kOk);
  evict_with_late_sync(2);
  EXPECT_EQ(get_eviction_count(), 2);
}

TEST_F(StaggeredFailure, ARejoinWaitsFourTimeoutsForAnUnfinishedViewChange) {
  const auto count_evicted = [&] { return cluster_->get_view(0).get_positions(MemberState::kOut).size(); };
  ServerNode& server = get_non_holder(0);
  const PendingCall write = start_stalled_write(get_holders(kRow), 2s);
  crash_until_eviction(1);
  server.start();
  run_for(900ms);
  EXPECT_EQ(count_evicted(), 1);
  run_for(200ms);
  EXPECT_EQ(count_evicted(), 0);
  EXPECT_FALSE(write->has_value());
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
}

TEST_F(StaggeredFailure, SlowMembersRejoinAlthoughASlowerOneCannot) {
  for (ServerId server = 100; server < 120; ++server) set_delay(cluster_->servers[server], 25ms);
  for (Duration delay = 25ms; delay <= 150ms; delay += 25ms, run_for(300ms)) {
    set_delay(cluster_->servers[50], delay);
  }
  cluster_->servers[0].crash();
  run_for(1s);
  cluster_->servers[0].start();
  run_for(20s);
  EXPECT_GE(cluster_->get_view(0).get_positions(MemberState::kInSync).size(), cluster_->servers.size() - 1);
}

using SlowSpare = Scenario;

TEST_F(SlowSpare, HoldsItsPositionForTheReplacementDelay) {
  start_cluster({.code = "simplex15", .spares_per_group = 1});
  const auto set_delays = [&](Duration delay) {
    for (const char* host : {"server5", "server6"}) cluster_->world.links.get_host(host).extra_delay = delay;
  };
  for (Duration delay = 25ms; delay <= 150ms; delay += 25ms, run_for(300ms)) set_delays(delay);
  cluster_->servers[0].crash();
  run_for(1s);
  cluster_->servers[0].start();
  run_for(90s);
  const Epoch epoch = cluster_->get_view(0).epoch;
  run_for(30s);
  EXPECT_LT(cluster_->get_view(0).epoch - epoch, 20);
  set_delays(0ms);
}

}  // namespace
}  // namespace batchstore::simulation
