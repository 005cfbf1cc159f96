// Trap: lookups or new snapshots keep the scrubber, or the copying of a restore, from finishing.
#include "simulation/scenarios/snapshot_scenario.h"
#include "simulation/scenarios/stored_symbols.h"

namespace batchstore::simulation {
namespace {

constexpr Duration kScrubPeriod = 5s;

class MaintenanceShare : public SnapshotScenario {
 protected:
  // Keeps 16 lookups of table_ in progress, which use the whole read budget.
  void run_lookups_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      std::erase_if(lookups_, [](const PendingCall& call) { return call->has_value(); });
      while (lookups_.size() < 16) {
        std::vector<int64_t> ids(64);
        for (int64_t& id : ids) id = static_cast<int64_t>(random_.draw_index(1000));
        lookups_.push_back(start_read(std::move(ids)));
      }
      run_for(1ms);
    }
  }

  uint64_t get_scrub_count() { return cluster_->servers[0].get_status().symbols_scrubbed; }

 private:
  Random random_{1};
  std::vector<PendingCall> lookups_;
};

TEST_F(MaintenanceShare, TheScrubberKeepsItsPeriodWhileLookupsUseTheWholeBudget) {
  start_cluster({.read_budget = 500, .timing = {.scrub_period = kScrubPeriod}});
  create_source({.row_count = 600, .dimension = 4});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  run_lookups_for(15s);  // Uses up the spare rounds.
  const uint64_t initial_count = get_scrub_count();
  run_lookups_for(kScrubPeriod + 250ms);
  EXPECT_GE(get_scrub_count() - initial_count, cluster_->servers[0].get_status().symbol_count);
}

// Each round damages one block, which a pass from a random symbol would miss with a probability of 1/4.
TEST_F(MaintenanceShare, TheScrubberKeepsItsPeriodAcrossRestarts) {
  constexpr Duration kLongScrubPeriod = 20s;
  start_cluster({.code = "replica3", .timing = {.scrub_period = kLongScrubPeriod}});
  create_source({.row_count = 3000, .dimension = 256});
  ASSERT_EQ(put_value(ids_, 1), ErrorCode::kOk);
  run_for(20s);
  ServerNode& server = cluster_->servers[0];
  for (int round_index = 0; round_index < 12; ++round_index) {
    server.crash();
    server.start();  // Empties the log, whose replay could repair the damage.
    const StoredSymbols intact_symbols = read_stored_symbols(server.get_disk());
    ASSERT_EQ(intact_symbols.size(), ids_.size());
    do {  // An index page that has moved leaves unused bytes behind.
      ASSERT_TRUE(server.get_disk().flip_random_bit("symbols-"));
    } while (read_stored_symbols(server.get_disk()) == intact_symbols);
    const uint64_t initial_count = get_probe_count("server.corrupt_symbol_read");
    for (int restart_count = 0; get_probe_count("server.corrupt_symbol_read") == initial_count;
         ++restart_count) {
      ASSERT_LT(restart_count, 5) << "round " << round_index;
      server.crash();
      server.start();
      wait_until([&] { return server.get_status().is_serving; });
      run_for(kLongScrubPeriod / 5 + 100ms);
    }
    run_for(5s);
  }
}

TEST_F(MaintenanceShare, AServerRejoinsAfterARestoreWhileLookupsUseTheWholeBudget) {
  start_cluster({.read_budget = 500});
  create_source({.row_count = 3000, .dimension = 4});
  ASSERT_EQ(put_value({0}, 1), ErrorCode::kOk);
  create_snapshot("checkpoint");
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  ASSERT_TRUE(cluster_->wait_until_quiescent(kCallTimeout));
  restore_snapshot("checkpoint");
  cluster_->servers[0].crash();
  run_lookups_for(5s);
  ASSERT_EQ(cluster_->get_view(0).members[0].state, MemberState::kOut);
  cluster_->servers[0].start();
  const auto is_in_sync = [&] { return cluster_->get_view(0).members[0].state == MemberState::kInSync; };
  for (int seconds = 0; seconds < 40 && !is_in_sync(); ++seconds) run_lookups_for(1s);
  EXPECT_TRUE(is_in_sync());
}

TEST_F(MaintenanceShare, RollingSnapshotsDoNotDelayTheScrubOfAnOlderTable) {
  start_cluster({.timing = {.delta_retention = 25ms, .scrub_period = kScrubPeriod}});
  write_row(WriteKind::kPut, kRow);
  run_for(20s);
  ServerNode& server = cluster_->servers[get_plain_server(kRow)];
  const std::string name = server.get_disk().list_files("symbols-").at(0);
  create_source({.row_count = 120, .dimension = 4});
  std::vector<TableSpec> snapshots;
  const auto roll_snapshots_for = [&](Duration duration) {
    const Duration end_time = cluster_->world.events.get_time() + duration;
    while (cluster_->world.events.get_time() < end_time) {
      snapshots.push_back(create_snapshot(fmt::format("step-{}", snapshots.size())));
      if (snapshots.size() > 3) drop_table(snapshots[snapshots.size() - 4]);
      EXPECT_EQ(put_value(ids_, 1), ErrorCode::kOk);
      run_for(200ms);
    }
  };
  roll_snapshots_for(2 * kScrubPeriod);
  server.get_disk().zero_block_on_device(name, 0);
  roll_snapshots_for(kScrubPeriod);
  EXPECT_GT(server.get_status().corrupt_symbols, 0);
}

TEST_F(MaintenanceShare, TheScrubScheduleIsUpdatedOncePerSecondAndFollowsAGrowingTable) {
  start_cluster({.code = "replica1", .timing = {.scrub_period = 1000s}});
  create_source({.row_count = 3000, .dimension = 4});
  ASSERT_EQ(put_value({ids_.front()}, 1), ErrorCode::kOk);
  run_for(5s);
  const uint64_t initial_update_count = get_probe_count("scrubber.schedule_updated");
  for (int count = 0; count < 30; ++count, run_for(100ms)) read_row(kRow);  // Keeps the group from idling.
  EXPECT_LE(get_probe_count("scrubber.schedule_updated") - initial_update_count, 4);

  ASSERT_EQ(get_scrub_count(), 0);
  ASSERT_EQ(put_value(ids_, 2), ErrorCode::kOk);
  wait_until([&] { return cluster_->servers[0].get_status().symbol_count > 2000; });
  run_for(1100ms);
  EXPECT_GT(get_scrub_count(), 0);
}

}  // namespace
}  // namespace batchstore::simulation
