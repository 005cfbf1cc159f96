// A deposed leader that has not noticed, and a client whose cache only a leader validates.
#include <gmock/gmock.h>

#include "protocol/catalog_messages.h"
#include "simulation/scenarios/cold_copy.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class Confirmation : public Scenario {
 protected:
  void SetUp() override { start_with_cached_row({.code = "replica3", .layout_server_count = 15}); }

  void start_with_cached_row(const ClusterOptions& options) {
    start_cluster(options, {.cache_bytes = 1 << 20});
    write_row(WriteKind::kPut, kRow, 1);
    leader_ = cluster_->find_leader(0);
    wait_until([&] { return leader_->get_status().valid_witness_count == options.witness_count; });
    for (int count = 0; count < 20; ++count) read_row(kRow);
  }

  void TearDown() override {
    cluster_->world.metadata.is_available = true;
    std::ranges::for_each(cluster_->witnesses, &Node::resume);
    Scenario::TearDown();
  }

  void separate_hosts(const Node& first, const Node& second) {
    cluster_->world.links.block_link(first.get_name(), second.get_name());
    cluster_->world.links.block_link(second.get_name(), first.get_name());
  }

  void separate_from_all(const Node& node, const auto& others) {
    for (const Node& other : others) separate_hosts(node, other);
  }

  CoordinatorNode& get_standby() {
    return cluster_->coordinators[leader_ == &cluster_->coordinators[0] ? 1 : 0];
  }

  // Stops the leader's clock. It keeps only client 0 and the witnesses.
  void isolate_leader() {
    leader_->pause_with_clock();
    separate_hosts(get_standby(), cluster_->clients[0]);
    separate_from_all(*leader_, cluster_->servers);
    cluster_->world.links.block_link(leader_->get_name(), std::string(kMetadataHost));
  }

  void resume_leader() {
    leader_->resume();
    EXPECT_TRUE(leader_->get_status().accepts_reads);
  }

  // A leader that loses witnesses stops using them, unless it has noticed by then that it hears no servers.
  void resume_leader_before_witnesses() {
    Links& links = cluster_->world.links;
    for (const Node& witness : cluster_->witnesses) links.block_link(witness.get_name(), leader_->get_name());
    resume_leader();
    run_for(2 * cluster_->config.timing.lag_timeout);
    for (const Node& witness : cluster_->witnesses)
      links.unblock_link(witness.get_name(), leader_->get_name());
  }

  // A client soon abandons a silent leader, so a list of the tables awaits the confirmation for a whole
  // lease.
  void expect_no_confirmation() {
    std::optional<CatalogReply> reply;
    cluster_->message_client.on_reply = [&](Bytes frame) {
      if (CatalogReply message; decode_message(frame, message)) reply = message;
    };
    cluster_->message_client.send(leader_->get_name() + ":1", CatalogRequest{.command = ListTables{}});
    EXPECT_NE(wait_for_call(start_read({kRow}, 0, /*timeout=*/1s)), ErrorCode::kOk);
    wait_until([&] { return reply.has_value(); });
    cluster_->message_client.on_reply = [](Bytes) {};
    EXPECT_THAT(reply.value_or(CatalogReply{}).cause, testing::HasSubstr("has not been confirmed"));
  }

  // Returns the destinations of the probes that `action` causes, which omits the periodic ones to the
  // witnesses.
  std::vector<std::string> record_probe_targets(absl::FunctionRef<void()> action) {
    intercept_frames(MessageType::kTermProbe, FrameAction::kDeliver, leader_->get_name());
    wait_for_interception();
    run_for(2ms);
    std::vector<std::string> targets;
    cluster_->set_frame_hook([&](const FrameInfo& info) {
      if (info.source == leader_->get_name() && get_message_type(info.frame) == MessageType::kTermProbe)
        targets.emplace_back(info.destination);
      return FrameAction::kDeliver;
    });
    action();
    cluster_->set_frame_hook(nullptr);
    return targets;
  }

  CoordinatorNode* leader_ = nullptr;
};

TEST_F(Confirmation, ALeaderWhoseClockStoppedAnswersNoLookup) {
  isolate_leader();
  write_row(WriteKind::kPut, kRow, 1);
  resume_leader();
  expect_no_confirmation();
}

TEST_F(Confirmation, AWitnessThatTheSuccessorMissesConfirmsNoLookup) {
  isolate_leader();
  separate_hosts(get_standby(), cluster_->witnesses[0]);
  write_row(WriteKind::kPut, kRow, 1);
  resume_leader_before_witnesses();
  expect_no_confirmation();
}

TEST_F(Confirmation, WitnessesThatHaveForgottenTheSuccessorConfirmNoLookup) {
  isolate_leader();
  write_row(WriteKind::kPut, kRow, 1);
  separate_from_all(get_standby(), cluster_->witnesses);
  std::ranges::for_each(cluster_->witnesses, &Node::crash);
  std::ranges::for_each(cluster_->witnesses, &Node::start);
  resume_leader_before_witnesses();
  expect_no_confirmation();
  for (const WitnessNode& witness : cluster_->witnesses) EXPECT_EQ(witness.get_status().session_count, 1);
}

// Otherwise the witnesses could restart in between, and the servers would validate the predecessor's new
// sessions.
TEST_F(Confirmation, ASuccessorFencesNoWitnessBeforeTheServers) {
  size_t witness_fence_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    witness_fence_count += get_message_type(info.frame) == MessageType::kWitnessFence ? 1 : 0;
    return get_message_type(info.frame) == MessageType::kFence ? FrameAction::kHold : FrameAction::kDeliver;
  });
  leader_->crash();
  wait_until([&] { return get_standby().get_status().is_leader; });
  run_for(100ms);
  cluster_->set_frame_hook(nullptr);
  EXPECT_EQ(witness_fence_count, 0);
}

// The servers still serve the plan's reads, so only the missing confirmation holds the lookup.
TEST_F(Confirmation, AnUncachedLookupIsReadButNotDeliveredWithoutIt) {
  separate_from_all(*leader_, cluster_->servers);
  separate_from_all(*leader_, cluster_->witnesses);
  const ClientStatistics& statistics = cluster_->clients[1].get_core().get_statistics();
  const PendingCall call = start_read({kRow}, 1);
  run_for(20ms);
  EXPECT_GT(statistics.symbols_read, 0);
  EXPECT_FALSE(call->has_value());
  EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  EXPECT_GT(get_probe_count("client.plan_revoked"), 0);
}

TEST_F(Confirmation, ASuccessorWaitsForAMajorityOfTheWitnesses) {
  std::ranges::for_each(cluster_->witnesses, &Node::pause);
  leader_->crash();
  for (size_t index = 0; index < 2; ++index) {
    EXPECT_NE(wait_for_call(start_read({kRow}, 1, /*timeout=*/5s)), ErrorCode::kOk);
    EXPECT_TRUE(get_standby().get_status().awaits_witnesses);
    cluster_->witnesses[index].resume();
  }
  read_row(kRow, 1);
}

TEST_F(Confirmation, AStandbyReplacesASuccessorThatReachesNoWitness) {
  separate_from_all(get_standby(), cluster_->witnesses);
  leader_->crash();
  wait_until([&] { return get_standby().get_status().awaits_witnesses; });
  leader_->start();
  read_row(kRow, 1);
  EXPECT_EQ(cluster_->find_leader(0), leader_);
}

TEST_F(Confirmation, WitnessesThatFailBeforeTheLeaderBlockNoTakeover) {
  cluster_->witnesses[0].crash();
  cluster_->witnesses[1].pause();
  wait_until([&] { return cluster_->get_view(0).witness_count == 0; });
  leader_->crash();
  write_row(WriteKind::kPut, kRow, 1);
  EXPECT_EQ(read_row(kRow).put, 2);
  cluster_->witnesses[0].start();
  wait_until([&] { return get_standby().get_status().valid_witness_count == 2; });
}

TEST_F(Confirmation, ARestartedWitnessCountsWithoutAViewOrEtcd) {
  cluster_->world.metadata.is_available = false;
  cluster_->witnesses[0].crash();
  wait_until([&] { return leader_->get_status().valid_witness_count == 2; });
  cluster_->witnesses[0].start();
  run_for(3 * cluster_->config.timing.heartbeat_interval);
  EXPECT_EQ(leader_->get_status().valid_witness_count, 3);
}

// The earlier process of witness 0 could confirm the earlier leader together with the paused witness.
TEST_F(Confirmation, AReplacedWitnessDeposesNoLeader) {
  ClusterConfig config = cluster_->config;
  config.address_revision = config.witnesses[0].replacement_revision = 1;
  config.witnesses[0].address = "replacement:1";
  WitnessNode replacement(cluster_->context, {.name = "replacement", .address = config.witnesses[0].address});
  replacement.start();
  isolate_leader();
  separate_hosts(get_standby(), cluster_->witnesses[1]);
  get_standby().restart_with_config(config);
  EXPECT_NE(wait_for_call(start_write(WriteKind::kPut, {kRow}, 1, /*timeout=*/3s)), ErrorCode::kOk);
  EXPECT_EQ(replacement.get_status().session_count, 1);
  cluster_->world.links.heal_partitions();
  write_row(WriteKind::kPut, kRow, 1);
  leader_->restart_with_config(config);
}

// The witnesses keep running while the servers and etcd go back to before the paused leader's term.
TEST_F(Confirmation, ALeaderOfADiscardedHistoryConfirmsNoLookup) {
  run_for(3s);
  const std::vector<DiskSnapshot> disks = copy_disks(*cluster_);
  const auto entries = cluster_->world.metadata.entries;
  for (int count = 0; count < 3; ++count) {
    leader_->crash();
    write_row(WriteKind::kPut, kRow + 1, 1);
    std::exchange(leader_, cluster_->find_leader(0))->start();
    wait_until([&] { return leader_->get_status().valid_witness_count == 3; });
  }
  for (int count = 0; count < 20; ++count) read_row(kRow);
  isolate_leader();
  std::ranges::for_each(cluster_->servers, &Node::crash);
  get_standby().erase_log_stamps();
  run_for(1s);
  for (size_t id = 0; id < disks.size(); ++id) cluster_->servers[id].get_disk().restore_snapshot(disks[id]);
  cluster_->world.metadata.entries = entries;
  table_->get_row(kRow + 1).operations.clear();
  std::ranges::for_each(cluster_->servers, &Node::start);
  get_standby().start();

  const PendingCall write = start_write(WriteKind::kPut, {kRow}, 1);
  run_for(5s);
  EXPECT_TRUE(get_standby().get_status().awaits_witnesses);
  std::ranges::for_each(cluster_->witnesses, &Node::crash);
  std::ranges::for_each(cluster_->witnesses, &Node::start);
  EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
  resume_leader_before_witnesses();
  expect_no_confirmation();
  leader_->erase_log_stamps();
}

TEST_F(Confirmation, ProbesTheTwoFastestWitnessesAndAllWhenOneIsLate) {
  const std::vector<std::string> targets = record_probe_targets([&] { read_row(kRow); });
  ASSERT_EQ(targets.size(), 2);
  const auto read_past_slow_witness = [&] {
    cluster_->world.links.get_host(targets.front()).extra_delay = 4ms;
    for (int count = 0; count < 5; ++count)
      EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/2ms)), ErrorCode::kOk);
    run_for(20ms);
  };
  const std::vector<std::string> later_targets = record_probe_targets(read_past_slow_witness);
  EXPECT_LE(later_targets.size(), 5 * 2 + 3);
  EXPECT_LE(std::ranges::count(later_targets, targets.front()), 2);
}

TEST_F(Confirmation, SendsAtMostTwoProbesPerRoundTrip) {
  for (const Node& witness : cluster_->witnesses)
    cluster_->world.links.get_host(witness.get_name()).extra_delay = 2ms;
  for (int count = 0; count < 40; ++count) read_row(kRow);
  const std::vector<std::string> targets = record_probe_targets([&] {
    std::vector<decltype(start_read({kRow}))> calls;
    for (int count = 0; count < 100; ++count, run_for(200us)) calls.push_back(start_read({kRow}));
    for (const auto& call : calls) EXPECT_EQ(wait_for_call(call), ErrorCode::kOk);
  });
  // 20 ms are at most 10 round trips, and a probe goes to two witnesses.
  EXPECT_LE(targets.size(), (10 + 1) * 2 * 2);
}

// An earlier confirmation on the connection must not cover the next request.
TEST_F(Confirmation, AWatermarkCoversOnlyTheRequestsBeforeItsProbe) {
  read_row(kRow, 1);
  separate_from_all(*leader_, cluster_->servers);
  separate_from_all(*leader_, cluster_->witnesses);
  EXPECT_NE(wait_for_call(start_read({kRow}, 1, /*timeout=*/50ms)), ErrorCode::kOk);
}

TEST_F(Confirmation, LookupsContinueWithoutWitnessesAndEtcd) {
  cluster_->world.metadata.is_available = false;
  std::ranges::for_each(cluster_->witnesses, &Node::pause);
  for (int count = 0; count < 100; ++count, run_for(50ms)) {
    EXPECT_EQ(wait_for_call(start_read({kRow}, 0, /*timeout=*/15ms)), ErrorCode::kOk);
  }
}

// The parameters are the number of servers that are cut off with the leader, up to the distance minus 1, and
// the number of witnesses.
class PartitionedServers : public Confirmation,
                           public testing::WithParamInterface<std::tuple<size_t, uint32_t>> {
 protected:
  void SetUp() override {
    start_with_cached_row({.code = "parity4,simplex7", .witness_count = std::get<1>(GetParam())});
  }
};
INSTANTIATE_TEST_SUITE_P(, PartitionedServers,
                         testing::Combine(testing::Values(3, 7), testing::Values(0, 3)));

TEST_P(PartitionedServers, NeitherConfirmALeaderWhoseClockStoppedNorPreventItsReplacement) {
  leader_->pause_with_clock();
  separate_hosts(get_standby(), cluster_->clients[0]);
  size_t remaining_count = std::get<0>(GetParam());
  for (ServerId server = 0; server < cluster_->servers.size(); ++server) {
    // The other holders suffice for a write.
    const bool stays_with_leader = remaining_count != 0 && !get_holders(kRow).contains(server);
    remaining_count -= stays_with_leader ? 1 : 0;
    separate_hosts(cluster_->servers[server], stays_with_leader ? get_standby() : *leader_);
  }
  write_row(WriteKind::kPut, kRow, 1);
  resume_leader();
  expect_no_confirmation();
}

}  // namespace
}  // namespace batchstore::simulation
