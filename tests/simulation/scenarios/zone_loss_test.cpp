// The default code loses one of three or five zones, which is more servers than distance - f - 1.
#include "placement/placement.h"
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

constexpr int64_t kRowCount = 640;

class ZoneLoss : public Scenario, public testing::WithParamInterface<uint32_t> {
 protected:
  struct Latencies {
    Duration read{};
    Duration write{};
  };

  // A new leader assumes that a silent server lacks an imported table.
  void start_cluster_with_import(uint32_t spare_count = 0) {
    start_cluster({.code = "simplex15,simplex15", .spares_per_group = spare_count, .zone_count = GetParam()});
    import_table("imported");
    ASSERT_TRUE(cluster_->wait_until_in_sync(kCallTimeout));
  }

  void import_table(const std::string& name) {
    const auto spec = cluster_->run_call<Result<TableSpec>>(
        [&](TableCallback on_complete) {
          cluster_->clients[0].start_import(name, {.row_count = kRowCount, .dimension = 4},
                                            std::move(on_complete));
        },
        2 * kCallTimeout);
    ASSERT_EQ(spec.get_status().message, "");
    table_ = &cluster_->add_table(*spec);
  }

  // Returns the positions of the zone.
  PositionSet fail_zone(const std::string& zone, void (Node::*fault)()) {
    PositionSet positions;
    for (ServerId id = 0; id < cluster_->layout->get_parameters().position_count; ++id) {
      if (cluster_->config.servers[id].zone == zone) positions.insert(id);
    }
    for (Node* node : cluster_->list_zone_nodes(zone)) (node->*fault)();
    return positions;
  }

  std::string get_leader_zone() const {
    const std::string& name = cluster_->find_leader(0)->get_name();
    return std::ranges::find(cluster_->config.coordinators, name, &NodeConfig::name)->zone;
  }

  // Starts a lookup of 32 rows and an add every 10 ms, and calls `inject_fault` while some are in flight.
  // Expects that all succeed, and returns the highest latencies.
  Latencies measure_latencies(absl::FunctionRef<void()> inject_fault) {
    const EventQueue& events = cluster_->world.events;
    Latencies slowest;
    int pending_count = 0;
    const auto make_callback = [&](Duration& latency) {
      ++pending_count;
      return [&, start_time = events.get_time()](const Status& status) {
        EXPECT_EQ(status.message, "");
        latency = std::max(latency, events.get_time() - start_time);
        --pending_count;
      };
    };
    for (int64_t step = 0; step < 120; ++step, run_for(10ms)) {
      std::vector<int64_t> ids(32);
      for (int64_t index = 0; index < 32; ++index) ids[index] = index * (1 + step % 20);
      cluster_->clients[1].start_read(*table_, ids, kCallTimeout, make_callback(slowest.read));
      intercept_frames(MessageType::kCommitRequest, step == 20 ? FrameAction::kHold : FrameAction::kDeliver);
      cluster_->clients[0].start_write(*table_, WriteKind::kAdd, {step % 32}, kCallTimeout,
                                       make_callback(slowest.write));
      if (step != 20) continue;
      wait_for_interception();
      inject_fault();
    }
    wait_until([&] { return pending_count == 0; });
    return slowest;
  }

  // A member for which no write waits is evicted only after the eviction timeout.
  void expect_eviction(const PositionSet& positions) {
    run_for(cluster_->config.timing.eviction_timeout + 500ms);
    const GroupView view = cluster_->get_view(0);
    EXPECT_EQ(positions.size(), 225 / GetParam());
    EXPECT_EQ(view.get_positions(MemberState::kOut), positions);
    EXPECT_EQ(view.skip_limit, 12);
  }

  void TearDown() override {
    for (ServerNode& server : cluster_->servers) server.resume();
    for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.resume();
    Scenario::TearDown();
  }
};

TEST_P(ZoneLoss, ASilentZoneDelaysOnlyWritesByABlockingTimeout) {
  start_cluster_with_import();
  PositionSet positions;
  const Latencies slowest = measure_latencies(
      [&] { positions = fail_zone(get_leader_zone() == "zone0" ? "zone1" : "zone0", &Node::pause); });
  EXPECT_LT(slowest.read, 200ms);
  EXPECT_LT(slowest.write, 500ms);
  expect_eviction(positions);
}

TEST_P(ZoneLoss, WithTheLeaderDelaysCallsByLessThanASecond) {
  start_cluster_with_import();
  PositionSet positions;
  const Latencies slowest =
      measure_latencies([&] { positions = fail_zone(get_leader_zone(), &Node::pause); });
  EXPECT_LT(slowest.read, 600ms);
  EXPECT_LT(slowest.write, 1s);
  expect_eviction(positions);
}

// The commit skips w holders, and then f of those that have it lose their disks.
TEST_P(ZoneLoss, AWriteSurvivesFFurtherLostDisks) {
  start_cluster_with_import();
  const PositionSet positions = fail_zone(get_leader_zone(), &Node::lose_power);
  for (const Position position : positions) cluster_->servers[position].get_disk().wipe();
  write_row(WriteKind::kPut, kRow);
  expect_eviction(positions);

  std::vector<ServerNode*> holders;
  for (const Position position : get_holders(kRow) - positions)
    holders.push_back(&cluster_->servers[position]);
  const RowLocation location = Placement(table_->spec, cluster_->layout->get_parameters()).locate_row(kRow);
  const Position primary =
      find_primary(*cluster_->layout, location.pattern, location.slot, get_holders(kRow) - positions).value();
  std::iter_swap(holders.begin(), std::ranges::find(holders, &cluster_->servers[primary]));
  for (ServerNode* skipped : std::span(holders).last(12)) skipped->crash();
  write_row(WriteKind::kPut, kRow);
  for (ServerNode* lost : std::span(holders).first(24)) {
    lost->lose_power();
    lost->get_disk().wipe();
  }
  for (ServerNode* skipped : std::span(holders).last(12)) skipped->start();
  cluster_->find_leader(0)->crash();
  for (CoordinatorNode& coordinator : cluster_->coordinators) coordinator.start();
  for (ServerNode& server : cluster_->servers) server.start();
  read_row(kRow);
}

TEST_P(ZoneLoss, AnImportIsPublishedWithoutTheZone) {
  start_cluster_with_import();
  fail_zone(get_leader_zone(), &Node::crash);
  write_row(WriteKind::kPut, kRow);
  import_table("degraded");
  write_row(WriteKind::kPut, kRow);
  read_row(kRow);
}

TEST_P(ZoneLoss, ASpareOfTheSameZoneTakesADrainedPosition) {
  start_cluster_with_import(/*spare_count=*/GetParam());
  ServerId drained = 0;
  while (cluster_->config.servers[drained].zone == cluster_->config.servers[225].zone) ++drained;
  cluster_->request_drain(drained, true);
  wait_until([&] { return cluster_->get_view(0).members[drained].server != drained; });
  EXPECT_EQ(cluster_->config.servers[cluster_->get_view(0).members[drained].server].zone,
            cluster_->config.servers[drained].zone);
}

// The residual distance is at most f + w, so w must fall while rows are undecided.
class ZoneLossBeyondW : public Scenario {
 protected:
  void expect_service_after_fault(absl::FunctionRef<void()> inject_fault, size_t lost_count) {
    const uint32_t skip_limit = cluster_->get_view(0).skip_limit;
    std::vector<int64_t> ids;
    for (int64_t id = 0; std::cmp_less(id, kTable.row_count); id += 17) ids.push_back(id);
    intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
    const PendingCall write = start_write(WriteKind::kAdd, ids);
    wait_for_interception();
    run_for(30ms);
    cluster_->find_leader(0)->lose_power();
    inject_fault();
    cluster_->set_frame_hook(nullptr);
    EXPECT_EQ(wait_for_call(start_read(ids, /*client=*/1, /*timeout=*/1s)), ErrorCode::kOk);
    EXPECT_EQ(wait_for_call(write), ErrorCode::kOk);
    run_for(3s);
    EXPECT_EQ(cluster_->get_view(0).get_positions(MemberState::kOut).size(), lost_count);
    EXPECT_LT(cluster_->get_view(0).skip_limit, skip_limit);
  }

  static inline const TableOptions kTable{.row_count = 3600, .dimension = 4};
};

TEST_F(ZoneLossBeyondW, EveryThirdColumnCrashesWithTheLeader) {
  start_cluster({.code = "simplex15,simplex15"}, {.cache_bytes = 0}, kTable);
  expect_service_after_fault(
      [&] {
        for (ServerId id = 0; id < 225; id += 3) cluster_->servers[id].crash();
      },
      75);
}

TEST_F(ZoneLossBeyondW, AThirdOfASmallerCodeFallsSilentWithTheLeader) {
  start_cluster({.code = "simplex7,simplex15", .zone_count = 3}, {.cache_bytes = 0}, kTable);
  expect_service_after_fault(
      [&] {
        for (ServerId id = 0; id < 105; ++id) {
          if (cluster_->config.servers[id].zone == "zone0") cluster_->servers[id].lose_power();
        }
      },
      35);
}

// The zone is every third column. The new leader can evict only its first positions with the inherited w.
// More than w holders of the written rows are among the others, so their roll-forwards commit only after w
// has fallen.
class BlockedRollForward : public Scenario {
 protected:
  // Loses the leader and the zone after the PREPAREs of `row_count` rows with the same holders.
  void interrupt_write(size_t row_count) {
    start_cluster({.code = "simplex15,simplex15", .coordinators_per_group = 3}, {.cache_bytes = 0},
                  {.row_count = kTableRowCount, .dimension = 4});
    const uint32_t skip_limit = cluster_->get_view(0).skip_limit;
    const uint32_t tolerated_count = cluster_->layout->get_parameters().fault_limit + skip_limit;
    for (Position position = 0; position < cluster_->servers.size(); position += 3) {
      zone_.insert(position);
      evictable_.insert(position);
      if (cluster_->layout->compute_residual_distance(evictable_) <= tolerated_count)
        evictable_.erase(position);
    }
    for (int64_t id = 0; ids_.size() < row_count; ++id) {
      BATCHSTORE_CHECK(std::cmp_less(id, kTableRowCount));
      if ((get_holders(id) & (zone_ - evictable_)).size() > skip_limit &&
          (ids_.empty() || get_holders(id) == get_holders(ids_.front())))
        ids_.push_back(id);
    }
    intercept_frames(MessageType::kCommitRequest, FrameAction::kHold);
    write_ = start_write(WriteKind::kAdd, ids_);
    run_for(200ms);
    cluster_->find_leader(0)->crash();
    for (const Position position : zone_) cluster_->servers[position].crash();
    cluster_->set_frame_hook(nullptr);
  }

  void expect_service_without_zone() {
    EXPECT_EQ(wait_for_call(start_read(ids_, /*client=*/1)), ErrorCode::kOk);
    EXPECT_EQ(wait_for_call(write_), ErrorCode::kOk);
    EXPECT_EQ(cluster_->get_view(0).get_positions(MemberState::kOut), zone_);
  }

  static constexpr uint64_t kTableRowCount = 1'000'000;
  PositionSet zone_;
  PositionSet evictable_;  // With the inherited w.
  std::vector<int64_t> ids_;
  PendingCall write_;
};

TEST_F(BlockedRollForward, CompletesForMoreRowsThanAreAssignedAtOnce) {
  interrupt_write(/*row_count=*/300);
  expect_service_without_zone();
}

// The source requests the commit before a second successor has the reports of most holders.
TEST_F(BlockedRollForward, CompletesIfHoldersReportAfterTheirPrepares) {
  interrupt_write(/*row_count=*/1);
  std::ranges::for_each(cluster_->witnesses, &Node::pause);  // The first successor rolls nothing forward.
  wait_until([&] { return cluster_->get_view(0).get_positions(MemberState::kOut) == evictable_; });
  run_for(100ms);
  cluster_->find_leader(0)->crash();
  std::ranges::for_each(cluster_->witnesses, &Node::resume);
  std::set<std::string, std::less<>> late_names;
  for (const Position position : get_holders(ids_.front()) - zone_) {
    if (late_names.size() < cluster_->get_view(0).skip_limit && position != get_plain_server(ids_.front()))
      late_names.insert(cluster_->servers[position].get_name());
  }
  size_t request_count = 0;
  cluster_->set_frame_hook([&](const FrameInfo& info) {
    const MessageType type = get_message_type(info.frame);
    request_count += type == MessageType::kCommitRequest ? 1 : 0;
    return type == MessageType::kFenceReply && late_names.contains(info.source) ? FrameAction::kHold
                                                                                : FrameAction::kDeliver;
  });
  wait_until([&] { return request_count != 0; });
  run_for(10ms);
  cluster_->set_frame_hook(nullptr);
  expect_service_without_zone();
}

INSTANTIATE_TEST_SUITE_P(Zones, ZoneLoss, testing::Values(3, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace batchstore::simulation
