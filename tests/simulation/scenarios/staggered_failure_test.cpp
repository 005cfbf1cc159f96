// What writes and takeovers wait for while members of a default group fail, at once or in turn.
#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr Duration kFaultInterval = 150ms;
constexpr ServerId kFaultCount = 24;
constexpr Duration kLoadDuration = kFaultInterval * kFaultCount + 3s;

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

  void schedule_faults(const std::function<void(ServerNode&)>& fault, Duration interval = kFaultInterval) {
    for (ServerId index = 0; index < kFaultCount; ++index) {
      ServerNode* server = &cluster_->servers[index * 17 % cluster_->servers.size()];
      cluster_->world.events.schedule_after(interval * index, [fault, server] { fault(*server); });
    }
  }

  void set_delay(const ServerNode& server, Duration delay) {
    cluster_->world.links.get_host(server.get_name()).extra_delay = delay;
  }

  Duration measure_call(absl::FunctionRef<void()> run_call) {
    const Duration start_time = cluster_->world.events.get_time();
    run_call();
    return cluster_->world.events.get_time() - start_time;
  }
};

TEST_F(StaggeredFailure, WStalledHoldersDelayNoWriteAndNeedNoRepair) {
  const auto put_row = [&] { write_row(WriteKind::kPut, kRow); };
  put_row();
  std::array<Duration, 15> healthy_latencies{};
  for (Duration& latency : healthy_latencies) {
    latency = measure_call(put_row);
    run_for(50ms);
  }
  std::ranges::sort(healthy_latencies);
  const Duration healthy_latency = healthy_latencies[healthy_latencies.size() / 2];
  std::vector<ServerNode*> stalled;
  for (const Position holder : get_holders(kRow)) {
    if (holder != get_plain_server(kRow) && stalled.size() < 12)
      stalled.push_back(&cluster_->servers[holder]);
  }
  std::ranges::for_each(stalled, &Node::pause);
  for (int count = 0; count < 30; ++count, run_for(50ms))
    EXPECT_LT(measure_call(put_row), healthy_latency * 3 / 2);
  std::ranges::for_each(stalled, &Node::resume);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  EXPECT_EQ(get_eviction_count() + get_probe_count("server.symbol_repaired"), 0);
}

TEST_F(StaggeredFailure, CrashesInTurn) {
  schedule_faults(&Node::crash);
  EXPECT_LT(measure_slowest_write(25ms, kLoadDuration), 350ms);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, PausesInTurn) {
  schedule_faults(&Node::pause);
  EXPECT_LT(measure_slowest_write(25ms, kLoadDuration), 350ms);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, PausesAtOnce) {
  schedule_faults(&Node::pause, 0ms);
  EXPECT_LT(measure_slowest_write(2ms, 400ms), 350ms);
}

TEST_F(StaggeredFailure, PausesOfFHoldersOfOneRow) {
  size_t count = 0;
  for (const Position holder : get_holders(kRow)) {
    if (++count <= kFaultCount) cluster_->servers[holder].pause();
  }
  EXPECT_LT(measure_call([&] { write_row(WriteKind::kPut, kRow); }), 350ms);
}

TEST_F(StaggeredFailure, DelaysInTurn) {
  schedule_faults([this](const ServerNode& server) { set_delay(server, 400ms); });
  EXPECT_LT(measure_slowest_write(25ms, kLoadDuration), 350ms);
}

TEST_F(StaggeredFailure, StalledDisksDoNotReturnWhileStalled) {
  schedule_faults([](ServerNode& server) { server.get_disk().stall_jobs(kLoadDuration + 1s); });
  EXPECT_LT(measure_slowest_write(25ms, kLoadDuration), 350ms);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, ANewLeaderServesReadsWithoutTheSilentMembers) {
  schedule_faults(&Node::pause);
  run_for(1s);
  write_row(WriteKind::kPut, kRow);
  cluster_->find_leader(0)->crash();
  EXPECT_LT(measure_call([&] { read_row(kRow); }), 100ms);
  run_for(kFaultInterval * kFaultCount);
}

TEST_F(StaggeredFailure, TwiceFSilentMembersDelayNoLookupBySeconds) {
  for (ServerId index = 0; index < 2 * kFaultCount; ++index) {
    ServerNode& server = cluster_->servers[index * 17 % cluster_->servers.size()];
    index % 2 == 0 ? server.pause() : cluster_->world.links.isolate_host(server.get_name());
  }
  std::vector<int64_t> ids(64);
  for (int64_t first_id = 0; first_id < 150; ++first_id, run_for(20ms)) {
    std::iota(ids.begin(), ids.end(), first_id * 6);
    EXPECT_LT(measure_call([&] { EXPECT_EQ(wait_for_call(start_read(ids)), ErrorCode::kOk); }), 500ms);
  }
}

TEST_F(StaggeredFailure, OneSlowMemberRejoinsAndStays) {
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  server.crash();
  write_row(WriteKind::kPut, kRow);
  wait_until([&] { return get_eviction_count() != 0; });
  set_delay(server, 90ms);
  server.start();
  run_for(5s);
  EXPECT_EQ(cluster_->get_view(0).get_positions(MemberState::kInSync).size(), cluster_->servers.size());
  EXPECT_EQ(get_eviction_count(), 1);
}

TEST_F(StaggeredFailure, ALateMemberIsNotEvictedWithFFailedOnes) {
  schedule_faults(&Node::crash, 0ms);
  const PendingCall write = start_write(WriteKind::kPut, {kRow});
  run_for(100ms);
  cluster_->servers[1].pause();
  run_for(220ms);
  cluster_->servers[1].resume();
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  run_for(3s);
  EXPECT_EQ(get_eviction_count(), kFaultCount);
}

TEST_F(StaggeredFailure, ALateSyncOfThePrimaryEvictsNobody) {
  cluster_->servers[get_plain_server(kRow)].get_disk().stall_jobs(480ms);
  write_row(WriteKind::kPut, kRow);
  run_for(3s);
  EXPECT_EQ(get_eviction_count(), 0);
}

TEST_F(StaggeredFailure, AWriteOutlastsAStallOfAllItsHolders) {
  for (const Position holder : get_holders(kRow)) cluster_->servers[holder].get_disk().stall_jobs(2s);
  EXPECT_LT(measure_call([&] { write_row(WriteKind::kPut, kRow); }), 3s);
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
