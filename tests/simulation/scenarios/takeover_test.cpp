// When a standby takes over, and what reads must wait for.
#include "protocol/leader_messages.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class Takeover : public Scenario {
 protected:
  // Reads a row repeatedly for `duration`, and returns the highest latency.
  Duration measure_slowest_read(Duration duration) {
    const EventQueue& events = cluster_->world.events;
    Duration slowest{};
    for (const Duration end_time = events.get_time() + duration; events.get_time() < end_time; run_for(2ms)) {
      const Duration start_time = events.get_time();
      read_row(kRow);
      slowest = std::max(slowest, events.get_time() - start_time);
    }
    return slowest;
  }

  // Returns once a new term is open in which kRow is closed. Its roll-forward is held until the hook is
  // reset.
  void take_over_with_undecided_row() {
    start_cluster({});
    write_row(WriteKind::kPut, kRow);
    intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
    start_write(WriteKind::kPut, {kRow}, 1);
    wait_for_interception();
    intercept_frames(MessageType::kPrepare, FrameAction::kHold);
    cluster_->find_leader(0)->crash();
    wait_for_interception();
  }
};

TEST_F(Takeover, FromAStoppingLeaderWaitsForNoLease) {
  start_cluster({.coordinators_per_group = 3});
  write_row(WriteKind::kPut, kRow);
  CoordinatorNode* leader = cluster_->find_leader(0);
  const Epoch epoch = cluster_->get_view(0).epoch;
  leader->begin_shutdown();
  EXPECT_LT(measure_slowest_read(1s), 50ms);
  EXPECT_EQ(cluster_->get_view(0).term, epoch + 1);
  EXPECT_EQ(leader->get_process(), nullptr);
}

TEST_F(Takeover, FromAStoppingLeaderRollsNoWriteForward) {
  start_cluster({});
  cluster_->find_leader(0)->begin_shutdown();
  bool has_closed_rows = false;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    Heartbeat heartbeat;
    has_closed_rows |= decode_message(info.frame, heartbeat) && !heartbeat.writes.undecided_rows.empty();
    return FrameAction::kDeliver;
  });
  const Epoch epoch = cluster_->get_view(0).epoch;
  std::vector<PendingCall> writes;
  for (int64_t step = 0; step < 500; ++step, run_for(1ms))
    writes.push_back(start_write(WriteKind::kPut, {step % 50}));
  for (const PendingCall& write : writes) EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  EXPECT_GT(cluster_->get_view(0).term, epoch);
  EXPECT_FALSE(has_closed_rows);
}

TEST_F(Takeover, IsNotAwaitedForeverByAStoppingLeader) {
  start_cluster({.coordinators_per_group = 1});
  cluster_->coordinators[0].begin_shutdown();
  run_for(1s);
  EXPECT_EQ(cluster_->coordinators[0].get_process(), nullptr);
}

TEST_F(Takeover, FromAKilledLeaderWaitsForNoTimeout) {
  start_cluster({});
  cluster_->find_leader(0)->crash();
  EXPECT_LT(measure_slowest_read(1s), 100ms);
}

TEST_F(Takeover, FromAPausedLeaderWaitsForNoLease) {
  start_cluster({});
  CoordinatorNode* leader = cluster_->find_leader(0);
  leader->pause();
  EXPECT_LT(measure_slowest_read(1s), 300ms);
  leader->resume();
}

// The parameters are the code, and the fault's offset from the heartbeats in steps of 10 ms.
class FastTakeover : public Takeover, public testing::WithParamInterface<std::tuple<const char*, int>> {
 protected:
  void SetUp() override {
    start_cluster({.code = std::get<0>(GetParam())});
    measure_slowest_read(4s + std::get<1>(GetParam()) * 10ms);
    leader_ = cluster_->find_leader(0);
  }

  // Pauses the leader and `others`, which resume `delay` earlier. Returns whether the term has survived.
  bool pause_leader_with(const std::vector<Node*>& others, Duration duration, Duration delay = {}) {
    const Epoch term = cluster_->get_view(0).term;
    leader_->pause();
    std::ranges::for_each(others, &Node::pause);
    run_for(duration - delay);
    std::ranges::for_each(others, &Node::resume);
    run_for(delay);
    leader_->resume();
    run_for(300ms);
    return cluster_->get_view(0).term == term;
  }

  CoordinatorNode* leader_ = nullptr;
};
INSTANTIATE_TEST_SUITE_P(, FastTakeover,
                         testing::Combine(testing::Values("replica3", "simplex7,simplex7"),
                                          testing::Range(0, 5)));

TEST_P(FastTakeover, FromAPausedLeaderStallsLookupsForLessThan150Ms) {
  leader_->pause();
  EXPECT_LT(measure_slowest_read(1s), 150ms);
  leader_->resume();
}

TEST_P(FastTakeover, FromALeaderThatIsCutOffStallsLookupsForLessThan150Ms) {
  cluster_->world.links.isolate_host(leader_->get_name());
  EXPECT_LT(measure_slowest_read(1s), 150ms);
}

TEST_P(FastTakeover, IsAnnouncedToAClientThatHasNotSearchedForALeader) {
  for (int count = 0; count < 4; ++count) cluster_->add_client({.cache_bytes = 0});
  for (int count = 0; count < 30; ++count, run_for(50ms)) {
    for (size_t client = 2; client < cluster_->clients.size(); ++client) read_row(kRow, client);
  }
  leader_->pause();
  run_for(200ms);
  for (size_t client = 2; client < cluster_->clients.size(); ++client) {
    const PendingCall read = start_read({kRow}, client);
    run_for(20ms);
    EXPECT_TRUE(read->has_value());
  }
  leader_->resume();
}

TEST_P(FastTakeover, IsNotCausedByAPauseOfTheWholeMachine) {
  std::vector<Node*> others{&cluster_->coordinators[leader_ == &cluster_->coordinators[0] ? 1 : 0]};
  for (ServerNode& server : cluster_->servers) others.push_back(&server);
  EXPECT_TRUE(pause_leader_with(others, 500ms, /*delay=*/40ms));
}

TEST_P(FastTakeover, IsRevokedByAServerThatPausesWithTheLeader) {
  EXPECT_TRUE(pause_leader_with({&cluster_->servers[2]}, 140ms));
}

TEST_P(FastTakeover, IsRevokedByAHeartbeatDuringTheConfirmation) {
  const Epoch term = cluster_->get_view(0).term;
  const std::string host = leader_->get_name();
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const bool is_held = info.source == host && get_message_type(info.frame) == MessageType::kHeartbeat;
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const uint64_t read_count = get_probe_count("standby.view_checked");
  wait_until([&] { return get_probe_count("standby.view_checked") != read_count; });
  cluster_->set_frame_hook(nullptr);
  run_for(300ms);
  EXPECT_EQ(cluster_->get_view(0).term, term);
}

TEST_P(FastTakeover, IsRevokedByAnEarlierPauseOfTheLeader) {
  ASSERT_TRUE(pause_leader_with({}, 55ms));
  ASSERT_TRUE(pause_leader_with({}, 65ms));
  EXPECT_TRUE(pause_leader_with({}, 140ms));
}

TEST_F(Takeover, ByTheOnlyStandbyIsNotStaggered) {
  start_cluster({});
  for (int count = 0; count < 2; ++count, run_for(1s)) {
    CoordinatorNode* leader = cluster_->find_leader(0);
    const Epoch term = cluster_->get_view(0).term;
    leader->crash();
    run_for(cluster_->config.timing.heartbeat_interval / 2);
    EXPECT_GT(cluster_->get_view(0).term, term);
    leader->start();
  }
}

TEST_F(Takeover, RequiresTwiceTheSilenceEachTimeWhileNoTermFinishesItsRecovery) {
  take_over_with_undecided_row();
  std::ranges::for_each(cluster_->coordinators, &Node::start);
  for (const Duration timeout : {150ms, 450ms, 1050ms, 2250ms}) {
    run_for(100ms);
    CoordinatorNode* leader = cluster_->find_leader(0);
    const Epoch term = cluster_->get_view(0).term;
    const Duration start_time = cluster_->world.events.get_time();
    leader->pause();
    wait_until([&] { return cluster_->get_view(0).term != term; });
    const Duration duration = cluster_->world.events.get_time() - start_time;
    EXPECT_GT(duration, timeout);
    EXPECT_LT(duration, timeout + 100ms);
    leader->resume();
  }
}

TEST_F(Takeover, PlansALookupAsSoonAsItsRowIsRolledForward) {
  take_over_with_undecided_row();
  const PendingCall read = start_read({kRow});
  run_for(80ms);
  EXPECT_FALSE(read->has_value());
  cluster_->set_frame_hook(nullptr);
  run_for(20ms);
  EXPECT_TRUE(read->has_value());
  EXPECT_EQ(get_probe_count("leader.undecided_row_held"), 0);
}

TEST_F(Takeover, HoldsLookupsBehindAClosedRowOnlyForTheBlockingTimeout) {
  take_over_with_undecided_row();
  const PendingCall closed_read = start_read({kRow});
  run_for(5ms);
  const PendingCall open_read = start_read({kRow + 1});
  run_for(cluster_->config.timing.get_blocking_timeout() + cluster_->config.timing.heartbeat_interval);
  EXPECT_FALSE(closed_read->has_value());
  EXPECT_TRUE(open_read->has_value());
}

TEST_F(Takeover, IsFoundByAClientWhoseCatalogRequestsTheOldLeaderAnswers) {
  start_cluster({});
  for (const ServerNode& server : cluster_->servers) {
    cluster_->world.links.block_link(server.get_name(), cluster_->find_leader(0)->get_name());
  }
  run_for(450ms);
  const PendingCall read = start_read({kRow});
  for (int count = 0; count < 1000; ++count, run_for(1ms)) {
    cluster_->clients[0].start_command(ListTables{}, kCallTimeout, [](const auto&) {});
  }
  EXPECT_TRUE(read->has_value());
  EXPECT_EQ(wait_for_call(read), ErrorCode::kOk);
}

TEST_F(Takeover, IsNotAttemptedWhileEtcdFlaps) {
  start_cluster({});
  MetadataService& etcd = cluster_->world.metadata;
  const Epoch term = cluster_->get_view(0).term;
  cluster_->world.links.block_link(cluster_->find_leader(0)->get_name(), kMetadataHost);
  cluster_->servers[0].crash();
  for (int count = 0; count < 10; ++count) {
    etcd.is_available = !etcd.is_available;
    EXPECT_LT(measure_slowest_read(1500ms), 100ms);
  }
  EXPECT_EQ(cluster_->get_view(0).term, term);
}

TEST_F(Takeover, ReplacesALeaderThatAloneCannotReachEtcd) {
  start_cluster({});
  CoordinatorNode* leader = cluster_->find_leader(0);
  cluster_->world.links.block_link(leader->get_name(), kMetadataHost);
  cluster_->servers[get_plain_server(kRow)].crash();
  write_row(WriteKind::kPut, kRow);
  EXPECT_NE(cluster_->find_leader(0), leader);
}

// The leader's heartbeats still arrive, but must not keep the standbys from taking over.
TEST_F(Takeover, FromALeaderThatHearsNoServerTakesOneTimeoutAndOneLease) {
  start_cluster({});
  write_row(WriteKind::kPut, kRow);
  const std::string leader = cluster_->find_leader(0)->get_name();
  for (const ServerNode& server : cluster_->servers)
    cluster_->world.links.block_link(server.get_name(), leader);
  const Duration start_time = cluster_->world.events.get_time();
  write_row(WriteKind::kPut, kRow);
  const Timing& timing = cluster_->config.timing;
  EXPECT_LT((cluster_->world.events.get_time() - start_time) / 1ms,
            (timing.get_takeover_timeout() + timing.lease_duration + 3 * timing.heartbeat_interval) / 1ms);
}

TEST_F(Takeover, FromALeaderThatHearsNoServerIsPrecededByNoEviction) {
  start_cluster({.timing = {.lag_timeout = 400ms, .eviction_timeout = 150ms, .lease_duration = 2s}});
  write_row(WriteKind::kPut, kRow);
  const Epoch term = cluster_->get_view(0).term;
  const std::string leader = cluster_->find_leader(0)->get_name();
  for (const ServerNode& server : cluster_->servers)
    cluster_->world.links.block_link(server.get_name(), leader);
  wait_until([&] { return cluster_->get_view(0).term != term; });
  EXPECT_TRUE(std::ranges::all_of(cluster_->get_view(0).members, &Member::is_active));
}

TEST_F(Takeover, IsRepeatedIfTheSuccessorCrashesBeforeItsFirstFence) {
  start_cluster({});
  CoordinatorNode& leader = *cluster_->find_leader(0);
  const Epoch term = cluster_->get_view(0).term;
  leader.pause();
  wait_until([&] { return cluster_->get_view(0).term != term; });
  cluster_->coordinators[&leader == &cluster_->coordinators[0] ? 1 : 0].crash();
  leader.resume();
  run_for(10s);
  EXPECT_EQ(cluster_->find_leader(0), &leader);
}

}  // namespace
}  // namespace batchstore::simulation
